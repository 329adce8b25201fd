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
from typing import Any, NamedTuple, NoReturn

from tallyhouse.worker.process import DESCRIPTORS, open_descriptors, private

_NATIVE_BEGINNINGS = b"PAR1", b"ARROW1"  # by which their files are known, since their writers do not tell
_LAST_BYTES = 16
_CLOSING_S = 10


class _Mark(NamedTuple):
    """How far an archive's file had been written."""

    end: int
    last: bytes  # what lay just before that
    entries: list[Any] | None  # if it is of a kind that can be appended to


class Keeper:
    def __init__(self, close: Callable[[], None]) -> None:
        self._close = close
        self._kept: tuple[int, FileIO] | None = None  # its pid, and a pipe that ends with this process

    def renew(self, archives: list[Any]) -> None:
        """Once their files are flushed."""
        self.dismiss()
        if not archives or not (marks := _marks(archives)):
            return
        reads, writes = os.pipe()
        with FileIO(reads) as death:
            life = private(FileIO(writes, "w"))
            if not (pid := os.fork()):
                self._keep(death, marks)
        self._kept = pid, life
        os.setpgid(pid, pid)  # this process's group is killed as it ends

    def dismiss(self) -> None:
        if self._kept:
            (pid, life), self._kept = self._kept, None
            with life, suppress(ProcessLookupError, ChildProcessError):
                os.kill(pid, signal.SIGKILL)
                os.waitpid(pid, 0)

    def _keep(self, death: FileIO, marks: dict[int, _Mark]) -> NoReturn:
        try:
            gc.disable()  # no finalizer may run twice
            signal.pthread_sigmask(signal.SIG_SETMASK, signal.valid_signals() - {signal.SIGALRM})
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            nothing = os.open(os.devnull, os.O_RDWR)
            for number in open_descriptors() - {nothing, death.fileno(), *marks}:
                os.dup2(nothing, number)
            death.read()
            for number, mark in marks.items():
                if _is_torn(number, mark):
                    os.ftruncate(number, os.lseek(number, mark.end, os.SEEK_SET))
                else:
                    os.dup2(nothing, number)
            signal.alarm(_CLOSING_S)  # another thread may have held a lock at the fork
            self._close()
        finally:
            os._exit(0)


def _marks(archives: list[Any]) -> dict[int, _Mark]:
    """By descriptor."""
    entries: dict[int, list[Any]] = {}
    for archive in archives:
        with suppress(AttributeError, OSError, ValueError):  # it is native, or in memory
            if isinstance(archive, zipfile.ZipFile) and archive.fp:
                entries[archive.fp.fileno()] = archive.filelist
            elif isinstance(archive, tarfile.TarFile):
                file: Any = getattr(archive.fileobj, "fileobj", archive.fileobj)  # beneath a stream
                entries[file.fd if hasattr(file, "fd") else file.fileno()] = vars(archive)["members"]
    marks = {}
    for number in open_descriptors():
        with suppress(OSError):  # another thread has closed it
            is_written = stat.S_ISREG(os.fstat(number).st_mode) and fcntl(number, F_GETFL) & os.O_ACCMODE
            if is_written and (
                number in entries or _before(number, _LAST_BYTES).startswith(_NATIVE_BEGINNINGS)
            ):
                end = os.lseek(number, 0, os.SEEK_CUR)
                marks[number] = _Mark(end, _before(number, end), entries.get(number))
    return marks


def _is_torn(number: int, mark: _Mark) -> bool:
    """Not if the last task began the file anew, or closed it, after which others may have added to it."""
    if _before(number, mark.end) != mark.last:
        return False
    path = f"{DESCRIPTORS}/{number}"
    with suppress(Exception):  # it cannot be read
        if mark.entries and isinstance(mark.entries[0], zipfile.ZipInfo):
            with zipfile.ZipFile(path) as zipped:
                return not {each.filename for each in mark.entries} <= {*zipped.namelist()}
        if mark.entries:
            with tarfile.open(path) as tarred:
                return len(tarred.getmembers()) <= len(mark.entries)
    return True


def _before(number: int, end: int) -> bytes:
    with open(f"{DESCRIPTORS}/{number}", "rb", buffering=0) as file:
        return os.pread(file.fileno(), min(end, _LAST_BYTES), max(0, end - _LAST_BYTES))
