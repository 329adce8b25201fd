"""The worker's ends of one child's two pipes.

They are not the event loop's transports. uvloop closes such a descriptor twice, and by the second time its
number may be another thread's file.
"""

import asyncio
import fcntl
import os
import sys
import termios
from collections.abc import Callable
from contextlib import ExitStack, suppress
from io import FileIO

from tallyhouse.worker.process import DESCRIPTORS, private

_READ_BYTES = 1 << 16


class Pipes:
    """`theirs` are the child's ends, for the caller to pass on and close."""

    def __init__(self, on_change: Callable[[], None]) -> None:
        self._loop = asyncio.get_running_loop()
        self._on_change = on_change
        self.output = bytearray()
        self.has_ended = False  # there will be no more output
        self._unsent = memoryview(b"")
        self._sent_bytes = 0  # of the last request
        self._is_full = False
        with ExitStack() as unless_made:
            their_reads, self._requests, self._replies, their_writes = (
                unless_made.enter_context(private(FileIO(number, mode)))
                for _ in range(2)
                for number, mode in zip(os.pipe(), "rw", strict=True)
            )
            unless_made.pop_all()
        self.theirs = [their_reads, their_writes]
        os.set_blocking(self._requests.fileno(), False)
        os.set_blocking(self._replies.fileno(), False)
        self._loop.add_reader(self._replies.fileno(), self._read)

    def send(self, request: bytes) -> None:
        self._unsent, self._sent_bytes = memoryview(bytes(self._unsent) + request), 0
        self._write()

    def tell(self, news: bytes) -> None:
        """Like `send`, but what follows a request does not make that seem unread."""
        self._unsent = memoryview(bytes(self._unsent) + news)
        self._write()

    @property
    def is_input_ended(self) -> bool:
        return self._requests.closed

    def is_unread(self) -> bool:
        """Whether the child has read none of the last request."""
        waiting = fcntl.ioctl(self._requests, termios.FIONREAD, bytes(4))
        return int.from_bytes(waiting, sys.byteorder) >= self._sent_bytes

    def take_back(self) -> bool:
        """Whether the last request came back whole. One read empties a pipe, so the child cannot race it."""
        self._unsent = memoryview(b"")
        self._watch_for_room(False)
        sent_bytes, self._sent_bytes = self._sent_bytes, 0
        with suppress(OSError), FileIO(f"{DESCRIPTORS}/{self._requests.fileno()}", opener=_at_once) as pipe:
            return len(pipe.read(sent_bytes + 1) or b"") == sent_bytes
        return False

    def end_input(self) -> None:
        self._watch_for_room(False)
        self._requests.close()

    def stop_reading(self) -> None:
        if not self.has_ended:
            self.has_ended = True
            self._loop.remove_reader(self._replies.fileno())

    def read_rest(self) -> None:
        """What the pipe holds now, which is one read's worth unless the child has enlarged it."""
        self.output += self._replies.read(_READ_BYTES) or b""

    def close(self) -> None:
        self.end_input()
        self.stop_reading()
        self._replies.close()

    def _write(self) -> None:
        try:
            count = self._requests.write(self._unsent) or 0
        except BrokenPipeError:  # the child's end shows in other ways
            self._unsent, count = memoryview(b""), 0
        self._unsent = self._unsent[count:]
        self._sent_bytes += count
        self._watch_for_room(bool(self._unsent))

    def _watch_for_room(self, is_full: bool) -> None:
        if is_full and not self._is_full:
            self._loop.add_writer(self._requests.fileno(), self._write)
        elif self._is_full and not is_full:
            self._loop.remove_writer(self._requests.fileno())
        self._is_full = is_full

    def _read(self) -> None:
        data = self._replies.read(_READ_BYTES)
        if data:
            self.output += data
        elif data is not None:
            self.stop_reading()
        self._on_change()


def _at_once(path: str, flags: int) -> int:
    return os.open(path, flags | os.O_NONBLOCK)
