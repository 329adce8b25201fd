"""The worker's side of a `launcher`."""

import asyncio
import os
import pickle
import posix  # gevent replaces `os.waitpid` and `os.posix_spawn`, and waits for children itself
import socket
import subprocess
import sys
import threading
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from io import BufferedWriter, FileIO
from itertools import count
from time import monotonic
from typing import Any

from tallyhouse.worker import launcher
from tallyhouse.worker.launcher import MESSAGE, Main
from tallyhouse.worker.process import flush_output, open_descriptors, private

_LOOK_S = 0.01
_EXIT_S = 0.2
_BOOT = "import sys; sys.path[:] = sys.argv[2:]; import {0}; {0}.main(int(sys.argv[1]))"


class LauncherLink:
    """The launcher kills its children when this is closed, or when the worker dies.

    It is made on the program's thread, and used on the hub's, which it never blocks.
    """

    def __init__(self, main: Main, logs: int) -> None:
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._socket = private(ours)
        self._socket.setblocking(False)
        self.ready = asyncio.Event()
        self._numbers = count()
        self._unsent: deque[tuple[bytes, list[FileIO]]] = deque()
        self._exits: dict[int, asyncio.Future[int]] = {}
        self._pids: dict[int, int] = {}
        drained, self._until_drain = _pipe()
        parcel, sending = _pipe()
        with theirs, drained, parcel:
            ends = [parcel.fileno(), logs, drained.fileno()]
            socket.send_fds(ours, [MESSAGE.pack(launcher.START, 0, 0)], ends)
            self._pid = _start_launcher(theirs.fileno(), ours.fileno())
        with suppress(BrokenPipeError), BufferedWriter(sending) as file:  # `_read` will see that it has died
            pickle.dump(main, file)

    def drain(self) -> None:
        """Tells every child, and those to come."""
        self._until_drain.close()

    def listen(self, on_broken: Callable[[str], None]) -> None:
        """`on_broken` is told why, if no more children can work."""
        self._loop, self._on_broken = asyncio.get_running_loop(), on_broken
        self._loop.add_reader(self._socket.fileno(), self._read)

    def spawn(self, ends: list[FileIO]) -> tuple[int, asyncio.Future[int]]:
        """A new child's number, and its exit code or the negative of the signal that ends it."""
        number = next(self._numbers)
        self._exits[number] = self._loop.create_future()
        self._send(MESSAGE.pack(launcher.SPAWN, number, 0), ends)
        return number, self._exits[number]

    def kill(self, number: int) -> None:
        """With its process group. Call it for every child, even one that has exited."""
        self._send(MESSAGE.pack(launcher.KILL, number, 0), [])

    async def close(self) -> None:
        self.drain()
        self._hang_up()
        waiter = threading.Thread(target=_wait_for, args=[self._pid], name="tallyhouse-launcher", daemon=True)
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
            message = self._socket.recv(MESSAGE.size)
        except BlockingIOError:
            return
        except ConnectionError:
            message = b""
        if not message:
            self._hang_up()
            for pid in self._pids.values():
                launcher.kill_group(pid)
            self._on_broken("the process that starts its handlers has died, perhaps for lack of memory")
            return
        what, number, value = MESSAGE.unpack(message)
        if what == launcher.READY:
            self.ready.set()
        elif what == launcher.SPAWNED:
            self._pids[number] = value
        elif what == launcher.NOT_SPAWNED:
            self._exits.pop(number).set_exception(OSError(value, os.strerror(value)))
        else:
            del self._pids[number]
            self._exits.pop(number).set_result(value)


def _pipe() -> tuple[FileIO, FileIO]:
    reads, writes = os.pipe()
    return private(FileIO(reads, "r")), private(FileIO(writes, "w"))


def _start_launcher(link: int, as_number: int) -> int:
    """With this interpreter's options, search path and output.

    The program's other descriptors are useless there. So a number that a program names is no other file's.
    """
    flush_output()
    copies: list[tuple[Any, ...]] = []
    for stream, number in (sys.stdout, 1), (sys.stderr, 2):
        with suppress(OSError, ValueError, AttributeError):  # it is no file
            copies.append((os.POSIX_SPAWN_DUP2, stream.fileno(), number))
    copies.append((os.POSIX_SPAWN_DUP2, link, as_number))  # a copy, unlike the original, outlasts the exec
    if 0 not in open_descriptors() or not os.get_inheritable(0):  # the program has closed its input
        copies.append((os.POSIX_SPAWN_OPEN, 0, os.devnull, os.O_WRONLY, 0))
    for number in open_descriptors() - {0, 1, 2, as_number}:
        copies.append((os.POSIX_SPAWN_OPEN, number, os.devnull, os.O_PATH, 0))
    options = subprocess._args_from_interpreter_flags()  # type: ignore[attr-defined]
    options += ["-u"] if getattr(sys.stdout, "write_through", False) else []
    argv = [
        sys.executable,
        *options,
        "-c",
        _BOOT.format(launcher.__name__),
        str(as_number),
        *map(str, sys.path),
    ]
    return posix.posix_spawn(argv[0], argv, os.environ, file_actions=copies, setsigmask=launcher.HELD_SIGNALS)


def _wait_for(pid: int) -> None:
    with suppress(ChildProcessError):
        posix.waitpid(pid, 0)
