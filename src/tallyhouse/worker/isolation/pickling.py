"""cloudpickle, less what it would get wrong in silence.

It copies some things that only work if they are shared, which `renewal` refuses. It also gives each function
variables of its own, so that a handler would never see what a hook sets. Here functions keep their cells and
their module.
"""

import abc
import builtins
import functools
import gc
import inspect
import io
import logging
import marshal
import math
import pickle
import sys
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from contextvars import ContextVar
from dis import get_instructions
from enum import Enum
from importlib import import_module
from types import BuiltinFunctionType, CellType, CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

import cloudpickle
import msgspec
import numpy as np

from tallyhouse.worker.isolation import caches, renewal, structs, views
from tallyhouse.worker.isolation.renewal import Unsendable

Place = tuple[str, str]  # a module, and a name in it
Find = Callable[[Any], object]  # gives the object at a place

UNPICKLABLE = "that cannot be pickled"
IMMUTABLE = 1 << 8  # a flag that no class has if it is written in Python
CACHED = type(functools.cache(int))
_CONSTANTS = {"builtins": vars(builtins), "math.nan": math.nan, "np.nan": np.nan}  # which no copy equals
_CONSTANTS_BY_ID = {id(each): name for name, each in _CONSTANTS.items()}
_GENERATORS = ("random", "_inst"), ("numpy.random.mtrand", "_rand")  # behind `seed`, `choice` and the like
_SETTINGS_BYTES = 1 << 18
_ATTRIBUTES = "__defaults__", "__kwdefaults__", "__dict__", "__doc__", "__module__", "__qualname__"

_classes: dict[int, type] = {}  # that this process has made, by the original's id
_noted: ContextVar[set[int] | None] = ContextVar("noted", default=None)


class Pickled(NamedTuple):
    data: bytes
    buffers: list[Any]  # of arrays, which all processes share until one writes to them
    references: set[Any]
    renews: bool  # whether it has a part that is made anew

    @property
    def is_small(self) -> bool:
        """As settings are, and models are not."""
        return len(self.data) + sum(map(len, self.buffers)) <= _SETTINGS_BYTES


def dump(value: object, places: Mapping[int, object] = {}) -> Pickled:
    """An object whose id is in `places` is sent as its place."""
    pickler = Pickler(places)
    try:
        return pickler.pickled(value)
    except Unsendable as error:
        for name, held in pickler.variables:
            try:
                Pickler(places, follows_functions=False).pickled(held)
            except Unsendable as found:
                found.variable = name
                raise found from found.__cause__
        raise error


@contextmanager
def noting() -> Iterator[set[int]]:
    """The ids of all that is pickled or unpickled meanwhile."""
    token = _noted.set(noted := set[int]())
    try:
        yield noted
    finally:
        _noted.reset(token)


def note(objects: Iterable[object]) -> None:
    if (noted := _noted.get()) is not None:
        noted.update(map(id, objects))


def load(pickled: Pickled, find: Find) -> Any:
    class Unpickler(pickle.Unpickler):
        def persistent_load(self, place: Any) -> object:
            return _CONSTANTS[place] if type(place) is str else find(place)

    value = (unpickler := Unpickler(io.BytesIO(pickled.data), buffers=pickled.buffers)).load()
    note(unpickler.memo.copy().values())
    return value


def module_of(code: object) -> str:
    """A class that was made on the fly may have none."""
    return str(getattr(code, "__module__", None))


def is_imported(module: str | None) -> bool:
    """Whether another process can import it. The script is never run again."""
    found = sys.modules.get(module or "")
    return found is not sys.modules["__main__"] and getattr(found, "__spec__", None) is not None


def is_stub(value: object) -> bool:
    """Whether it is a module that the program has made by hand."""
    if type(value) is not ModuleType or "__file__" in vars(value):
        return False
    if value is sys.modules["__main__"] or vars(value).get("__loader__"):
        return False
    # A native library makes parts of itself by hand too, but gives them its own code.
    held = (each for name, each in vars(value).copy().items() if not name.startswith("__"))
    return not is_imported(value.__name__.partition(".")[0]) or all(
        caches.is_data(each) or module_of(each) in ("__main__", "unittest.mock") for each in held
    )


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


class Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, places: Mapping[int, object], follows_functions: bool = True) -> None:
        self._file, self._buffers = io.BytesIO(), list[Any]()
        super().__init__(self._file, 5, lambda buffer: self._buffers.append(buffer.raw()))
        self._places, self._noted = places, _noted.get()
        self._references: set[object] = set()
        self._renews = False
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
        return Pickled(self._file.getvalue(), self._buffers, self._references, self._renews)

    def persistent_id(self, value: object) -> object:
        if self._noted is not None:
            self._noted.add(id(value))
        if id(value) in _CONSTANTS_BY_ID:
            return _CONSTANTS_BY_ID[id(value)]
        if place := self._places.get(id(value)):
            self._references.add(place)
        return place

    def reducer_override(self, value: Any) -> Any:
        self._last, kind = value, type(value)
        if renewed := renewal.reduce(value):
            self._renews = True
            return renewed
        if view := views.of_container(value) or views.of_memory(value, self._places):
            return view
        if kind is BuiltinFunctionType and type(value.__self__) is ModuleType and _is_patched(value):
            return getattr, (value.__self__, value.__name__)  # patches are put in last
        if is_stub(value):
            return ModuleType, (value.__name__,), vars(value)
        if kind is CodeType:  # whole, with the file's name for tracebacks
            return marshal.loads, (marshal.dumps(value),)
        if kind is CellType:
            with suppress(ValueError):  # it is empty
                return new_cell, (), [value.cell_contents], None, None, _fill_cell
            return new_cell, ()
        if kind is FunctionType and not self._is_imported(value):
            return self._reduce_function(value) if self._follows_functions else (int, ())
        if kind is CACHED and not is_found_by_name(value):
            return self._reduce_cached(value)
        if kind is type(msgspec.Struct) and not is_found_by_name(value):  # its copy would have no fields
            call, body = structs.take_apart(value)
            return _new_class, (id(value), *call), (None, body)
        if module_of(kind) == "typing" and (made := _reduce_hint(value)):
            return made
        if issubclass(kind, threading.local):
            return _reduce_local(value)
        if (
            issubclass(kind, BaseException)
            and kind.__reduce__ is vars(BaseException)["__reduce__"]
            and _has_own_init(kind)
        ):
            return _new_error, (kind, *value.args), vars(value)
        if module_of(kind) == "unittest.mock" and issubclass(
            kind, tuple
        ):  # an empty call recurses at any name
            return tuple.__new__, (kind, tuple(value)), [vars(value)], None, None, _fill_object
        if kind in weakref.ProxyTypes:  # which would pass for a second copy of its object
            return weakref.proxy, (value.__repr__.__self__,)
        if kind is weakref.WeakKeyDictionary:
            return kind, (), None, None, iter(list(value.items()))
        if kind is functools.cached_property:  # it has a lock, before Python 3.12
            return kind, (value.func,), {"attrname": value.attrname}
        if place := _place_of_singleton(value):
            return getattr, place
        if _looks_up_missing_names(kind) or _has_its_own_maker(kind):
            return object.__new__, (kind,), [object.__getstate__(value)], None, None, _fill_object
        if not issubclass(kind, type):
            renewal.refuse_handle(value)
        if made := _reduce_heir(value):
            return made
        reduced = super().reducer_override(value)
        if issubclass(kind, type) and isinstance(reduced, tuple) and reduced[2:]:  # it is sent whole
            if value.__flags__ & IMMUTABLE:
                home = sys.modules.get(module_of(value))
                if module_of(value) in sys.stdlib_module_names and hasattr(home, value.__name__):
                    return getattr, (home, value.__name__)  # where a patch has taken its place
                raise Unsendable(f"a native class {UNPICKLABLE}")
            is_plain = NamedTuple not in vars(value).get("__orig_bases__", ())  # which gives it its slots
            if is_plain and kind in (type, abc.ABCMeta) and "__slots__" in vars(value):
                reduced[1][3]["__slots__"] = value.__slots__  # in the body that the class is made from
            hooked = [each for each in value.__mro__[1:-1] if "__init_subclass__" in vars(each)]
            muted = [] if any(is_imported(module_of(each)) for each in hooked) else hooked
            return _new_class, (id(value), *reduced[:2], *muted), *reduced[2:]
        return reduced

    def _is_imported(self, function: FunctionType) -> bool:
        """A patch may bear the name of what it wraps. But all that a compared import made has a place."""
        is_patch = id(sys.modules.get(module_of(function))) in self._places
        return (
            is_found_by_name(function) and not is_patch and is_imported(function.__globals__.get("__name__"))
        )

    def _reduce_cached(self, function: Any) -> tuple[object, ...]:
        made = function.__wrapped__, function.cache_parameters()
        entries = list(caches.entries(function))
        held = cached_object(function) if self._follows_functions else []
        with suppress(Unsendable):  # each process makes its own client or model
            if held and Pickler(self._places, follows_functions=False).pickled(held).is_small:
                entries = [((), {}, held[0])]
        return new_cached, made, entries or None, None, None, caches.fill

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
        return new_function, made, (used, attributes), None, None, _fill_function


