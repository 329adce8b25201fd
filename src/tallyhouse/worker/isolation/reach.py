"""Which of the program's modules a handler can reach, and which of their variables."""

import asyncio
import gc
import logging
import re
import sys
import threading
from collections.abc import Iterable, Iterator, Sequence
from dis import get_instructions
from itertools import accumulate, product
from types import BuiltinFunctionType, CodeType, FrameType, FunctionType, ModuleType
from typing import Any

from tallyhouse.worker.isolation.pickling import Place, codes_in, globals_of, is_imported, module_of, operands

PLAIN = (str, bytes, int, float, bool, type(None))
_NO_IDENTITY = (*PLAIN, tuple, frozenset, type, FunctionType, ModuleType, logging.Logger)
_CODE = type, FunctionType, BuiltinFunctionType
# The parts of Python's library that keep a program's set-up. The rest, and NumPy, are left to `settings`.
_KEEPING = {
    "calendar",
    "copyreg",
    "csv",
    "gettext",
    "html",
    "mimetypes",
    "sqlite3",
    "ssl",
    "string",
    "urllib",
    "xml",
}
_LOOKUPS = {"eval", "exec", "globals"}
_SEARCHES = {"unittest", "main"}, {"testmod"}  # calls that look through the script
_IMPORTS = {"import_module", "__import__", "modules"}
_BY_NAME = {"LOAD_ATTR", "LOAD_METHOD", "STORE_ATTR"}
_DEAD_ENDS = (*PLAIN, logging.Logger, FrameType, threading.Thread, asyncio.AbstractEventLoop)


def is_library(module: str) -> bool:
    """Whether it is neither Python's nor Tallyhouse's."""
    return module.partition(".")[0] not in {*sys.stdlib_module_names, "tallyhouse"}


def package_of(module: str) -> str:
    """A native half, such as `_csv`, counts as its package."""
    package = module.partition(".")[0]
    return package[1:] if package.startswith("_") and package[1:] in sys.modules else package


def home_of(value: Any) -> str:
    """The package that a module, class or function is part of, or that an object's class is."""
    if issubclass(type(value), ModuleType):
        return package_of(str(object.__getattribute__(value, "__dict__").get("__name__")))
    is_code = issubclass(type(value), _CODE) or type(value).__name__ == "cython_function_or_method"
    return package_of(module_of(value if is_code else type(value)))


def libraries_named(reach: "Reach", own: dict[str, ModuleType]) -> set[str]:
    """Those that the program can have set up: `reach` has them, or one of its modules does."""
    held = (
        each for module in (sys.modules["__main__"], *own.values()) for each in vars(module).copy().values()
    )
    named = {*reach.packages, *map(home_of, held)} - set(map(package_of, own)) - {"cloudpickle", "numpy"}
    return {name for name in named if is_library(name) or name in _KEEPING}


def unwrapped(value: Any) -> Any:
    return value.__func__ if type(value) in (staticmethod, classmethod) else value


def is_the_scripts(value: object) -> bool:
    """Whether it is a function of the script, which no import makes."""
    function = unwrapped(value)
    return type(function) is FunctionType and function.__globals__ is vars(sys.modules["__main__"])


def own_modules(functions: Sequence[object]) -> dict[str, ModuleType]:
    """Those that are not installed, and the packages of these functions, in the order of their imports."""
    packages = {module_of(each).partition(".")[0] for each in functions}
    own = {}
    for name, module in sys.modules.copy().items():
        if issubclass(type(module), ModuleType) and is_library(name):
            space = object.__getattribute__(module, "__dict__")  # a lazy module is left asleep
            path = str(space.get("__file__"))
            is_installed = "/site-packages/" in path or "/dist-packages/" in path
            is_ours = not is_installed or name.partition(".")[0] in packages
            if is_ours and path.endswith(".py") and space.get("__name__") == name and is_imported(name):
                own[name] = module
    return own


def places_in(variables: Iterable[tuple[Place, object]]) -> dict[int, Place]:
    """The first place of each object whose identity may matter, by id."""
    places: dict[int, Place] = {}
    for place, value in variables:
        if not issubclass(type(value), _NO_IDENTITY) and not place[1].startswith("__"):
            places.setdefault(id(value), place)
    return places


