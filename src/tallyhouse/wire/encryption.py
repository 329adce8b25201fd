"""TLS for many connections, apart from their sockets. Python's `ssl` does all of the protocol, in memory.

A socket that OpenSSL reads for itself costs two system calls a record. Here the sockets are read and written
in bulk, as plain ones are, and each batch is decrypted or encrypted in one pass.
"""

import socket
import ssl

from tallyhouse.wire.spans import Spans

HANDSHAKE_READ_BYTES = 8192
PIECE_BYTES = 8192  # OpenSSL's buffers keep their largest size, so it is given no more at once
RECORD_BYTES = 16384


class Handshake:
    """The server's side of one, on a non-blocking socket."""

    def __init__(self, context: ssl.SSLContext, sock: socket.socket, now: float) -> None:
        self.sock, self.began = sock, now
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
        self._sessions: dict[int, Handshake] = {}

    def add(self, connection: int, finished: Handshake) -> None:
        self._sessions[connection] = finished

    def remove(self, connection: int) -> None:
        del self._sessions[connection]

    def decrypt(self, reads: Spans) -> tuple[Spans, list[int]]:
        plain, ended = [], []
        for connection, data in reads:
            session, records = self._sessions[connection], []
            try:
                for start in range(0, len(data), PIECE_BYTES):
                    session.incoming.write(data[start : start + PIECE_BYTES])
                    try:
                        while session.incoming.pending:
                            records.append(session.tls.read(RECORD_BYTES))
                            if not records[-1]:
                                raise EOFError
                    except ssl.SSLWantReadError:
                        continue
            except (ssl.SSLError, EOFError):
                ended.append(connection)
            if said := b"".join(records):
                plain.append((connection, said))
        return Spans.of(plain), ended

    def encrypt(self, writes: Spans) -> tuple[Spans, list[int]]:
        records, ended = [], []
        for connection, data in writes:
            session = self._sessions[connection]
            try:
                for start in range(0, len(data), PIECE_BYTES):
                    session.tls.write(data[start : start + PIECE_BYTES])
                    records.append((connection, session.outgoing.read()))
            except ssl.SSLError:
                ended.append(connection)
        return Spans.of(records), ended
