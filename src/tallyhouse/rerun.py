"""How this program began, and the guard on it while an isolated process runs it again.

Such a process loads this file before any of the program, so it imports only Python's own library.
"""

import hashlib
import mmap
import os
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from contextvars import ContextVar
from enum import Enum, auto
from typing import Any, NamedTuple, NoReturn
from weakref import WeakSet

BEGAN, PID = time.time(), os.getpid()
FOLDER, ENVIRONMENT = "", None
with suppress(OSError):
    FOLDER = os.getcwd()
with suppress(OSError), open("/proc/self/environ", "rb") as _file:
    ENVIRONMENT = _file.read()

LENGTH_BYTES = 4  # before each message between a worker and its process
REFUSAL = b"!"  # begins a process's last message, which says why it cannot work
ONCE = "Do that under `if not th.is_isolated():`, so that only the worker does it"
_LOOK_S = 0.01
_WRITES = os.O_WRONLY | os.O_RDWR
_BLOCKS, _BLOCK_BYTES = 256, 1 << 16  # of a file that are hashed, at even steps: all of one up to 16 MiB
_SETTINGS = "tallyhouse.config.files"  # the module that reads profiles, whose tokens are meant to change
_SHARING = "multiprocessing.managers", "_create"  # a module, and its function

Label = tuple[str, str | None, str | None, tuple[str, ...], str]  # handler, version, worker, tags and zone


class Plan(NamedTuple):
    """What a worker first tells each of its processes."""

    kind: str  # "-c", "-m", "script", or "package" for a folder or a zip file
    target: str
    argv: list[str]
    command: list[str]  # all of it
    first_path: str | None  # of `sys.path`
    is_folder_known: bool  # or else it is the one in which the program imported this library
    has_own_seed: bool  # whether PYTHONHASHSEED is the program's
    files: dict[str, str]  # by module
    stamps: dict[str, tuple[int, int]]  # by file: its time and size
    sources: dict[str, bytes]  # by file, of the program's own modules
    is_on_a_thread: bool  # whether `run` or `serve` is called on another than the main one
    set_up_s: float  # for any thread to get there, and run the hooks
    labels: list[Label]  # of the program's isolated handlers
    position: int  # of this process's among them


class Role(Enum):
    MAIN = auto()  # the main thread's code, and its asyncio tasks
    SIDE = auto()  # start-up hooks, and the threads and forks that set-up has started
    FREE = auto()  # handlers, and hooks that are meant for each process


role = ContextVar("role", default=Role.FREE)
current: "Rerun | None" = None


def is_isolated() -> bool:
    """Whether this process runs the program again for an isolated handler, and is not the worker itself."""
    return current is not None


