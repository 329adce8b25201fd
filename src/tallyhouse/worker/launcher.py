"""A fresh interpreter that starts all of one handler's processes, and ends them. It runs none of the program.

It outlives a worker that is killed, to end them. Whatever they leave behind becomes its child, and is waited
for. `launcher_link` is the worker's side.
"""

import ctypes
import os
import pickle
import select
import signal
import socket
import struct
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from tallyhouse.worker.process import libc, open_descriptors

# A message is what happened or should, the child's number, and a pid, an exit code or an errno.
MESSAGE = struct.Struct("<iqi")
START, SPAWN, KILL, READY, SPAWNED, NOT_SPAWNED, EXITED = range(7)
HELD_SIGNALS = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP)  # until it has left the worker's group
_PR_SET_PDEATHSIG, _PR_SET_CHILD_SUBREAPER = 1, 36


class Ends(NamedTuple):
    """A child's descriptors."""

    reads: int  # tasks
    writes: int  # results
    logs: int  # a command's pipe for its stderr, or the list of files that isolated processes keep open
    drained: int  # a pipe that ends when the worker is told to stop


Main = Callable[[Ends], None]


def main(descriptor: int) -> None:
    """Each child goes on to execute another program."""
    os.setsid()  # so that neither a signal to the worker's group nor its terminal stops it
    for held in HELD_SIGNALS:
        signal.signal(held, signal.signal(held, signal.SIG_IGN))  # which drops one that has come
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    signal.pthread_sigmask(signal.SIG_SETMASK, [])
    for number in open_descriptors() - {0, 1, 2}:
        os.set_inheritable(number, False)
    _cut_standard_input()
    link = socket.socket(fileno=descriptor)
    link.settimeout(None)
    try:
        parcel, *shared = _receive(link)[2]
        with open(parcel, "rb") as file:
            child_main: Main = pickle.load(file)
    except (ConnectionError, EOFError):  # the worker has gone
        return
    child_main(Ends(*_Launcher(link).serve(), *shared))


class _Launcher:
    def __init__(self, link: socket.socket) -> None:
        self._link = link
        self._pids: dict[int, int] = {}  # by number, until each is killed
        self._numbers: dict[int, int] = {}  # by pid, until each has exited
        self._signals, self._wakeup = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.set_wakeup_fd(self._wakeup, warn_on_full_buffer=False)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        libc.prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))

    def serve(self) -> list[int]:
        """Returns only in a new child, with its pipes. Once the worker has gone, it kills all and exits."""
        events = select.poll()
        events.register(self._link, select.POLLIN)
        events.register(self._signals, select.POLLIN)
        with suppress(ConnectionError):
            self._tell(READY)
            while True:
                readable = dict(events.poll())
                if self._signals in readable:
                    self._reap()
                if self._link.fileno() in readable:
                    what, number, pipes = _receive(self._link)
                    if what == KILL:
                        self._kill(number)
                    elif self._fork(number, pipes):
                        return pipes
        for number in list(self._pids):
            self._kill(number)
        for pid in self._numbers:
            os.waitpid(pid, 0)
        os._exit(0)

    def _tell(self, what: int, number: int = 0, value: int = 0) -> None:
        self._link.send(MESSAGE.pack(what, number, value))

    def _fork(self, number: int, pipes: list[int]) -> bool:
        """Whether this is the child."""
        try:
            pid = os.fork()
        except OSError as error:
            pid = -(error.errno or 1)
        if not pid:
            self._become_child()
            return True
        for descriptor in pipes:
            os.close(descriptor)
        if pid > 0:
            self._pids[number], self._numbers[pid] = pid, number
        self._tell(SPAWNED if pid > 0 else NOT_SPAWNED, number, abs(pid))
        return False

    def _become_child(self) -> None:
        lead_group()
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        self._link.close()
        os.close(self._signals)
        os.close(self._wakeup)

    def _kill(self, number: int) -> None:
        if (pid := self._pids.pop(number, None)) is None:
            return
        if self._numbers.get(pid) == number:
            with suppress(PermissionError):
                os.kill(pid, signal.SIGKILL)  # it may not lead its group yet
            kill_group(pid)
        elif not os.path.exists(f"/proc/{pid}"):  # or else its group is gone, and its number another's
            kill_group(pid)

    def _reap(self) -> None:
        os.read(self._signals, 4096)
        with suppress(ChildProcessError):
            while (ended := os.waitpid(-1, os.WNOHANG))[0]:
                if (number := self._numbers.pop(ended[0], None)) is not None:
                    self._tell(EXITED, number, os.waitstatus_to_exitcode(ended[1]))


def lead_group() -> None:
    """And die with the parent."""
    os.setsid()
    libc.prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))


def kill_group(pid: int) -> None:
    with suppress(ProcessLookupError, PermissionError):
        os.killpg(pid, signal.SIGKILL)


def _receive(link: socket.socket) -> tuple[int, int, list[int]]:
    message, descriptors, _, _ = socket.recv_fds(link, MESSAGE.size, 3)
    if not message:
        raise ConnectionResetError
    for descriptor in descriptors:
        os.set_inheritable(descriptor, False)
    what, number, _ = MESSAGE.unpack(message)
    return what, number, descriptors


def _cut_standard_input() -> None:
    """Reading fails, as under `nohup`. A terminal's modes can still be set."""
    with suppress(OSError):  # the terminal is another user's
        if not os.path.samestat(os.fstat(0), os.stat(os.devnull)):
            for path in [os.devnull, os.ttyname(0)] if os.isatty(0) else [os.devnull]:
                unreadable = os.open(path, os.O_WRONLY | os.O_NOCTTY)
                os.dup2(unreadable, 0)
                os.close(unreadable)
