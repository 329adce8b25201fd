import pytest

from tallyhouse.replica.history import archive
from tests.replica.archives import Shard


@pytest.fixture
def shard(tmp_path, monkeypatch):
    for name in ("WRITE_EVERY_S", "RETRY_S", "STEP_PAUSE_S"):
        monkeypatch.setattr(archive, name, 0.002)
    monkeypatch.setattr(archive, "READ_PATIENCE_S", 30)
    shard = Shard(tmp_path)
    yield shard
    for each in shard.up.values():
        each.close()
