"""A relay's sockets and timers, around the pure core. Many can share one event loop."""

import asyncio
import logging
import os
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress
from math import inf
from random import Random
from time import monotonic

from tallyhouse import limits
from tallyhouse.config.addresses import relay_endpoint, relay_uses_tls
from tallyhouse.config.profile import ProfileSource, load_profile
from tallyhouse.errors import Invalid, TallyhouseError, Unavailable
from tallyhouse.relay._trays import Trays
from tallyhouse.relay.core import Relay
from tallyhouse.relay.links import Link
from tallyhouse.timers import BEAT_S
from tallyhouse.wire.relay import ALPN, RELAY_PROTOCOL, LinkHello
from tallyhouse.wire.spans import Spans
from tallyhouse.wire.transport.socket_path import listen_unix
from tallyhouse.wire.transport.sockets import Sockets, listen_tcp
from tallyhouse.wire.transport.tcp import is_undelivered
from tallyhouse.worker.connecting import Connector
from tallyhouse.worker.dialer import Moved, untrusted

UNSENT_BYTES = 8 * limits.MIB  # on the active link, past which workers are not read
BACKLOG_S = 0.001  # between tries at what a worker's socket would not take
KNOCK_S = 0.005  # between steps for workers that are connecting
TRAYS_S = 1.0  # for which workers go on using their sockets, once the relay has wanted waking by them
TIMER_S = 0.001  # the event loop's resolution
COMPLAINT_GAP_S = 10.0

log = logging.getLogger(__name__)


class LinkSocket(asyncio.Protocol):
    def __init__(self, server: "RelayServer", link: Link) -> None:
        self.transport: asyncio.Transport | None = None
        self._server, self._link = server, link
        self._opening = asyncio.create_task(self._open())

    def close(self) -> None:
        self._opening.cancel()
        if self.transport:
            self.transport.abort()

    def data_received(self, data: bytes) -> None:
        self._server.link_received(self._link, data)

    def connection_lost(self, exc: Exception | None) -> None:
        if self.transport:
            self._server.link_lost(self._link, Unavailable("the connection was lost"))

    async def _open(self) -> None:
        server, link = self._server, self._link
        try:
            self.transport = await server.open_link(link, self)
        except ssl.SSLCertVerificationError as error:
            server.link_lost(link, untrusted(link.dial.node, error.verify_message))
        except (OSError, Unavailable) as error:
            server.link_lost(link, Unavailable(str(error) or "no answer"))
        else:
            server.follow()


