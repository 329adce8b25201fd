"""How the worker's program began, and what its code was, so that a process can begin it alike."""

import multiprocessing
import os
import re
import secrets
import sys
import sysconfig
import threading
import time
from contextlib import suppress
from functools import cache
from pathlib import Path
from traceback import walk_stack

from tallyhouse import rerun
from tallyhouse.errors import Invalid
from tallyhouse.worker.isolation import boot
from tallyhouse.worker.launcher import Ends

_TEST_RUNNERS = (
    "_pytest",
    "unittest",
    "doctest",
    "nose2",
    "twisted.trial",
    "behave",
    "robot",
    "ward",
    "execnet",
)
_SHELLS = "IPython", "ipykernel", "marimo", "code", "_pyrepl", "idlelib", "bdb", "ptpython", "bpython"
_INSTALLED = re.compile(r"/(site|dist)-packages/")
_LIBRARIES = sysconfig.get_path("stdlib") + "/", os.path.dirname(rerun.__file__) + "/"
_HASH_SEED = 1 + secrets.randbelow(2**32 - 1)  # so that all processes order a set alike, as threads would
_THREAD_S = 5.0

files: dict[str, str] = {}
stamps: dict[str, tuple[int, int]] = {}
sources: dict[str, bytes] = {}
_edited: list[str] = []  # after they may have been imported, and before they were noted
has_served = False  # whether some worker's `run` or `serve` has ended


def note_code() -> None:
    """Of the modules that are new since the last call, and of the files beside the program's own."""
    for name, module in sys.modules.copy().items():
        with suppress(AttributeError, KeyError, TypeError, OSError):  # it has no file
            variables = object.__getattribute__(module, "__dict__")  # which wakes no lazy module
            path = variables.get("__file__") or variables["__loader__"].path
            if name not in files and os.path.isfile(path):
                files[name] = path
                stamps.setdefault(path, boot.stamp(path))
                is_own = (
                    path.endswith(".py") and not _INSTALLED.search(path) and not path.startswith(_LIBRARIES)
                )
                if is_own or name == "__main__":
                    _note_source(path)


def _note_source(path: str) -> None:
    sources.setdefault(path, Path(path).read_bytes())
    is_near = path.startswith(os.path.dirname(files.get("__main__", path)) + "/")
    if is_near and rerun.BEGAN < stamps[path][0] / 1e9 <= time.time():
        _edited.append(path)
    _note_folder(os.path.dirname(path))


@cache
def _note_folder(folder: str) -> None:
    for path in map(str, Path(folder).glob("*.py")):
        stamps.setdefault(path, boot.stamp(path))


def check() -> None:
    """Raises unless this process's command line leads to here again, and is safe to run."""
    if _is_run_by(_TEST_RUNNERS):
        raise Invalid(
            "isolate=True runs the program again in each process, and this program is a test runner. "
            "Start the worker's script with subprocess, or test the handler without isolate=True"
        )
    _, kind, target, _ = _command_line()
    is_unreadable = kind == "script" and not os.path.isfile(files.get("__main__", ""))
    if not target or is_unreadable or target.startswith("/dev/fd/") or _is_run_by(_SHELLS):
        raise Invalid(
            "isolate=True runs the program again in each process, and a notebook, a prompt or standard input "
            "cannot be run again. Put the worker in a script and run that, or leave out isolate=True"
        )
    if multiprocessing.parent_process() or os.getpid() != rerun.PID:
        raise Invalid(
            "isolate=True runs the program again in each process, and this worker is in a child of the "
            "program. Serve it in the program's first process, with more slots, or as a program of its own"
        )
    if has_served:
        raise Invalid(
            "isolate=True runs the program again up to its run() or serve(), and an earlier one has ended "
            "here. Serve all workers at once, or start the program again"
        )
    if rerun.ENVIRONMENT is None or b"\0\0" in rerun.ENVIRONMENT:
        raise Invalid(
            "isolate=True needs the environment that the program began with, from /proc/self/environ. "
            "Import tallyhouse before the program changes its user or its title"
        )
    if _edited:
        raise Invalid(f"{_edited[0]} changed while the program was starting; start it again")


