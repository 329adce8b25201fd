"""An authenticated asyncio connection that carries one-way notices and calls with replies."""

import asyncio
import logging
import ssl
from collections import OrderedDict
from collections.abc import Awaitable, Callable
from functools import cache, cached_property
from time import monotonic
from typing import Any, cast

import msgspec
from msgspec import Raw, Struct
from msgspec.msgpack import Decoder, encode

from tallyhouse import errors, limits
from tallyhouse.errors import Invalid, Overloaded, ProtocolError, TallyhouseError, Unavailable
from tallyhouse.formats import numbers
from tallyhouse.formats.numbers import OWN_RELEASE, RELEASE, UNKNOWN_FORMATS, Release
from tallyhouse.formats.older import as_of, since
from tallyhouse.values import text_fault
from tallyhouse.wire.frames import HEADER, LARGE_BYTES, Splitter, decode, frame, frame_of
from tallyhouse.wire.transport import compression
from tallyhouse.wire.transport.handshakes import serve
from tallyhouse.wire.transport.names import resolve
from tallyhouse.wire.transport.preamble import GroupListener, connect_to_group
from tallyhouse.wire.transport.proxy import Proxy
from tallyhouse.wire.transport.tcp import is_local, tcp_info

GREET, READY, CLOSE, NOTICE, CALL, REPLY, FAIL, CANCEL, BEAT, COMPRESSED_NOTICE = range(32, 42)
GREET_S = 3.0
NUDGE_S = 0.2  # between beats to a peer that has not answered the greeting. If it rebooted, one gets a reset.
BACKLOG_BYTES = 96 * limits.MIB  # unsent; past it the peer is cut off
GATHER_BYTES = 4096  # a larger frame is written at once
CALLS = 20_000  # being answered for one peer
SLICE_CALLS = 32  # that are begun in one turn of the loop, in about 3 ms
UNBEGUN_CALLS = 4096  # that may wait for that,
BURST_S = 0.4  # for about this long

log = logging.getLogger(__name__)

_numbered = Decoder(tuple[int, Raw])
_strangers: "dict[Link, None]" = {}  # this process's accepted links that have not greeted, oldest first


class Offer(Struct, kw_only=True):
    """The part of a greeting that no protocol may change."""

    protocol: int = numbers.CLIENT_PROTOCOL  # the highest that the caller speaks
    oldest: int | None = None  # and the lowest, if it speaks others
    role: str = "client"  # between nodes: replica, gateway, front or watcher


class Greeting(Offer, kw_only=True):
    """The link fills in its release, and the protocols of its role."""

    token: str
    release: Release = Release("", UNKNOWN_FORMATS)
    node: str = ""  # the caller's node
    index: int = 0  # which of that node's gateways
    to: str = ""  # the node that it means to reach, if it cares
    group: int = 0  # and which of its replicas
    born: int = 0  # and which shard of that number, as in the view
    joined: tuple[int, int] = (0, 0)  # which nodes of their names the caller and `to` are, as in the view
    reply_bytes: int = limits.LINK_FRAME_BYTES  # the largest frame that the caller takes


class Ready(Struct):
    protocol: int  # the highest that both ends speak
    release: Release


def _protocols(role: str) -> tuple[int, int]:
    """The lowest and the highest that this release speaks with such a caller."""
    if role == "client":
        return numbers.OLDEST_CLIENT_PROTOCOL, numbers.CLIENT_PROTOCOL
    return numbers.OLDEST_LINK_PROTOCOL, numbers.LINK_PROTOCOL


def _agree(offer: Offer) -> int:
    oldest, ours = _protocols(offer.role)
    common = min(ours, offer.protocol)
    if common < max(oldest, offer.oldest or offer.protocol):
        raise ProtocolError(
            f"{numbers.INCOMPATIBLE}: this node speaks protocol {ours} and the caller speaks "
            f"{offer.protocol}; upgrade the older one. This node runs release {RELEASE}"
        )
    return common


@cache
def decoder(kind: Any) -> Decoder[Any]:
    return Decoder(kind)


def _frame_of_call(serial: int, call: Any) -> bytearray:
    """Its arguments are a user's, who may give what MessagePack cannot hold."""
    try:
        return frame_of(CALL, (serial, call))
    except UnicodeEncodeError as error:
        raise Invalid(text_fault(error)) from None
    except OverflowError:
        raise Invalid("a whole number must fit in 64 bits") from None
    except TypeError as error:
        raise Invalid(f"bad argument: {error}") from None


