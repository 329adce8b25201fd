"""How a handler's process imports what it needs, without undoing or repeating what has happened since."""

import builtins
import gc
import io
import os
import pickle
import signal
import subprocess
import sys
import tempfile
import traceback
import warnings
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import partial
from importlib import import_module
from importlib.machinery import ModuleSpec, SourceFileLoader
from importlib.util import spec_from_file_location
from pathlib import Path
from traceback import walk_stack
from types import CodeType, ModuleType
from typing import Any
from weakref import ref

from tallyhouse.errors import Invalid
from tallyhouse.worker.isolation.outline import Outline, Reader
from tallyhouse.worker.isolation.pickling import is_imported
from tallyhouse.worker.isolation.reach import Reach, is_library, package_of
from tallyhouse.worker.launcher_link import interpreter
from tallyhouse.worker.process import no_serving

Sources = dict[str, tuple[str, bytes]]  # by module: its path, and its text

# Those of its own library that keep a program's set-up. The others describe one process, or are in `native`.
_PYTHONS = {"calendar", "gettext", "http", "json", "mimetypes", "shutil", "sqlite3", "ssl", "urllib", "xml"}
_DESTROYING = {"os.remove", "os.truncate", "shutil.rmtree"}


class Imports:
    """What a fresh interpreter does before it is given anything of the program's."""

    def __init__(self, reach: Reach, own: Mapping[str, ModuleType]) -> None:
        self.own = set(own)
        self._known = [name for name in sys.modules.copy() if is_imported(name)]
        self._named, self._packages = set(reach.modules), reach.packages
        paths = {name: str(module.__file__) for name, module in own.items()}
        # As they are now, so that a later edit cannot give one worker's processes different code.
        self._sources = {
            name: (path, Path(path).read_bytes()) for name, path in paths.items() if os.path.isfile(path)
        }
        script = sys.modules["__main__"]
        self._script = {
            name: vars(script)[name] for name in ("__file__", "__package__") if name in vars(script)
        }
        if script.__spec__:  # by which `multiprocessing` finds it
            self._script["__spec__"] = ModuleSpec(script.__spec__.name, None)
        self._argv = sys.argv

    def rehearse(self) -> tuple[list[str], Outline]:
        """Runs them in an interpreter that then ends. Returns the modules to compare, and what they held."""
        if self.own.isdisjoint(self._named) and not any(map(_keeps_set_up, self._packages)):
            return [], []
        with tempfile.TemporaryFile() as reply:
            ended = subprocess.run(
                interpreter(__name__, reply.fileno()),
                input=pickle.dumps(self),
                stdout=subprocess.DEVNULL,
                pass_fds=[reply.fileno()],
                start_new_session=True,
            )
            if not reply.tell():
                raise Invalid(f"its process exited with code {ended.returncode} while it imported modules")
            reply.seek(0)
            found: tuple[list[str], Outline] | str = pickle.load(reply)
        if isinstance(found, str):
            raise Invalid(found)
        return found

    def run(self) -> list[str]:
        """Returns the modules to compare: those that the handler reaches, and all that they import."""
        sys.modules["__main__"] = sys.modules["__mp_main__"] = self._kept = ModuleType("__main__")
        vars(self._kept).update(self._script)  # kept, so that the exit clears its variables and closes files
        sys.argv = self._argv
        sys.meta_path.insert(0, Finder(self._sources))
        guard, before = Guard(self.own), set(sys.modules)
        if self.own:
            sys.addaudithook(guard.hear)
        ours, packages = set(map(package_of, self.own)), set[str]()
        with guard.appending_nothing():
            for name in filter(self._named.__contains__, self._known):
                import_module(name)
            while True:  # a library's later imports may have added to its registries
                imported = filter(is_library, map(package_of, sys.modules.keys() - before))
                if not (more := set(filter(_keeps_set_up, {*self._packages, *imported})) - packages - ours):
                    break
                packages |= more
                for name in self._known:
                    with suppress(Exception):  # it is one that no import makes
                        if package_of(name) in more:
                            import_module(name)
        found = (name for name in self._known if name in self.own or package_of(name) in packages)
        return [name for name in found if getattr(sys.modules.get(name), "__name__", None) == name]


def main(descriptor: int) -> None:
    """The interpreter of a rehearsal. Its threads are not waited for."""
    imports: Imports = pickle.load(sys.stdin.buffer)
    found: object
    try:
        with no_serving():
            modules = imports.run()
        gc.disable()
        warnings.simplefilter("ignore")
        found = modules, Reader(modules, imports.own).outline()
    except BaseException as error:
        found = explain(error)
    with open(descriptor, "wb") as reply:
        pickle.dump(found, reply)
    os.killpg(0, signal.SIGKILL)  # with all that it has started. An exit function might save empty results.


