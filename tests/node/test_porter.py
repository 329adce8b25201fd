"""One port for all of a node's groups."""

import asyncio
import contextlib
import os

import pytest
import uvloop

from tallyhouse import limits
from tallyhouse.errors import Unavailable
from tallyhouse.node import porter
from tallyhouse.node.ports import LOOPBACK, free_block
from tallyhouse.wire.transport.link import Greeting, Handler, dial, listen_as_group
from tallyhouse.wire.transport.preamble import preamble


class Group(Handler):
    calls = int

    def __init__(self, number):
        self.number = number

    async def answer(self, link, call):
        return self.number


@pytest.fixture
def where():
    with contextlib.closing(free_block()) as block:
        yield LOOPBACK, block.port


def with_groups(where, story):
    async def run():
        with contextlib.ExitStack() as stack:
            for number in 0, 1023:
                stack.callback(listen_as_group(where, number, None, Group(number)).close)
            door = porter.Porter(where)
            async with asyncio.timeout(30):
                await story(door)

    uvloop.run(run())


def link_to(where, group):
    return dial(where, None, Greeting(token=""), Handler(), group)


def test_each_link_reaches_its_group_and_outlives_the_porter(where):
    async def story(door):
        links = await asyncio.gather(*(link_to(where, group) for group in [0, 1023] * 100))
        with pytest.raises(Unavailable):
            await link_to(where, 7)
        door.close()
        assert [await link.call(0, int) for link in links] == [0, 1023] * 100

    with_groups(where, story)


def test_a_preamble_may_come_in_pieces(where):
    async def story(door):
        reader, writer = await asyncio.open_connection(*where)
        for byte in preamble(0):
            writer.write(bytes([byte]))
            await asyncio.sleep(0.002)
        writer.write(bytes(8))
        assert b"expected a greeting" in await reader.read()
        door.close()

    with_groups(where, story)


@pytest.mark.parametrize("said", [b"", b"TH", b"GET / HT", preamble(2**32 - 1)])
def test_a_caller_that_names_no_group_is_dropped_and_leaks_nothing(where, monkeypatch, said):
    monkeypatch.setattr(porter, "GREET_S", 0.2)

    async def story(door):
        async def call():
            reader, writer = await asyncio.open_connection(*where)
            writer.write(said)
            assert await reader.read() == b""
            writer.close()
            await writer.wait_closed()

        await call()
        before = len(os.listdir("/proc/self/fd"))
        await asyncio.gather(*(call() for _ in range(20)))
        assert len(os.listdir("/proc/self/fd")) <= before
        door.close()

    with_groups(where, story)


def test_silent_callers_past_the_limit_push_out_the_oldest(where, monkeypatch):
    monkeypatch.setattr(limits, "STRANGERS", 3)
    monkeypatch.setattr(porter, "GREET_S", 600)

    async def story(door):
        callers = [await asyncio.open_connection(*where) for _ in range(3)]
        assert await (await link_to(where, 1023)).call(0, int) == 1023
        assert await callers[0][0].read() == b""
        door.close()

    with_groups(where, story)