class Handler:
    """What one end does with its links. Override what applies."""

    notices: Any = None  # the union of one-way messages that it takes
    calls: Any = None  # and of calls
    frame_bytes = limits.LINK_FRAME_BYTES

    def admit(self, link: "Link") -> None:
        """Check `link.greeting` on a server, raising a TallyhouseError to refuse."""

    def accept(self, link: "Link") -> None:
        """Likewise `link.peer`, on the end that dials."""

    def frame_limit(self, link: "Link") -> int:
        """For a link that it has admitted."""
        return self.frame_bytes

    def opened(self, link: "Link") -> None: ...

    def closed(self, link: "Link") -> None: ...

    def notice(self, link: "Link", message: Any) -> None: ...

    def receiving(self, link: "Link") -> None:
        """A part of a frame has come."""

    def answer(self, link: "Link", call: Any) -> Awaitable[Any]:
        raise ProtocolError("this end takes no calls")


class Link(asyncio.Protocol):
    """Each end writes the protocol that they agree on, by leaving out what is newer: see formats/older.py."""

    greeting: Greeting
    peer: Release
    protocol: int
    is_older = False  # that protocol is not this end's highest

    def __init__(self, handler: Handler, greeting: Greeting | None = None) -> None:
        """The end that dials gives a greeting; the end that listens gets one."""
        loop = asyncio.get_running_loop()
        self.handler = handler
        self.open = False
        self.heard = self.sent = monotonic()
        self.settled = asyncio.Event()  # it has opened, or ended
        self.ended: asyncio.Future[TallyhouseError] = loop.create_future()
        self._dials = greeting is not None
        if greeting is not None:
            oldest, newest = _protocols(greeting.role)
            self.greeting = msgspec.structs.replace(
                greeting, protocol=newest, oldest=oldest, release=OWN_RELEASE, reply_bytes=handler.frame_bytes
            )
        self._splitter = Splitter(handler.frame_bytes if self._dials else limits.HELLO_BYTES)
        self._timer: asyncio.TimerHandle | None = None
        self._serial = 0
        self._unsent: list[bytes | bytearray] = []
        self._oversize_bytes = 0  # its largest frame past the usual limit, which the backlog must hold too
        self._asked: dict[int, asyncio.Future[Raw]] = {}
        self._answering: dict[int, asyncio.Task[None]] = {}
        self._unbegun: OrderedDict[int, Raw] = OrderedDict()
        self._calls_read = 0  # in the latest read
        self._slicing: asyncio.Handle | None = None

    @property
    def has_calls(self) -> bool:
        """From the other end, that await their replies."""
        return bool(self._answering)

    @property
    def backlog(self) -> int:
        return self._transport.get_write_buffer_size()

    @property
    def resends(self) -> int:
        """How often in a row the kernel has sent the same bytes again, each time after twice the wait."""
        return tcp_info(self._transport).resends

    @property
    def round_trip_s(self) -> float:
        """The kernel's running mean, or 0 if it has none."""
        return tcp_info(self._transport).round_trip_us / 1e6

    @property
    def least_round_trip_s(self) -> float:
        return tcp_info(self._transport).least_round_trip_us / 1e6

    @property
    def answering(self) -> int:
        return len(self._answering) + len(self._unbegun)

    @property
    def is_receiving(self) -> bool:
        return self.open and bool(self._splitter.rest)

    def send(self, message: Any) -> None:
        """An older peer does not get a kind of notice, or a field of one, that it does not know."""
        if not self.is_older:
            self._write(NOTICE, message)
        elif since(type(message)) <= self.protocol:
            self._write(NOTICE, as_of(message, self.protocol, may_drop=True))

    def beat(self) -> None:
        self._write(BEAT, None)

    async def call(self, call: Any, reply: Any = Raw) -> Any:
        """The reply, decoded as that type. Raises the peer's error, or Unavailable if the link ends."""
        if not self.open:
            raise Unavailable("the connection is closed")
        serial = self._serial = self._serial + 1
        data = _frame_of_call(serial, as_of(call, self.protocol) if self.is_older else call)
        if self.greeting.role == "client":  # or the node would end the link, and every call on it
            what = "the call, with any definition or input,"
            limits.check_size(what, len(data), limits.CALL_BYTES)
        future = self._asked[serial] = asyncio.get_running_loop().create_future()
        try:
            self._write_frame(CALL, data)
            raw = await future
        finally:
            if self._asked.pop(serial, None):
                self._write(CANCEL, serial)
        return raw if reply is Raw else decode(decoder(reply), raw)

    def close(self, error: TallyhouseError | None = None) -> None:
        """End the link, telling the peer the error if one is given."""
        if self.ended.done():
            return
        self.flush()
        if error is not None:
            self._transport.write(frame(CLOSE, encode((type(error).__name__, str(error)))))
        if error is None or not self.open:  # or else a reset could overtake the reason, so the peer closes
            self._transport.close()
        asyncio.get_running_loop().call_later(GREET_S, self._transport.abort)
        self._end(error or Unavailable("the connection was closed"))

    def greet(self) -> None:
        """For the end that dials, once its connect has returned.

        Until then the link must not open: if the connect is cancelled, uvloop drops the socket in silence.
        """
        if not self.ended.done():
            self._limit_greeting()
            self._transport.write(frame(GREET, encode(self.greeting)))
            asyncio.get_running_loop().call_later(NUDGE_S, self._nudge)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if self._dials:
            return
        self._limit_greeting()
        _strangers[self] = None
        if len(_strangers) > limits.STRANGERS:
            next(iter(_strangers)).close(Unavailable("too many connections have sent no greeting"))

    def connection_lost(self, exc: Exception | None) -> None:
        self._end(Unavailable(f"the connection was lost: {exc}" if exc else "the peer closed the connection"))

    def data_received(self, data: bytes) -> None:
        if self.ended.done():
            return
        self.heard, self._calls_read = monotonic(), 0
        try:
            for kind, _, payload in self._splitter.feed(data):
                if not self.ended.done():
                    self._receive(kind, payload)
            if self.is_receiving:
                self.handler.receiving(self)
        except TallyhouseError as error:
            if isinstance(error, ProtocolError) and self.open and self.greeting.role != "client":
                peer = self.greeting.to if self._dials else self.greeting.node
                log.warning("refused a frame from node %s, and closed the link: %s", peer or "?", error)
            self.close(error)

    @cached_property
    def _notices(self) -> Decoder[Any]:
        """Finding one hashes every type in the union."""
        return decoder(self.handler.notices)

    @cached_property
    def _calls(self) -> Decoder[Any]:
        return decoder(self.handler.calls)

    @cached_property
    def _coder(self) -> compression.Coder:
        return compression.Coder()

    @cached_property
    def _is_local(self) -> bool:
        return is_local(self._transport)

    @property
    def _queue_s(self) -> float:
        """Within one machine nothing queues, but delayed acknowledgements add 15 to 25 ms to the mean."""
        return 0.0 if self._is_local else self.round_trip_s - self.least_round_trip_s

    def _limit_greeting(self) -> None:
        late = Unavailable("the greeting took too long")
        self._timer = asyncio.get_running_loop().call_later(GREET_S, self.close, late)

    def _nudge(self) -> None:
        if not self.settled.is_set() and not self._transport.is_closing():
            self._transport.write(frame(BEAT))
            asyncio.get_running_loop().call_later(NUDGE_S, self._nudge)

    def _receive(self, kind: int, payload: bytes) -> None:
        if kind == CLOSE:
            name, text = decode(decoder(tuple[str, str]), payload)
            self._end(errors.by_name(name)(text))
            self._transport.close()
        elif not self.open:
            self._greeted(kind, payload)
        elif kind == NOTICE and self.handler.notices:
            self.handler.notice(self, decode(self._notices, payload))
        elif kind == COMPRESSED_NOTICE and self.handler.notices and self.greeting.role != "client":
            self.handler.notice(self, decode(self._notices, self._coder.decompress(payload)))
        elif kind == CALL and self.handler.calls:
            serial, raw = decode(_numbered, payload)
            if serial in self._answering or serial in self._unbegun:
                raise ProtocolError("a call's number is already in use")
            self._take_call(serial, raw)
        elif kind == REPLY:
            serial, raw = decode(_numbered, payload)
            if (future := self._asked.pop(serial, None)) and not future.done():
                future.set_result(raw)
        elif kind == FAIL:
            serial, name, text = decode(decoder(tuple[int, str, str]), payload)
            if (future := self._asked.pop(serial, None)) and not future.done():
                future.set_exception(errors.by_name(name)(text))
        elif kind == CANCEL:
            self._unbegun.pop(serial := decode(decoder(int), payload), None)
            if task := self._answering.pop(serial, None):
                task.cancel()
        elif kind != BEAT:
            raise ProtocolError(f"unexpected frame type {kind}")

    def _greeted(self, kind: int, payload: bytes) -> None:
        if kind != (READY if self._dials else GREET):
            raise ProtocolError(f"expected a greeting, not frame type {kind}; is this the right port?")
        if self._dials:
            ready: Ready = decode(decoder(Ready), payload)
            self.protocol, self.peer = ready.protocol, ready.release
            self.handler.accept(self)
        else:
            self.protocol = _agree(decode(decoder(Offer), payload))
            self.greeting = decode(decoder(Greeting), payload)
            self.peer = self.greeting.release
            self.handler.admit(self)
            self._splitter.limit = self.handler.frame_limit(self)
            self._transport.write(frame(READY, encode(Ready(self.protocol, OWN_RELEASE))))
        self.is_older = self.protocol < _protocols(self.greeting.role)[1]
        self.open = True
        self._settle()
        self.handler.opened(self)

    def _take_call(self, serial: int, raw: Raw) -> None:
        """A burst of small calls is begun in slices, in order. Timers and other links go in between."""
        self._unbegun[serial] = raw
        self._calls_read += 1
        if len(raw) > GATHER_BYTES or len(self._unbegun) > UNBEGUN_CALLS:
            self._begin(len(self._unbegun))
        elif self._slicing is None and self._calls_read <= SLICE_CALLS:
            self._begin(1)
        elif self._slicing is None:
            self._slicing = asyncio.get_running_loop().call_soon(self._begin_slice, self.heard)

    def _begin_slice(self, last_at: float) -> None:
        """A slow loop takes larger slices, or calls would come faster than they were begun."""
        now, waiting, loop = monotonic(), len(self._unbegun), asyncio.get_running_loop()
        self._begin(min(waiting, SLICE_CALLS + int(waiting * (now - last_at) / BURST_S)))
        self._slicing = loop.call_soon(self._begin_slice, now) if self._unbegun else None

    def _begin(self, count: int) -> None:
        for _ in range(count):
            serial, raw = self._unbegun.popitem(last=False)
            self._answering[serial] = asyncio.create_task(self._answer(serial, raw))

    async def _answer(self, serial: int, raw: Raw) -> None:
        try:
            try:
                call = self._calls.decode(raw)
            except (msgspec.DecodeError, ValueError, RecursionError) as error:
                raise Invalid(str(error)) from None
            if len(self._answering) > CALLS:
                kind = Unavailable if getattr(call, "resent", False) else Overloaded  # it may have been taken
                raise kind(f"over {CALLS:,} calls at once on one connection")
            reply = await self.handler.answer(self, call)
            if self.is_older:
                reply = as_of(reply, self.protocol, may_drop=True)
            self._write(REPLY, (serial, reply))
        except TallyhouseError as error:
            self._write(FAIL, (serial, type(error).__name__, str(error)))
        except Exception:
            log.exception("a call failed")
            self._write(FAIL, (serial, "TallyhouseError", "internal error; see the node's log"))
        finally:
            self._answering.pop(serial, None)

    def _write(self, kind: int, message: Any) -> None:
        if self.open:
            self._write_frame(kind, frame_of(kind, message))

    def _write_frame(self, kind: int, data: bytearray) -> None:
        if not self.open or self._transport.is_closing():
            return
        if self.backlog > BACKLOG_BYTES + self._oversize_bytes:
            asyncio.get_running_loop().call_soon(self.close, Unavailable("cut off for not reading"))
        else:
            self.sent = monotonic()
            if kind == REPLY:  # or the caller would end the link, and every call on it
                limits.check_size("the reply", len(data), self.greeting.reply_bytes)
            self._unsent.append(self._compressed(data) if kind == NOTICE else data)
            if (size := len(data)) > limits.LINK_FRAME_BYTES:
                self._oversize_bytes = max(self._oversize_bytes, size)
            if kind == NOTICE or size > GATHER_BYTES:
                self.flush()
            elif len(self._unsent) == 1:
                asyncio.get_running_loop().call_soon(self.flush)

    def _compressed(self, notice: bytearray) -> bytes | bytearray:
        if (
            compression.LEAST_BYTES <= len(notice) <= compression.MOST_BYTES
            and self.greeting.role != "client"
            and self._queue_s >= compression.QUEUE_S
            and (packed := self._coder.compress(memoryview(notice)[HEADER.size :]))
        ):
            return frame(COMPRESSED_NOTICE, packed)
        return notice

    def flush(self) -> None:
        """The calls and replies of one turn of the loop share a write, and so wake the peer once."""
        frames, self._unsent = self._unsent, []
        if not frames or self._transport.is_closing():
            return
        if len(frames) > 1 and len(frames[-1]) >= LARGE_BYTES:  # a second write costs less than its copy
            self._transport.write(b"".join(frames[:-1]))
            del frames[:-1]
        self._transport.write(frames[0] if len(frames) == 1 else b"".join(frames))

    def _settle(self) -> None:
        if self._timer:
            self._timer.cancel()
        self.settled.set()
        _strangers.pop(self, None)

    def _end(self, error: TallyhouseError) -> None:
        if self.ended.done():
            return
        was_open, self.open = self.open, False
        self.ended.set_result(error)
        self._settle()
        self._splitter.clear()
        self._unbegun.clear()
        for task in self._answering.values():
            task.cancel()
        for future in self._asked.values():
            if not future.done():
                future.set_exception(type(error)(*error.args))
        self._asked.clear()
        if was_open:
            self.handler.closed(self)


