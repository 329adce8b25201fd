"""Closes the archives that a handler keeps open between tasks, since one is whole only once it is closed."""

import select
import signal
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from traceback import walk_stack
from types import FrameType
from typing import Any

from tallyhouse.worker.heap import instances
from tallyhouse.worker.launcher import kill_group
from tallyhouse.worker.process import log

_KINDS = (
    ("zipfile", "ZipFile"),
    ("tarfile", "TarFile"),
    ("pyarrow.parquet.core", "ParquetWriter"),
    ("pyarrow.ipc", "RecordBatchFileWriter"),
)
_HALT = signal.SIGRTMAX
_LOOK_S = 0.002
_NATIVE_LOOKS = 50  # after which the handler is taken to be in a long native call


def find() -> list[Any]:
    kinds = (getattr(sys.modules.get(module), name, None) for module, name in _KINDS)
    return [each for kind in kinds if kind for each in instances(kind) if is_being_written(each)]


def close() -> None:
    for archive in find():
        try:
            with suppress(KeyError):  # no zip file is open
                for entry in instances(vars(sys.modules["zipfile"])["_ZipWriteFile"]):
                    entry.close()
            archive.close()
        except Exception as error:
            log.error("an archive that a handler's process kept open could not be closed: %s", error)


def is_being_written(archive: Any) -> bool:
    held = vars(archive)
    return bool(
        held.get("mode") != "r" and held.get("fp", 1) and held.get("is_open", 1) and not held.get("closed")
    )


class Rescue:
    """If this process's input ends during a task, it halts the handler, saves, and kills the group."""

    def __init__(self, requests: int, at_work: threading.Event, save: Callable[[], None]) -> None:
        self._requests, self._at_work, self._save = requests, at_work, save
        self._halted, self._ending = threading.Event(), threading.Lock()
        signal.signal(_HALT, self._halt)
        threading.Thread(target=self._main, name="tallyhouse-rescue", daemon=True).start()

    def _halt(self, _: int, frame: FrameType | None) -> None:
        if self._at_work.is_set() and not self._halted.is_set() and not _is_in_archive(frame):
            signal.signal(_HALT, signal.SIG_IGN)
            self._halted.set()
            self._end()

    def _main(self) -> None:
        events, main = select.poll(), threading.main_thread().ident or 0
        events.register(self._requests, select.POLLHUP)
        events.poll()
        looks = 0
        while self._at_work.wait():
            signal.pthread_kill(main, _HALT)
            if self._halted.wait(_LOOK_S):
                return
            looks = 0 if _is_in_archive(sys._current_frames()[main]) else looks + 1
            if looks > _NATIVE_LOOKS:
                self._end()

    def _end(self) -> None:
        with self._ending:  # which is never let go
            try:
                self._save()
            finally:
                kill_group(0)


def _is_in_archive(frame: FrameType | None) -> bool:
    return any(each.f_globals.get("__name__") in dict(_KINDS) for each, _ in walk_stack(frame))
