"""A small process, forked once at start-up, that forks all of one handler's children.

A child gets its function by inheritance, so nothing is pickled. Forking the worker itself later on would
copy whatever locks and pipes its other threads held just then.
"""

import gc
import os
import signal
import socket
import struct
import threading
import traceback
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import NoReturn, Protocol

from tallyhouse.worker import inherited, shared_files
from tallyhouse.worker.process import flush_output, private

_NUMBER = struct.Struct("<i")


class Forked(Protocol):
    """What runs in the children."""

    descriptors: Sequence[int]  # pipes that they are to keep

    def prepare(self) -> None:
        """Called once, in the forker."""

    def main(self, reads: int, writes: int) -> None:
        """Called in each child, with the descriptors to read tasks from and write results to."""


class Forker:
    """Safe to call from any thread. It kills its children when it is closed, or when the worker dies."""

    def __init__(self, program: Forked) -> None:
        shared_files.flush_before_fork()
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._socket = private(ours)
        self._lock = threading.Lock()
        with theirs:
            self._pid = _fork(lambda: _serve(theirs, program))

    def spawn(self, reads: int, writes: int) -> int:
        """The pid of a new child, which leads a process group."""
        pid = self._ask(0, [reads, writes])
        if pid < 0:
            raise OSError(-pid, os.strerror(-pid))
        return pid

    def reap(self, pid: int) -> int:
        """Kill a child. Its exit code, or the negative of the signal that ended it."""
        return self._ask(pid, [])

    def close(self) -> None:
        with self._lock:
            self._socket.close()
        with suppress(ChildProcessError):
            os.waitpid(self._pid, 0)

    def _ask(self, number: int, descriptors: list[int]) -> int:
        with self._lock:
            socket.send_fds(self._socket, [_NUMBER.pack(number)], descriptors)
            reply = self._socket.recv(_NUMBER.size)
        if not reply:
            raise ConnectionError("the process that forks handlers has died")
        return int(_NUMBER.unpack(reply)[0])


def _kill(pid: int) -> None:
    with suppress(ProcessLookupError):
        os.killpg(pid, signal.SIGKILL)


def _fork(main: Callable[[], None]) -> int:
    """The child has a process group of its own, so a signal to the worker's group leaves its task alone."""
    flush_output()
    pid = os.fork()
    if not pid:
        _live_and_exit(main)
    with suppress(OSError):  # both sides set it, so that it holds whichever runs first
        os.setpgid(pid, pid)
    return pid


def _live_and_exit(main: Callable[[], None]) -> NoReturn:
    try:
        os.setpgid(0, 0)
        main()
        os._exit(0)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(1)


def _serve(link: socket.socket, program: Forked) -> None:
    signal.set_wakeup_fd(-1)
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    gc.unfreeze()  # frozen objects cannot be searched
    shared_files.forget_buffers()
    inherited.cut_the_unshareable(keep={link.fileno(), *program.descriptors})
    inherited.separate_readers()
    program.prepare()
    children: set[int] = set()
    with suppress(ConnectionError):
        while (request := socket.recv_fds(link, _NUMBER.size, 2))[0]:
            (pid,) = _NUMBER.unpack(request[0])
            if pid:
                children.remove(pid)
                link.send(_NUMBER.pack(_reap(pid)))
            else:
                link.send(_NUMBER.pack(_spawn(link, program, request[1], children)))
    for pid in children:
        _kill(pid)
    for pid in children:
        os.waitpid(pid, 0)


def _spawn(link: socket.socket, program: Forked, descriptors: list[int], children: set[int]) -> int:
    def child() -> None:
        link.close()
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        for descriptor in descriptors:
            os.set_inheritable(descriptor, False)
        program.main(*descriptors)

    try:
        pid = _fork(child)
    except OSError as error:
        return -(error.errno or 1)
    finally:
        for descriptor in descriptors:
            os.close(descriptor)
    children.add(pid)
    return pid


def _reap(pid: int) -> int:
    _kill(pid)
    return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
