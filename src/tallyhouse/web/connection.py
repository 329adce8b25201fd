"""One HTTP connection. Outside an authorised request it always has a timer running, and is cut at its end."""

import asyncio
import math
import socket
from time import monotonic
from typing import Any

from aiohttp import web
from aiohttp.http import HttpProcessingError, RawRequestMessage

from tallyhouse.config.tokens import Token
from tallyhouse.errors import Invalid, Unavailable
from tallyhouse.front.shares import Holdings
from tallyhouse.web.replies import refusal
from tallyhouse.web.stalls import Stalls
from tallyhouse.wire.transport.tcp import ESTABLISHED, tcp_info

CONNECTIONS = 4000  # that have shown a token
STRANGERS = 512  # connections that have shown no token yet; one more pushes out the oldest
GREET_S = 5.0  # to show a token, and to read a last reply
IDLE_S = 60.0  # between a connection's requests
LINGER_S = 1.0  # spent discarding a refused body, so that its sender gets to see the refusal
HELD_S = 1.0  # for a request to arrive, in which its sender may have given up
LOOK_S = 0.1  # between looks for the start of a TLS record,
LOOK_EACH_S = 1e-4  # and this much more for each connection
RESEND_S = 0.2  # the least that TCP waits before it sends anything again
CLOSE_S = 0.005, 1.0  # for a close that follows a request: this much beside two round trips, and the most
FIRST_LINE_BYTES = 8192  # room for the longest job's name, key and version, percent-encoded
LINE_BYTES = 4096
HEADERS = 48

BAD_HTTP = HttpProcessingError, web.RequestPayloadError


class Connections:
    def __init__(self) -> None:
        self.open: set[Connection] = set()
        self.strangers: dict[Connection, None] = {}  # oldest first
        self.held = Holdings()
        self.stalls = Stalls()

    def watch_tls(self, listener: asyncio.Server, looked_at: float) -> None:
        """The loop shows only whole records, so the kernel is asked whether one has begun."""
        if listener.is_serving():
            now, pause_s = monotonic(), LOOK_S + LOOK_EACH_S * len(self.open)
            asyncio.get_running_loop().call_later(pause_s, self.watch_tls, listener, now)
            for connection in self.open:
                connection.look_for_bytes(looked_at)


class Connection(web.RequestHandler):
    def __init__(self, server: web.Server, others: Connections) -> None:
        super().__init__(
            server,
            loop=asyncio.get_running_loop(),
            access_log=None,  # type: ignore[arg-type]
            max_line_size=FIRST_LINE_BYTES,
            max_field_size=LINE_BYTES,
            max_headers=HEADERS,
            lingering_time=LINGER_S,
            read_bufsize=1 << 16,
            auto_decompress=False,
        )
        self._others = others
        self._arrival: float | None = None
        self.began = monotonic()  # of its present request. The first begins with the connection.
        self._read_at: float | None = self.began  # None between requests
        self._answered_at = -math.inf
        self._received = 0  # under TLS: the bytes that had come by its latest read
        self._holder: Token | None = None
        self._timer: asyncio.TimerHandle | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        assert self.transport
        self._socket = self.transport  # aiohttp forgets it while a close still waits for the peer to read
        self._has_tls = transport.get_extra_info("sslcontext") is not None
        others = self._others
        others.open.add(self)
        others.strangers[self] = None
        self.cut_in(GREET_S)
        if len(others.strangers) > STRANGERS:
            next(iter(others.strangers)).cut()

    def connection_lost(self, exc: BaseException | None) -> None:
        self._end_timer()
        self._count_for(None)
        self._others.open.discard(self)
        super().connection_lost(exc)

    def data_received(self, data: bytes) -> None:
        """aiohttp would go on parsing after bad HTTP, and keep each further read in an error."""
        self._arrival = self.arrival
        self._note_progress()
        if not self._messages or isinstance(self._messages[-1][0], RawRequestMessage):
            super().data_received(data)

    @property
    def arrival(self) -> float:
        """The earliest that its present request may have begun to reach this machine."""
        return self._others.stalls.earliest_arrival() if self._arrival is None else self._arrival

    def answered(self) -> None:
        if not self._messages:  # which may have come along with that request
            self._arrival, self._read_at, self._answered_at = None, None, monotonic()

    @property
    def was_held(self) -> bool:
        """Its present request, by the network or its sender."""
        return self._read_at is not None and self._read_at - self.began > HELD_S

    async def check_still_wanted(self) -> None:
        """A request is resent even after its sender closed. The close follows once that is acknowledged."""
        if self.began - self._answered_at > RESEND_S and not self._socket.is_closing():
            self._socket.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
            round_trip_s = tcp_info(self._socket).least_round_trip_us / 1e6
            await asyncio.sleep(min(CLOSE_S[0] + 2 * round_trip_s, CLOSE_S[1]))
        if self._socket.is_closing() or tcp_info(self._socket).state != ESTABLISHED:
            raise ConnectionResetError

    def look_for_bytes(self, since: float) -> None:
        """Between requests, any that have not been read are the next one's, and came after that time."""
        if self._read_at is None and tcp_info(self._socket).bytes_received > self._received:
            self.began = self._read_at = since

    def _note_progress(self) -> None:
        now = monotonic()
        if self._read_at is None:
            self.began = now
        self._read_at = now
        if self._has_tls:
            self._received = tcp_info(self._socket).bytes_received

    def keep(self, token: Token) -> None:
        """An authorised request begins, and watches the time itself. A proxy's may differ in their tokens."""
        self._count_for(None)
        if not self._others.held.has_room(token, 1, CONNECTIONS):
            raise Unavailable(f"this node has its limit of {CONNECTIONS:,} HTTP connections; close some")
        if self in self._others.open:
            self._count_for(token)
        self._end_timer()

    def _count_for(self, token: Token | None) -> None:
        for holder, change in (self._holder, -1), (token, 1):
            if holder:
                self._others.held.add(holder, change)
        self._holder = token

    def _end_timer(self) -> None:
        self._others.strangers.pop(self, None)
        if self._timer:
            self._timer.cancel()

    def cut_in(self, seconds: float) -> None:
        if self._timer:
            self._timer.cancel()
        if self in self._others.open:
            self._timer = asyncio.get_running_loop().call_later(seconds, self.cut)

    def cut(self) -> None:
        self._end_timer()
        self._socket.abort()

    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        """aiohttp would log and echo the offending bytes, which may hold a token."""
        if not isinstance(exc, BAD_HTTP):
            return super().handle_error(request, status, exc, message)
        exc.__traceback__ = None  # or a cycle keeps the bytes until the next collection
        limit = f"a first line of at most {FIRST_LINE_BYTES:,} bytes, and {HEADERS} headers of {LINE_BYTES:,}"
        response = refusal(Invalid(f"this is not an HTTP/1.1 request with {limit} ({type(exc).__name__})"))
        response.force_close()
        return response

    def log_exception(self, *args: Any, **fields: Any) -> None:
        if not isinstance(fields.get("exc_info"), BAD_HTTP):
            super().log_exception(*args, **fields)
