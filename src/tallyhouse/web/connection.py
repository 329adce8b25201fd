"""One HTTP connection. Outside an authorised request it always has a timer running, and is cut at its end."""

import asyncio
from typing import Any

from aiohttp import web
from aiohttp.http import HttpProcessingError, RawRequestMessage

from tallyhouse.config.tokens import Token
from tallyhouse.errors import Invalid, Unavailable
from tallyhouse.front.shares import Holdings
from tallyhouse.web.replies import refusal

CONNECTIONS = 4000  # that have shown a token
STRANGERS = 512  # connections that have shown no token yet; one more pushes out the oldest
GREET_S = 5.0  # to show a token, and to read a last reply
IDLE_S = 60.0  # between a connection's requests
LINGER_S = 1.0  # spent discarding a refused body, so that its sender gets to see the refusal
FIRST_LINE_BYTES = 8192  # room for the longest job's name, key and version, percent-encoded
LINE_BYTES = 4096
HEADERS = 48

BAD_HTTP = HttpProcessingError, web.RequestPayloadError


class Connections:
    def __init__(self) -> None:
        self.open: set[Connection] = set()
        self.strangers: dict[Connection, None] = {}  # oldest first
        self.held = Holdings()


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
        self._holder: Token | None = None
        self._timer: asyncio.TimerHandle | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        assert self.transport
        self._socket = self.transport  # aiohttp forgets it while a close still waits for the peer to read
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
        if not self._messages or isinstance(self._messages[-1][0], RawRequestMessage):
            super().data_received(data)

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
