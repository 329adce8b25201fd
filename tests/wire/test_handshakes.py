"""Callers that never finish a handshake or a request can hold only so many connections."""

import asyncio
import contextlib
import gc
import socket
import tracemalloc
from random import Random
from types import SimpleNamespace

import pytest
import uvloop

from tallyhouse import limits
from tallyhouse.config.init import init_cluster
from tallyhouse.config.node import load_node
from tallyhouse.node.ports import free_block
from tallyhouse.relay.core import Relay
from tallyhouse.relay.metrics import listen_for_scrapes, serve_metrics
from tallyhouse.web import connection, server
from tallyhouse.web.connection import Connections
from tallyhouse.wire.transport import link, preamble
from tests.relay.bench import LINK_HELLO

MOST = 5
WAIT_S = 3  # less than any greeting may take


async def assert_only_the_newest_stay(where, said=b""):
    callers = []
    for _ in range(MOST + 3):
        callers.append(await asyncio.open_connection(*where))
        callers[-1][1].write(said)
        await asyncio.sleep(0.02)
    async with asyncio.timeout(WAIT_S):
        for reader, _ in callers[:3]:
            with contextlib.suppress(ConnectionError):
                await reader.read()
    assert not any(reader.at_eof() for reader, _ in callers[3:])
    for _, writer in callers:
        writer.close()


@pytest.mark.parametrize("port", ["front", "http", "replica"])
def test_one_handshake_too_many_pushes_out_the_oldest(port, tmp_path, monkeypatch):
    monkeypatch.setattr(limits, "STRANGERS", MOST)
    monkeypatch.setattr(server, "STRANGERS", MOST, raising=False)
    monkeypatch.setattr(link, "GREET_S", 60)
    monkeypatch.setattr(server, "GREET_S", 60)
    init_cluster(tmp_path, {"a": "127.0.0.1:7000"}, tls=True)
    config, where = load_node(tmp_path / "a"), ("127.0.0.1", 0)

    async def main():
        if port == "http":
            web = object.__new__(server.Web)
            web.site = SimpleNamespace(front=SimpleNamespace(config=config), connections=Connections())
            listener = await web.listen(where)
        else:
            listener = await link.listen(where, config.server_tls(), None)
        with contextlib.closing(listener):
            await assert_only_the_newest_stay(listener.sockets[0].getsockname())

    async def through_a_porter():
        def pass_on(sock):
            with sock:
                preamble.pass_on(sock, address, 1)

        sock = socket.create_server(where)
        address = sock.getsockname()
        group = link.listen_as_group(address, 1, config.server_tls(), None)
        with contextlib.closing(preamble.Acceptor(sock, pass_on)), contextlib.closing(group):
            await assert_only_the_newest_stay(address)

    uvloop.run(through_a_porter() if port == "replica" else main())


def test_a_relays_metrics_port_keeps_few_unfinished_requests(monkeypatch):
    monkeypatch.setattr(connection, "STRANGERS", MOST)

    async def main(address):
        relay = Relay({"a": "127.0.0.1:7000"}, LINK_HELLO, Random(0), 0.0)
        with contextlib.closing(await serve_metrics(relay, listen_for_scrapes(address), 0)) as listener:
            await assert_only_the_newest_stay(listener.sockets[0].getsockname(), b"GET /metrics HTTP/1.1\r\n")

    with contextlib.closing(free_block()) as block:
        uvloop.run(main(block.address))


def test_bad_http_is_not_kept():
    async def main(address):
        relay = Relay({"a": "127.0.0.1:7000"}, LINK_HELLO, Random(0), 0.0)
        with contextlib.closing(await serve_metrics(relay, listen_for_scrapes(address), 0)) as listener:
            before = tracemalloc.get_traced_memory()[0]
            for _ in range(10):
                caller = socket.create_connection(listener.sockets[0].getsockname(), WAIT_S)
                with caller, contextlib.suppress(ConnectionError):
                    await asyncio.to_thread(caller.sendall, flood)
        return tracemalloc.get_traced_memory()[0] - before

    flood = b"GET /metrics HTTP/1.1\r\nX: " + b"a" * (6 << 20)
    with contextlib.closing(free_block()) as block, contextlib.ExitStack() as stack:
        gc.disable(), stack.callback(gc.enable)
        tracemalloc.start(), stack.callback(tracemalloc.stop)
        assert uvloop.run(main(block.address)) < len(flood)
