"""A small process, forked once at start-up, that forks all of one handler's children, and ends them.

A child gets its function by inheritance, so nothing is pickled. Forking the worker itself later on would
copy whatever locks and pipes its other threads held just then.
"""

import asyncio
import ctypes
import gc
import os
import posix  # gevent replaces `os.waitpid`, and puts off an `os.close` until its loop runs
import select
import signal
import socket
import struct
import sys
import threading
import traceback
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from io import FileIO
from itertools import chain, count
from math import inf
from time import monotonic
from typing import NoReturn, Protocol

from tallyhouse.worker import inherited, shared_files
from tallyhouse.worker.process import flush_output, libc, private, unpatched
from tallyhouse.worker.shared_locks import Holdings

SPARED_S = 30.0  # at most, for a child that is to be killed to send what it has put on a queue
_LOOK_S = 0.01
_EXIT_S = 0.2

# A message is what happened or should, the child's number, and a pid, an exit code or an errno.
_MESSAGE = struct.Struct("<iqi")
_SPAWN, _KILL, _READY, _SPAWNED, _NOT_SPAWNED, _EXITED, _TORE_A_QUEUE = range(7)
_PR_SET_PDEATHSIG, _PR_SET_CHILD_SUBREAPER = 1, 36


class Forked(Protocol):
    """What runs in the children."""

    descriptors: Sequence[int]  # pipes that they are to keep

    def prepare(self) -> Callable[[], Holdings]:
        """Called once, in the forker. Returns what makes the record of one child's holdings."""

    def main(self, reads: int, writes: int, holdings: Holdings) -> None:
        """Called in each child, with the descriptors to read tasks from and write results to."""


