"""The porter's process: it accepts connections for the node's replicas, and passes each to its group's.

It holds a connection only until that has sent its preamble, so links that are open outlive it.
"""

import asyncio
import contextlib
import socket
from dataclasses import dataclass

from tallyhouse import limits
from tallyhouse.config.node import NodeConfig
from tallyhouse.model.view import REPLICA_PORT
from tallyhouse.wire.transport.link import GREET_S
from tallyhouse.wire.transport.preamble import BACKLOG, MAGIC, PREAMBLE, Acceptor, Where, pass_on


@dataclass(slots=True)
class _Caller:
    timer: asyncio.TimerHandle
    said: bytes = b""


class Porter:
    def __init__(self, where: Where) -> None:
        self._where, self._loop = where, asyncio.get_running_loop()
        self._callers: dict[socket.socket, _Caller] = {}  # the oldest first
        addresses = dict.fromkeys(socket.getaddrinfo(*where, type=socket.SOCK_STREAM))
        self._acceptors = [
            Acceptor(socket.create_server(address, family=family, backlog=BACKLOG), self._admit)
            for family, *_, address in addresses
        ]

    def close(self) -> None:
        for acceptor in self._acceptors:
            acceptor.close()
        for sock in list(self._callers):
            self._let_go(sock)

    def _admit(self, sock: socket.socket) -> None:
        self._callers[sock] = _Caller(self._loop.call_later(GREET_S, self._let_go, sock))
        self._loop.add_reader(sock.fileno(), self._read, sock)
        if len(self._callers) > limits.STRANGERS:
            self._let_go(next(iter(self._callers)))

    def _read(self, sock: socket.socket) -> None:
        caller = self._callers[sock]
        try:
            data = sock.recv(PREAMBLE.size - len(caller.said))
        except BlockingIOError:
            return
        except OSError:
            data = b""
        caller.said += data
        if len(caller.said) == PREAMBLE.size:
            magic, group = PREAMBLE.unpack(caller.said)
            if magic == MAGIC:
                with contextlib.suppress(OSError):  # the replica is down, which the caller learns by a close
                    pass_on(sock, self._where, group)
        elif data:
            return
        self._let_go(sock)

    def _let_go(self, sock: socket.socket) -> None:
        self._callers.pop(sock).timer.cancel()
        self._loop.remove_reader(sock.fileno())
        sock.close()


async def main(config: NodeConfig, stop: asyncio.Event) -> None:
    with contextlib.closing(Porter(config.listen(REPLICA_PORT))):
        await stop.wait()