class Reach:
    """It errs on the side of more: a name that any reached code uses counts in every reached module."""

    def __init__(self, roots: Sequence[object], own: dict[str, ModuleType]) -> None:
        self.modules: dict[str, ModuleType] = {}
        self.packages: set[str] = set()  # of every module, class and function that it reaches
        self.uses_hash = self.lists_subclasses = False
        self.names: set[str] = set()
        self.places: dict[int, Place] = {}
        self.numbers: dict[str, int] = {}  # global variables that might be descriptors
        self.looks_up_names = False  # whether code of the script's may use any of its variables
        self.subclasses: dict[int, type] = {}  # of reached classes, if reached code asks for any class's
        self._classes: list[type] = []
        self._own = own
        self._all_places = places_in(
            ((name, key), value) for name, module in own.items() for key, value in vars(module).copy().items()
        )
        self.objects: dict[int, object] = {}
        seen = self.objects
        found = list(roots)
        while found:
            while found:
                if type(each := found.pop()) not in PLAIN and id(each) not in seen:
                    seen[id(each)] = each
                    found += self._beyond(each)
            found = [each for each in self._attributes() if type(each) not in PLAIN and id(each) not in seen]

    def _attributes(self) -> Iterable[object]:
        for name, module in self.modules.items():
            for key in self.names.intersection(space := vars(module).copy()):
                is_submodule = space[key] is sys.modules.get(f"{name}.{key}")
                if name in self._own or is_submodule or is_the_scripts(space[key]):
                    yield space[key]
        if "__subclasses__" in self.names:
            for base in self._classes:
                below: list[type] = type.__subclasses__(base)
                self.subclasses |= {id(each): each for each in below}
            yield from self.subclasses.values()

    def _beyond(self, value: Any) -> Iterable[object]:
        kind = type(value)
        if place := self._all_places.get(id(value)):
            self.places[id(value)] = place
            self.modules[place[0]] = self._own[place[0]]
            self.names.add(place[1])
        if issubclass(kind, ModuleType):
            self.looks_up_names |= value is sys.modules["__main__"]
            if is_imported(name := vars(value).get("__name__")) and sys.modules[name] is value:
                self.modules[name] = value
                self.packages.add(package_of(name))
            return ()
        if issubclass(kind, _CODE):
            self.packages.add(package_of(module_of(value)))
        if kind is FunctionType:
            parts = value.__closure__, value.__defaults__, value.__kwdefaults__, vars(value)
            is_ours = self._is_ours(value.__globals__.get("__name__"))
            return (*parts, *self._used_by(value)) if is_ours else parts
        if issubclass(kind, type):
            if not self._is_ours(module_of(value)):
                return ()
            self._classes.append(value)
            return self._own.get(module_of(value)), value.__bases__, dict(vars(value)), kind
        if issubclass(kind, _DEAD_ENDS) or module_of(kind).startswith("tallyhouse."):
            return ()
        return kind, *gc.get_referents(value)

    def _is_ours(self, module: str | None) -> bool:
        return module in self._own or not is_imported(module)

    def _used_by(self, function: FunctionType) -> Iterable[object]:
        space = function.__globals__
        for code in codes_in(function.__code__):
            self.names.update(code.co_names, [each for each in code.co_consts if isinstance(each, str)])
            self.lists_subclasses |= "__subclasses__" in code.co_names
        loaded = operands(function.__code__, "LOAD_GLOBAL")
        self.uses_hash |= "hash" in loaded and function.__name__ != "__hash__"
        if space is vars(sys.modules["__main__"]):
            self.looks_up_names |= not _LOOKUPS.isdisjoint(loaded)
        self.looks_up_names |= _searches_the_script(function)
        yield self._own.get(space.get("__name__", ""))
        used = globals_of(function)
        self.numbers.update({name: value for name, value in used.items() if type(value) is int})
        yield from used.values()
        homes = [module_of(each) for each in used.values() if issubclass(type(each), _CODE)]
        packages = {
            package_of(name) for name in (*homes, *operands(function.__code__, "IMPORT_NAME")) if name
        }
        self.packages |= packages
        yield from (sys.modules.get(name) for name in packages - self._own.keys() if is_library(name))
        yield from map(self._own.get, _imported_by(function))
        for name in self._own.keys() & self._searched_by(function):
            self.names.update(key for key in vars(self._own[name]).copy() if not key.startswith("__"))
            yield self._own[name]

    def _searched_by(self, function: FunctionType) -> Iterator[str]:
        """The modules in which it may look up any name."""
        home = function.__globals__.get("__name__", "")
        if not _LOOKUPS.isdisjoint(operands(function.__code__, "LOAD_GLOBAL")):
            yield home
        for code in codes_in(function.__code__):
            yield from _passed_on(code, function.__globals__)
            beginnings = tuple(_looked_up(code, home))
            yield from (name for name in self._own if name.startswith(beginnings))


def _searches_the_script(function: FunctionType) -> bool:
    home = function.__globals__.get("__name__", "")
    for code in codes_in(function.__code__):
        modules = map(sys.modules.get, [*_looked_up(code, home), *{"__main__"}.intersection(code.co_names)])
        if sys.modules["__main__"] in modules or any(each <= {*code.co_names} for each in _SEARCHES):
            return True
    return False


def _looked_up(code: CodeType, home: str) -> Iterator[str]:
    """How the name of each module that it finds at run time begins. If that is unknown, it may be any."""
    if _IMPORTS.isdisjoint(code.co_names):
        return
    steps = [step for step in get_instructions(code) if step.opname not in ("PUSH_NULL", "EXTENDED_ARG")]
    for before, step, after, later in zip(steps, steps[1:], steps[2:], [*steps[3:], steps[0]], strict=False):
        is_lookup = (
            step.opname.startswith("LOAD_") and step.opname != "LOAD_CONST" and step.argval in _IMPORTS
        )
        if (
            is_lookup
            and (step.argval != "modules" or before.argval == "sys")
            and after.opname != "CONTAINS_OP"
        ):
            is_text = after.opname == "LOAD_CONST" and not str(after.argval).startswith(".")
            text = "" if later.opname in _BY_NAME and later.argval != "format" else str(after.argval)
            yield re.split("[%{]", text)[0] if is_text else home if after.argval == "__name__" else ""


def _imported_by(function: FunctionType) -> Iterator[str]:
    """Every module that its import statements may mean."""
    packages = accumulate(str(function.__globals__.get("__package__")).split("."), "{}.{}".format)
    names, members = (operands(function.__code__, each) for each in ("IMPORT_NAME", "IMPORT_FROM"))
    return (".".join(filter(None, parts)) for parts in product(["", *packages], names, ["", *members]))


def _passed_on(code: CodeType, space: dict[str, Any]) -> Iterator[str]:
    """The modules that it uses for more than a named attribute, as `getattr(rubrics, name)` does."""
    held: Any = None
    for step in get_instructions(code):
        is_module = type(held) is ModuleType
        if is_module and step.opname in _BY_NAME and step.argval != "__dict__":
            held = vars(held).get(step.argval)
        elif step.opname != "EXTENDED_ARG":
            yield from [held.__name__] if is_module else []
            held = space.get(step.argval) if step.opname == "LOAD_GLOBAL" else None
