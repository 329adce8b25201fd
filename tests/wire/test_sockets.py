"""Real sockets on loopback. They are watched for edges, so no byte and no close may go unnoticed."""

import asyncio
import contextlib
import os
import socket
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tallyhouse.config import certs, tls
from tallyhouse.wire.numbers import Numbers
from tallyhouse.wire.relay import ALPN
from tallyhouse.wire.spans import Spans
from tallyhouse.wire.transport import sockets as module


class Port:
    def __init__(self, server_tls=None, client_tls=None):
        self.client_tls = client_tls
        self.opened, self.closed, self.clients, self.got = [], [], [], b""
        opened = lambda slot, now: self.opened.append(slot)  # noqa: E731
        listener = module.listen_tcp(("127.0.0.1", 0), shared=False)
        self.sockets = module.Sockets(listener, lambda: server_tls, Numbers(16), opened, self.closed.extend)

    def dial(self):
        return socket.create_connection(self.sockets._listener.getsockname(), timeout=20)

    def connect(self):
        client = self.dial()
        if self.client_tls:
            client = self.serving(self.client_tls.wrap_socket, client)
        self.clients.append(client)
        self.until(lambda: len(self.opened) == len(self.clients))
        return client, self.opened[-1]

    def serving(self, action, *arguments):
        """The result of a client's blocking call."""
        with ThreadPoolExecutor() as pool:
            result = pool.submit(action, *arguments)
            self.until(result.done)
            return result.result()

    def until(self, condition):
        ends = time.monotonic() + 20
        while not condition():
            assert time.monotonic() < ends
            self.got += b"".join(data for _, data in self.sockets.poll(time.monotonic()))


@pytest.fixture(scope="module")
def contexts(tmp_path_factory):
    ca, folder = certs.make_ca("test"), tmp_path_factory.mktemp("tls")
    node = certs.make_node_cert(ca, "a", "127.0.0.1")
    (folder / "cert").write_text(node.cert)
    (folder / "key").write_text(node.key)
    return tls.renewable_server(folder / "cert", folder / "key").current(), tls.client_context(ca.cert)


@pytest.fixture(params=["plain", "tls"])
def port(request, contexts):
    port = Port(*contexts) if request.param == "tls" else Port()
    yield port
    port.sockets.stop_listening()
    for connection in port.opened:
        port.sockets.close(connection)
    for client in port.clients:
        client.close()


only_tls = pytest.mark.parametrize("port", ["tls"], indirect=True)


def receive(client, size):
    got = bytearray()
    while len(got) < size and (data := client.recv(1 << 20)):
        got += data
    return got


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
    pieces = [b"a", b"b" * 9_000_000, b"c", b"d"]
    port.sockets.write(Spans.of([(slot, piece) for piece in pieces[:3]]))
    port.sockets.write(Spans.of([(slot, pieces[3])]))
    assert port.serving(receive, client, 9_000_003) == b"".join(pieces)
    assert not port.sockets.busy


@pytest.mark.parametrize("port", ["plain"], indirect=True)
def test_a_large_write_is_sent_from_where_it_lies(port, monkeypatch):
    monkeypatch.delattr(module.Backlog, "next_piece")  # which copies
    client, slot = port.connect()
    data = bytes(range(251)) * 40_000
    port.sockets.write(Spans.of([(slot, data)]))
    assert port.serving(receive, client, len(data)) == data


def test_small_writes_that_overfill_the_socket_arrive_whole_and_in_order(port):
    client, slot = port.connect()
    pieces = [bytes([index % 251]) * 4000 for index in range(3000)]
    port.sockets.write(Spans.of((slot, piece) for piece in pieces[:-10]))
    assert port.sockets.backlogged == [slot]
    port.sockets.write(Spans.of((slot, piece) for piece in pieces[-10:]))
    assert port.serving(receive, client, 12_000_000) == b"".join(pieces)
    assert port.sockets._backlog_bytes == 0


def test_the_oldest_backlog_goes_when_all_together_are_too_large(port, monkeypatch):
    monkeypatch.setattr(module, "BACKLOGS_BYTES", 50_000_000)
    slots = [port.connect()[1] for _ in range(3)]
    port.sockets.write(Spans.of([(slot, bytes(20_000_000)) for slot in slots]))
    assert port.closed == slots[:1]


