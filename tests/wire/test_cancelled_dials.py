import asyncio
import contextlib
import socket
import threading
import time

import pytest
import uvloop

from tallyhouse.formats.numbers import CLIENT_PROTOCOL, OWN_RELEASE
from tallyhouse.wire.frames import frame_of
from tallyhouse.wire.transport.link import READY, Greeting, Handler, Link, Ready, dial


class Keeper(Handler):
    def __init__(self):
        self.links = set()

    def opened(self, link):
        self.links.add(link)

    def closed(self, link):
        self.links.remove(link)


def welcome(listener):
    listener.settimeout(5)
    with contextlib.suppress(OSError), listener.accept()[0] as peer:
        peer.settimeout(5)
        while peer.recv(4096):
            peer.sendall(frame_of(READY, Ready(CLIENT_PROTOCOL, OWN_RELEASE)))


@pytest.mark.parametrize("turns", range(4))
def test_a_dial_that_is_cancelled_in_any_turn_of_a_starved_loop_leaves_no_link(turns, monkeypatch):
    async def run(where):
        loop, keeper, errors, made = asyncio.get_running_loop(), Keeper(), [], Link.connection_made
        loop.set_exception_handler(lambda _, context: errors.append(context))

        def cancel(turns):
            if turns:
                loop.call_soon(cancel, turns - 1)
            else:
                dialling.cancel()

        def starved(link, transport):
            made(link, transport)
            time.sleep(0.05)  # any reply is there by the next turn
            cancel(turns)

        monkeypatch.setattr(Link, "connection_made", starved)
        dialling = asyncio.create_task(dial(where, None, Greeting(token=""), keeper))
        with contextlib.suppress(asyncio.CancelledError):
            (await dialling).close()
        await asyncio.sleep(0.3)
        assert not keeper.links and not errors

    with socket.create_server(("127.0.0.1", 0)) as listener:
        server = threading.Thread(target=welcome, args=(listener,))
        server.start()
        try:
            uvloop.run(run(listener.getsockname()))
        finally:
            server.join()
