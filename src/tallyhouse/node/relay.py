"""A relay's two processes: the one that serves, and a parent that holds its sockets and replaces it.

A relay's workers send the nodes ten times its packets, and need a handshake each. So a relay is mended on its
own machine. Its workers dial it once more when their connections break, and wait in the parent's socket for
the few milliseconds that a fork takes.
"""

import asyncio
import gc
import logging
import math
import mmap
import os
import signal
import socket
import ssl
from collections.abc import Callable
from contextlib import closing, nullcontext, suppress
from pathlib import Path
from time import monotonic

import uvloop

from tallyhouse.cluster.tasks import linger
from tallyhouse.config.addresses import relay_endpoint
from tallyhouse.config.profile import ProfileSource
from tallyhouse.errors import TallyhouseError, Unavailable
from tallyhouse.node.children import Child
from tallyhouse.node.garbage import collect_steadily
from tallyhouse.node.process import tie_to
from tallyhouse.relay.core import DRAIN_S
from tallyhouse.relay.metrics import serve_metrics
from tallyhouse.relay.server import RelayServer
from tallyhouse.wire.transport.socket_path import SocketPath

LOOK_S = 0.1
# Looks in a row that find the same turn overdue. A stall of the whole machine counts as one.
FROZEN_LOOKS = 4  # which is before any of its workers would leave it
BUSY_LOOKS = 30  # while it is running, or only waits for a core
START_S = 2.0
TEND_S = 0.5  # between looks at its socket's path
STOP_S = 2 * DRAIN_S + 1
REFUSED = 3  # the exit status of one that no replacement would help
STOP_SIGNALS = {signal.SIGTERM, signal.SIGINT}

log = logging.getLogger(__name__)


class Slate:
    """Memory that the two share: when the child's next turn is due, and its last words."""

    def __init__(self) -> None:
        shared = memoryview(mmap.mmap(-1, mmap.PAGESIZE))
        self.due_at, self._words = shared[:8].cast("d"), shared[8:]

    def write(self, words: str) -> None:
        encoded = words.encode(errors="replace")[: len(self._words)]
        self._words[: len(encoded)] = encoded

    def read(self) -> str:
        return bytes(self._words).rstrip(b"\0").decode(errors="replace")


class WatchedServer(RelayServer):
    slate: Slate
    path: SocketPath | None

    def follow(self) -> None:
        super().follow()
        self.slate.due_at[0] = max(monotonic(), self.core.wake_at)
        if self.path and self.node:
            self.path.take_over()


class Parent:
    def __init__(
        self,
        source: ProfileSource,
        where: str,
        listener: socket.socket,
        tls: Callable[[], ssl.SSLContext] | None,
        metrics: socket.socket | None,
    ) -> None:
        self._source, self._listener, self._tls, self._metrics = source, listener, tls, metrics
        self._child, self._slate = Child(), Slate()
        is_unix = listener.family == socket.AF_UNIX
        self._path = SocketPath(relay_endpoint(where)[0], listener) if is_unix else None
        self._replaced = 0
        self._due_at, self._overdue_looks = math.nan, 0

    def run(self) -> None:
        """Until SIGTERM or SIGINT. Raises if the cluster refuses this relay for good."""
        signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGCHLD, *STOP_SIGNALS})
        with closing(self._path) if self._path else nullcontext():
            self._watch()
        self._stop()

    def _watch(self) -> None:
        tended_at = -math.inf
        while not signal.sigpending() & STOP_SIGNALS:
            if self._path and monotonic() >= tended_at + TEND_S:
                tended_at = monotonic()
                self._path.tend()
            if self._child.pid is None and monotonic() >= self._child.due:
                self._start()
            self._wait()
            if self._child.pid and self._is_frozen(self._child.pid):
                os.kill(self._child.pid, signal.SIGKILL)
                self._replace("has frozen")  # without waiting, since one that waits for a disk may not end

    def _start(self) -> None:
        self._slate, parent = Slate(), os.getpid()
        self._child.started = monotonic()
        self._slate.due_at[0] = self._child.started + START_S
        gc.freeze()
        try:
            self._child.pid = os.fork()
        except OSError as error:
            self._replace(f"cannot be started: {error}")
            return
        if self._child.pid:
            return
        status = 1
        try:
            tie_to(parent, "relay")
            uvloop.run(self._serve())
            status = 0
        except TallyhouseError as error:
            self._slate.write(str(error))
            status = REFUSED
        except BaseException:
            log.exception("crashed")
        finally:
            logging.shutdown()
            os._exit(status)

    async def _serve(self) -> None:
        server = WatchedServer(self._source, self._listener, self._tls)
        server.slate, server.path = self._slate, self._path
        signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C reaches both, and the parent orders the stop
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, server.stopping.set)
        signal.pthread_sigmask(signal.SIG_SETMASK, [])
        collect_steadily()
        metrics = self._metrics and await serve_metrics(server.core, self._metrics, self._replaced)
        with closing(metrics) if metrics else nullcontext():
            server.start()
            await server.stopping.wait()
            server.drain(bool(self._path and self._path.has_successor))
            await linger(lambda: server.core.workers.hellos, 2 * DRAIN_S)
            server.close()
        if refusal := server.core.links.refusal:
            raise refusal

    def _wait(self) -> None:
        """Until the next look, unless the child ends first."""
        signal.sigtimedwait({signal.SIGCHLD}, LOOK_S)
        with suppress(ChildProcessError):
            while (ended := os.waitpid(-1, os.WNOHANG))[0]:
                if ended[0] != self._child.pid:
                    continue
                if (status := os.waitstatus_to_exitcode(ended[1])) == REFUSED:
                    raise Unavailable(self._slate.read())
                self._replace(f"ended with status {status}")

    def _replace(self, why: str) -> None:
        self._child.ended(monotonic())
        if self._listener.fileno() >= 0:  # or else it was told to stop
            self._replaced += 1
            log.warning("its serving process %s, and is being replaced", why)

    def _is_frozen(self, pid: int) -> bool:
        due_at, self._due_at = self._due_at, self._slate.due_at[0]
        self._overdue_looks = self._overdue_looks + 1 if self._due_at == due_at < monotonic() else 0
        if self._overdue_looks < FROZEN_LOOKS:
            return False
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0]
        return state != "R" or self._overdue_looks >= BUSY_LOOKS

    def _stop(self) -> None:
        """A child that outlasts this dies with its parent."""
        self._listener.close()
        if self._child.pid:
            os.kill(self._child.pid, signal.SIGTERM)
        give_up_at = monotonic() + STOP_S
        while self._child.pid and monotonic() < give_up_at:
            self._wait()
