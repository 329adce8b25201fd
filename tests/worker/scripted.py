"""A gateway's frames, and a gateway that a test drives by hand over a real socket."""

import select
import socket
import struct
import threading
from collections import deque

import msgspec

from tallyhouse import timers, values
from tallyhouse.config.profile import Profile
from tallyhouse.model.view import WORKER_PORT
from tallyhouse.wire import worker as wire
from tallyhouse.wire.frames import Splitter, frame

pack = msgspec.msgpack.encode


def welcome(nodes=None, **fields):
    return frame(
        wire.WELCOME, pack(wire.Welcome(identity=b"me", worker=1, node="a", nodes=nodes or {}, **fields))
    )


def tasks(
    *origins,
    seat=0,
    input=None,
    start_ms=0,
    remaining_ms=2000,
    hold_ms=0,
    expires_ms=32_000,
    lull_ms=2000,
    handler="h",
    once=False,
    extra=None,
):
    times = start_ms, remaining_ms, hold_ms, expires_ms, lull_ms
    offer = wire.Offer("job", handler, None, values.encode(input), *times, once=once, extra=extra)
    tickets = b"".join(struct.pack("<IIIHQ", 7, origin, seat, 1, 99) for origin in origins)
    return frame(wire.TASKS, tickets + pack([offer] * len(origins)), len(origins))


def outcomes(number, *origins, seat=0):
    return frame(wire.OUTCOMES, b"".join(struct.pack("<IIII", 7, origin, seat, number) for origin in origins))


def frames(data):
    return Splitter(4 << 20).feed(data)


def rows_in(kind, payload):
    """Each row as (origin, kind, value)."""
    if kind not in (wire.NUMBERS, wire.VALUES):
        return []
    packed, blobs = msgspec.msgpack.decode(payload) if kind == wire.VALUES else (payload, None)
    found = []
    for at, (origin, kind, word) in enumerate(struct.iter_unpack("<4xI14xH8s", packed)):
        number = struct.unpack("<d" if kind == values.FLOAT else "<q", word)[0]
        found.append((origin, kind, number if blobs is None else blobs[at]))
    return found


def rows(data):
    return [row for kind, _, payload in frames(data) for row in rows_in(kind, payload)]


def has_hung_up(connection):
    poll = select.poll()
    poll.register(connection, select.POLLRDHUP)
    return bool(poll.poll(0))


class Gateway:
    def __init__(self):
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.listener.settimeout(10)
        self.address = f"127.0.0.1:{self.listener.getsockname()[1] - WORKER_PORT}"
        self.profile = Profile(cluster="c", token="t", nodes={"a": self.address})
        self.socket = None
        self.beating = True
        self._sending = threading.Lock()
        self._closed = threading.Event()
        threading.Thread(target=self._beat, daemon=True).start()

    def accept(self, reply=None):
        self.hang_up()
        connection = self._waiting_connection()
        connection.settimeout(10)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._splitter, self._frames, self._rows = Splitter(4 << 20), deque(), deque()
        self.socket = connection
        hello = msgspec.msgpack.decode(self.frame()[2], type=wire.Hello)
        self.send(reply or welcome())
        return hello

    def send(self, data):
        with self._sending:
            self.socket.sendall(data)

    def frame(self):
        while not self._frames:
            if not (data := self.socket.recv(1 << 20)):
                raise EOFError
            self._frames += self._splitter.feed(data)
        return self._frames.popleft()

    def row(self):
        for _ in range(80):
            if self._rows:
                return self._rows.popleft()
            kind, _, payload = self.frame()
            self._rows += rows_in(kind, payload)
        raise TimeoutError("only heartbeats came")

    def row_after_retries(self):
        return next(row for row in iter(self.row, None) if row[1] != wire.RETRYING)

    def ask(self, origin, input=None):
        """Send one task, confirm its result, and return that as (kind, value)."""
        self.send(tasks(origin, input=input))
        answered, kind, value = self.row()
        assert answered == origin
        self.send(outcomes(origin, origin))
        return kind, value

    def hang_up(self):
        with self._sending:
            if self.socket:
                self.socket.close()
            self.socket = None

    def close(self):
        self._closed.set()
        self.hang_up()
        self.listener.close()

    def _waiting_connection(self):
        """A worker that has had no welcome for 0.9 s hangs up, and dials again."""
        connection, _ = self.listener.accept()
        while has_hung_up(connection):
            connection.close()
            connection, _ = self.listener.accept()
        return connection

    def _beat(self):
        while not self._closed.wait(timers.GATEWAY_BEAT_S):
            with self._sending:
                try:
                    if self.socket and self.beating:
                        self.socket.sendall(frame(wire.BEAT))
                except OSError:
                    pass