async def dial(
    where: tuple[str, int],
    tls: ssl.SSLContext | None,
    greeting: Greeting,
    handler: Handler,
    group: int | None = None,
    proxy: Proxy | None = None,
) -> Link:
    """An open link, or the peer's refusal, or Unavailable. The replicas' port needs a group."""
    try:
        link = await _connect(*where, group, tls, proxy, lambda: Link(handler, greeting))
    except OSError as error:
        raise Unavailable(f"cannot reach {where[0]}:{where[1]}: {reason_for(error)}") from error
    link.greet()
    try:
        await link.settled.wait()
    except asyncio.CancelledError:
        link.close()
        raise
    if not link.open:
        raise link.ended.result()
    return link


async def _connect(
    host: str,
    port: int,
    group: int | None,
    tls: ssl.SSLContext | None,
    proxy: Proxy | None,
    new_link: Callable[[], Link],
) -> Link:
    """Try each of the host's addresses. A slow name server does not count against the time for that."""
    connect, name = asyncio.get_running_loop().create_connection, host if tls else None
    first_host, first_port = (proxy.host, proxy.port) if proxy else (host, port)
    failure = OSError(f"{first_host} has no address")
    for address in await resolve(first_host):
        try:
            async with asyncio.timeout(GREET_S) as limit:
                sock = await connect_to_group((address, first_port), group)
                if proxy:
                    limit.reschedule(None)
                    took_s = await proxy.patient_tunnel(sock, host, port, GREET_S)
                    limit.reschedule(asyncio.get_running_loop().time() + GREET_S + took_s)
                _, link = await connect(new_link, sock=sock, ssl=tls, server_hostname=name)
            return link
        except OSError as error:
            if not isinstance(failure, ssl.SSLError):  # which says more than that another address is closed
                failure = error
    raise failure


def reason_for(error: OSError) -> str:
    if isinstance(error, ssl.SSLCertVerificationError):
        return f"its certificate is not trusted: {error.verify_message}"
    if isinstance(error, TimeoutError):
        return "timed out"
    return error.strerror or str(error) or "the peer closed the connection"


async def listen(where: tuple[str, int], tls: ssl.SSLContext | None, handler: Handler) -> asyncio.Server:
    return await serve(where, lambda: Link(handler), tls, GREET_S, limits.STRANGERS)


def listen_as_group(
    where: tuple[str, int], group: int, tls: ssl.SSLContext | None, handler: Handler
) -> GroupListener:
    """For the links to that port that name this group. The node's porter accepts them."""
    return GroupListener(where, group, lambda: Link(handler), tls, GREET_S)
