"""How a handler's process imports what it needs, without undoing or repeating what the worker has done."""

import builtins
import io
import marshal
import os
import socket
import sys
import threading
import traceback
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from dis import get_instructions
from functools import partial
from importlib import import_module
from importlib.machinery import ModuleSpec, SourceFileLoader
from importlib.util import spec_from_file_location
from itertools import pairwise
from pathlib import Path
from traceback import walk_stack
from types import CodeType, ModuleType
from typing import Any
from weakref import ref

import cloudpickle

from tallyhouse.errors import Invalid
from tallyhouse.worker.isolation.pickling import Place, codes_in, is_imported, operands
from tallyhouse.worker.isolation.reach import Reach, package_of
from tallyhouse.worker.isolation.settings import of_interpreter

Sources = dict[str, tuple[str, bytes]]  # by module: its path, and its compiled code

_DESTROYING = {"os.remove", "os.truncate", "shutil.rmtree"}


class Imports:
    """What a fresh interpreter does before it is given anything of the program's."""

    def __init__(self, reach: Reach, own: Mapping[str, ModuleType], libraries: Collection[str]) -> None:
        self.of_libraries = [
            name for name in sys.modules.copy() if package_of(name) in libraries and is_imported(name)
        ]
        self._modules = [
            name
            for name in sys.modules.copy()
            if name in reach.modules or (name in libraries and name in reach.packages and _is_its_own(name))
        ]
        self.sources = _sources_of({name: own[name] for name in self._modules if name in own})
        self._own, self._argv, self._variables = set(own), sys.argv, set(os.environ)
        script = sys.modules["__main__"]
        self._settings = cloudpickle.dumps(of_interpreter())
        self._script: dict[str, object] = {
            name: vars(script)[name] for name in ("__file__", "__package__") if name in vars(script)
        }
        if script.__spec__:  # by which `multiprocessing` finds it
            self._script["__spec__"] = ModuleSpec(script.__spec__.name, None)

    def add_sources(self, modules: Mapping[str, ModuleType]) -> None:
        """Of those that the handler is not known to use."""
        for name in modules.keys() - self.sources.keys():
            with suppress(SyntaxError):  # it has been edited
                self.sources |= _sources_of({name: modules[name]})

    def run(self) -> "Finder":
        sys.modules["__main__"] = sys.modules["__mp_main__"] = self._kept = ModuleType("__main__")
        vars(self._kept).update(self._script)  # kept, so that the exit clears its variables and closes files
        sys.argv = self._argv
        self._apply_settings()
        folder = os.open(".", os.O_PATH)
        sys.meta_path.insert(0, finder := Finder(self.sources))
        guard = Guard(self._own)
        if self._own:
            sys.addaudithook(guard.hear)
        try:
            with guard.appending_nothing():
                for name in self._modules:
                    import_module(name)
            for name in self.of_libraries:  # what one has imported since may have added to its registries
                with suppress(Exception):  # no import makes that one
                    if package_of(name) in sys.modules:
                        import_module(name)
        finally:
            if guard.refusal:
                raise guard.refusal
        self._apply_settings()  # again, since the program may have changed what an import sets
        for name in os.environ.keys() - self._variables:
            del os.environ[name]
        os.fchdir(folder)
        os.close(folder)
        return finder

    def _apply_settings(self) -> None:
        for setter, *args in cloudpickle.loads(self._settings):
            setter(*args)


def explain(error: BaseException) -> str:
    """Why a handler could not be loaded."""
    if isinstance(error, Invalid):
        return str(error)
    return (
        f"a fresh interpreter could not load it:\n{traceback.format_exc(-3)}"
        "Define what is missing in a module that can be imported, or make it in a hook with "
        "@worker.on_start(per_process=True)"
    )


def _is_its_own(name: str) -> bool:
    """Whether an import gives that module by this name. The program may have given it another."""
    return is_imported(name) and getattr(sys.modules[name].__spec__, "name", name) == name


def _sources_of(modules: Mapping[str, ModuleType]) -> Sources:
    """As they are now, so that a later edit cannot give one worker's processes different code."""
    paths = {name: str(module.__file__) for name, module in modules.items()}
    return {
        name: (path, marshal.dumps(compile(Path(path).read_bytes(), path, "exec", dont_inherit=True)))
        for name, path in paths.items()
        if os.path.isfile(path)
    }


def rebound_variables(sources: Sources) -> set[Place]:
    """Those that a module's functions assign, or that the script assigns as `module.name = ...`."""
    found = set()
    for module, (_, compiled) in sources.items():
        functions = [each for each in marshal.loads(compiled).co_consts if isinstance(each, CodeType)]
        found |= {(module, name) for each in functions for name in operands(each, "STORE_GLOBAL")}
    script, main = (
        vars(sys.modules["__main__"]),
        sys._current_frames().get(threading.main_thread().ident or 0),
    )
    running = [frame.f_code for frame, _ in (walk_stack(main) if main else ()) if frame.f_globals is script]
    for code in (each for outer in running for each in codes_in(outer)):
        for load, store in pairwise(get_instructions(code)):
            is_named = store.opname == "STORE_ATTR" and load.opname in ("LOAD_NAME", "LOAD_GLOBAL")
            if is_named and type(target := script.get(load.argval)) is ModuleType:
                found.add((target.__name__, store.argval))
    return found


class Finder:
    """For `sys.meta_path`."""

    def __init__(self, sources: Sources) -> None:
        self._sources = sources
        self.around_import: Callable[[str], AbstractContextManager[object]] = nullcontext  # the outermost
        self._under_way: list[str] = []

    def find_spec(self, fullname: str, path: object, target: object = None) -> ModuleSpec | None:
        if fullname not in self._sources:
            return None
        finder, (file, code) = self, self._sources[fullname]

        class Loader(SourceFileLoader):
            def get_code(self, fullname: str) -> CodeType:
                compiled: CodeType = marshal.loads(code)
                return compiled

            def exec_module(self, module: ModuleType) -> None:
                finder._under_way.append(fullname)
                try:
                    with finder.around_import(fullname) if finder._under_way == [fullname] else nullcontext():
                        super().exec_module(module)
                finally:
                    finder._under_way.remove(fullname)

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
        elif (
            event == "socket.connect"
            and args[0].type == socket.SOCK_STREAM
            and (module := _importing()) in self._modules
        ):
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
