"""All of a node's replicas share one port, so a connection to it starts by naming a group.

The **preamble** comes before TLS. The node's porter (node/porter.py) reads only that, and passes the socket
to the group's process, which does the rest. No later byte goes through the porter.
"""

import asyncio
import contextlib
import hashlib
import os
import socket
import ssl
import struct
from collections.abc import Callable

from tallyhouse import limits
from tallyhouse.wire.transport.handshakes import Handshakes
from tallyhouse.wire.transport.names import family_of

PREAMBLE = struct.Struct("<4sI")  # MAGIC, and the group
SYN_S = 0.2
MAGIC = b"THg1"
BACKLOG = 4096
ACCEPT_AGAIN_S = 0.1  # after a failure, such as a lack of descriptors
_PEER = struct.Struct("iII")  # SO_PEERCRED: process, user and group

Where = tuple[str, int]


def preamble(group: int) -> bytes:
    return PREAMBLE.pack(MAGIC, group)


async def connect_to_group(where: Where, group: int | None) -> socket.socket:
    """`where` has a numeric address. The kernel repeats a lost SYN ever more slowly, so this does it too."""
    attempts = [asyncio.create_task(_connect(where, group))]
    try:
        while not (done := (await asyncio.wait(attempts, timeout=SYN_S, return_when="FIRST_COMPLETED"))[0]):
            if len(attempts) > 1:  # the first is kept, in case the peer is only far away
                attempts.pop().cancel()
            attempts.append(asyncio.create_task(_connect(where, group)))
        attempts.remove(first := done.pop())
        return first.result()
    finally:
        for attempt in attempts:
            if not attempt.cancel() and not attempt.exception():
                attempt.result().close()


async def _connect(where: Where, group: int | None) -> socket.socket:
    sock = socket.socket(family_of(where[0]), socket.SOCK_STREAM, socket.IPPROTO_TCP)
    try:
        sock.setblocking(False)
        await asyncio.get_running_loop().sock_connect(sock, where)
        if group is not None:  # or else the port is not the replicas'
            sock.send(preamble(group))
    except BaseException:
        sock.close()
        raise
    return sock


def pass_on(sock: socket.socket, where: Where, group: int) -> None:
    """Give a connection to `where` to that group's process. Raises OSError if there is none."""
    with socket.socket(socket.AF_UNIX) as channel:
        channel.setblocking(False)
        channel.connect(channel_name(where, group))
        if not _is_ours(channel):
            raise PermissionError(f"another user's process is waiting for group {group}'s connections")
        socket.send_fds(channel, [b"\0"], [sock.fileno()])


class GroupListener:
    """Takes the connections that are passed on for one group, from now until it is closed."""

    def __init__(
        self,
        where: Where,
        group: int,
        new_protocol: Callable[[], asyncio.Protocol],
        tls: ssl.SSLContext | None,
        handshake_s: float,
    ) -> None:
        self._handshakes = Handshakes(new_protocol, tls, handshake_s, limits.STRANGERS)
        self._loop = asyncio.get_running_loop()
        self._acceptor = Acceptor(
            socket.create_server(channel_name(where, group), family=socket.AF_UNIX, backlog=BACKLOG),
            self._await_socket,
        )

    def close(self) -> None:
        self._acceptor.close()

    def _await_socket(self, channel: socket.socket) -> None:
        if _is_ours(channel):
            self._loop.add_reader(channel.fileno(), self._take_socket, channel)
        else:
            channel.close()

    def _take_socket(self, channel: socket.socket) -> None:
        self._loop.remove_reader(channel.fileno())
        with channel, contextlib.suppress(OSError):
            for descriptor in socket.recv_fds(channel, 1, 1)[1]:
                self._handshakes.begin(socket.socket(fileno=descriptor))


class Acceptor:
    """Hands over a listener's connections as bare sockets, with nothing read from them."""

    def __init__(self, listener: socket.socket, on_socket: Callable[[socket.socket], None]) -> None:
        self._listener, self._on_socket = listener, on_socket
        self._loop = asyncio.get_running_loop()
        listener.setblocking(False)
        self._watch()

    def close(self) -> None:
        self._loop.remove_reader(self._listener.fileno())
        self._listener.close()

    def _watch(self) -> None:
        if self._listener.fileno() >= 0:
            self._loop.add_reader(self._listener.fileno(), self._accept)

    def _accept(self) -> None:
        try:
            sock, _ = self._listener.accept()
        except (BlockingIOError, ConnectionAbortedError):
            return
        except OSError:
            self._loop.remove_reader(self._listener.fileno())
            self._loop.call_later(ACCEPT_AGAIN_S, self._watch)
            return
        sock.setblocking(False)
        self._on_socket(sock)


def channel_name(where: Where, group: int) -> str:
    """An abstract Unix socket's. Like the port, it belongs to one network namespace and needs no disk."""
    return f"\0tallyhouse-{hashlib.sha256(where[0].encode()).hexdigest()[:16]}-{where[1]}-{group}"


def _is_ours(channel: socket.socket) -> bool:
    _, user, _ = _PEER.unpack(channel.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER.size))
    return bool(user == os.geteuid())
