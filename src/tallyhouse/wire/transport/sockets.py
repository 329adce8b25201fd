"""Worker connections on one epoll set, read and written in bulk. Each is known by a small number.

Small writes go out in one native pass. A large one, and whatever follows it, waits in its connection's
backlog, and is encrypted only as the socket takes it, so that an input for many workers is held once.
"""

import asyncio
import contextlib
import logging
import math
import resource
import select
import socket
import ssl
import struct
from array import array
from collections import deque
from collections.abc import Callable, Sequence
from time import monotonic

from tallyhouse import limits
from tallyhouse.timers import LEAST_PATIENCE_S, MOST_PATIENCE_S
from tallyhouse.wire.numbers import Numbers
from tallyhouse.wire.relay import ALPN
from tallyhouse.wire.spans import SPAN, Spans
from tallyhouse.wire.transport import _bulk
from tallyhouse.wire.transport.encryption import HANDSHAKE_READ_BYTES, Encryption, Handshake

ACCEPTS = 768  # in one poll. Two polls' worth await their greetings, and must fit in limits.STRANGERS.
QUEUE = 4096  # connections that are accepted, and wait for their handshakes to begin
# Of TLS handshakes after each read, even for an owner with no time to spare: half the time since the
# last, within these.
HANDSHAKE_BUDGET_S = 0.003, 0.015
HANDSHAKE_S = 5.0
QUEUED_S = 0.6  # well within a worker's least patience
HANDSHAKES = 1024  # at once
WRITE_BYTES = 1 << 16  # from a backlog at once
WRITE_BUDGET_BYTES = 4 * limits.MIB  # of large writes in one poll
BACKLOG_BYTES = 32 * limits.MIB  # unsent, for one worker
BACKLOG_WRITES = 4096
BACKLOGS_BYTES = 1024 * limits.MIB  # for all; past it, the worker that has had one for longest is dropped
SPARE_FILES = 400
OWN_FILES = 40  # about, that a process has open before any connection
COMPLAINT_GAP_S = 10.0
LISTENER = 0  # in place of a connection's number

_TCP_INFO = struct.Struct("B51xI")  # its state, and the milliseconds since it last got data
_TCP_ESTABLISHED = 1
_ONCE = select.EPOLLIN | select.EPOLLONESHOT

log = logging.getLogger(__name__)


def listen_tcp(where: tuple[str, int], shared: bool) -> socket.socket:
    """Processes that share a port are each dealt some of its connections."""
    family, _, _, _, address = min(
        socket.getaddrinfo(*where, type=socket.SOCK_STREAM)
    )  # IPv4, if it has both
    listener = socket.create_server(address, family=family, backlog=4096, reuse_port=shared)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return listener


def _is_closed(sock: socket.socket) -> bool:
    """A hello that waited in a frozen relay's queue would displace its worker's newer connection."""
    poller = select.poll()
    poller.register(sock, select.POLLHUP)
    return bool(poller.poll(0))


def _is_from_relay(sock: socket.socket) -> bool:
    """By its first TLS record. Anyone may claim that, and gains only a place in the queue."""
    try:
        return ALPN.encode() in sock.recv(HANDSHAKE_READ_BYTES, socket.MSG_PEEK)
    except OSError:
        return False


class Backlog:
    """What a socket has yet to take: first `ready`, which is fit for the wire, and then `waiting`."""

    def __init__(self) -> None:
        self.ready = bytearray()
        self.waiting: deque[memoryview] = deque()
        self.size = 0  # of both

    def next_piece(self) -> bytes:
        first = self.waiting.popleft()
        if len(first) > WRITE_BYTES:
            self.waiting.appendleft(first[WRITE_BYTES:])
        return bytes(first[:WRITE_BYTES])

    def drop(self, sent: int) -> None:
        """From `ready`, or if that is empty, from the first that waits."""
        if self.ready:
            del self.ready[:sent]
        elif rest := self.waiting.popleft()[sent:]:
            self.waiting.appendleft(rest)


