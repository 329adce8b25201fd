import asyncio
import contextlib

from tallyhouse.errors import Unavailable
from tallyhouse.storage.history import History
from tests.known.symptom import known, shows
from tests.replica.archives import Shard
from tests.replica.test_absence import NEW, forgetful


@known("if no peer in reach holds a key's number, a replica's own word that it is absent stands")
def test_a_key_that_a_lost_write_hides_is_not_absent_beside_a_peer_with_gaps(tmp_path, monkeypatch):
    async def read():
        with contextlib.suppress(Unavailable):
            return await shard.up["a"].get([NEW[0].key])

    monkeypatch.setattr(History, "scrub", lambda history: [])
    monkeypatch.setattr("tallyhouse.replica.history.archive.READ_PATIENCE_S", 30)
    shard = Shard(tmp_path)
    with contextlib.closing(forgetful(shard, "a", NEW)), contextlib.closing(shard.start("b")) as behind:
        behind.skip_to(NEW[-1].seq)
        found = asyncio.run(read())
    shows(found == [None])
    assert found in (None, [NEW[0].body])