def _place_of_singleton(value: object) -> tuple[object, str] | None:
    """A client may hold a library's `object()` for a default, and a copy would not be that."""
    home = module_of(type(value))
    for module, name in _GENERATORS:
        if home == module and getattr(sys.modules[module], name) is value:
            return sys.modules[module], name
    is_empty = home in sys.stdlib_module_names and not callable(value) and getattr(value, "__dict__", 0) == {}
    names = list(sys.modules) if type(value) is object else [home] * is_empty
    modules = (
        sys.modules[name] for name in names if type(sys.modules.get(name)) is ModuleType and is_imported(name)
    )
    return next(
        ((each, key) for each in modules for key, held in vars(each).copy().items() if held is value), None
    )


def _looks_up_missing_names(kind: Any) -> bool:
    """Pickle asks such an object for `__setstate__` while it is empty, which often recurses without end."""
    names = (
        {name for base in kind.__mro__[:-1] for name in vars(base)} if hasattr(kind, "__getattr__") else set()
    )
    special = "__new__", "__reduce__", "__reduce_ex__", "__getstate__", "__setstate__"
    return (
        "__getattr__" in names
        and not names.isdisjoint(["__dict__", "__slots__"])
        and names.isdisjoint(special)
    )


def _has_its_own_maker(kind: Any) -> bool:
    """Pickle would call its `__new__`, which may want arguments, as that of Jinja's templates does."""
    if type(kind.__new__) is not FunctionType:
        return False
    spaces = [vars(base) for base in kind.__mro__[:-1]]
    special = (
        "__slots__",
        "__reduce__",
        "__reduce_ex__",
        "__getstate__",
        "__setstate__",
        "__getnewargs__",
        "__getnewargs_ex__",
    )
    wants_arguments = kind.__new__.__code__.co_argcount - len(kind.__new__.__defaults__ or ()) > 1
    return wants_arguments and all(
        type(space.get("__new__")) is not BuiltinFunctionType and space.keys().isdisjoint(special)
        for space in spaces
    )


def _reduce_heir(value: Any) -> tuple[object, ...] | None:
    """A class of Python's that says how to pickle it, as `date` does, may leave out what a subclass adds."""
    kind = type(value)
    if _is_pythons(kind) or issubclass(kind, type | Enum):
        return None
    if issubclass(kind, logging.Logger):
        added = vars(value).keys() - vars(logging.root).keys() - {"manager"}
        return (
            _new_logger,
            (kind, value.name),
            {name: vars(value)[name] for name in sorted(added) if _is_sendable(vars(value)[name], value)},
        )
    maker = next(each for each in kind.__mro__ if {"__reduce__", "__reduce_ex__"} & vars(each).keys())
    if maker is object or not (_is_pythons(maker) and getattr(value, "__dict__", None)):
        return None
    reduced = value.__reduce_ex__(5)
    is_bare = type(reduced) is tuple and reduced[0] is kind and len(reduced) == 2
    return (*reduced, [vars(value)], None, None, _fill_object) if is_bare else None


