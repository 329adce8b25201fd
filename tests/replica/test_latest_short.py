import asyncio
from types import SimpleNamespace

from tallyhouse.replica.history.reads import Reads


def test_a_process_that_saw_only_a_lower_round_settle_short_searches_history():
    async def statuses(*_):
        return {1: "short", 2: "short", 3: "short"}

    job = SimpleNamespace(id=1, short=3, sealed=3, early=b"")
    shard = SimpleNamespace(machine=SimpleNamespace(epoch=0, jobs={1: job}), leader=True)
    reads = Reads(shard, None, None, None)
    reads.job, reads._kept_statuses = lambda _: asyncio.sleep(0, job), statuses
    reads.sealed([SimpleNamespace(job_id=1, round=2, status="short", cancelled=False)])
    assert asyncio.run(reads.latest_short(1)) == 3
