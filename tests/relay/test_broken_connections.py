"""What a real relay tells its gateway when a worker's connection closes, and when it leaves a link."""

import asyncio
import math
import socket
import tempfile
from contextlib import closing

import pytest
from msgspec.structs import replace

from tallyhouse.config.profile import Profile
from tallyhouse.model.view import WORKER_PORT
from tallyhouse.node.ports import free_block
from tallyhouse.relay.server import RelayServer, listen_for_workers
from tallyhouse.timers import BEAT_S, MOST_RESENDS
from tallyhouse.wire import relay as link
from tallyhouse.wire.spans import Spans
from tallyhouse.wire.transport import sockets, tcp
from tallyhouse.wire.transport.tray import HAS_TRAYS, offer_tray

PROFILE = Profile(cluster="c", nodes={"a": "127.0.0.1:1"}, token="t")


async def verdict(how, monkeypatch):
    with tempfile.TemporaryDirectory() as folder, closing(free_block()) as ports:
        listener = listen_for_workers(ports.address if how == "tcp" else f"{folder}/relay")
        server, told = RelayServer(PROFILE, listener), []
        monkeypatch.setattr(server, "serve_links", lambda: None)  # it dials no node
        workers = server.core.workers
        monkeypatch.setattr(workers, "_forget", lambda number, why: told.append(why))
        monkeypatch.setattr("tallyhouse.relay.workers.STALL_S", 1e9)
        workers._looked = 0.0
        with closing(server), socket.socket(listener.family) as worker:
            worker.connect(listener.getsockname())
            worker.send(b"\1") if how == "proxy" else worker.send(offer_tray(worker, b"\1")[1])
            while not workers.connections or server._unread:
                server.step()
            workers._ready[1], workers._doubted_until = True, 0.0
            if how == "backlog":
                monkeypatch.setattr(sockets, "BACKLOG_BYTES", 0)
                workers.writes += [Spans.of([(1, bytes(1 << 22))])] * 2
            else:
                worker.close()
            while not told:
                server.step()
        return told[0]


@pytest.mark.parametrize("how", ["tcp", "proxy", "backlog"])
def test_a_close_that_need_not_be_the_workers_is_no_proof_of_its_end(how, monkeypatch):
    assert asyncio.run(verdict(how, monkeypatch)) == link.CLOSED


@pytest.mark.skipif(not HAS_TRAYS, reason="only a tray shows that no proxy is in between")
def test_a_workers_own_close_of_a_unix_socket_is(monkeypatch):
    assert asyncio.run(verdict("direct", monkeypatch)) == link.ENDED


def test_a_relay_gives_up_a_link_whose_bytes_do_not_arrive(monkeypatch):
    async def main(folder):
        with socket.create_server(("127.0.0.1", 0)) as node:
            nodes = {"a": f"127.0.0.1:{node.getsockname()[1] - WORKER_PORT}"}
            server = RelayServer(replace(PROFILE, nodes=nodes), listen_for_workers(f"{folder}/relay"))
            with closing(server):
                server.step()
                [(first, link_socket)] = server._link_sockets.items()
                transport, _ = await asyncio.get_running_loop().create_connection(
                    asyncio.Protocol, *node.getsockname()
                )
                link_socket.close()
                link_socket.transport, first.give_up_at, first.hedge_at = transport, math.inf, math.inf
                monkeypatch.setattr(tcp, "tcp_info", lambda transport: tcp.TcpInfo(resends=MOST_RESENDS))
                await asyncio.sleep(BEAT_S)
                server.step()
                assert first not in server._link_sockets

    with tempfile.TemporaryDirectory() as folder:
        asyncio.run(main(folder))
