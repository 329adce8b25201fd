"""A worker that is a container's first process inherits every orphan, and has to wait for those that end.

Otherwise they fill the process table. But to wait for one of the program's own children would take its exit
code. So a process is cleared only once it has lain dead for a while, and through its owner if it has one.
"""

import ctypes
import multiprocessing
import os
import subprocess
import sys
from contextlib import suppress
from functools import cache, wraps
from pathlib import Path
from typing import Any
from weakref import WeakValueDictionary

from tallyhouse.worker.heap import instances
from tallyhouse.worker.process import libc

LOOK_S = 2.0
_PR_GET_CHILD_SUBREAPER = 37


def are_inherited() -> bool:
    is_subreaper = ctypes.c_int()
    if sys.platform == "linux":
        libc.prctl(_PR_GET_CHILD_SUBREAPER, ctypes.byref(is_subreaper))
    return os.getpid() == 1 or bool(is_subreaper.value)


def clear(dead_before: set[int]) -> None:
    """Call it every LOOK_S, with the same set."""
    owners, dead = _owners(), _dead_children()
    if unclaimed := dead & dead_before:
        multiprocessing.active_children()  # which waits for its own
        for pid in unclaimed:
            owner = owners.get(pid)
            with suppress(ChildProcessError):
                owner.poll() if owner and _is_unwaited(owner) else os.waitpid(pid, os.WNOHANG)
    dead_before.clear()
    dead_before.update(dead - unclaimed)


@cache
def _owners() -> "WeakValueDictionary[int, subprocess.Popen[bytes]]":
    """By pid. Those to come note themselves, since a search of the heap holds up every thread."""
    owners, start = WeakValueDictionary[int, Any](), subprocess.Popen.__init__

    @wraps(start)
    def start_and_note(process: Any, *args: Any, **options: Any) -> None:
        start(process, *args, **options)
        owners[process.pid] = process

    subprocess.Popen.__init__ = start_and_note  # type: ignore[method-assign, assignment]
    for each in instances(subprocess.Popen):
        if getattr(each, "pid", None) and _is_unwaited(each):
            owners[each.pid] = each
    return owners


def _is_unwaited(process: "subprocess.Popen[bytes]") -> bool:
    return getattr(process, "returncode", 0) is None


def _dead_children() -> set[int]:
    try:
        if os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT) is None:
            return set()
    except ChildProcessError:
        return set()
    dead, parent = set(), os.readlink("/proc/self")
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError):  # it has gone
            lines = (
                line.partition(":")
                for line in Path(f"/proc/{pid}/status").read_text(errors="replace").splitlines()
            )
            status = {name: value.split() for name, _, value in lines}
            if status["PPid"] == [parent] and status["State"][0] == "Z":
                dead.add(int(status.get("NSpid", status["Pid"])[-1]))
    return dead
