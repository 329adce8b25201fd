"""Leaving an async `map` leaves its generator whole."""

import asyncio
import contextlib

import pytest

import tallyhouse as th
from tallyhouse.client import feed

pytestmark = pytest.mark.slow


@pytest.fixture
def run(shared, crew):
    crew.hire(lambda task, number: 1, 1)
    name = crew.job(th.Sum(), fanout=1, deadline=20).name

    async def drive(test):
        async with asyncio.timeout(40), th.aio.connect(shared.profile()) as client:
            await test(await client.job(name))

    return lambda test: asyncio.run(drive(test))


def test_a_source_with_quick_reads_is_left_between_two_of_them(run, monkeypatch):
    monkeypatch.setattr(feed, "QUICK_S", 30)
    given = []

    async def rows():
        for n in range(40):
            await asyncio.sleep(0.02)
            given.append(n)
            yield str(n), n

    async def test(job):
        async for _ in job.map(source := rows()):
            break
        taken = len(given)
        assert [n async for _, n in source] == list(range(taken, 40)) != []

    run(test)


@pytest.mark.parametrize("comes", ["between the maps", "in the next map"])
@pytest.mark.parametrize("then", ["rows", "an error"])
def test_the_next_map_takes_up_the_read_of_an_idle_source(run, comes, then):
    async def test(job):
        more = asyncio.Event()

        async def rows():
            yield "first", 0
            await more.wait()
            if then == "an error":
                raise OSError("the cursor is lost")
            for key in "abc":
                yield key, 0

        async for _ in job.map(source := rows()):
            break
        if comes == "between the maps":
            await asyncio.sleep(0.05)
            more.set()
            await asyncio.sleep(0.05)
        asyncio.get_running_loop().call_later(0.05, more.set)
        with pytest.raises(OSError, match="cursor") if then == "an error" else contextlib.nullcontext():
            assert [seal.key async for seal in job.map(source)] == list("abc")

    run(test)


@pytest.mark.parametrize("dropped", ["at once", "later"])
def test_a_generator_that_the_program_has_dropped_takes_nothing_more_from_its_queue(run, dropped):
    async def test(job):
        queue, ended = asyncio.Queue(), asyncio.Event()

        async def rows():
            try:
                while pair := await queue.get():
                    yield pair
            finally:
                ended.set()

        queue.put_nowait(("first", 0))
        held = [rows()]
        async with contextlib.aclosing(job.map(held.pop() if dropped == "at once" else held[0])) as seals:
            await anext(seals)
        if dropped == "later":
            await asyncio.sleep(0.1)
            assert not ended.is_set()
            held.clear()
            await ended.wait()
        for pair in ("a", 0), ("b", 0), None:
            queue.put_nowait(pair)
        assert [seal.key async for seal in job.map(rows())] == ["a", "b"]

    run(test)


def test_a_cancelled_map_takes_nothing_more_from_its_queue(run):
    async def test(job):
        queue = asyncio.Queue()

        async def rows():
            while True:
                yield await queue.get()

        with pytest.raises(TimeoutError):
            await asyncio.wait_for(anext(job.map(rows())), 0.1)
        queue.put_nowait(("k", 0))
        await asyncio.sleep(0.05)
        assert queue.qsize() == 1

    run(test)
