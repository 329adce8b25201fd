import asyncio
from types import SimpleNamespace

from tallyhouse.client.waiters import Waiters


def test_sealed_rounds_with_gaps_between_them_are_read_side_by_side():
    reading, most, unlimited = set(), [], SimpleNamespace(wait_s=60)

    async def read(after, limit, deadline):
        reading.add(after)
        await asyncio.sleep(0.001)
        most.append(len(reading))
        reading.remove(after)
        return [SimpleNamespace(round=after + 1 + n) for n in range(limit)]

    async def info():
        return SimpleNamespace(sealed=1000)

    async def main():
        waiters = Waiters(read, info, unlimited)
        return await asyncio.gather(*(waiters.seal(number, unlimited) for number in range(1, 600, 2)))

    assert [seal.round for [seal] in asyncio.run(main())] == list(range(1, 600, 2))
    assert max(most) > 100