class Stream:
    """A TLS client that leaves it to the test how its bytes are cut into packets."""

    def __init__(self, port):
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = port.client_tls.wrap_bio(self.incoming, self.outgoing)
        self.sock = port.dial()
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        port.clients.append(self.sock)
        port.serving(self._shake)

    def records(self, *texts):
        """The first call's bytes begin with the end of the handshake."""
        for text in texts:
            self.tls.write(text)
        return self.outgoing.read()

    def _shake(self):
        while True:
            try:
                return self.tls.do_handshake()
            except ssl.SSLWantReadError:
                self.sock.sendall(self.outgoing.read())
                self.incoming.write(self.sock.recv(1 << 16))


@only_tls
def test_records_that_come_with_the_end_of_the_handshake_are_read_in_one_poll(port):
    stream = Stream(port)
    stream.sock.sendall(stream.records(b"one ", b"two ", b"three"))
    port.until(lambda: port.got)
    assert port.got == b"one two three"


@only_tls
def test_records_may_be_cut_anywhere(port):
    stream = Stream(port)
    for byte in stream.records(b"one ", b"two"):
        stream.sock.sendall(bytes([byte]))
        port.got += b"".join(data for _, data in port.sockets.poll(time.monotonic()))
    port.until(lambda: port.got == b"one two")
    assert not port.closed


@only_tls
def test_a_forged_record_ends_its_connection_and_no_other(port):
    other, _ = port.connect()
    stream = Stream(port)
    good, forged = stream.records(b"good "), bytearray(stream.records(b"forged"))
    forged[-1] ^= 1
    stream.sock.sendall(good + forged + stream.records(b"after"))
    port.until(lambda: port.closed)
    other.sendall(b"other")
    port.until(lambda: port.got.endswith(b"other"))
    assert (port.got, port.closed) == (b"good other", port.opened[1:])


@only_tls
def test_a_session_that_is_ended_closes_its_connection_after_its_last_words(port):
    stream = Stream(port)
    stream.tls.write(b"last words")
    with pytest.raises(ssl.SSLWantReadError):
        stream.tls.unwrap()
    stream.sock.sendall(stream.records())
    port.until(lambda: port.closed)
    assert port.got == b"last words"


@only_tls
def test_a_client_without_tls_is_dropped_and_never_opened(port):
    with port.dial() as client:
        client.sendall(b"GET / HTTP/1.1\r\n\r\n")
        with contextlib.suppress(ConnectionResetError):
            assert len(port.serving(receive, client, 100)) < 100  # an alert at most
    assert not port.opened


@only_tls
def test_a_client_that_prefers_another_key_exchange_gets_in(port):
    port.client_tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    port.client_tls.check_hostname, port.client_tls.verify_mode = False, ssl.CERT_NONE
    client, _ = port.connect()
    client.sendall(b"hello")
    port.until(lambda: port.got == b"hello")


@only_tls
def test_a_worker_that_gives_up_while_it_waits_to_be_accepted_is_counted(port):
    with port.dial():
        time.sleep(module.QUEUED_S + 0.1)
    port.until(lambda: port.sockets.unwelcomed)
    assert not port.opened


@only_tls
def test_a_relays_handshake_begins_before_those_of_workers_that_came_first(port):
    clients = [port.dial() for _ in range(6)]
    port.clients += clients
    relay_tls = ssl.create_default_context()
    relay_tls.set_alpn_protocols([ALPN])
    for client in clients:
        first_record = ssl.MemoryBIO()
        context = relay_tls if client is clients[-1] else port.client_tls
        with contextlib.suppress(ssl.SSLWantReadError):
            context.wrap_bio(ssl.MemoryBIO(), first_record, server_hostname="a").do_handshake()
        client.sendall(first_record.read())
    port.until(lambda: port.sockets._shaking)
    assert port.sockets._shaking[1].sock.getpeername() == clients[-1].getsockname()
    port.sockets.close_all()


def test_a_hello_whose_worker_has_given_up_on_a_relay_is_not_read(tmp_path):
    opened, path = [], f"\0{tmp_path.name}-{os.getpid()}"
    listener = socket.create_server(path, family=socket.AF_UNIX)
    sockets = module.Sockets(listener, lambda: None, Numbers(4), lambda *new: opened.append(new), print)
    with socket.socket(socket.AF_UNIX) as gone, socket.socket(socket.AF_UNIX) as waiting:
        for client in gone, waiting:
            client.connect(path)
            client.sendall(b"gone" if client is gone else b"waiting")
        gone.close()
        reads = [data for _ in range(3) for _, data in sockets.poll(0.0)]
    sockets.close_all()
    assert (len(opened), reads) == (1, [b"waiting"])
