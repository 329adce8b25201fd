"""A worker driven by hand, written from docs/protocol.md, which can resend what the library never would."""

import socket
import struct
import tomllib
from time import monotonic, sleep

import msgspec

HEADER = struct.Struct("<IHH")
HELLO, BEAT, NUMBERS, WELCOME, REJECT, TASKS, OUTCOMES, MOVE = 1, 2, 3, 16, 17, 18, 19, 20
INT, HELD = 2, 6
NOT_OFFERED = 0xFFFFFF00 + 39  # a refusal
WORKER_PORT = 2
WAIT_S = 10


class ByHand:
    def __init__(self, profile, handler, slots=32):
        self._profile, self._handler = tomllib.loads(profile.read_text()), handler
        self._identity, self._socket, self._tickets = b"", None, []
        self._slots, self.done = slots, 0  # tasks that it says are finished

    def connect(self, node, held=()):
        """A gateway turns workers away while it reaches no leader, as it may in a new cluster."""
        limit = monotonic() + WAIT_S
        while (reply := self._greet(node, len(held))).get("error") == "Unavailable" and monotonic() < limit:
            sleep(0.05)
        assert "identity" in reply, reply
        self._identity, self._received = reply["identity"], len(held)
        self.beat()
        for ticket in held:
            self._send(NUMBERS, ticket + struct.pack("<Hq", HELD, WAIT_S * 1000))

    def beat(self):
        self._send(BEAT, struct.pack("<H", self._received))

    def _greet(self, node, busy):
        self.close()
        host, _, port = self._profile["nodes"][node].rpartition(":")
        self._socket, self._buffer = socket.create_connection((host, int(port) + WORKER_PORT), 0.1), b""
        hello = {
            "protocol": 1,
            "token": self._profile["token"],
            "name": "by-hand",
            "identity": self._identity,
            "slots": self._slots,
            "busy": busy,
            "held": busy,
        }
        self._send(HELLO, msgspec.msgpack.encode(hello | {"handlers": [[self._handler, None]]}))
        return msgspec.msgpack.decode(self._next(WELCOME, REJECT, beat=False))

    def close(self):
        if self._socket:
            self._socket.close()

    def ticket(self, round, not_job=None):
        while True:
            for ticket in self._tickets:
                if int.from_bytes(ticket[4:8], "little") == round and ticket[:4] != not_job:
                    return ticket
            self._next(TASKS)

    def answer(self, ticket, value):
        self._send(NUMBERS, ticket + struct.pack("<Hq", INT, value))

    def outcome(self, ticket):
        while True:
            for of, number in struct.iter_unpack("<12sI", self._next(OUTCOMES)):
                if of == ticket[:12]:
                    return number

    def _send(self, kind, payload=b""):
        self._socket.sendall(HEADER.pack(len(payload), kind, self.done) + payload)

    def _next(self, *wanted, beat=True, wait_s=WAIT_S):
        limit = monotonic() + wait_s
        while monotonic() < limit:
            size, kind, count = HEADER.unpack_from(self._buffer.ljust(HEADER.size))
            if len(self._buffer) >= (end := HEADER.size + size):
                payload, self._buffer = self._buffer[HEADER.size : end], self._buffer[end:]
                if kind == TASKS:
                    self._received += count
                    self.beat()
                    self._tickets += struct.unpack_from("22s" * count, payload)
                if kind in wanted:
                    return payload
                continue
            if beat:
                self.beat()
            try:
                data = self._socket.recv(1 << 16)
            except TimeoutError:
                continue
            assert data, "the node hung up"
            self._buffer += data
        raise TimeoutError(f"no frame of type {wanted}")
