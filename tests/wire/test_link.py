import asyncio
import contextlib
import itertools
import socket

import pytest

from tallyhouse.errors import Overloaded, Unavailable
from tallyhouse.wire.api import Forward
from tallyhouse.wire.calls import ReadClock
from tallyhouse.wire.transport.link import NUDGE_S, SLICE_CALLS, Greeting, Handler, Link, dial, listen


class Echo(Handler):
    calls = notices = int

    async def answer(self, link, call):
        return call


def test_the_calls_of_one_turn_share_a_write_and_so_do_their_replies():
    async def run():
        with contextlib.closing(await listen(("127.0.0.1", 0), None, Echo())) as server:
            link = await dial(server.sockets[0].getsockname(), None, Greeting(token=""), Handler())
            reads, received = [], link.data_received
            link.data_received = lambda data: reads.append(data) or received(data)
            writes, write = [], link._transport.write
            link._transport.write = lambda data: writes.append(data) or write(data)
            numbers = list(range(SLICE_CALLS))
            assert await asyncio.gather(*(link.call(n, int) for n in numbers)) == numbers
            assert len(writes) == len(reads) == 1
            link.send(0)
            assert len(writes) == 2  # a notice does not wait
            link.close()

    asyncio.run(run())


def test_a_burst_of_calls_is_answered_in_order_with_turns_of_the_loop_between(monkeypatch):
    monkeypatch.setattr("tallyhouse.wire.transport.link.BURST_S", 1e9)
    begun, at_turns = [], [0]

    class Noting(Echo):
        async def answer(self, link, call):
            begun.append(call)
            return call

    async def run():
        with contextlib.closing(await listen(("127.0.0.1", 0), None, Noting())) as server:
            link = await dial(server.sockets[0].getsockname(), None, Greeting(token=""), Handler())
            calls = asyncio.gather(*(link.call(n, int) for n in range(1000)))
            while not calls.done():
                await asyncio.sleep(0)
                at_turns.append(len(begun))
            link.close()

    asyncio.run(run())
    assert begun == list(range(1000))
    assert max(after - before for before, after in itertools.pairwise(at_turns)) <= 2 * SLICE_CALLS


@pytest.mark.parametrize(("resent", "error"), [(False, Overloaded), (True, Unavailable)])
def test_a_full_link_never_tells_a_resent_call_that_it_changed_nothing(monkeypatch, resent, error):
    monkeypatch.setattr("tallyhouse.wire.transport.link.CALLS", 0)
    monkeypatch.setattr(Echo, "calls", Forward)

    async def run():
        with contextlib.closing(await listen(("127.0.0.1", 0), None, Echo())) as server:
            link = await dial(server.sockets[0].getsockname(), None, Greeting(token=""), Handler())
            with contextlib.closing(link), pytest.raises(error, match="calls at once"):
                await link.call(Forward(shard=0, call=ReadClock(), resent=resent), int)

    asyncio.run(run())


def test_a_dial_soon_finds_that_its_peer_rebooted_after_taking_the_greeting():
    """Such a machine says nothing until it is sent something, and then resets the connection."""

    async def reboot(reader, writer):
        await reader.read(4096)
        await reader.read(1)
        writer.transport.abort()

    async def run():
        async with await asyncio.start_server(reboot, "127.0.0.1", 0) as server:
            with pytest.raises(Unavailable, match=r"was lost|closed the connection"):
                await dial(server.sockets[0].getsockname(), None, Greeting(token=""), Handler())

    asyncio.run(run())


def test_a_peer_that_is_slow_to_read_the_greeting_still_opens_the_link():
    async def run():
        with socket.create_server(("127.0.0.1", 0)) as listener:
            dialling = asyncio.create_task(dial(listener.getsockname(), None, Greeting(token=""), Handler()))
            await asyncio.sleep(3 * NUDGE_S)
            async with await asyncio.get_running_loop().create_server(lambda: Link(Echo()), sock=listener):
                with contextlib.closing(await dialling) as link:
                    assert await link.call(7, int) == 7

    asyncio.run(run())


def test_a_frame_that_a_node_refuses_from_another_is_logged(caplog):
    class Strict(Echo):
        frame_bytes = 100

    async def run():
        with contextlib.closing(await listen(("127.0.0.1", 0), None, Strict())) as server:
            link = await dial(
                server.sockets[0].getsockname(), None, Greeting(token="", role="gateway"), Handler()
            )
            link.send(bytes(200))
            await link.ended

    asyncio.run(run())
    assert "refused a frame" in caplog.text and "over the limit of 100" in caplog.text
