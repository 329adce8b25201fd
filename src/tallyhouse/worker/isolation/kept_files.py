"""Stops one process from emptying a file that another has kept open for its tasks.

A handler that opens its log with "w" on its first task would do so in each process. That looks like one that
rewrites a file each time, until a task ends with the file still open. The process then adds it to a list that
all the worker's processes share, and no other may empty it, except to do the same work again.
A file that is still empty, as a lock is, has nothing to lose, so it is only watched.
"""

import fcntl
import gc
import json
import os
from contextlib import suppress
from functools import cache
from typing import NamedTuple

from tallyhouse.rerun import Rerun
from tallyhouse.worker.process import DESCRIPTORS, libc
from tallyhouse.worker.task import Task

_MFD_CLOEXEC = 1


@cache
def shared_list() -> int:
    """Its descriptor, in the worker. Each line has a path, and the work for which that was emptied."""
    descriptor = int(libc.memfd_create(b"tallyhouse-kept-files", _MFD_CLOEXEC))  # some Pythons lack it
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    return descriptor


class _Work(NamedTuple):
    input: str
    round: int
    seat: int

    def repeats(self, earlier: "_Work") -> bool:
        """Another seat of the same round runs beside it, and does not replace it."""
        return self.input == earlier.input and (self.round != earlier.round or self.seat == earlier.seat)


class KeptFiles:
    def __init__(self, state: Rerun) -> None:
        self._state = state
        self._work = _Work("", 0, 0)  # the latest task's
        self._emptied: dict[str, _Work] = {}  # that may still be open, and are not listed
        self._exempt: set[str] = set()  # that this process has listed, or had open before any task
        self._listed: dict[str, _Work] = {}
        self._read_bytes = 0

    def begin(self, task: Task) -> None:
        asked = repr((task.job, task.round if task.key is None else task.key))
        self._work = _Work(asked, task.round, task.seat)
        if not self._state.on_emptying:
            self._exempt, self._state.on_emptying = _open_paths(), self._note

    def end(self) -> None:
        """After its writes are flushed, and before its answer."""
        if any(map(_has_content, self._still_open())):
            gc.collect()
            for path in filter(_has_content, self._still_open()):
                work = self._emptied.pop(path)
                os.write(self._state.kept, json.dumps([path, *work]).encode() + b"\n")
                self._check(path, work)
                self._exempt.add(path)

    def _still_open(self) -> set[str]:
        """Of the files that it has emptied. The others are forgotten."""
        paths = set(self._emptied)
        closed = paths and paths - _open_paths()
        for path in closed:
            del self._emptied[path]
        return paths - closed

    def _note(self, path: str) -> None:
        path = os.path.realpath(path)
        if path not in self._exempt:
            self._check(path, self._work)
            self._emptied[path] = self._work

    def _check(self, path: str, work: _Work) -> None:
        read_bytes, kept = self._read_bytes, self._state.kept
        lines = os.pread(kept, os.fstat(kept).st_size - read_bytes, read_bytes)
        self._read_bytes = read_bytes + len(lines)
        for listed, *emptied_for in map(json.loads, lines.splitlines()):
            self._listed.setdefault(listed, _Work(*emptied_for))
        if not work.repeats(self._listed.get(path, work)) and os.path.isfile(path):
            self._state.refuse(
                f"its handler keeps {path} open, and each of its processes would empty that of the others' "
                f'writes{self._state.place()}. Open it with "a", or put `os.getpid()` in its name'
            )


def _has_content(path: str) -> bool:
    with suppress(OSError):
        return os.path.getsize(path) > 0
    return False


def _open_paths() -> set[str]:
    """Of the files that this process can write to."""
    paths = set()
    for number in map(int, os.listdir(DESCRIPTORS)):
        with suppress(OSError):  # it has just been closed
            if fcntl.fcntl(number, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY:
                paths.add(os.readlink(f"{DESCRIPTORS}/{number}"))
    return paths
