"""Worker connections on one epoll set, read in bulk. Each is known by a small number."""

import asyncio
import contextlib
import resource
import select
import socket
import ssl
import struct
from array import array
from collections import deque
from collections.abc import Callable
from time import monotonic

from tallyhouse import limits
from tallyhouse.wire import _bulk
from tallyhouse.wire.numbers import Numbers
from tallyhouse.wire.spans import SPAN, Spans

FIRST_READ_BYTES = 448  # with TLS: enough for most frames, and a larger buffer costs a malloc
READ_BYTES = 1 << 16
ACCEPTS = 128  # in one poll
# Of TLS handshakes in one poll, so that a crowd delays no round: half the time since the last, within these.
HANDSHAKE_BUDGET_S = 0.003, 0.015
HANDSHAKE_S = 5.0
QUEUED_S = 0.6  # well within a worker's least patience
HANDSHAKES = 1024  # at once
WRITE_BUDGET_BYTES = 4 * limits.MIB  # of large writes in one poll
BACKLOG_BYTES = 32 * limits.MIB  # unsent, for one worker
BACKLOG_WRITES = 4096
BACKLOGS_BYTES = 1024 * limits.MIB  # for all; past it, the worker that has had one for longest is dropped
SPARE_FILES = 400
LISTENER = 0  # in place of a connection's number

_BLOCKED = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)
_TCP_INFO = struct.Struct("B51xI")  # its state, and the milliseconds since it last got data
_TCP_ESTABLISHED = 1
_ONCE = select.EPOLLIN | select.EPOLLONESHOT


def listen_tcp(where: tuple[str, int], shared: bool) -> socket.socket:
    """Processes that share a port are each dealt some of its connections."""
    family = socket.AF_INET6 if ":" in where[0] else socket.AF_INET
    listener = socket.create_server(where, family=family, backlog=4096, reuse_port=shared)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return listener


def _abandoned(sock: socket.socket) -> bool:
    """Its worker gave up while it queued, or soon will, so a handshake would only delay the next one."""
    state, queued_ms = _TCP_INFO.unpack(sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size))
    return bool(state != _TCP_ESTABLISHED or queued_ms > QUEUED_S * 1000)


def _read_tls(sock: socket.socket) -> bytes | None:
    """None once it has ended."""
    try:
        parts = [sock.recv(FIRST_READ_BYTES)]
    except _BLOCKED:
        return b""
    except OSError:
        return None
    if len(parts[0]) == FIRST_READ_BYTES:
        with contextlib.suppress(OSError):
            while len(parts) <= 16 and (data := sock.recv(READ_BYTES)):
                parts.append(data)
    return b"".join(parts) or None


