import asyncio
from types import SimpleNamespace

from tallyhouse.front.relisting import PAGE_JOBS, Relister


def test_a_shards_jobs_are_listed_again_a_page_at_a_time():
    jobs, sent = [SimpleNamespace(id=number) for number in range(2 * PAGE_JOBS + 1)], []

    async def leader(group, call, reply):
        sent.append(call)
        return []

    async def listed(shard):
        return jobs

    relister = Relister(SimpleNamespace(leader=leader, mesh=None))
    relister._list = listed
    asyncio.run(relister._relist(1))
    assert [job for call in sent for job in call.jobs] == jobs
    assert [call.has_more for call in sent] == [True, True, False]
