"""Hands the connections of one hub's workers to the process in `stand_in`, which it keeps running."""

import asyncio
import socket
import ssl
import subprocess
import sys
from collections.abc import Callable
from contextlib import ExitStack, suppress
from math import inf
from pathlib import Path
from time import monotonic

import msgspec

from tallyhouse.worker import stand_in
from tallyhouse.worker.process import private

LEAST_COVER_S = 5.0  # for which the stand-in speaks for a worker whose tasks are due sooner, or that has none
START_S = 20.0
RETRY_S = 60.0  # after a start that failed
STUCK_S = 3.0  # with no connection taken up, after which another stand-in is started
_AHEAD_S = 1.0  # so that the next tasks need no message
_ROOM_S = 0.005
_PROGRAM = "import runpy, sys; sys.path[:] = sys.argv[4:]; runpy.run_path(sys.argv[3], run_name='__main__')"
_answers = msgspec.json.Decoder(stand_in.Failure | None)


class Carrier:
    """All of it runs on the hub's thread."""

    def __init__(self, warn: Callable[..., None]) -> None:
        self._warn = warn
        self._control: socket.socket | None = None
        self._covered_until = 0.0
        self._starting = asyncio.Lock()
        self._ignored_since = inf
        self._failed_at = -inf

    def cover(self, until: float) -> None:
        """Have heartbeats sent until then, if this process should be too busy to send them."""
        self._covered_until = max(until, monotonic() + LEAST_COVER_S)
        if self._control:
            with suppress(OSError):  # it is said again at the next tick
                self._control.send(stand_in.COVER.pack(self._covered_until))

    def extend_cover(self, until: float) -> None:
        if until > self._covered_until:
            self.cover(until + _AHEAD_S)

    async def is_ready(self) -> bool:
        """Starts a stand-in if none is at work. Where none can run, workers hold their own connections."""
        async with self._starting:
            if self._control and (_has_closed(self._control) or monotonic() > self._ignored_since + STUCK_S):
                self._control.close()
                self._control = None
            if self._control is None and monotonic() > self._failed_at + RETRY_S:
                try:
                    self._control, self._ignored_since = await self._start(), inf
                except OSError as error:
                    self._failed_at = monotonic()
                    self._warn("busy handlers may stop heartbeats, as no process can send them: %s", error)
            return self._control is not None

    async def carry(self, outward: socket.socket, order: stand_in.Order) -> socket.socket:
        """A stream that stands for this connection, once any handshake is done."""
        loop = asyncio.get_running_loop()
        with ExitStack() as unless_carried:
            ours, theirs = map(private, socket.socketpair())
            unless_carried.enter_context(ours).setblocking(False)
            self._ignored_since = min(self._ignored_since, monotonic())
            with theirs:
                await self._hand_over([theirs.fileno(), outward.fileno()])
            await loop.sock_sendall(ours, msgspec.json.encode(order) + b"\n")
            answer = b""
            while not answer.endswith(b"\n"):  # a node says nothing before the HELLO
                if not (more := await loop.sock_recv(ours, 4096)):
                    raise ConnectionResetError("the connection was closed at once")
                answer, self._ignored_since = answer + more, inf
            if failure := _answers.decode(answer[len(stand_in.READY) :].partition(b"\n")[0]):
                error = (ssl.SSLCertVerificationError if failure.is_untrusted else OSError)(failure.text)
                vars(error)["verify_message"] = failure.text
                raise error
            unless_carried.pop_all()
            return ours

    async def close(self) -> None:
        """Waits for the last frames to be passed on, since a container ends with its first process."""
        if self._control:
            with self._control as control, suppress(OSError):
                control.shutdown(socket.SHUT_WR)
                await asyncio.wait_for(asyncio.get_running_loop().sock_recv(control, 1), stand_in.CLOSE_S)

    async def _hand_over(self, descriptors: list[int]) -> None:
        self.cover(self._covered_until)
        while self._control:
            with suppress(BlockingIOError):
                socket.send_fds(self._control, [stand_in.COVER.pack(self._covered_until)], descriptors)
                return
            await asyncio.sleep(_ROOM_S)

    async def _start(self) -> socket.socket:
        if sys.platform != "linux" or not sys.executable or getattr(sys, "frozen", False):
            raise OSError("that needs Linux, and a Python that can be run")
        with ExitStack() as unless_started:
            ours, theirs = map(private, socket.socketpair(type=socket.SOCK_SEQPACKET))
            unless_started.enter_context(ours).setblocking(False)
            with theirs, open("/proc/self/stat", "rb", 0) as status:
                given = [theirs.fileno(), status.fileno()]
                paths = [stand_in.__file__, *map(str, sys.path), str(Path(stand_in.__file__).parents[2])]
                first = subprocess.Popen(
                    [sys.executable, "-S", "-P", "-c", _PROGRAM, *map(str, given), *paths],
                    stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
                    pass_fds=given, start_new_session=True,
                )  # fmt: skip
            try:
                if not await asyncio.wait_for(asyncio.get_running_loop().sock_recv(ours, 1), START_S):
                    raise OSError(f"{sys.executable} ended at once")
            finally:
                first.kill()  # it has forked the stand-in by now, or never will
                first.wait()
            unless_started.pop_all()
            return ours


def _has_closed(control: socket.socket) -> bool:
    try:
        return not control.recv(1)
    except OSError as error:
        return not isinstance(error, BlockingIOError)
