"""cloudpickle, less what it would get wrong in silence.

It copies some things that only work if they are shared, and those are refused here. It also gives each
function variables of its own, so that a handler would never see what a hook sets. Here functions keep their
cells and their module.
"""

import asyncio
import builtins
import ctypes
import functools
import inspect
import io
import marshal
import mmap
import os
import pickle
import queue
import socket
import sys
import threading
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Executor
from contextlib import suppress
from dis import get_instructions
from importlib import import_module
from types import CellType, CodeType, FunctionType
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

import cloudpickle
import numpy as np
from msgspec import Struct

from tallyhouse.worker.isolation import caches

Place = tuple[str, str]  # a module, and a name in it

OPEN_FILE, UNPICKLABLE = "open file", "that cannot be pickled"
CACHED = type(functools.cache(int))
_SETTINGS_BYTES = 1 << 18
_QUEUES = (queue.Queue, queue.SimpleQueue, asyncio.Queue)
_KINDS: list[tuple[Any, str]] = [
    (_QUEUES, "a queue"),
    ((type(threading.Lock()), type(threading.RLock())), "a lock"),
    (socket.socket, "a connection"),
    (threading.Thread, "a thread"),
    (Executor, "a pool"),
    (mmap.mmap, "mapped memory"),
]
_SHARED_BY_FORKS = {"connection", "heap", "queues", "shared_memory", "sharedctypes", "synchronize"}
_ATTRIBUTES = "__defaults__", "__kwdefaults__", "__dict__", "__doc__", "__module__", "__qualname__"

_classes: dict[int, type] = {}  # that this process has made, by the original's id


class Pickled(NamedTuple):
    data: bytes
    buffers: list[Any]  # of arrays, which all processes share until one writes to them
    references: set[Place]

    @property
    def is_small(self) -> bool:
        """As settings are, and models are not."""
        return len(self.data) + sum(map(len, self.buffers)) <= _SETTINGS_BYTES


class Unsendable(Exception):
    """`is_shared` if it is there to be shared, so that a process could not do with one of its own."""

    def __init__(self, what: str, is_shared: bool = False, variable: str | None = None) -> None:
        super().__init__(what)
        self.what, self.is_shared = what, is_shared
        self.variable = variable  # that holds it


def dump(value: object, places: Mapping[int, Place]) -> Pickled:
    """Objects in `places`, by id, are sent as references."""
    pickler = _Pickler(places)
    try:
        return pickler.pickled(value)
    except Unsendable as error:
        for name, held in pickler.variables:
            try:
                _Pickler(places, follows_functions=False).pickled(held)
            except Unsendable as found:
                found.variable = name
                raise found from found.__cause__
        raise error


def load(pickled: Pickled, find: Callable[[Place], object]) -> Any:
    class Unpickler(pickle.Unpickler):
        def persistent_load(self, place: Any) -> object:
            return find(place)

    return Unpickler(io.BytesIO(pickled.data), buffers=pickled.buffers).load()


def module_of(code: object) -> str:
    """A class that was made on the fly may have none."""
    return str(getattr(code, "__module__", None))


def is_imported(module: str | None) -> bool:
    """Whether another process can import it. The script is never run again."""
    found = sys.modules.get(module or "")
    return found is not sys.modules["__main__"] and getattr(found, "__spec__", None) is not None


