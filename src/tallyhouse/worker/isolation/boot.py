"""The script that an isolated process starts with. It runs the program as the interpreter would have.

It imports nothing of the library but `rerun`, since the program may prepare for its imports.
"""

import builtins
import ctypes
import fcntl
import gc
import io
import marshal
import os
import runpy
import signal
import sys
import threading
from importlib.machinery import SourceFileLoader
from importlib.util import module_from_spec, spec_from_file_location
from types import CodeType, ModuleType
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from tallyhouse import rerun

_INPUTS = 0, "/dev/stdin", "/dev/fd/0", "/proc/self/fd/0"
_CHANGED = (
    "{} has changed since the worker started, and a new process would run other code. Restart the worker"
)


def main() -> None:
    reads, writes, drained, kept = ends = [int(each) for each in sys.argv[1:5]]
    for end in ends:
        os.set_inheritable(end, False)
    signal.signal(signal.SIGTERM, lambda *_: None)  # unlike SIG_IGN, it does not pass to other programs
    with open(reads, "rb", closefd=False) as worker:
        plan = rerun.Plan(*marshal.loads(worker.read(int.from_bytes(worker.read(4), "little"))))
    state = rerun.current = rerun.Rerun(plan, reads, writes, drained, kept)
    if not plan.has_own_seed:
        del os.environ["PYTHONHASHSEED"]
    _keep_code(state)
    _pass_on_roles(state)
    _guard_input(state)
    _audit_truncate()
    sys.addaudithook(state.hear)
    rerun.role.set(rerun.Role.MAIN)
    try:
        _run(plan)
        ending = "came to its end"
    except BaseException as error:
        import traceback

        ending = "raised:\n" + "".join(traceback.format_exception(error, limit=-3))
    state.stay_or_refuse(
        f"run again in a new process, the program did not serve this handler, but {ending.rstrip()}\n"
        "It must reach the worker's run() or serve() each time. Put set-up that can happen only once under "
        "`if not th.is_isolated():`"
    )


def _run(plan: "rerun.Plan") -> None:
    sys.modules[__name__ + "boot"] = sys.modules["__main__"]  # or else this file's variables are cleared
    script = sys.modules["__main__"] = ModuleType("__main__")
    vars(script)["__builtins__"] = builtins
    sys.argv, sys.orig_argv = plan.argv, plan.command
    sys.path[: 0 if sys.flags.safe_path else 1] = [] if plan.first_path is None else [plan.first_path]
    if plan.kind == "-c":
        exec(compile(plan.target, "<string>", "exec"), vars(script))
    elif plan.kind == "script":
        loader = SourceFileLoader("__main__", plan.target)
        vars(script).update(__file__=plan.target, __cached__=None, __loader__=loader)
        exec(compile(plan.sources[plan.target], plan.target, "exec"), vars(script))
    else:
        is_module = plan.kind == "-m"
        runpy._run_module_as_main(plan.target if is_module else "__main__", is_module)  # type: ignore[attr-defined]


def _keep_code(state: "rerun.Rerun") -> None:
    """The program's own modules load as they were when the worker started. Any other change is refused."""
    plan, get_code = state.plan, SourceFileLoader.get_code

    def has_changed(path: str) -> bool:
        return path in plan.stamps and stamp(path) != plan.stamps[path]

    def get_same_code(loader: SourceFileLoader, name: str) -> CodeType | None:
        if not has_changed(loader.path):
            code = get_code(loader, name)
            if not has_changed(loader.path):
                return code
        if loader.path not in plan.sources:
            state.refuse(_CHANGED.format(loader.path))
        return compile(plan.sources[loader.path], loader.path, "exec")

    def hear(event: str, args: tuple[Any, ...]) -> None:
        if event == "import" and args[1] and has_changed(args[1]):  # a native module
            state.refuse(_CHANGED.format(args[1]))
        elif event == "os.chdir" and not plan.is_folder_known and "tallyhouse" not in sys.modules:
            state.refuse(
                f"the program changes its working folder{state.place()}, so the one that it began in is "
                "unknown. Import tallyhouse before that"
            )

    class Missing:
        @staticmethod
        def find_spec(name: str, *_: object) -> None:
            if has_changed(plan.files.get(name, "")) and not os.path.exists(plan.files[name]):
                state.refuse(_CHANGED.format(plan.files[name]))

    for path in filter(has_changed, [plan.target] if plan.kind == "package" else []):
        state.refuse(_CHANGED.format(path))
    SourceFileLoader.get_code = get_same_code  # type: ignore[method-assign, assignment]
    sys.addaudithook(hear)
    sys.meta_path.append(Missing)


def _pass_on_roles(state: "rerun.Rerun") -> None:
    """A thread starts with an empty context, which would leave one of set-up's unguarded."""
    start = threading.Thread.start

    def start_with_role(thread: threading.Thread) -> None:
        if rerun.role.get() is not rerun.Role.FREE:
            run = thread.run

            def run_aside() -> None:
                rerun.role.set(rerun.Role.SIDE)
                del vars(thread)["run"]
                run()

            vars(thread)["run"] = run_aside
            state.threads.add(thread)
        start(thread)

    def fork_aside() -> None:
        if rerun.role.get() is rerun.Role.MAIN:
            rerun.role.set(rerun.Role.SIDE)

    threading.Thread.start = start_with_role  # type: ignore[method-assign, assignment]
    os.register_at_fork(after_in_child=fork_aside)


def _guard_input(state: "rerun.Rerun") -> None:
    """Unless the worker had none either, reading it fails, and an `except` could hide that."""
    if not sys.stdin or fcntl.fcntl(0, fcntl.F_GETFL) & os.O_ACCMODE != os.O_WRONLY:
        return

    class Unreadable(io.FileIO):
        def readinto(self, buffer: Any) -> int:
            state.miss("standard input")
            return super().readinto(buffer)

        def readall(self) -> bytes:
            state.miss("standard input")
            return super().readall()

    def hear(event: str, args: tuple[Any, ...]) -> None:
        if event == "builtins.input" or (event == "open" and args[0] in _INPUTS):
            state.miss("standard input")

    raw = Unreadable(0, closefd=False)
    raw.name = sys.stdin.name
    sys.stdin = io.TextIOWrapper(io.BufferedReader(raw), sys.stdin.encoding, sys.stdin.errors)
    sys.addaudithook(hear)


def _audit_truncate() -> None:
    """Unlike `os.truncate`, a file's own method raises no event. Every buffered or text file calls this one.

    The class is closed to `setattr`. Wrapping `open` instead would miss the other ways to make a file.
    """
    truncate = io.FileIO.truncate

    def audited(file: io.FileIO, size: int | None = None, /) -> int:
        sys.audit("os.truncate", file.fileno(), file.tell() if size is None else size)
        return truncate(file, size)

    gc.get_referents(vars(io.FileIO))[0]["truncate"] = audited
    ctypes.pythonapi.PyType_Modified(ctypes.py_object(io.FileIO))


def stamp(path: str) -> tuple[int, int]:
    try:
        status = os.stat(path)
    except OSError:
        return 0, 0
    return status.st_mtime_ns, status.st_size


if __name__ == "__main__":
    _spec: Any = spec_from_file_location("tallyhouse.rerun", __file__.rsplit("/", 3)[0] + "/rerun.py")
    rerun = sys.modules[_spec.name] = module_from_spec(_spec)
    _spec.loader.exec_module(rerun)
    main()