def _is_run_by(packages: tuple[str, ...]) -> bool:
    main = sys._current_frames().get(threading.main_thread().ident or 0)
    stacks = [*walk_stack(sys._getframe()), *(walk_stack(main) if main else ())]
    names = {
        f"{frame.f_globals.get('__name__')}."
        for frame, _ in stacks
        if frame.f_code.co_filename not in sources
    }
    prefixes = tuple(f"{each}." for each in packages)
    return any(name.startswith(prefixes) and name != "unittest.mock." for name in names)


def _command_line() -> tuple[list[str], str, str, list[str]]:
    """The interpreter's options, the kind of program, the program if there is one, and its arguments."""
    options: list[str] = []
    words = sys.orig_argv[1:]
    while words and words[0].startswith("-") and words[0] != "-":
        word, *words = words
        if word == "--":
            break
        if program := re.fullmatch(r"(-[^-WXcm]*)([cm])(.*)", word, re.DOTALL):
            flags, kind, joined = program.groups()
            target, *words = [joined, *words] if joined else words
            return options + ([] if flags == "-" else [flags]), f"-{kind}", target, words
        options.append(word)
        if re.fullmatch(r"-[^-WX]*[WX]|--check-hash-based-pycs", word):
            options.append(words.pop(0))
    if not words or words[0] == "-":
        return options, "script", "", []
    return options, "package" if sys.modules["__main__"].__spec__ else "script", words[0], words[1:]


class Origin:
    """It is pickled for the launcher, whose forks call it to become new interpreters."""

    def __init__(self) -> None:
        options, _, _, self._arguments = _command_line()
        self._command = [sys.executable, *options, boot.__file__]
        self._folder = _first_folder() or rerun.FOLDER
        self._environment = {b"PYTHONHASHSEED": b"%d" % _HASH_SEED} | _first_environment()

    def __call__(self, ends: Ends) -> None:
        numbers = ends.reads, ends.writes, ends.drained, ends.logs
        for number in numbers:
            os.set_inheritable(number, True)
        os.chdir(self._folder)
        os.execve(sys.executable, [*self._command, *map(str, numbers), *self._arguments], self._environment)


def _first_environment() -> dict[bytes, bytes]:
    entries = (each.partition(b"=") for each in reversed((rerun.ENVIRONMENT or b"").split(b"\0")))
    return {name: value for name, _, value in entries if name}


def _first_folder() -> str | None:
    """The interpreter has put it before a script's relative path."""
    _, kind, target, _ = _command_line()
    if kind == "script" and not os.path.isabs(target) and files["__main__"].endswith(f"/{target}"):
        return files["__main__"].removesuffix(target)
    return None


def set_up_s() -> float:
    """At least as long as the program has taken so far, unless it waited before it imported this library."""
    return time.time() - rerun.BEGAN + time.process_time()


def plan() -> rerun.Plan:
    """On the thread that serves. It has yet to be told which handler it is for."""
    note_code()
    _, kind, target, arguments = _command_line()
    argv = [kind if kind.startswith("-") else target, *arguments]
    folder = _first_folder()
    if kind == "script":
        target = files["__main__"]
        first_path = os.path.dirname(os.path.realpath(target))
    elif kind == "package":
        first_path = target = os.path.join(rerun.FOLDER, target)
        if os.path.isfile(target):
            stamps.setdefault(target, boot.stamp(target))
    else:
        first_path = rerun.FOLDER if kind == "-m" else ""
    return rerun.Plan(
        kind=kind,
        target=target,
        argv=argv,
        command=sys.orig_argv,
        first_path=None if sys.flags.safe_path and kind != "package" else first_path,
        is_folder_known=folder is not None,
        has_own_seed=b"PYTHONHASHSEED" in _first_environment(),
        files=files.copy(),
        stamps=stamps.copy(),
        sources=sources.copy(),
        is_on_a_thread=threading.current_thread() is not threading.main_thread(),
        set_up_s=_THREAD_S + 2 * set_up_s(),
        labels=[],
        position=0,
    )
