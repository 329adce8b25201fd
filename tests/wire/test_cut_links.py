"""A link that is cut does not wait for the kernel's ever slower resends."""

import asyncio
import ctypes
import socket
import struct
from time import monotonic
from types import SimpleNamespace

import pytest

from tallyhouse.cluster.mesh import Mesh
from tallyhouse.gateway.server import Server
from tallyhouse.wire.calls import Recall
from tallyhouse.wire.transport import preamble
from tallyhouse.wire.transport.link import Greeting, Handler, dial, listen

SO_ATTACH_FILTER = 26
DROP_ALL = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))  # one instruction: return 0


class Peer(Handler):
    calls = Recall

    def opened(self, link):
        self.link = link

    async def answer(self, link, call):
        return call.rows


async def linked():
    peer = Peer()
    server = await listen(("127.0.0.1", 0), None, peer)
    link = await dial(server.sockets[0].getsockname(), None, Greeting(token=""), Handler())
    server.close()
    return link, peer.link


@pytest.mark.parametrize("fault", ["cut", "frozen"])
def test_a_cut_link_is_given_up_and_one_to_a_frozen_peer_is_not(fault):
    async def run():
        link, far = await linked()
        if fault == "cut":
            program = struct.pack("HP", 1, ctypes.addressof(DROP_ALL))
            far._transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
        else:
            far._transport.pause_reading()
        mesh = SimpleNamespace(links={(1, "a"): link}, leader=lambda group: None, _role="front")
        for _ in range(100 if fault == "cut" else 20):
            if link.open:
                await asyncio.sleep(0.1)
                Mesh._mind_cuts(mesh, monotonic())
        assert link.open == (fault == "frozen")
        link.close(), far.close()

    asyncio.run(run())


def test_a_dial_whose_first_syn_was_lost_sends_another(monkeypatch):
    began, ended = [], []

    async def connect(where, group):
        began.append(where)
        try:
            return "socket" if len(began) == 4 else await asyncio.Future()
        finally:
            ended.append(where)

    async def run():
        async with asyncio.timeout(10):
            assert await preamble.connect_to_group(("127.0.0.1", 1), 1) == "socket"
        await asyncio.sleep(0)
        assert len(began) == len(ended) == 4

    monkeypatch.setattr(preamble, "_connect", connect)
    asyncio.run(run())


def test_a_gateway_that_is_cut_off_from_the_leader_recalls_outcomes_from_a_follower():
    async def run():
        link, far = await linked()
        mesh = SimpleNamespace(links={(1, "b"): link}, leader=lambda group: None)
        server = SimpleNamespace(mesh=mesh, _turns=iter([0]))
        assert await Server._ask(server, 1, Recall(rows=b"rows")) == b"rows"
        link.close(), far.close()

    asyncio.run(run())