class Forker:
    """The worker's side. It kills its children when it is closed, or when the worker dies.

    It is made on the program's thread, and used on the hub's, which it never blocks.
    """

    def __init__(self, program: Forked) -> None:
        shared_files.flush_before_fork()
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._socket = private(ours)
        self._socket.setblocking(False)
        self.ready = asyncio.Event()  # once it has prepared, which takes seconds if the heap is large
        self._numbers = count()
        self._unsent: deque[tuple[bytes, list[FileIO]]] = deque()
        self._exits: dict[int, asyncio.Future[int]] = {}
        self._pids: dict[int, int] = {}
        with theirs:
            self._pid = _fork(lambda: _Parent(theirs, program).serve())

    def listen(self, on_broken: Callable[[str], None]) -> None:
        """`on_broken` is told why, if no more children can work."""
        self._loop, self._on_broken = asyncio.get_running_loop(), on_broken
        self._loop.add_reader(self._socket.fileno(), self._read)

    def spawn(self, ends: list[FileIO]) -> tuple[int, asyncio.Future[int]]:
        """A new child's number, and its exit code or the negative of the signal that ends it."""
        number = next(self._numbers)
        self._exits[number] = self._loop.create_future()
        self._send(_MESSAGE.pack(_SPAWN, number, 0), ends)
        return number, self._exits[number]

    def kill(self, number: int) -> None:
        """With its process group. Call it for every child, even one that has exited."""
        self._send(_MESSAGE.pack(_KILL, number, 0), [])

    async def close(self) -> None:
        self._hang_up()
        waiter = threading.Thread(target=_wait_for, args=[self._pid], name="tallyhouse-forker", daemon=True)
        with suppress(RuntimeError):
            waiter.start()
        give_up_at = monotonic() + _EXIT_S
        while waiter.is_alive() and monotonic() < give_up_at:
            await asyncio.sleep(_LOOK_S)

    def _hang_up(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.remove_reader(self._socket.fileno())
            self._loop.remove_writer(self._socket.fileno())
            self._socket.close()

    def _send(self, message: bytes, ends: list[FileIO]) -> None:
        self._unsent.append((message, ends))
        if len(self._unsent) == 1 and self._socket.fileno() >= 0:
            self._loop.add_writer(self._socket.fileno(), self._write)

    def _write(self) -> None:
        message, ends = self._unsent[0]
        with suppress(OSError):  # there is no room yet, or `_read` is about to see the end
            socket.send_fds(self._socket, [message], [end.fileno() for end in ends])
            for end in self._unsent.popleft()[1]:
                end.close()
            if not self._unsent:
                self._loop.remove_writer(self._socket.fileno())

    def _read(self) -> None:
        try:
            message = self._socket.recv(_MESSAGE.size)
        except BlockingIOError:
            return
        except ConnectionError:
            message = b""
        if not message:
            self._hang_up()
            for pid in self._pids.values():
                _kill_group(pid)
            self._on_broken("the process that starts its handlers has died, perhaps for lack of memory")
            return
        what, number, value = _MESSAGE.unpack(message)
        if what == _READY:
            self.ready.set()
        elif what == _SPAWNED:
            self._pids[number] = value
        elif what == _NOT_SPAWNED:
            self._exits.pop(number).set_exception(OSError(value, os.strerror(value)))
        elif what == _EXITED:
            del self._pids[number]
            self._exits.pop(number).set_result(value)
        else:
            self._on_broken(
                "a handler's process died halfway through a message to a multiprocessing queue that was "
                "over its limit on file size, which spoils all that follows on that queue"
            )


@dataclass
class _Process:
    pid: int
    holdings: Holdings
    has_exited: bool = False


class _Parent:
    """The forker's own side. Whatever its children leave behind becomes its child, and is waited for."""

    def __init__(self, link: socket.socket, program: Forked) -> None:
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        signal.signal(signal.SIGPIPE, signal.SIG_IGN)
        link.settimeout(None)  # the program may have set a default
        gc.unfreeze()  # frozen objects cannot be searched
        with inherited.one_search():
            shared_files.forget_buffers()
            inherited.cut_the_unshareable(keep={link.fileno(), *program.descriptors})
            inherited.separate_readers()
            self._link, self._program, self._new_holdings = link, program, program.prepare()
        self._children: dict[int, _Process] = {}  # by number, until each has both exited and been killed
        self._numbers: dict[int, int] = {}  # by pid, until each has exited
        self._doomed: dict[int, float] = {}  # by number: when to kill each, whatever it is doing
        self._dead: dict[Holdings, list[int]] = {}  # not yet given back, and the full pipes that are why
        self._signals, self._wakeup = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.set_wakeup_fd(self._wakeup, warn_on_full_buffer=False)
        unpatched("signal", "signal")(signal.SIGCHLD, lambda *_: None)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGCHLD])
        libc.prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))

    def serve(self) -> None:
        actions = {self._link.fileno(): self._obey, self._signals: self._reap}
        try:
            with suppress(ConnectionError):
                self._link.send(_MESSAGE.pack(_READY, 0, 0))
                while True:
                    for number, _ in self._poll(actions, _LOOK_S * 1000 if self._doomed else None):
                        actions.get(number, self._give_back)()
                    self._kill_the_doomed()
        finally:
            for child in self._children.values():
                _kill(child)
            for pid, number in self._numbers.items():
                posix.waitpid(pid, 0)
                self._dead[self._children[number].holdings] = []
            self._give_back()  # the worker's program may go on using its queues
            while self._dead and self._poll((), SPARED_S * 1000):
                self._give_back()

    def _poll(self, inputs: Iterable[int], wait_ms: float | None) -> list[tuple[int, int]]:
        events = unpatched("select", "poll")()
        for number in inputs:
            events.register(number, select.POLLIN)
        for number in chain(*self._dead.values()):
            events.register(number, select.POLLOUT)
        return list(events.poll(wait_ms))

    def _give_back(self) -> None:
        self._dead = {holdings: full for holdings in self._dead if (full := holdings.give_back())}

    def _obey(self) -> None:
        message, descriptors, _, _ = socket.recv_fds(self._link, _MESSAGE.size, 2)
        if not message:
            raise ConnectionResetError
        what, number, _ = _MESSAGE.unpack(message)
        if what == _SPAWN:
            self._spawn(number, descriptors)
        elif number in self._children:
            self._doomed[number] = monotonic() + SPARED_S

    def _spawn(self, number: int, descriptors: list[int]) -> None:
        try:
            holdings = self._new_holdings()
            self._dead[holdings] = []  # unless it is forked
            holdings.open_spools()
            pid = _fork(lambda: self._become_child(descriptors, holdings))
        except OSError as error:
            self._give_back()
            self._link.send(_MESSAGE.pack(_NOT_SPAWNED, number, error.errno or 1))
            return
        finally:
            for descriptor in descriptors:
                posix.close(descriptor)
        del self._dead[holdings]
        self._children[number], self._numbers[pid] = _Process(pid, holdings), number
        self._link.send(_MESSAGE.pack(_SPAWNED, number, pid))

    def _become_child(self, descriptors: list[int], holdings: Holdings) -> None:
        libc.prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        self._link.close()
        posix.close(self._signals)
        posix.close(self._wakeup)
        reads, writes = descriptors
        os.set_inheritable(reads, False)
        os.set_inheritable(writes, False)
        self._program.main(reads, writes, holdings)

    def _kill_the_doomed(self) -> None:
        for number, spared_until in list(self._doomed.items()):
            child = self._children[number]
            if child.has_exited:
                _kill(child)
                del self._children[number], self._doomed[number]
            elif spared_until < inf and (child.holdings.may_be_killed() or monotonic() > spared_until):
                _kill(child)
                self._doomed[number] = inf

    def _reap(self) -> None:
        os.read(self._signals, 4096)
        with suppress(ChildProcessError):
            while (ended := posix.waitpid(-1, os.WNOHANG))[0]:
                if (number := self._numbers.pop(ended[0], None)) is not None:
                    child = self._children[number]
                    child.has_exited = True
                    if child.holdings.tore_a_message():
                        self._link.send(_MESSAGE.pack(_TORE_A_QUEUE, number, 0))
                    self._dead[child.holdings] = []
                    self._give_back()
                    self._link.send(_MESSAGE.pack(_EXITED, number, os.waitstatus_to_exitcode(ended[1])))


def _wait_for(pid: int) -> None:
    with suppress(ChildProcessError):
        posix.waitpid(pid, 0)


def _kill(child: _Process) -> None:
    if not child.has_exited:
        with suppress(PermissionError):
            os.kill(child.pid, signal.SIGKILL)  # it may not lead its group yet
        _kill_group(child.pid)
    elif not os.path.exists(f"/proc/{child.pid}"):  # or else its group is gone, and its number another's
        _kill_group(child.pid)


def _kill_group(pid: int) -> None:
    with suppress(ProcessLookupError, PermissionError):
        os.killpg(pid, signal.SIGKILL)


def _fork(main: Callable[[], None]) -> int:
    flush_output()
    fork = os.fork if os.fork is posix.fork else getattr(sys.modules.get("gevent.os"), "fork_gevent", os.fork)
    pid: int = fork()  # gevent's usual one would also wait for the child
    if not pid:
        _live_and_exit(main)
    return pid


def _live_and_exit(main: Callable[[], None]) -> NoReturn:
    """In a session of its own, so that neither a signal to the worker's group nor its terminal stops it."""
    try:
        os.setsid()
        main()
        os._exit(0)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(1)
