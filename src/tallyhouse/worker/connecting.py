"""Opens a worker's or a relay's socket, directly or through a proxy."""

import asyncio
import socket
import ssl
from contextlib import ExitStack
from time import monotonic
from typing import Any

from msgspec.structs import replace

from tallyhouse.wire.transport.names import resolve
from tallyhouse.wire.transport.proxy import LONGEST_TUNNEL_S, Proxy, proxy_for
from tallyhouse.wire.transport.tcp import info_of
from tallyhouse.worker.dialer import RELAY, Dial, Dialer
from tallyhouse.worker.process import private


class Connector:
    """Tells the dialer how far away the nodes are. Behind a proxy, only the time of a tunnel shows that.

    A slow proxy looks like a dead node, for which no dial can afford to wait. So a tunnel that a dial has
    given up is left to finish, one for each node, and later dials allow for the time that it took.
    """

    def __init__(self, loop: asyncio.AbstractEventLoop, dialer: Dialer) -> None:
        self._loop, self._dialer = loop, dialer
        self._given_up: dict[str, asyncio.Task[tuple[socket.socket, float]]] = {}  # by node

    async def open(self, dial: Dial, tls: ssl.SSLContext | None) -> tuple[socket.socket, float]:
        """With how long to wait for the Welcome. `tls` is what the caller will use on it."""
        if not (tls and dial.node != RELAY and (proxy := proxy_for(dial.host, dial.port))):
            sock = await connect(self._loop, dial)
            return sock, self._dialer.reached(dial, info_of(sock).round_trip_us / 1e6 if dial.port else 0.0)
        sock = await connect(self._loop, replace(dial, host=proxy.host, port=proxy.port))
        tunnel = self._loop.create_task(self._tunnel(proxy, sock, dial))
        try:
            async with asyncio.timeout(dial.connect_s):
                return await asyncio.shield(tunnel)
        except BaseException:
            tunnel.add_done_callback(lambda _: self._discard(tunnel, sock, dial.node))
            if self._given_up.setdefault(dial.node, tunnel) is not tunnel:
                tunnel.cancel()
            raise

    async def _tunnel(self, proxy: Proxy, sock: socket.socket, dial: Dial) -> tuple[socket.socket, float]:
        began = monotonic()
        async with asyncio.timeout(LONGEST_TUNNEL_S):
            await proxy.tunnel(sock, dial.host, dial.port)
        return sock, self._dialer.reached(dial, monotonic() - began)

    def _discard(self, tunnel: asyncio.Task[Any], sock: socket.socket, node: str) -> None:
        sock.close()
        if not tunnel.cancelled():
            tunnel.exception()  # its dial has failed already
        if self._given_up.get(node) is tunnel:
            del self._given_up[node]


async def connect(loop: asyncio.AbstractEventLoop, dial: Dial) -> socket.socket:
    if dial.port:
        return await _connect_tcp(loop, dial)
    with ExitStack() as unless_connected:
        sock = unless_connected.enter_context(private(socket.socket(socket.AF_UNIX)))
        sock.setblocking(False)
        sock.connect(dial.host)  # a Unix socket connects or fails at once
        unless_connected.pop_all()
        return sock


async def _connect_tcp(loop: asyncio.AbstractEventLoop, dial: Dial) -> socket.socket:
    """Try each of the host's addresses. A slow name server does not count against the time for that."""
    failure = OSError(f"{dial.host} has no address")
    for host in await resolve(dial.host):
        family, kind, _, _, address = socket.getaddrinfo(host, dial.port, type=socket.SOCK_STREAM)[0]
        try:
            with ExitStack() as unless_connected:
                sock = unless_connected.enter_context(private(socket.socket(family, kind)))
                sock.setblocking(False)
                sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                await _connect_in_time(loop, sock, address, dial.connect_s)
                unless_connected.pop_all()
                return sock
        except OSError as error:
            failure = error
    raise failure


async def _connect_in_time(
    loop: asyncio.AbstractEventLoop, sock: socket.socket, address: Any, wait_s: float
) -> None:
    """A loop that has stalled runs its timers first, so the kernel has the last word."""
    try:
        async with asyncio.timeout(wait_s):
            await loop.sock_connect(sock, address)
    except TimeoutError as timeout:
        try:
            sock.getpeername()
        except OSError:
            raise timeout from None