class RelayServer:
    """Serves on a socket from `listen_for_workers`, from `start` until `close`."""

    def __init__(
        self, source: ProfileSource, listener: socket.socket, tls: Callable[[], ssl.SSLContext] | None = None
    ) -> None:
        profile = load_profile(source)
        hello = LinkHello(protocol=RELAY_PROTOCOL, token=profile.token, name=socket.gethostname())
        self.core = Relay(profile.nodes, hello, Random(), monotonic())
        self.stopping = asyncio.Event()  # also set when the cluster has refused this relay for good
        self._source, self._profile = source, profile
        self._loop = asyncio.get_running_loop()
        self._connector = Connector(self._loop, self.core.links.dialer)
        self._listener = listener
        workers = self.core.workers
        self._sockets = Sockets(
            self._listener, tls or (lambda: None), workers.numbers, self._worker_opened, self._workers_closed
        )
        self._trays = Trays(workers.numbers.limit)
        self._unread: set[int] = set()  # connections whose first bytes may yet bring a tray
        self._direct: set[int] = set()  # those that brought one, which no proxy passes on
        self._watches_trays, self._listened_at = False, -inf
        self._link_sockets: dict[Link, LinkSocket] = {}
        self._timer: asyncio.TimerHandle | asyncio.Handle | None = None
        self._timer_at = inf
        self._watching = self._closed = self._has_trays = self._owes_look = False
        self._node: str | None = None
        self._complained_at = self._checked_at = -inf

    @property
    def node(self) -> str | None:
        """Where the active link is."""
        return self.core.links.active.node if self.core.links.active else None

    def start(self) -> None:
        self._loop.add_reader(self._listener, self._knocked)
        self.step()

    def drain(self, has_successor: bool = False) -> None:
        self._stop_listening()
        self.core.drain(has_successor)
        self.step()

    def close(self) -> None:
        """Drop every connection at once."""
        self._closed = True
        self._stop_listening()
        self._sockets.close_all()
        self._trays = Trays(self.core.workers.numbers.limit)
        for link_socket in self._link_sockets.values():
            link_socket.close()

    def step(self) -> None:
        if self._closed:
            return
        core, now = self.core, monotonic()
        if now >= self._checked_at + BEAT_S / 2:
            self._check_delivery(now)
        active = self._link_sockets.get(core.links.active) if core.links.active else None
        if active and active.transport and active.transport.get_write_buffer_size() > UNSENT_BYTES:
            core.step(None, now)
        else:
            if self._unread:
                self._find_trays()
            reads = self._sockets.poll(now)
            if self._unread:
                self._unread.difference_update(number for number, _ in reads)
            core.step(Spans(*self._trays.merge(reads.table, reads.data)), now, self._sockets.backlogged)
        self._watching = self._owes_look = False
        self.follow()

    async def open_link(self, link: Link, protocol: asyncio.Protocol) -> asyncio.Transport:
        if not self._profile.may_dial(f"[{link.dial.host}]:{link.dial.port}"):
            raise Unavailable(f"{link.dial.host} is another machine, and the profile does not set `tls`")
        tls = self._profile.tls(ALPN)
        sock, patience_s = await self._connector.open(link.dial, tls)
        link.give_up_at = max(link.give_up_at, monotonic() + patience_s)
        transport, _ = await self._loop.create_connection(
            lambda: protocol, sock=sock, ssl=tls, server_hostname=link.dial.host if tls else None
        )
        return transport

    def link_received(self, link: Link, data: bytes) -> None:
        if not self._closed:
            self.core.receive(link, data, monotonic())
            self.follow()

    def link_lost(self, link: Link, why: TallyhouseError) -> None:
        if not self._closed:
            self.core.lose(link, why, monotonic())
            self.follow()

    def follow(self) -> None:
        """Do what the core has asked for since the last time."""
        self.serve_links()
        workers, sockets = self.core.workers, self._sockets
        if workers.writes:
            writes, workers.writes = workers.writes, []
            for spans in writes:
                sockets.write(spans)
        while workers.drops:
            self._forget_tray(number := workers.drops.pop())
            sockets.close(number)
        if self.core.listening and not self._watching:
            self._watching = True
            sockets.watch(self._heard)
        looks_soon = self._mind_trays() or sockets.busy
        self._wake_by(min(self.core.wake_at, monotonic() + BACKLOG_S) if looks_soon else self.core.wake_at)

    def serve_links(self) -> None:
        links = self.core.links
        for link, link_socket in self._link_sockets.items():
            if link.outbox and (transport := link_socket.transport):
                if not transport.is_closing():
                    transport.write(b"".join(link.outbox))
                link.outbox.clear()
        while links.to_open:
            link = links.to_open.pop()
            self._link_sockets[link] = LinkSocket(self, link)
        while links.to_close:
            link, why = links.to_close.pop()
            self._link_sockets.pop(link).close()
            if not isinstance(why, Moved):
                self._note_failure(link, why)
        if (node := links.active.node if links.active else None) != self._node:
            self._node = node
            log.info("linked to node %r", self._node) if self._node else log.warning("linked to no node")

    def _check_delivery(self, now: float) -> None:
        self._checked_at = now
        for link, link_socket in self._link_sockets.items():
            if link_socket.transport and is_undelivered(link_socket.transport):
                self.core.lose(link, Unavailable("the node is not getting this relay's bytes"), now)

    def _note_failure(self, link: Link, why: TallyhouseError) -> None:
        if link.node or monotonic() - self._complained_at > COMPLAINT_GAP_S:
            self._complained_at = monotonic()
            log.warning("gave up its link to node %r: %s", link.dial.node, why)
        with suppress(TallyhouseError):  # new addresses, a new CA or a new token come in a new profile
            self._profile = load_profile(self._source)
            self.core.links.dialer.profile = self._profile.nodes
            self.core.links.use_token(self._profile.token)
        if self.core.links.refusal:
            self.stopping.set()

    def _wake_by(self, moment: float) -> None:
        if abs(moment - self._timer_at) > TIMER_S:  # each pulse moves the next look a little
            if self._timer:
                self._timer.cancel()
            self._timer_at = moment
            self._timer = self._loop.call_later(moment - monotonic() + TIMER_S / 2, self._wake)

    def _wake(self) -> None:
        self._timer, self._timer_at = None, inf
        self.step()

    def _heard(self) -> None:
        self._watching = False
        if self.core.listening:
            self.step()

    def _knocked(self) -> None:
        """A worker is connecting. One that the step leaves waiting must not wake the loop again and again."""
        self._loop.remove_reader(self._listener)
        self._loop.call_later(KNOCK_S, self._watch_listener)
        self.step()

    def _watch_listener(self) -> None:
        if self._listener.fileno() >= 0:
            self._loop.add_reader(self._listener, self._knocked)

    def _stop_listening(self) -> None:
        if self._listener.fileno() >= 0:
            self._loop.remove_reader(self._listener)
            self._sockets.stop_listening()

    def _find_trays(self) -> None:
        for number in list(self._unread):
            if (descriptors := self._sockets.peek_descriptors(number)) is not None:
                self._unread.remove(number)
                for descriptor in descriptors:
                    self._direct.add(number)
                    self._has_trays |= self._trays.attach(number, descriptor)
                    os.close(descriptor)

    def _mind_trays(self) -> bool:
        """Returns whether one more look is needed, for what was put there just as the watch ended."""
        if self.core.listening:
            self._listened_at = monotonic()
            if self._watches_trays:
                self._trays.watch(False)
                self._watches_trays, self._owes_look = False, self._has_trays
        elif not self._watches_trays and monotonic() > self._listened_at + TRAYS_S:
            self._trays.watch(True)
            self._watches_trays = True
        return self._owes_look

    def _forget_tray(self, number: int) -> bytes:
        self._unread.discard(number)
        self._direct.discard(number)
        return self._trays.detach(number)

    def _worker_opened(self, number: int, now: float) -> None:
        self._unread.add(number)
        self.core.workers.connect(number, now)

    def _workers_closed(self, numbers: list[int]) -> None:
        for number in numbers:
            by_worker = number in self._direct and not self._sockets.is_dropping
            self.core.workers.closed(number, monotonic(), self._forget_tray(number), by_worker)


def listen_for_workers(where: str, has_tls: bool = False, take_over: bool = False) -> socket.socket:
    if relay_uses_tls(where) != has_tls:
        raise Invalid(
            f"{where} is on this machine only, and workers will not use TLS there; leave out --cert"
            if has_tls
            else f"workers would send their tokens to {where} in the clear; listen on a Unix socket "
            "or a loopback address, or give --cert and --key"
        )
    host, port = relay_endpoint(where)
    if port and take_over:
        raise Invalid("--take-over needs a Unix socket")
    try:
        return listen_tcp((host, port), shared=False) if port else listen_unix(host, take_over)
    except OSError as error:
        raise Invalid(f"cannot listen on {where}: {os.strerror(error.errno or 0)}") from None
