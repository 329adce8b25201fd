"""Messages to a shared queue that arrive whole, even if their writer dies.

A pipe takes a short message in one piece. A long one is first put in a file in memory that the forker has
too, and sent from there. The kernel moves that file's position with each piece that it sends, so the forker
knows just what a dead process has left to send.
"""

import os
import posix
import select
import threading
from collections.abc import Callable
from contextlib import suppress
from multiprocessing.connection import Connection
from types import SimpleNamespace
from typing import Any

from tallyhouse.worker.process import unpatched


class Spool:
    """One process's way to one queue. It is made in the forker."""

    def __init__(self, pipe: int) -> None:
        self.pipe = pipe
        self._file = os.memfd_create("tallyhouse-message")
        self._in_use = threading.Lock()

    def send(self, message: bytes | memoryview, on_start: Callable[[], object]) -> bool:
        """In the process. From just after `on_start`, the message is sure to be sent.

        It returns False, with nothing sent, if the file cannot hold the message.
        """
        parts: list[bytes] = []
        framing: Any = Connection
        framing._send_bytes(SimpleNamespace(_send=parts.append), message)
        size = sum(map(len, parts))
        with self._in_use:
            if size <= select.PIPE_BUF:
                self._has_room(None)
                on_start()
                os.write(self.pipe, b"".join(parts))
                return True
            try:
                try:
                    self._fill(parts)
                except OSError:  # a limit on the size of files counts for this one too
                    return False
                self._has_room(None)
                on_start()
                while size:
                    size -= os.sendfile(self.pipe, self._file, None, size)
                return True
            finally:
                os.ftruncate(self._file, 0)  # the pipe keeps the pages that it was given
                os.lseek(self._file, 0, os.SEEK_SET)

    def finish(self) -> bool:
        """In the forker, with no wait. Returns whether no message is left half sent."""
        with suppress(BrokenPipeError):  # nobody reads the queue any more
            while (sent := os.lseek(self._file, 0, os.SEEK_CUR)) and (
                piece := os.pread(self._file, select.PIPE_BUF, sent)
            ):
                if not self._has_room(0):
                    return False
                os.lseek(self._file, os.write(self.pipe, piece), os.SEEK_CUR)
        return True

    def close(self) -> None:
        posix.close(self._file)  # gevent would put off `os.close`

    def _fill(self, parts: list[bytes]) -> None:
        at = 0
        for whole in parts:
            part = memoryview(whole)
            while part:
                count = os.pwrite(self._file, part, at)
                at, part = at + count, part[count:]

    def _has_room(self, wait_ms: int | None) -> bool:
        room = unpatched("select", "poll")()
        room.register(self.pipe, select.POLLOUT)
        return bool(room.poll(wait_ms))