class Rerun:
    """Set-up may neither change the cluster nor destroy a file. What runs beside the worker stops at either.

    A refusal ends the process, so no `except` of the program's can go on from it.
    """

    def __init__(self, plan: Plan, reads: int, writes: int, drained: int, kept: int) -> None:
        self.plan, self.reads, self.writes, self.drained = plan, reads, writes, drained
        self.kept = kept  # see isolation/kept_files.py
        self.on_emptying: Callable[[str], None] | None = None  # of a file, once it serves
        self.sending = threading.RLock()
        self.server: threading.Thread | None = None  # that has called the worker's `run` or `serve`
        self._serving = mmap.mmap(-1, 1)  # shared with its forks
        self.is_exiting = False  # it is running the exit functions that set-up registered
        self.threads: WeakSet[threading.Thread] = WeakSet()  # that set-up has started
        self.read: dict[str, str] = {}  # by file: what set-up found there
        self._made: set[str] = set()  # files and folders that are this process's own
        self._managers: dict[Any, str] = {}  # by a multiprocessing manager's process: where set-up used it

    @property
    def is_serving(self) -> bool:
        """Whether its hooks have run."""
        return bool(self._serving[0])

    def begin_serving(self) -> None:
        for process, place in list(self._managers.items()):
            if process.is_alive():
                self.refuse(
                    "each of its processes runs the program again, and would have a multiprocessing manager "
                    f"of its own{place}, so nothing in it would be shared. Return the data as the result. "
                    "Or give the manager an address, start it under `if not th.is_isolated():`, and "
                    "otherwise connect to it"
                )
        self._serving[0] = 1

    def refuse(self, why: str) -> NoReturn:
        body = REFUSAL + why.encode(errors="replace")
        with self.sending, suppress(OSError), open(self.writes, "wb", closefd=False) as worker:
            worker.write(len(body).to_bytes(LENGTH_BYTES, "little") + body)
        os._exit(1)

    def stay(self) -> NoReturn:
        """The calling thread goes no further."""
        self.threads.add(threading.current_thread())
        while True:
            time.sleep(3600)

    def stop_beside_server(self) -> None:
        """At a drain, which is the worker's affair. What the main thread would do next comes after `run`."""
        if role.get() is Role.MAIN and not self.is_exiting:
            self.wait_for_server()
            if self.server not in (None, threading.current_thread()):
                self.stay()

    def stay_or_refuse(self, why: str) -> NoReturn:
        """For the main thread, which may have just started the one that serves."""
        self.wait_for_server()
        if self.server in (None, threading.current_thread()):
            self.refuse(why)
        self.stay()

    def wait_for_server(self) -> None:
        end = time.monotonic() + (self.plan.set_up_s if self.plan.is_on_a_thread else 0)
        while not self.server and any(each.is_alive() for each in list(self.threads)):
            if time.monotonic() > end:
                return
            time.sleep(_LOOK_S)

    @property
    def is_ahead(self) -> bool:
        """Whether the caller runs beside a set-up that has yet to end, and may or may not wait for it."""
        return role.get() is Role.SIDE and not self.is_serving and not self.is_exiting

    def may_call(self, name: str, is_change: bool) -> bool:
        """Whether a client's call goes to the cluster. If not, it is to wait for ever."""
        if role.get() is Role.FREE:
            return True
        if not is_change:
            return self.is_exiting or not (self.server and role.get() is Role.MAIN)
        self.wait_for_server()
        is_beside = self.is_serving or (self.server and role.get() is Role.MAIN)
        if self.is_exiting or not is_beside:
            self._object(f"change the cluster again ({name})")
        return False

    def hear(self, event: str, args: tuple[Any, ...]) -> None:
        """An audit hook."""
        if event == "open":
            if args[2] & _WRITES and not isinstance(args[0], int):
                self._open(path := _path(args[0]), args[2])
                if self.on_emptying and args[2] & os.O_TRUNC and os.getpid() == PID:
                    self.on_emptying(path)
            elif not isinstance(args[0], int) and self._is_guarded() and not self.is_serving:
                self._note_read(_path(args[0]))
        elif event == "os.remove":
            self._destroy("delete", _path(*args))
        elif event == "os.truncate":
            self._destroy("cut short", _path(args[0]))
        elif event == "os.rename":
            self._destroy("move", _path(args[0], args[2]))
            self._open(_path(args[1], args[3]), os.O_TRUNC)
        elif event == "os.mkdir" and not self.is_serving:
            self._note(_path(args[0], args[2]))
        elif event in ("tempfile.mkstemp", "tempfile.mkdtemp"):
            self._note(_path(args[0]))
        elif event == "os.rmdir":
            self._made.discard(_path(*args))
        elif event == "os.exec" and self._is_guarded() and os.getpid() == PID:
            self._object("replace itself with another program")
        elif event == "socket.connect" and self._is_guarded():
            self._note_manager()

    def _note_read(self, path: str) -> None:
        """Code has a guard of its own."""
        if path in self.read or path.endswith(".py") or path.startswith(("/sys/", "/dev/")):
            return
        if self._is_own(path) or not os.path.isfile(path) or _is_called_from(_SETTINGS):
            return
        self.read[path] = ""  # or to open it here would come back here
        with suppress(OSError), open(path, "rb") as file:
            size = os.stat(file.fileno()).st_size
            running = hashlib.sha256(size.to_bytes(8))
            for start in range(0, size, max(_BLOCK_BYTES, size // _BLOCKS)):
                running.update(os.pread(file.fileno(), _BLOCK_BYTES, start))
            self.read[path] = running.hexdigest()

    def _note_manager(self) -> None:
        """If one that was started here is being asked for a shared object."""
        frame: Any = sys._getframe()
        while frame:
            if (frame.f_globals.get("__name__"), frame.f_code.co_name) == _SHARING:
                if process := getattr(frame.f_locals["self"], "_process", None):
                    self._managers.setdefault(process, self.place())
                return
            frame = frame.f_back

    def _is_guarded(self) -> bool:
        return role.get() is Role.MAIN or (role.get() is Role.SIDE and not self.is_serving)

    def miss(self, what: str) -> None:
        """Set-up is about to read what only the worker was given, and might go on with a default."""
        if self._is_guarded() and not self.is_exiting:
            why = (
                f"each of its processes runs the program again, and cannot read {what}{self.place()}. "
                "Put what a handler needs in a file, and read the rest under `if not th.is_isolated():`"
            )
            if role.get() is Role.MAIN:
                self.stay_or_refuse(why)
            self.refuse(why)

    def expect_to_empty(self, path: str) -> None:
        """For a file that set-up has left to be opened at its first use."""
        if not self._is_own(path):
            self.refuse(
                f"each of its processes runs the program again, and would empty {path} at its first write. "
                'Open it with "a". If no handler writes to it, open it only where it is written'
            )

    def _note(self, path: str) -> None:
        if not os.path.lexists(path):
            self._made.add(path)

    def _open(self, path: str, flags: int) -> None:
        if not self.is_serving:
            self._note(path)
        if flags & os.O_TRUNC:
            self._destroy("empty", path)
        elif not flags & (os.O_APPEND | os.O_EXCL) and os.path.isfile(path) and os.path.getsize(path):
            self._destroy("write over", path)
        self.plan.stamps.pop(path, None)  # if it is a module, this process means to import what it writes

    def _destroy(self, verb: str, path: str) -> None:
        takes_name = verb in ("delete", "move")
        exists = os.path.lexists if takes_name else os.path.isfile
        if self._is_guarded() and exists(path) and not self._is_own(path):
            what = f"{verb} {path}{self.place()}"
            if role.get() is Role.MAIN and not self.is_exiting:
                self.stay_or_refuse(_objection(what))
            self._object(what)
        if takes_name:
            self._made.discard(path)

    def _is_own(self, path: str) -> bool:
        """Or holds nothing to lose: compiled code, the kernel's settings, or a library's empty lock."""
        if path.endswith(".pyc") or path.startswith("/proc/"):
            return True
        if path.endswith(".lock") and os.path.isfile(path) and not os.path.getsize(path):
            return True
        while path not in self._made and path != os.path.dirname(path):
            path = os.path.dirname(path)
        return path in self._made

    def _object(self, what: str) -> NoReturn:
        if self.is_exiting:
            raise RuntimeError(_objection(what))
        self.refuse(_objection(what))

    def place(self) -> str:
        """The innermost line of the program's own code on this thread."""
        frame: Any = sys._getframe()
        while frame and frame.f_code.co_filename not in (*self.plan.sources, "<string>"):
            frame = frame.f_back
        return f", at line {frame.f_lineno} of {frame.f_code.co_filename}" if frame else ""


def _is_called_from(module: str) -> bool:
    frame: Any = sys._getframe()
    while frame and frame.f_globals.get("__name__") != module:
        frame = frame.f_back
    return frame is not None


def _objection(what: str) -> str:
    return f"each of its processes runs the program again, and would {what}. {ONCE}"


def _path(target: Any, folder: int | None = None) -> str:
    with suppress(OSError):
        if isinstance(target, int):
            return os.readlink(f"/proc/self/fd/{target}")
        base = "" if folder is None or folder < 0 else _path(folder)
        return os.path.abspath(os.path.join(base, os.fsdecode(target)))
    return ""
