import pytest

import tallyhouse as th
from tallyhouse.config.profile import write_profile
from tests.worker.scripted import Gateway


@pytest.fixture
def client(cluster):
    with th.connect(cluster.profile()) as client:
        yield client


@pytest.fixture
def gateway():
    gateway = Gateway()
    yield gateway
    gateway.close()


@pytest.fixture
def profile(gateway, tmp_path):
    write_profile(tmp_path / "worker.toml", gateway.profile)
    return tmp_path / "worker.toml"
