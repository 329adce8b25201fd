"""The standard streams, in whatever state the parent process left them."""

import io
import os
import select
import sys
from collections.abc import Iterator
from typing import Any, TextIO

from tallyhouse.errors import TallyhouseError

_CHUNK_BYTES = 1 << 20


def fill_closed_descriptors() -> None:
    """Otherwise a socket or an event loop gets one of 0 to 2, and libuv aborts when it closes that."""
    for descriptor in range(3):
        try:
            os.fstat(descriptor)
        except OSError:
            os.set_inheritable(os.open(os.devnull, os.O_RDWR), True)  # it takes the lowest free number


def standard_input() -> Iterator[bytes]:
    """All that is left of it. Opening /dev/stdin would start a file again, and fails for a socket."""
    while select.select([0], [], []) and (chunk := os.read(0, _CHUNK_BYTES)):  # it may be non-blocking
        yield chunk


def write_output_whole() -> None:
    """Python's own streams fail on a full non-blocking pipe, and under PYTHONUNBUFFERED lose the rest."""
    if sys.stdout is sys.__stdout__:
        sys.stdout = _whole(1, sys.stdout)
    if sys.stderr is sys.__stderr__:
        sys.stderr = _whole(2, sys.stderr)


def _whole(descriptor: int, old: TextIO | None) -> TextIO:
    file = _WholeWrites(descriptor, "w", closefd=False)
    encoding, errors = (old.encoding, old.errors) if old else (None, None)
    errors = errors if errors == "surrogateescape" and encoding == "utf-8" else "backslashreplace"
    return io.TextIOWrapper(file, encoding, errors, write_through=True)


class _WholeWrites(io.FileIO):
    def write(self, data: Any, /) -> int:
        left = memoryview(data)
        while left:
            try:
                left = left[os.write(self.fileno(), left) :]
            except BlockingIOError:
                select.select([], [self], [])
            except BrokenPipeError:
                raise  # the reader wants no more, which needs no message
            except OSError as error:
                raise TallyhouseError(f"cannot write the output: {error.strerror}") from None
        return len(data)
