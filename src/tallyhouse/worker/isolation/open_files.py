"""Flushes a process's own files after each task, since it may end by being killed."""

import os
from _io import _IOBase  # `io.IOBase` is abstract, which makes a search for it slow
from bz2 import BZ2File
from contextlib import suppress
from gzip import GzipFile
from io import BufferedRandom, BufferedWriter, FileIO, TextIOWrapper
from lzma import LZMAFile
from typing import Any
from weakref import WeakKeyDictionary, WeakSet

from tallyhouse.worker.heap import instances
from tallyhouse.worker.isolation import archives
from tallyhouse.worker.process import DESCRIPTORS, libc


class OpenFiles:
    def __init__(self) -> None:
        self._writers: WeakSet[Any] = WeakSet()
        self._positions: WeakKeyDictionary[Any, int] = WeakKeyDictionary()  # when each was last flushed
        self._count = 0  # of the writers and archives that were open after the last task
        self._descriptors: list[str] = []
        self.archives: WeakSet[Any] = WeakSet()

    def flush(self) -> None:
        """A search is costly, so it is made only if a file may have been opened."""
        descriptors = os.listdir(DESCRIPTORS)
        writers = list(filter(_is_writer, self._writers))
        kept = list(filter(archives.is_being_written, self.archives))
        if descriptors != self._descriptors or len(writers) + len(kept) < self._count:
            writers = list(filter(_is_writer, instances(_IOBase)))
            kept = archives.find()
        self._writers, self.archives = WeakSet(writers), WeakSet(kept)
        self._count, self._descriptors = len(writers) + len(kept), descriptors
        for writer in sorted(writers, key=_is_compressed, reverse=True):  # those write to the others
            with suppress(ValueError):  # another thread has just closed it
                writer.flush()
                self._end_stream(_beneath_text(writer))
        libc.fflush(None)

    def close_compressed(self) -> None:
        """At the exit, where the interpreter might close the file beneath one first."""
        for writer in filter(_is_compressed, list(self._writers)):
            with suppress(ValueError):
                writer.close()

    def _end_stream(self, stream: object) -> None:
        """bzip2 and xz cannot flush, but one file may hold many of their streams."""
        if isinstance(stream, BZ2File | LZMAFile) and stream.tell() != self._positions.get(stream, 0):
            self._positions[stream], parts = stream.tell(), vars(stream)
            parts["_fp"].write(parts["_compressor"].flush())
            parts["_compressor"] = type(parts["_compressor"])()


def _is_writer(stream: Any) -> bool:
    """A pipe is left out, since it may be full."""
    with suppress(ValueError, AttributeError):  # it is closed, detached or half made
        if _is_compressed(stream):
            return not stream.closed and bool(stream.writable())
        buffer = _beneath_text(stream)
        file = buffer.raw if isinstance(buffer, BufferedWriter | BufferedRandom) else buffer
        return isinstance(file, FileIO) and file.writable() and file.seekable()
    return False


def _is_compressed(stream: object) -> bool:
    kind = type(_beneath_text(stream))
    return issubclass(kind, GzipFile | BZ2File | LZMAFile) or kind.__name__.startswith("Zstd")


def _beneath_text(stream: object) -> object:
    return stream.buffer if isinstance(stream, TextIOWrapper) else stream
