"""A small process that carries a worker's connections, and repeats its last heartbeat when the next is late.

Every thread of a worker needs the GIL, which its handlers may keep for seconds. This process has its own. It
speaks only for a worker that is busy: not for one that is stopped or dead, nor past the time that the worker
has set. `carrier` is the other side. This is run by its path, since the package takes long to import.
"""

import asyncio
import os
import resource
import signal
import socket
import ssl
import struct
import sys
from contextlib import suppress
from time import monotonic

import msgspec

from tallyhouse.config.tls import client_context
from tallyhouse.limits import LINK_FRAME_BYTES
from tallyhouse.timers import BEAT_S
from tallyhouse.wire.frames import Splitter, frame, joined
from tallyhouse.wire.worker import BEAT

LATE_S = 0.02  # past its time, when a heartbeat is missed
CLOSE_S = 0.2  # for what a worker sent last
COVER = struct.Struct("d")  # on the control socket: the time up to which the worker may be spoken for
READY = b"+"  # on the control socket at the start, and on each stream once it has been taken up


class Order(msgspec.Struct):
    """The worker's first line on a stream. The answer is a line too: null, or a `Failure`."""

    host: str | None  # None for no TLS
    ca: str | None


class Failure(msgspec.Struct):
    text: str
    is_untrusted: bool = False


class Worker:
    """`status` is its /proc/self/stat."""

    def __init__(self, status: int) -> None:
        self._status = status
        self.covered_until = 0.0

    def is_busy(self) -> bool:
        with suppress(OSError):
            state = os.pread(self._status, 4096, 0).rpartition(b")")[2].split()[0]
            return state in b"RSD" and monotonic() < self.covered_until
        return False


class FromNode(asyncio.Protocol):
    def __init__(self, line: "Line") -> None:
        self._line = line

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        assert isinstance(transport, asyncio.Transport)
        self._line.node = transport
        self._line.write(b"null\n")

    def data_received(self, data: bytes) -> None:
        self._line.write(data)

    def connection_lost(self, exc: Exception | None) -> None:
        self._line.worker.close()
        self._line.node_left.set()


class Line(asyncio.Protocol):
    """One connection. Only whole frames are passed on, so that a heartbeat always falls between two."""

    worker: asyncio.Transport

    def __init__(self, owner: Worker) -> None:
        self.node: asyncio.Transport | None = None
        self.node_left = asyncio.Event()
        self._owner = owner
        self._loop = asyncio.get_running_loop()
        self._order = bytearray()
        self._ordered = asyncio.Event()
        self._worker_left = asyncio.Event()
        self._splitter = Splitter(LINK_FRAME_BYTES)
        self._beat = b""
        self._due = 0.0

    async def carry(self, stream: socket.socket, outward: socket.socket) -> None:
        self.worker, _ = await self._loop.create_connection(lambda: self, sock=stream)
        self.write(READY)
        opening = self._loop.create_task(self._open(outward))
        await self._worker_left.wait()
        opening.cancel()
        if self.node:
            self.node.close()
            with suppress(TimeoutError):
                await asyncio.wait_for(self.node_left.wait(), CLOSE_S)
            self.node.abort()

    def write(self, data: bytes) -> None:
        if not self.worker.is_closing():
            self.worker.write(data)

    def data_received(self, data: bytes) -> None:
        if self.node is None:
            self._order += data
            if data.endswith(b"\n"):
                self._ordered.set()
        elif (frames := self._splitter.feed(data)) and not self.node.is_closing():
            self.node.write(joined(frames))
            self._due = monotonic() + BEAT_S + LATE_S
            if payloads := [payload for kind, _, payload in frames if kind == BEAT]:
                if not self._beat:
                    self._loop.call_at(self._due, self._stand_in)
                self._beat = frame(BEAT, payloads[-1], frames[-1][1])

    def connection_lost(self, exc: Exception | None) -> None:
        self._worker_left.set()

    async def _open(self, outward: socket.socket) -> None:
        try:
            await self._ordered.wait()
            order = msgspec.json.decode(self._order, type=Order)
            tls = client_context(order.ca) if order.host else None
            await self._loop.create_connection(
                lambda: FromNode(self), sock=outward, ssl=tls, server_hostname=order.host
            )
        except ssl.SSLCertVerificationError as error:
            self.write(msgspec.json.encode(Failure(error.verify_message, is_untrusted=True)) + b"\n")
        except OSError as error:
            self.write(msgspec.json.encode(Failure(str(error))) + b"\n")
        finally:
            if self.node is None:
                outward.close()

    def _stand_in(self) -> None:
        if self.node is None or self.node.is_closing():
            return
        if monotonic() >= self._due:
            self._due = monotonic() + BEAT_S
            if self._owner.is_busy():
                self.node.write(self._beat)
        self._loop.call_at(self._due, self._stand_in)


async def _serve(control: socket.socket, owner: Worker) -> None:
    """A message may also bring a stream to the worker, and a socket that is connected to a node."""
    loop, ended = asyncio.get_running_loop(), asyncio.Event()
    lines: set[asyncio.Task[None]] = set()

    def take() -> None:
        message, descriptors = b"", list[int]()
        with suppress(ConnectionError):
            message, descriptors, _, _ = socket.recv_fds(control, COVER.size, 2)
        if message:
            (owner.covered_until,) = COVER.unpack(message)
        if descriptors:
            lines.add(
                line := loop.create_task(Line(owner).carry(*(socket.socket(fileno=d) for d in descriptors)))
            )
            line.add_done_callback(lines.discard)
        elif not message:
            loop.remove_reader(control)
            ended.set()

    loop.add_reader(control, take)
    control.send(READY)
    await ended.wait()
    if lines:
        await asyncio.wait(lines, timeout=2 * CLOSE_S)


def main(control: int, status: int) -> None:
    """It leaves the worker's family, whose children are the program's own to count, signal and wait for."""
    signal.signal(signal.SIGTERM, signal.SIG_IGN)  # it ends with the worker, which needs it to drain
    if not os.fork():
        _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
        with suppress(ValueError):
            resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        asyncio.run(_serve(socket.socket(fileno=control), Worker(status)))
    os._exit(0)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:3]))
