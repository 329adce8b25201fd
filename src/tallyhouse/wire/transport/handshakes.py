"""Bounds the TLS handshakes that a listener has under way. asyncio bounds only how long each takes."""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import Callable

BACKLOG = 1024

NewProtocol = Callable[[], asyncio.Protocol]


class Handshakes:
    """One more than `most` pushes out the oldest."""

    def __init__(
        self, new_protocol: NewProtocol, tls: ssl.SSLContext | None, within_s: float, most: int
    ) -> None:
        self._new_protocol, self._tls, self._within_s = new_protocol, tls, within_s if tls else None
        self._most = most
        self._sockets: dict[socket.socket, None] = {}  # oldest first
        self._tasks: set[asyncio.Task[None]] = set()

    def begin(self, sock: socket.socket) -> None:
        self._sockets[sock] = None
        task = asyncio.create_task(self._shake(sock))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        if len(self._sockets) > self._most:
            oldest = next(iter(self._sockets))
            del self._sockets[oldest]
            with contextlib.suppress(OSError):  # its handshake then fails, as if the caller had gone
                oldest.shutdown(socket.SHUT_RDWR)

    async def _shake(self, sock: socket.socket) -> None:
        try:
            await asyncio.get_running_loop().connect_accepted_socket(
                self._new_protocol, sock, ssl=self._tls, ssl_handshake_timeout=self._within_s
            )
        except OSError:  # the caller has gone, or failed its handshake
            sock.close()
        finally:
            self._sockets.pop(sock, None)


class _Handover(asyncio.Protocol):
    """Takes a new connection from the loop before anything has been read from it."""

    def __init__(self, handshakes: Handshakes) -> None:
        self._handshakes = handshakes

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        with contextlib.suppress(OSError):  # a lack of descriptors
            self._handshakes.begin(transport.get_extra_info("socket").dup())
        transport.close()


async def serve(
    where: tuple[str, int], new_protocol: NewProtocol, tls: ssl.SSLContext | None, within_s: float, most: int
) -> asyncio.Server:
    handshakes = Handshakes(new_protocol, tls, within_s, most)
    first = (lambda: _Handover(handshakes)) if tls else new_protocol
    return await asyncio.get_running_loop().create_server(first, *where, backlog=BACKLOG)
