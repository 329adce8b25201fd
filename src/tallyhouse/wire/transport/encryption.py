"""TLS for many connections, apart from their sockets. Python's `ssl` does all of the protocol, in memory.

A socket that OpenSSL reads for itself costs two system calls a record. Here the sockets are read and written
in bulk, as plain ones are, and each batch is decrypted or encrypted in one pass.
"""

import socket
import ssl
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from tallyhouse.wire.spans import Spans
from tallyhouse.wire.transport import _encryption

HANDSHAKE_READ_BYTES = 8192


class Session(NamedTuple):
    """A connection's methods, looked up once, in the order in which _encryption.c takes them."""

    feed: Callable[[bytes], int]
    decrypt: Callable[[int, Any], object]
    encrypt: Callable[[bytes], int]
    collect: Callable[[], bytes]
    incoming: ssl.MemoryBIO


class Handshake:
    """The server's side of one, on a non-blocking socket."""

    def __init__(self, context: ssl.SSLContext, sock: socket.socket, now: float, came: float) -> None:
        self.sock, self.came = sock, came
        self.began = self.stirred = now  # the owner keeps the second: when the caller last had sent something
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context.wrap_bio(self.incoming, self.outgoing, server_side=True)

    def advance(self) -> bool:
        """Whether it has finished. Raises OSError if it failed. What came after it stays in the socket."""
        try:
            arrived = self.sock.recv(HANDSHAKE_READ_BYTES, socket.MSG_PEEK)
        except BlockingIOError:
            return False
        if not arrived:
            raise ConnectionResetError
        self.incoming.write(arrived)
        try:
            self.tls.do_handshake()
        except ssl.SSLWantReadError:
            return False
        finally:
            self.sock.recv(len(arrived) - len(self.incoming.read()))
            if reply := self.outgoing.read():  # after a failure, it is the alert that says why
                self.sock.sendall(reply)  # a new socket has room for it
        return True


class Encryption:
    """The sessions of one port's connections. Each method also names those that have ended or broken."""

    def __init__(self, connections: int) -> None:
        self._sessions: list[Session | None] = [None] * connections

    def add(self, connection: int, finished: Handshake) -> None:
        tls, incoming, outgoing = finished.tls, finished.incoming, finished.outgoing
        self._sessions[connection] = Session(incoming.write, tls.read, tls.write, outgoing.read, incoming)

    def remove(self, connection: int) -> None:
        self._sessions[connection] = None

    def decrypt(self, reads: Spans) -> tuple[Spans, Sequence[int]]:
        table, data, ended = _encryption.decrypt(self._sessions, reads.table, reads.data)
        return Spans(table, data), memoryview(ended).cast("i")

    def encrypt(self, writes: Spans) -> tuple[Spans, Sequence[int]]:
        table, data, ended = _encryption.encrypt(self._sessions, writes.table, writes.data)
        return Spans(table, data), memoryview(ended).cast("i")
