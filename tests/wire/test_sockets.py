"""Real sockets on loopback. Plain ones are watched for edges, so no byte and no close may go unnoticed."""

import asyncio
import socket
import threading
import time

import pytest

from tallyhouse.wire import sockets as module
from tallyhouse.wire.numbers import Numbers
from tallyhouse.wire.spans import Spans


class Port:
    def __init__(self):
        self.opened, self.closed, self.clients, self.got = [], [], [], b""
        opened = lambda slot, now: self.opened.append(slot)  # noqa: E731
        listener = module.listen_tcp(("127.0.0.1", 0), shared=False)
        self.sockets = module.Sockets(listener, lambda: None, Numbers(16), opened, self.closed.append)

    def connect(self):
        self.clients.append(socket.create_connection(self.sockets._listener.getsockname(), timeout=20))
        self.until(lambda: len(self.opened) == len(self.clients))
        return self.clients[-1], self.opened[-1]

    def until(self, condition):
        ends = time.monotonic() + 20
        while not condition():
            assert time.monotonic() < ends
            self.got += b"".join(data for _, data in self.sockets.poll(time.monotonic()))


@pytest.fixture
def port():
    port = Port()
    yield port
    port.sockets.stop_listening()
    for client, slot in zip(port.clients, port.opened, strict=True):
        client.close()
        port.sockets.close(slot)


def test_bytes_that_come_with_a_close_are_read_and_the_close_is_seen(port):
    client, slot = port.connect()
    client.sendall(b"last words")
    client.close()
    port.until(lambda: port.closed)
    assert (port.got, port.closed) == (b"last words", [slot])


def test_a_watcher_is_called_once_for_each_watch_while_there_is_something_to_poll(port):
    client, _ = port.connect()

    async def calls():
        called = []
        port.sockets.watch(lambda: called.append(True))
        await asyncio.sleep(0.05)
        return len(called)

    async def main():
        assert await calls() == 0
        client.sendall(b"x")
        assert [await calls(), await calls()] == [1, 1]
        port.until(lambda: port.got)
        assert await calls() == 0

    asyncio.run(main())


def test_more_than_one_read_holds_is_read_without_more_being_sent(port):
    client, _ = port.connect()
    data = bytes(range(256)) * 20_000
    sender = threading.Thread(target=client.sendall, args=[data])
    sender.start()
    sender.join(0.2)  # so that the kernel's buffers are full before the first read
    port.until(lambda: len(port.got) == len(data))
    assert port.got == data


def test_small_writes_stay_behind_a_large_one(port):
    client, slot = port.connect()
    pieces, got = [b"a", b"b" * 9_000_000, b"c", b"d"], bytearray()
    port.sockets.write(Spans.of([(slot, piece) for piece in pieces[:3]]))
    port.sockets.write(Spans.of([(slot, pieces[3])]))
    port.until(lambda: got.extend(client.recv(1 << 20)) or len(got) == 9_000_003)
    assert got == b"".join(pieces)


def test_the_oldest_backlog_goes_when_all_together_are_too_large(port, monkeypatch):
    monkeypatch.setattr(module, "BACKLOGS_BYTES", 50_000_000)
    slots = [port.connect()[1] for _ in range(3)]
    port.sockets.write(Spans.of([(slot, bytes(20_000_000)) for slot in slots]))
    assert port.closed == slots[:1]
