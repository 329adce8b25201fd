"""Files that a worker and its handlers' processes all write to. No write is lost, and none is repeated.

They share one position, so each write goes after the last. That holds only while nobody moves the position,
and while no two processes have the same bytes in a buffer.
"""

import gc
import os
from _io import _IOBase  # `io.IOBase` is abstract, which makes a search for it slow
from bz2 import BZ2File
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from gzip import GzipFile
from io import BufferedRandom, BufferedWriter, FileIO, TextIOWrapper
from lzma import LZMAFile
from tarfile import TarFile
from typing import Any, NoReturn
from weakref import WeakKeyDictionary, WeakSet

from tallyhouse.errors import Invalid
from tallyhouse.worker.inherited import diverted, instances, is_regular, outputs
from tallyhouse.worker.process import DESCRIPTORS, libc

ADVICE = "open it in the handler, or in an @worker.on_start(per_process=True) hook"

Writer = BufferedWriter | BufferedRandom | TextIOWrapper

_COMPRESSED = (GzipFile, BZ2File, LZMAFile)
_DEPTHS = (
    (FileIO, 0),
    (BufferedWriter | BufferedRandom, 1),
    (_COMPRESSED, 3),
    (TextIOWrapper, 4),
    (_IOBase, 2),
    (object, 5),
)


def flush_before_fork() -> None:
    """So that what the worker has written comes first. A pipe is left out, since it may be full."""
    for writer, file in _writers():
        if is_regular(file):
            with suppress(OSError, ValueError):  # the worker meets this again when it closes the file
                writer.flush()


def forget_buffers() -> None:
    """In a fork: drop what the parent has yet to write, and any lock that one of its threads held."""
    writers = _writers()
    for writer, file in writers:
        with suppress(OSError, ValueError):  # the program has closed the descriptor beneath it
            if isinstance(writer, BufferedWriter):
                BufferedWriter.__init__(writer, file)
            elif isinstance(writer, BufferedRandom):
                BufferedRandom.__init__(writer, file)
    for writer, file in writers:
        with suppress(OSError, ValueError), diverted(file.fileno()):
            writer.flush()


def forget_native_buffers() -> None:
    """Likewise for the C library's files. The worker does not flush them, since that may wait for ever."""
    with ExitStack() as stack:
        for number in 1, 2, *outputs():
            with suppress(OSError):  # it is closed
                stack.enter_context(diverted(number))
        libc.fflush(None)


def allow_only_writing() -> None:
    """In a fork: make whatever else could be done to a shared file an error."""
    for stream in instances(_IOBase):
        if isinstance(stream, FileIO) and is_regular(stream) and stream.writable():
            refusal = partial(refuse, f"an isolated handler can only write on to the file {stream.name!r}")
            vars(stream).update(dict.fromkeys(["read", "readall", "readinto", "truncate"], refusal))
            vars(stream)["seek"] = partial(_seek, stream.seek, refusal)


class Flusher:
    """Flushes every file after each task, since a handler's process may end by being killed."""

    def __init__(self) -> None:
        """Make it before the heap is frozen. Later searches then see only the process's own objects."""
        self._writers = WeakSet(writer for writer, file in _writers() if is_regular(file))
        self._compressed: WeakSet[Any] = WeakSet()  # the process's own, and the text layers over them
        self._positions: WeakKeyDictionary[Any, int] = WeakKeyDictionary()  # of those, when last flushed
        self._count = 0  # of those that were open after the last task
        self._descriptors: list[str] = []
        self._has_native = False  # whether a file is open for writing with no buffer of Python's

    def flush(self) -> None:
        """A search is costly, so it is made only if a file may have been opened."""
        descriptors = os.listdir(DESCRIPTORS)
        still_open = WeakSet(filter(_file_under, self._writers))
        if descriptors != self._descriptors or len(still_open) < self._count:
            still_open.update(writer for writer, file in _writers() if is_regular(file))
            self._compressed.update(filter(_is_compressed, instances(_IOBase)))
            with suppress(ValueError):  # another thread has just closed one
                buffered = {file.fileno() for file in map(_file_under, still_open) if file}
                self._has_native = not buffered.issuperset(outputs())
        self._writers, self._count, self._descriptors = still_open, len(still_open), descriptors
        for stream in sorted(self._compressed, key=_depth, reverse=True):
            with suppress(ValueError):  # it is closed
                self._flush_compressed(stream)
        for writer in still_open:
            with suppress(ValueError):  # another thread has just closed it
                writer.flush()
        if self._has_native:
            libc.fflush(None)

    def _flush_compressed(self, stream: Any) -> None:
        """bzip2 and xz cannot flush, but one file may hold many of their streams."""
        if not stream.writable():
            return
        stream.flush()
        if isinstance(stream, BZ2File | LZMAFile) and stream.tell() != self._positions.get(stream, 0):
            self._positions[stream], parts = stream.tell(), vars(stream)
            parts["_fp"].write(parts["_compressor"].flush())
            parts["_compressor"] = type(parts["_compressor"])()


def close_own(*spare: object) -> None:
    """At a process's end, as the interpreter would. An archive is whole only once it is closed."""
    spared = set(map(id, spare))
    own = [each for each in gc.get_objects() if id(each) not in spared and _closes_when_dropped(type(each))]
    for each in sorted(own, key=_depth, reverse=True):
        with suppress(Exception):
            each.close()


def _closes_when_dropped(kind: type) -> bool:
    return issubclass(kind, TarFile) or (hasattr(kind, "__del__") and hasattr(kind, "close"))


def _depth(stream: object) -> int:
    """A layer writes to those below it."""
    return next(depth for kind, depth in _DEPTHS if issubclass(type(stream), kind))


def _is_compressed(stream: object) -> bool:
    with suppress(ValueError):  # it is detached
        kind = type(_beneath_text(stream))
        return issubclass(kind, _COMPRESSED) or kind.__name__ == "ZstdCompressionWriter"  # of `zstandard`
    return False


def _writers() -> list[tuple[Writer, FileIO]]:
    """Each open buffer that is written straight to a descriptor, with the file beneath it."""
    buffers = [each for each in instances(_IOBase) if isinstance(each, Writer)]
    return [(writer, file) for writer in buffers if (file := _file_under(writer))]


def _file_under(writer: Writer) -> FileIO | None:
    with suppress(ValueError):  # it is detached
        buffer = _beneath_text(writer)
        file = buffer.raw if isinstance(buffer, BufferedWriter | BufferedRandom) else buffer
        if isinstance(file, FileIO) and not file.closed and file.writable():
            return file
    return None


def _beneath_text(stream: object) -> object:
    return stream.buffer if isinstance(stream, TextIOWrapper) else stream


def _seek(seek: Callable[[int, int], int], refusal: Callable[[], int], offset: int, whence: int = 0) -> int:
    """Buffers and log handlers ask where the position or the end is, which moves no write astray."""
    return seek(0, whence) if offset == 0 and whence != os.SEEK_SET else refusal()


def refuse(why: str, *_: object) -> NoReturn:
    raise Invalid(f"{why}, which the worker opened for writing; {ADVICE}")