class Sockets:
    def __init__(
        self,
        listener: socket.socket,
        tls: Callable[[], ssl.SSLContext | None],
        numbers: Numbers,
        opened: Callable[[int, float], None],
        closed: Callable[[list[int]], None],
    ) -> None:
        self.unwelcomed = 0  # connections that waited so long for TLS that they were given up, by either end
        self.is_stalling = False  # the owner sets it. Otherwise a slow handshake is the other end's doing.
        self.is_dropping = False  # while `closed` is told of a connection that this end has given up
        self._tls, self._opened, self._closed = tls, opened, closed
        self._most = resource.getrlimit(resource.RLIMIT_NOFILE)[0] - SPARE_FILES
        self._listener, self._numbers = listener, numbers
        self._listener.setblocking(False)
        self._epoll = select.epoll()
        _bulk.watch(self._epoll.fileno(), listener.fileno(), LISTENER, select.EPOLLIN)
        self._bell: select.epoll | None = None
        self._watcher: Callable[[], object] | None = None
        self._open: dict[int, socket.socket] = {}
        self._newcomers: deque[tuple[socket.socket, float]] = deque()  # each came no sooner than that
        self._shaking: dict[int, Handshake] = {}
        self._stirred: deque[int] = deque()  # those whose callers had sent more, by the last read
        self._handshake_budget_s = 0.0
        self._backlogs: dict[int, Backlog] = {}
        self._encryption = Encryption(numbers.limit) if tls() else None
        self._write_budget = WRITE_BUDGET_BYTES
        self._polled = self._emptied = 0.0  # the second is when no connection last waited to be accepted
        self._backlog_bytes = 0
        self._complained_at = -math.inf
        self._modes = bytearray(numbers.limit)
        self._descriptors = array("i", [0]) * numbers.limit

    @property
    def room(self) -> int:
        """About how many connections the limit on open files allows."""
        return self._most - OWN_FILES

    @property
    def busy(self) -> bool:
        return bool(self._backlogs or self._newcomers)

    @property
    def has_handshakes(self) -> bool:
        """Whether `shake_hands` has work."""
        return bool(self._stirred or (self._newcomers and len(self._shaking) < HANDSHAKES))

    @property
    def backlogged(self) -> list[int]:
        """The connections that have unsent bytes."""
        return list(self._backlogs)

    def queued_since(self, now: float, awaited_s: float) -> float:
        """When the first connection came that still waits to be accepted, or for its handshake.

        A handshake that has waited for its caller for `awaited_s` does not count.
        """
        young = (each for each in self._shaking.values() if each.began > now - MOST_PATIENCE_S)
        came = [each.came for each in young if each.stirred > now - awaited_s]
        came += [max(at, now - QUEUED_S) for _, at in self._newcomers]
        if self._emptied < self._polled:
            came.append(max(self._emptied, now - QUEUED_S))
        return min(came, default=math.inf)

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
        """For an owner that has nothing more urgent to do between these two."""
        reads = self.read(now)
        self.shake_hands()
        return reads

    def shake_hands(self, until: float | None = None) -> None:
        """Those that have begun go first, then relays, each of which stands for many workers.

        Call it once after each read with no time, and then as often as there is some to spare.
        """
        ends = monotonic() + self._handshake_budget_s if until is None else until
        while self._stirred and monotonic() < ends:
            if (connection := self._stirred.popleft()) in self._shaking:
                self._shake(connection, self._polled)
        if self._newcomers:
            self._begin(self._polled, ends)

    def read(self, now: float) -> Spans:
        """One read from every connection that has something. New ones with TLS await `shake_hands`."""
        most = len(self._open) + len(self._shaking) + 1
        table, data, ready = _bulk.read_ready(self._epoll.fileno(), most, self._modes)
        reads, self._write_budget = Spans(table, data), WRITE_BUDGET_BYTES
        if self._encryption and table:
            reads = self._convert(self._encryption.decrypt, reads)
        if not (ready or self._backlogs or self._newcomers or self._shaking):
            self._polled = self._emptied = now
            return reads
        unread = memoryview(ready).cast("i")
        others = [connection for connection in unread if connection not in self._open]
        if len(others) < len(unread):
            self._lose(*(connection for connection in unread if connection in self._open))
        for connection in list(self._backlogs):
            self._drain(connection)
        self._admit(others, now)
        return reads

    def write(self, writes: Spans) -> None:
        small, rest = _bulk.pick_small(writes.table, self._modes)
        wire = self._for_the_wire(Spans(small, writes.data))
        unsent = _bulk.write_direct(wire.table, wire.data, self._modes, self._descriptors)
        if not (unsent or rest):
            return
        for connection, data in Spans(unsent, wire.data):
            backlog = self._backlogs.setdefault(connection, Backlog())
            backlog.ready += data
            self._count(backlog, len(data))
        shared: dict[int, memoryview] = {}  # copies, so that a backlog keeps no more alive than it counts
        for connection, start, stop in SPAN.iter_unpack(rest):
            if connection in self._open:
                if start not in shared:
                    shared[start] = memoryview(writes.data[start:stop])
                self._queue(connection, shared[start])

    def close(self, connection: int) -> None:
        if backlog := self._backlogs.pop(connection, None):
            self._backlog_bytes -= backlog.size
        if sock := self._open.pop(connection, None):
            self._modes[connection] = _bulk.OTHER
            if self._encryption:
                self._encryption.remove(connection)
            self._discard(connection, sock)

    def peek_descriptors(self, connection: int) -> list[int] | None:
        """Any that came with its first unread byte, for the caller to close. None if it has no such byte."""
        try:
            _, extras, _, _ = self._open[connection].recvmsg(1, socket.CMSG_LEN(4), socket.MSG_PEEK)
        except BlockingIOError:
            return None
        except OSError:
            return []
        return [each for _, kind, data in extras if kind == socket.SCM_RIGHTS for each in array("i", data)]

    def stop_listening(self) -> None:
        self._listener.close()

    def close_all(self) -> None:
        self.stop_listening()
        queued = (sock for sock, _ in self._newcomers)
        for sock in (*self._open.values(), *queued, *(each.sock for each in self._shaking.values())):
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

    def _lose(self, *connections: int) -> None:
        for connection in connections:
            self.close(connection)
        self._closed(list(connections))

    def _drop(self, connection: int) -> None:
        self.is_dropping = True
        self._lose(connection)
        self.is_dropping = False

    def _for_the_wire(self, writes: Spans) -> Spans:
        return self._convert(self._encryption.encrypt, writes) if self._encryption else writes

    def _convert(self, convert: Callable[[Spans], tuple[Spans, Sequence[int]]], spans: Spans) -> Spans:
        """A connection whose session has ended keeps its number until the next poll finds it closed."""
        converted, ended = convert(spans)
        for connection in ended:
            with contextlib.suppress(OSError):
                self._open[connection].shutdown(socket.SHUT_RDWR)
        return converted

    def _count(self, backlog: Backlog, change: int) -> None:
        backlog.size += change
        self._backlog_bytes += change

    def _queue(self, connection: int, data: memoryview) -> None:
        self._modes[connection] = _bulk.BACKLOGGED
        backlog = self._backlogs.setdefault(connection, Backlog())
        backlog.waiting.append(data)
        self._count(backlog, len(data))
        if len(backlog.waiting) == 1:
            self._drain(connection)
        elif len(backlog.waiting) > BACKLOG_WRITES or backlog.size > BACKLOG_BYTES:
            self._drop(connection)
        while self._backlog_bytes > BACKLOGS_BYTES:
            self._drop(next(iter(self._backlogs)))

    def _drain(self, connection: int) -> None:
        backlog = self._backlogs[connection]
        while backlog.size and self._write_budget > 0:
            if not backlog.ready and self._encryption:
                piece = backlog.next_piece()
                backlog.ready += self._for_the_wire(Spans.of([(connection, piece)])).data
                self._count(backlog, len(backlog.ready) - len(piece))
            data = backlog.ready or backlog.waiting[0][: self._write_budget]
            size = len(data)
            try:
                sent = self._open[connection].send(data)
            except BlockingIOError:
                return
            except OSError:
                return  # the next poll finds it closed, and its owner can tell that this was not sent
            backlog.drop(sent)
            self._count(backlog, -sent)
            self._write_budget -= sent
            if sent < size:
                return
        if not backlog.size:
            del self._backlogs[connection]
            self._modes[connection] = _bulk.DIRECT

    def _admit(self, ready: list[int], now: float) -> None:
        least_s, most_s = HANDSHAKE_BUDGET_S
        self._handshake_budget_s = min(max(least_s, (now - self._polled) / 2), most_s)
        self._polled = now
        self._stirred = deque(connection for connection in ready if connection in self._shaking)
        for connection in self._stirred:
            self._shaking[connection].stirred = now
        if LISTENER not in ready or self._accept(now):
            self._emptied = now
        if self._newcomers and not self._encryption:
            self._begin(now, math.inf)
        while self._shaking:
            connection, oldest = next(iter(self._shaking.items()))
            if now - oldest.began <= HANDSHAKE_S:
                break
            self._discard(connection, self._shaking.pop(connection).sock)

    def _accept(self, now: float) -> bool:
        """Returns whether the kernel's queue is empty."""
        for _ in range(min(ACCEPTS, QUEUE - len(self._newcomers))):
            try:
                sock, _ = self._listener.accept()
                sock.setblocking(False)
            except OSError:
                return True
            if sock.fileno() >= self._most:
                self._turn_away(sock, "it is near its limit on open files; raise that", now)
            elif self._encryption and _is_from_relay(sock):
                self._newcomers.appendleft((sock, self._emptied))
            else:
                self._newcomers.append((sock, self._emptied))
        return False

    def _begin(self, now: float, ends: float) -> None:
        tls = self._tls()
        while self._newcomers and len(self._shaking) < HANDSHAKES and not (tls and monotonic() >= ends):
            sock, came = self._newcomers.popleft()
            if self._is_abandoned(sock) if tls else _is_closed(sock):
                sock.close()
                continue
            if not (connection := self._numbers.take()):
                self._turn_away(sock, "it has as many connections as it can take", now)
                continue
            if tls:
                _bulk.watch(self._epoll.fileno(), sock.fileno(), connection, select.EPOLLIN)
                self._shaking[connection] = Handshake(tls, sock, now, max(came, now - QUEUED_S))
                self._shake(connection, now)
            else:
                self._welcome(connection, sock, now)

    def _is_abandoned(self, sock: socket.socket) -> bool:
        """Its worker gave up while it queued, or soon will, so a handshake would only delay the next one."""
        info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        state, queued_ms = _TCP_INFO.unpack(info)
        is_abandoned = bool(state != _TCP_ESTABLISHED or queued_ms > QUEUED_S * 1000)
        self.unwelcomed += is_abandoned and queued_ms > LEAST_PATIENCE_S * 1000
        return is_abandoned

    def _turn_away(self, sock: socket.socket, why: str, now: float) -> None:
        sock.close()
        if now - self._complained_at > COMPLAINT_GAP_S:
            self._complained_at = now
            log.warning("turning workers away: %s", why, extra={"connections": len(self._open)})

    def _shake(self, connection: int, now: float) -> None:
        handshake = self._shaking[connection]
        try:
            if not handshake.advance():
                return
        except OSError:
            self.unwelcomed += self.is_stalling and now - handshake.began > LEAST_PATIENCE_S
            self._discard(connection, handshake.sock)
        else:
            assert self._encryption
            self._encryption.add(connection, handshake)
            self._epoll.unregister(handshake.sock)
            self._welcome(connection, handshake.sock, now)
        del self._shaking[connection]

    def _welcome(self, connection: int, sock: socket.socket, now: float) -> None:
        _bulk.watch(self._epoll.fileno(), sock.fileno(), connection, _bulk.EVENTS)
        self._modes[connection], self._descriptors[connection] = _bulk.DIRECT, sock.fileno()
        self._open[connection] = sock
        self._opened(connection, now)
