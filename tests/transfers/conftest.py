import pytest

import tallyhouse as th
from tallyhouse.config.store import BESIDE_NODES
from tallyhouse.node.local import LocalCluster
from tallyhouse.transfers.cache import VARIABLE
from tests.client.conftest import crew  # noqa: F401


@pytest.fixture(autouse=True)
def cache(monkeypatch, tmp_path):
    monkeypatch.setenv(VARIABLE, str(tmp_path / "cache"))
    return tmp_path / "cache"


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    with LocalCluster(
        tmp_path_factory.mktemp("cluster"), shards=1, gateways=1, store=BESIDE_NODES
    ) as cluster:
        yield cluster


@pytest.fixture
def client(shared):
    with th.connect(shared.profile("admin"), timeout=60) as client:
        yield client
