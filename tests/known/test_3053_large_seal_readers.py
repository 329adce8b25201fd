import asyncio
import itertools

from msgspec import Raw
from msgspec.msgpack import encode

from tallyhouse.limits import MIB
from tallyhouse.wire.calls import ReadSeals
from tests.front.test_readers import TOKEN, Leader, run  # noqa: F401
from tests.known.symptom import known, shows


@known("a front wakes 32 readers in a turn of its loop, however large their reply is")
def test_other_calls_wait_behind_few_bytes_of_a_large_seals_replies(run):  # noqa: F811
    async def most_in_a_turn():
        leader, got, counts = Leader(), [], [0]

        async def reply(shard, call):
            await asyncio.sleep(1)
            return Raw(encode([[bytes(2 * MIB)], False]))

        async def read():
            got.append(await leader.front.read(1, ReadSeals(job=1, after=0, wait=30.0), TOKEN))

        leader.leader = reply
        tasks = await leader.start(*(read() for _ in range(100)))
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        while len(got) < 100:
            counts.append(len(got))
            await asyncio.sleep(0)
        return max(later - earlier for earlier, later in itertools.pairwise([*counts, 100]))

    shows(run(most_in_a_turn()) * 2 * MIB > 16 * MIB)