def codes_in(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from codes_in(constant)


def operands(code: CodeType, *operations: str) -> list[str]:
    steps = (step for each in codes_in(code) for step in get_instructions(each))
    return [step.argval for step in steps if step.opname in operations]


def globals_of(function: FunctionType) -> dict[str, object]:
    """Those that it reads."""
    names = operands(function.__code__, "LOAD_GLOBAL", "LOAD_NAME", "LOAD_FROM_DICT_OR_GLOBALS")
    return {name: function.__globals__[name] for name in names if name in function.__globals__}


def cached_object(function: Any) -> list[object]:
    """What a cached function with no parameters has returned, which the program may have changed since."""
    is_held = type(function) is CACHED and function.cache_info().currsize == 1
    is_plain = is_held and type(function.__wrapped__) is FunctionType
    return [function()] if is_plain and not inspect.signature(function).parameters else []


class _Call:
    """Stands for what the call returns in the other process."""

    def __init__(self, function: Callable[..., object], *args: object) -> None:
        self._call = function, args

    def __reduce__(self) -> tuple[Callable[..., object], tuple[object, ...]]:
        return self._call


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, places: Mapping[int, Place], follows_functions: bool = True) -> None:
        self._file, self._buffers = io.BytesIO(), list[Any]()
        super().__init__(self._file, 5, lambda buffer: self._buffers.append(buffer.raw()))
        self._places = places
        self._references: set[Place] = set()
        self._follows_functions = follows_functions
        self._namespaces: dict[int, dict[str, object]] = {}  # that are no module's, by the original's id
        self._last: object = None
        self.variables: list[tuple[str, object]] = []

    def pickled(self, value: object) -> Pickled:
        try:
            self.dump(value)
        except Unsendable:
            raise
        except Exception as error:
            raise Unsendable(f"a {type(self._last).__name__} {UNPICKLABLE} ({error})") from None
        return Pickled(self._file.getvalue(), self._buffers, self._references)

    def persistent_id(self, value: object) -> Place | None:
        if place := self._places.get(id(value)):
            self._references.add(place)
        return place

    def reducer_override(self, value: Any) -> Any:
        self._last, kind = value, type(value)
        if value is os.environ:
            return getattr, (os, "environ")
        for name in "stdout", "stderr":
            if value is getattr(sys, name) or value is getattr(sys, f"__{name}__"):
                return getattr, (sys, name)
        _refuse_the_unshareable(value)
        if kind is CodeType:  # whole, with the file's name for tracebacks
            return marshal.loads, (marshal.dumps(value),)
        if kind is CellType:
            with suppress(ValueError):  # it is empty
                return _new_cell, (), [value.cell_contents], None, None, _fill_cell
            return _new_cell, ()
        if kind is FunctionType and not is_found_by_name(value):
            return self._reduce_function(value) if self._follows_functions else (int, ())
        if kind is CACHED and not is_found_by_name(value):
            return self._reduce_cached(value)
        if kind is WeakKeyDictionary:
            return kind, (), None, None, iter(list(value.items()))
        if kind is functools.cached_property:  # it has a lock, before Python 3.12
            return kind, (value.func,), {"attrname": value.attrname}
        reduced = super().reducer_override(value)
        if issubclass(kind, type) and isinstance(reduced, tuple) and reduced[2:]:  # it is sent whole
            return _new_class, (id(value), *reduced[:2]), *reduced[2:]
        return reduced

    def _reduce_cached(self, function: Any) -> tuple[object, ...]:
        made = function.__wrapped__, function.cache_parameters()
        entries = list(caches.entries(function))
        held = cached_object(function) if self._follows_functions else []
        with suppress(Unsendable):  # each process makes its own client or model
            if held and _Pickler(self._places, follows_functions=False).pickled(held).is_small:
                entries = [((), {}, held[0])]
        return _new_cached, made, entries or None, None, None, caches.fill

    def _reduce_function(self, function: FunctionType) -> tuple[object, ...]:
        space, used = function.__globals__, globals_of(function)
        module = space.get("__name__")
        home: object = self._namespaces.setdefault(id(space), {"__name__": module})
        if space is vars(sys.modules["__main__"]):
            home = _Call(_namespace, "__main__")
        elif is_imported(module) and space is vars(sys.modules[space["__name__"]]):
            home, used = _Call(_namespace, module), {}
        self.variables += used.items()
        for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
            with suppress(ValueError):
                self.variables.append((name, cell.cell_contents))
        attributes = {name: getattr(function, name) for name in _ATTRIBUTES}
        with suppress(NameError):  # from Python 3.14, they are worked out only now
            attributes["__annotations__"] = function.__annotations__
        made = function.__code__, home, function.__name__, None, function.__closure__
        return _new_function, made, (used, attributes), None, None, _fill_function


def _refuse_the_unshareable(value: Any) -> None:
    kind = type(value)
    package, _, module = module_of(kind).partition(".")
    if package == "multiprocessing" and module in _SHARED_BY_FORKS:
        raise Unsendable(f"a multiprocessing {kind.__name__}", is_shared=True)
    if kind is type(Struct) and not is_found_by_name(value):  # its copy would have no fields
        raise Unsendable(f"the msgspec class {value.__name__}")
    if issubclass(kind, io.IOBase) and kind not in (io.StringIO, io.BytesIO):
        overwrites = getattr(value, "mode", "") in ("r+", "rb+", "r+b")
        name = getattr(value, "name", None)
        raise Unsendable(
            f"the {OPEN_FILE} {name}" if isinstance(name, str) else f"an {OPEN_FILE}", overwrites
        )
    while issubclass(type(value), np.ndarray | memoryview):  # a copy would lose what is written to it
        value = value.obj if isinstance(value, memoryview) else value.base
    if issubclass(type(value), ctypes.Array) and hasattr(value, "_wrapper"):
        raise Unsendable("a multiprocessing Array", is_shared=True)
    for kinds, what in _KINDS:
        if issubclass(type(value), kinds):
            raise Unsendable(what, is_shared=kinds is _QUEUES)


def is_found_by_name(function: Any) -> bool:
    if not is_imported(module_of(function)):
        return False
    found: object = sys.modules[function.__module__]
    for name in function.__qualname__.split("."):
        found = getattr(found, name, None)
    return found is function


def _namespace(module: str) -> dict[str, Any]:
    return vars(import_module(module))


def _new_cell() -> CellType:
    return CellType()


def _fill_cell(cell: CellType, contents: list[object]) -> None:
    (cell.cell_contents,) = contents


def _new_class(original: int, make: Callable[..., type], args: tuple[object, ...]) -> type:
    """Once. A second, empty one would take its place in a registry that `__init_subclass__` keeps."""
    if original not in _classes:
        _classes[original] = make(*args)
    return _classes[original]


def _new_cached(function: Any, parameters: dict[str, Any]) -> object:
    return functools.lru_cache(**parameters)(function)


def _new_function(*parts: Any) -> FunctionType:
    parts[1].setdefault("__builtins__", builtins)
    return FunctionType(*parts)


def _fill_function(function: FunctionType, state: tuple[dict[str, object], dict[str, object]]) -> None:
    used, attributes = state
    function.__globals__.update(used)
    for name, value in attributes.items():
        setattr(function, name, value)