class Sockets:
    def __init__(
        self,
        listener: socket.socket,
        tls: Callable[[], ssl.SSLContext | None],
        numbers: Numbers,
        opened: Callable[[int, float], None],
        closed: Callable[[int], None],
    ) -> None:
        self._tls, self._opened, self._closed = tls, opened, closed
        self._most = resource.getrlimit(resource.RLIMIT_NOFILE)[0] - SPARE_FILES
        self._listener, self._numbers = listener, numbers
        self._listener.setblocking(False)
        self._epoll = select.epoll()
        _bulk.watch(self._epoll.fileno(), listener.fileno(), LISTENER, select.EPOLLIN)
        self._bell: select.epoll | None = None
        self._watcher: Callable[[], object] | None = None
        self._open: dict[int, socket.socket] = {}
        self._shaking: dict[int, tuple[ssl.SSLSocket, float]] = {}
        self._backlogs: dict[int, deque[memoryview]] = {}
        self._write_budget = WRITE_BUDGET_BYTES
        self._polled = 0.0
        self._backlog_bytes = 0
        self._modes = bytearray(numbers.limit)  # plain connections are read and written natively
        self._descriptors = array("i", [0]) * numbers.limit

    @property
    def busy(self) -> bool:
        return bool(self._backlogs)

    @property
    def backlogged(self) -> list[int]:
        """The connections that have unsent bytes."""
        return list(self._backlogs)

    def watch(self, action: Callable[[], object] | None) -> None:
        """Have the running loop call it once, when there is something to poll.

        Adding our epoll to the loop's takes time for each socket, so it stays in a bell, which is only armed.
        """
        self._watcher = action
        if self._bell is None:
            self._bell = select.epoll()
            self._bell.register(self._epoll, _ONCE)
            asyncio.get_running_loop().add_reader(self._bell, self._ring, self._bell)
        elif action:
            self._bell.modify(self._epoll, _ONCE)

    def poll(self, now: float) -> Spans:
        """One read from every connection that has something."""
        most = len(self._open) + len(self._shaking) + 1
        table, data, ready = _bulk.read_ready(self._epoll.fileno(), most, self._modes)
        decrypted, others = [], []
        for connection in memoryview(ready).cast("i"):
            if connection not in self._open:
                others.append(connection)
            elif (
                self._modes[connection] != _bulk.OTHER or (read := _read_tls(self._open[connection])) is None
            ):
                self._lose(connection)
            elif read:
                decrypted.append((connection, read))
        self._write_budget = WRITE_BUDGET_BYTES
        for connection in list(self._backlogs):
            self._drain(connection)
        self._admit(others, now)
        return Spans.of(decrypted) if decrypted else Spans(table, data)  # a port has TLS for all or for none

    def write(self, writes: Spans) -> None:
        sockets, backlogs, data = self._open, self._backlogs, memoryview(writes.data)
        shared: dict[int, memoryview] = {}  # copies, so that a backlog keeps no more alive than it counts
        unsent = _bulk.write_small(writes.table, writes.data, self._modes, self._descriptors)
        for connection, start, stop in SPAN.iter_unpack(unsent):
            if connection not in sockets:
                continue
            if (
                self._modes[connection] == _bulk.OTHER
                and connection not in backlogs
                and stop - start <= _bulk.SMALL_BYTES
            ):
                try:
                    start += sockets[connection].send(data[start:stop])
                except _BLOCKED:
                    pass
                except OSError:
                    continue  # the next poll finds it closed
            if start < stop:
                if start not in shared:
                    shared[start] = memoryview(writes.data[start:stop])
                self._queue(connection, shared[start])

    def close(self, connection: int) -> None:
        self._backlog_bytes -= sum(map(len, self._backlogs.pop(connection, ())))
        if sock := self._open.pop(connection, None):
            self._modes[connection] = _bulk.OTHER
            self._discard(connection, sock)

    def stop_listening(self) -> None:
        self._listener.close()

    def close_all(self) -> None:
        self.stop_listening()
        for sock in (*self._open.values(), *(sock for sock, _ in self._shaking.values())):
            sock.close()
        if self._bell:
            asyncio.get_running_loop().remove_reader(self._bell)
            self._bell.close()
        self._epoll.close()

    def _discard(self, connection: int, sock: socket.socket) -> None:
        sock.close()
        self._numbers.give_back(connection)

    def _ring(self, bell: select.epoll) -> None:
        if bell.poll(0) and self._watcher:
            self._watcher()

    def _lose(self, connection: int) -> None:
        self.close(connection)
        self._closed(connection)

    def _queue(self, connection: int, data: memoryview) -> None:
        backlog = self._backlogs.setdefault(connection, deque())
        backlog.append(data)
        self._backlog_bytes += len(data)
        if len(backlog) == 1:
            self._drain(connection)
        elif len(backlog) > BACKLOG_WRITES or sum(map(len, backlog)) > BACKLOG_BYTES:
            self._lose(connection)
        while self._backlog_bytes > BACKLOGS_BYTES:
            self._lose(next(iter(self._backlogs)))

    def _drain(self, connection: int) -> None:
        backlog = self._backlogs[connection]
        while backlog and self._write_budget > 0:
            try:
                sent = self._open[connection].send(backlog[0])
            except _BLOCKED:
                return
            except OSError:
                sent = len(backlog[0])  # the next poll finds it closed
            self._write_budget -= sent
            self._backlog_bytes -= sent
            if sent < len(backlog[0]):
                backlog[0] = backlog[0][sent:]
                return
            backlog.popleft()
        if not backlog:
            del self._backlogs[connection]
            if self._modes[connection] != _bulk.OTHER:
                self._modes[connection] = _bulk.DIRECT

    def _admit(self, ready: list[int], now: float) -> None:
        """Handshakes that have begun go first, and the rest of a crowd waits in the kernel's queue."""
        least_s, most_s = HANDSHAKE_BUDGET_S
        ends = monotonic() + min(max(least_s, (now - self._polled) / 2), most_s)
        self._polled = now
        for connection in sorted(ready, key=lambda connection: connection not in self._shaking):
            if connection not in self._shaking:
                self._accept(now, ends)
            elif monotonic() < ends:
                self._shake(connection, now)
        while self._shaking and now - self._shaking[connection := next(iter(self._shaking))][1] > HANDSHAKE_S:
            self._discard(connection, self._shaking.pop(connection)[0])

    def _accept(self, now: float, ends: float) -> None:
        tls = self._tls()
        for _ in range(min(ACCEPTS, HANDSHAKES - len(self._shaking))):
            if tls and monotonic() >= ends:
                return
            try:
                sock, _ = self._listener.accept()
                sock.setblocking(False)
                if sock.fileno() >= self._most or (tls and _abandoned(sock)):
                    sock.close()
                    continue
                if tls:
                    sock = tls.wrap_socket(sock, server_side=True, do_handshake_on_connect=False)
            except OSError:
                return
            if not (connection := self._numbers.take()):
                sock.close()
                continue
            _bulk.watch(
                self._epoll.fileno(), sock.fileno(), connection, select.EPOLLIN if tls else _bulk.EVENTS
            )
            if isinstance(sock, ssl.SSLSocket):
                self._shaking[connection] = sock, now
                self._shake(connection, now)
            else:
                self._modes[connection], self._descriptors[connection] = _bulk.DIRECT, sock.fileno()
                self._welcome(connection, sock, now)

    def _shake(self, connection: int, now: float) -> None:
        sock = self._shaking[connection][0]
        try:
            sock.do_handshake()
        except _BLOCKED:
            return
        except OSError:
            self._discard(connection, sock)
        else:
            self._welcome(connection, sock, now)
        del self._shaking[connection]

    def _welcome(self, connection: int, sock: socket.socket, now: float) -> None:
        self._open[connection] = sock
        self._opened(connection, now)