def _is_sendable(part: object, logger: object) -> bool:
    """A queue or a listener is for the worker alone, which gets the records."""
    with suppress(Unsendable):
        return bool(Pickler({id(logger): "logger"}).pickled(part))
    return False


def _is_pythons(kind: type) -> bool:
    return module_of(kind).partition(".")[0] in sys.stdlib_module_names


def _new_logger(kind: type[logging.Logger], name: str) -> logging.Logger:
    (logger := logging.getLogger(name)).__class__ = kind
    return logger


def _fill_object(empty: object, state: list[Any]) -> None:
    attributes, slots = state[0] if type(state[0]) is tuple else (state[0], {})
    if attributes:
        vars(empty).update(attributes)
    for name, each in slots.items():
        object.__setattr__(empty, name, each)


def _has_own_init(error: Any) -> bool:
    """Pickle would call it with the message that it has made, and not with what it was given."""
    native = next(each for each in error.__mro__ if each.__flags__ & IMMUTABLE)
    return type(error.__init__) is FunctionType and native.__basicsize__ == Exception.__basicsize__


def _new_error(kind: Any, *args: object) -> object:
    return BaseException.__new__(kind, *args)


def _is_patched(native: Any) -> bool:
    home = vars(native.__self__)
    return home.get("__name__") in sys.stdlib_module_names and home.get(native.__name__, native) is not native


def _reduce_hint(hint: Any) -> tuple[object, ...] | None:
    """Pickle would look for these by name in the script."""
    kind = type(hint)
    parts = {
        "ParamSpec": [],
        "TypeVarTuple": [],
        "NewType": ["__supertype__"],
        "TypeAliasType": ["__value__"],
    }
    if kind.__name__ not in parts:
        return None
    if is_imported(home := module_of(hint)) and vars(sys.modules[home]).get(hint.__name__) is hint:
        return None
    return kind, (hint.__name__, *(getattr(hint, name) for name in parts[kind.__name__]))


def _reduce_local(value: Any) -> tuple[object, ...]:
    """With this thread's attributes, and the arguments from which each other thread makes its own."""
    args, named, *_ = [each for each in gc.get_referents(value) if type(each) in (tuple, dict)] + [{}]
    named = {key: each for key, each in named.items() if type(key) is str}
    make: Callable[..., object] = type(value)
    return functools.partial(make, **named), args, dict(value.__dict__)


def is_found_by_name(function: Any) -> bool:
    if not is_imported(module_of(function)):
        return False
    found: object = sys.modules[function.__module__]
    for name in function.__qualname__.split("."):
        found = getattr(found, name, None)
    return found is function


def _namespace(module: str) -> dict[str, Any]:
    return vars(import_module(module))


def new_cell() -> CellType:
    return CellType()


def _fill_cell(cell: CellType, contents: list[object]) -> None:
    (cell.cell_contents,) = contents


def _new_class(original: int, make: Callable[..., type], args: tuple[object, ...], *bases: type) -> type:
    """Once. A second, empty one would take its place in a registry that `__init_subclass__` keeps."""
    if original not in _classes:
        with unheard_by(bases):
            _classes[original] = make(*args)
    return _classes[original]


@contextmanager
def unheard_by(bases: Iterable[type]) -> Iterator[None]:
    """They hear of no new subclass meanwhile. What they did when they heard of the original is copied."""
    with ExitStack() as muted:
        for base in bases:
            if type(hook := vars(base).get("__init_subclass__")) is classmethod:
                muted.callback(type.__setattr__, base, "__init_subclass__", hook)
                type.__setattr__(base, "__init_subclass__", classmethod(lambda _: None))
        yield


def new_cached(function: Any, parameters: dict[str, Any]) -> object:
    return functools.lru_cache(**parameters)(function)


def new_function(*parts: Any) -> FunctionType:
    parts[1].setdefault("__builtins__", builtins)
    return FunctionType(*parts)


def _fill_function(function: FunctionType, state: tuple[dict[str, object], dict[str, object]]) -> None:
    used, attributes = state
    function.__globals__.update(used)
    for name, value in attributes.items():
        setattr(function, name, value)