def explain(error: BaseException) -> str:
    """Why a handler could not be loaded."""
    if isinstance(error, Invalid):
        return str(error)
    return (
        f"a fresh interpreter could not load it:\n{traceback.format_exc(-3)}"
        "Define what is missing in a module that can be imported, or make it in a hook with "
        "@worker.on_start(per_process=True)"
    )


def _keeps_set_up(package: str) -> bool:
    return package in _PYTHONS or (is_library(package) and package not in ("cloudpickle", "__main__", "None"))


class Finder:
    """For `sys.meta_path`."""

    def __init__(self, sources: Sources) -> None:
        self._sources = sources

    def find_spec(self, fullname: str, path: object, target: object = None) -> ModuleSpec | None:
        if fullname not in self._sources:
            return None
        file, code = self._sources[fullname]

        class Loader(SourceFileLoader):
            def get_code(self, fullname: str) -> CodeType:
                return compile(code, file, "exec", dont_inherit=True)

        return spec_from_file_location(fullname, file, loader=Loader(fullname, file))


class Guard:
    """An audit hook. It stops an import of `modules` before it destroys a file or calls a server."""

    def __init__(self, modules: Collection[str]) -> None:
        self._modules = modules
        self._made: set[str] = set()  # by those imports, in this process
        self.refusal: Invalid | None = None  # kept, since the module may catch it

    def hear(self, event: str, args: tuple[Any, ...]) -> None:
        if event == "open":
            if args[2] & (os.O_TRUNC | os.O_CREAT):
                self._check(args[0], destroys=bool(args[2] & os.O_TRUNC))
        elif event in _DESTROYING or event == "os.mkdir":
            self._check(args[0], destroys=event in _DESTROYING)
        elif event == "socket.connect" and (module := _importing()) in self._modules:
            self.refusal = Invalid(
                f"each isolated process imports {module} again, which would repeat its call to {args[1]}. Do "
                "that in an @worker.on_start hook, which runs once, or in each process with per_process=True"
            )
            raise self.refusal

    @contextmanager
    def appending_nothing(self) -> Iterator[None]:
        """Drops the text that these imports append to files, since the worker's own import has written it.

        Bytes are let through: they may be the header of a compressed stream that the handler goes on with.
        """
        plain_open, is_importing = io.open, True
        muted: list[tuple[ref[Any], ref[Any], int]] = []  # a file, its lowest layer, and its real descriptor

        def muting_open(*args: Any, **options: Any) -> Any:
            file = plain_open(*args, **options)
            is_log = is_importing and file.mode in ("a", "at") and not isinstance(file.name, int)
            if is_log and _importing() in self._modules and os.path.abspath(file.name) not in self._made:
                muted.append((ref(file), ref(file.buffer.raw), os.dup(file.fileno())))
                with plain_open(os.devnull, "wb") as nothing:
                    os.dup2(nothing.fileno(), file.fileno(), inheritable=False)
            return file

        vars(builtins)["open"] = vars(io)["open"] = partial(muting_open)  # which, like `open`, is no method
        try:
            yield
        finally:
            vars(builtins)["open"] = vars(io)["open"] = plain_open
            is_importing = False
            for text, lowest, real in muted:
                with suppress(ValueError):  # it is closed or detached
                    if file := text():
                        file.flush()
                if (raw := lowest()) and not raw.closed:
                    os.dup2(real, raw.fileno(), inheritable=False)
                os.close(real)
            if self.refusal:
                raise self.refusal

    def _check(self, target: Any, destroys: bool) -> None:
        module = _importing()
        if isinstance(target, int) or module not in self._modules:
            return
        path = os.path.abspath(os.fsdecode(target))
        if not os.path.exists(path):
            self._made.add(path)
        elif destroys and path not in self._made and _holds_data(path):
            self.refusal = Invalid(
                f"each isolated process imports {module} again, which would empty or delete {path}. "
                'Open a log with "a", or do this in an @worker.on_start hook, which runs once'
            )
            raise self.refusal


def _importing() -> str | None:
    bodies = (frame for frame, _ in walk_stack(sys._getframe()) if frame.f_code.co_name == "<module>")
    return next((frame.f_globals.get("__name__") for frame in bodies), None)


def _holds_data(path: str) -> bool:
    return os.path.isfile(path) or os.path.isdir(path)
