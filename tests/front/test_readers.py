"""However many read a job through one front, its leader gets about the calls of one."""

import asyncio
from random import Random

import pytest
from msgspec import Raw
from msgspec.msgpack import decode, encode

from tallyhouse.config.tokens import Token
from tallyhouse.errors import NotFound, Unauthorized, Unavailable
from tallyhouse.front import readers, router
from tallyhouse.wire.calls import ReadSeals

TOKEN = Token("one", "reader")


class Leader:
    """Stands for the router and a shard. Its seals are their rounds' numbers."""

    def __init__(self):
        self.sealed, self.calls, self.revoked, self.error = 0, 0, None, None
        self.front, self._news = readers.Readers(self), asyncio.Event()

    def seal(self):
        self.sealed += 1
        self.tell()

    def tell(self):
        self._news.set()
        self._news = asyncio.Event()

    async def leader(self, shard, call):
        self.calls += 1
        if call.wait and call.after >= self.sealed:
            await asyncio.wait([waiting := asyncio.create_task(self._news.wait())], timeout=call.wait)
            waiting.cancel()
        token = router._caller.get()
        if self.error or token.team or token == self.revoked:
            raise self.error or (NotFound if token.team else Unauthorized)("refused")
        reply = Raw(encode([list(range(call.after + 1, self.sealed + 1)), False]))
        await asyncio.sleep(0.001)
        return reply

    async def read(self, after=0, wait=30.0, token=TOKEN):
        return decode(await self.front.read(1, ReadSeals(job=1, after=after, wait=wait), token))[0]

    async def start(self, *reads):
        tasks = list(map(asyncio.create_task, reads))
        await asyncio.sleep(0.05)
        return tasks


class Loop(asyncio.SelectorEventLoop):
    """Its time passes only when nothing is ready."""

    now = 0.0

    def __init__(self):
        super().__init__()
        self._selector.select = self._skip

    def time(self):
        return self.now

    def _skip(self, seconds):
        assert seconds is not None, "everything waits for ever"
        self.now += seconds + 1e-6
        return []


@pytest.fixture
def run(monkeypatch):
    with asyncio.Runner(loop_factory=Loop) as runner:
        monkeypatch.setattr(readers, "monotonic", runner.get_loop().time)
        yield runner.run


@pytest.mark.parametrize(("every_s", "slowest_s"), [(2, 1), (15, 1), (0.1, 0.05)])
def test_thousands_of_readers_cost_about_what_one_does(run, every_s, slowest_s):
    """A front's third of 12,000. Each pauses between its reads, which wait for 10 s as a stream's do."""

    async def calls_for(count):
        leader, random = Leader(), Random(0)

        async def follow():
            seen = []
            while len(seen) < 6:
                seen += await leader.read(len(seen), 10.0)
                await asyncio.sleep(random.uniform(0, slowest_s))
            return seen

        following = await leader.start(*(follow() for _ in range(count)))
        for _ in range(6):
            await asyncio.sleep(every_s)
            leader.seal()
        assert await asyncio.gather(*following) == [[1, 2, 3, 4, 5, 6]] * count
        assert not leader.front._questions and not leader.front._counts
        return leader.calls

    alone, crowd = run(calls_for(1)), run(calls_for(4000))
    assert crowd <= 1.2 * alone


def test_a_reader_waits_its_own_time_and_hears_of_no_seal_only_from_the_leader(run):
    async def main():
        leader, clock = Leader(), asyncio.get_running_loop().time
        [patient] = await leader.start(leader.read())
        began = clock()
        assert await leader.read(wait=1.0) == [] and 1 <= clock() - began < 1.1
        leader.sealed = 1  # as if the long poll were with a deposed leader
        assert await leader.read(wait=1.0) == await leader.read(wait=0.0) == [1]
        leader.tell()
        assert await patient == [1]

    run(main())


def test_a_read_that_does_not_wait_is_no_older_than_its_arrival(run):
    async def main():
        leader = Leader()
        leader.seal()
        earlier = asyncio.create_task(leader.read(wait=0.0))
        await asyncio.sleep(0.0005)
        leader.seal()
        assert (await leader.read(wait=0.0), await earlier) == ([1, 2], [1])

    run(main())


def test_no_reader_shares_the_fate_of_anothers_token_team_or_leaving(run):
    async def main():
        leader, other, stranger = Leader(), Token("two", "reader"), Token("three", "reader", "team")
        reads = (leader.read(token=token) for token in (TOKEN, other, other, stranger))
        revoked, leaving, staying, of_a_team = await leader.start(*reads)
        leaving.cancel()
        leader.revoked = TOKEN
        leader.seal()
        outcomes = await asyncio.gather(revoked, of_a_team, return_exceptions=True)
        assert list(map(type, outcomes)) == [Unauthorized, NotFound] and await staying == [1]

    run(main())


def test_every_reader_hears_that_the_leader_is_out_of_reach(run):
    async def main():
        leader = Leader()
        reads = await leader.start(*(leader.read() for _ in range(100)))
        leader.error = Unavailable("cut off")
        leader.tell()
        assert set(map(repr, await asyncio.gather(*reads, return_exceptions=True))) == {repr(leader.error)}
        assert leader.calls == 1

    run(main())
