"""Closes a process's archives if it dies with them open.

An archive's index is only in its writer's memory. So after each task the process forks a **keeper**, which
sleeps. If the process dies, its keeper cuts each archive back to where it was then, and closes it.
"""

import gc
import os
import signal
import stat
import tarfile
import zipfile
from collections.abc import Callable
from contextlib import suppress
from fcntl import F_GETFL, fcntl
from io import FileIO
from typing import Any, NamedTuple

from tallyhouse.worker.process import DESCRIPTORS, open_descriptors, private

_MAGIC = b"PAR1", b"ARROW1"  # with which native writers begin a file, and end it
_LAST_BYTES = 16
_CLOSING_S = 10


class _Mark(NamedTuple):
    """How far an archive's file had been written."""

    end: int
    last: bytes  # what lay just before that
    archive: object  # unless its writer is native


class Keeper:
    def __init__(self, close: Callable[[], None]) -> None:
        self._close = close
        self._life: FileIO | None = None  # a pipe that ends with this process

    def renew(self, archives: list[Any]) -> None:
        """Once their files are flushed. It forks twice, so that the handler finds no child of its process."""
        self.dismiss()
        if not archives or not (marks := _marks(archives)):
            return
        reads, writes = os.pipe()
        with FileIO(reads) as death:
            self._life = private(FileIO(writes, "w"))
            if not (pid := os.fork()):
                try:
                    _stand_apart(death.fileno(), marks)
                    if not os.fork() and not death.read(1):
                        self._mend(marks)
                finally:
                    os._exit(0)
        with suppress(ChildProcessError):  # the handler has its children cleared away
            os.waitpid(pid, 0)

    def dismiss(self) -> None:
        if life := self._life:
            self._life = None
            with life, suppress(BrokenPipeError):
                life.write(b".")

    def _mend(self, marks: dict[int, _Mark]) -> None:
        for number, mark in marks.items():
            if _is_torn(number, mark):
                os.ftruncate(number, os.lseek(number, mark.end, os.SEEK_SET))
            else:
                _reopen(number, os.devnull, os.O_RDWR)
        signal.alarm(_CLOSING_S)  # another thread may have held a lock at the fork
        self._close()


def _stand_apart(death: int, marks: dict[int, _Mark]) -> None:
    """From the process's group, which is killed as it ends, and from its sockets, file locks and offsets."""
    gc.disable()  # no finalizer may run twice
    signal.pthread_sigmask(signal.SIG_SETMASK, signal.valid_signals() - {signal.SIGALRM})
    signal.signal(signal.SIGALRM, signal.SIG_DFL)
    os.setsid()
    for number in open_descriptors() - {death, *marks}:
        _reopen(number, os.devnull, os.O_RDWR)
    for number in marks:
        _reopen(number, f"{DESCRIPTORS}/{number}", fcntl(number, F_GETFL) & os.O_ACCMODE)


def _reopen(number: int, path: str, flags: int) -> None:
    os.dup2(new := os.open(path, flags), number)
    os.close(new)


def _marks(archives: list[Any]) -> dict[int, _Mark]:
    """By descriptor."""
    known: dict[int, object] = {}
    for archive in archives:
        with suppress(AttributeError, OSError, ValueError):  # it is in memory
            if isinstance(archive, zipfile.ZipFile) and archive.fp:
                known[archive.fp.fileno()] = archive
            elif isinstance(archive, tarfile.TarFile):
                file: Any = getattr(archive.fileobj, "fileobj", archive.fileobj)  # beneath a stream
                known[file.fd if hasattr(file, "fd") else file.fileno()] = archive
    marks = {}
    for number in open_descriptors():
        with suppress(OSError):  # another thread has closed it
            is_written = stat.S_ISREG(os.fstat(number).st_mode) and fcntl(number, F_GETFL) & os.O_ACCMODE
            if is_written and (number in known or _before(number, _LAST_BYTES).startswith(_MAGIC)):
                end = os.lseek(number, 0, os.SEEK_CUR)
                marks[number] = _Mark(end, _before(number, end), known.get(number))
    return marks


def _is_torn(number: int, mark: _Mark) -> bool:
    """Not if the last task closed the file, or began it anew."""
    if _before(number, mark.end) != mark.last:
        return False
    path, size = f"{DESCRIPTORS}/{number}", os.fstat(number).st_size
    with suppress(Exception):  # it cannot be read
        if isinstance(mark.archive, zipfile.ZipFile):
            with zipfile.ZipFile(path) as zipped:
                return not {*mark.archive.namelist()} <= {*zipped.namelist()}
        if isinstance(mark.archive, tarfile.TarFile):
            with tarfile.open(path) as tarred:
                return len(tarred.getmembers()) <= len(mark.archive.getmembers())
        return size == mark.end or not _before(number, size).endswith(_MAGIC)
    return True


def _before(number: int, end: int) -> bytes:
    with open(f"{DESCRIPTORS}/{number}", "rb", buffering=0) as file:
        return os.pread(file.fileno(), min(end, _LAST_BYTES), max(0, end - _LAST_BYTES))
