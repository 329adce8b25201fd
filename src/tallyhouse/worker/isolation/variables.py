"""Carries the variables of the program's modules, since a fresh import has none of what was set later.

A value that the import makes alike is left alone. One that cannot be pickled is left to the import too, and
gets its settings. That is an error if the import makes no such thing, if the program may have replaced it,
or if it is native, so that nothing shows what the program has done to it.
"""

import sys
from collections.abc import Collection, Mapping
from contextlib import suppress
from contextvars import ContextVar, copy_context
from enum import EnumType
from types import CellType, FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple

from tallyhouse.worker.isolation import caches, patches, pickling
from tallyhouse.worker.isolation.changes import Holders, Path
from tallyhouse.worker.isolation.pickling import (
    CACHED,
    Pickled,
    Place,
    is_found_by_name,
    module_of,
)
from tallyhouse.worker.isolation.reach import PLAIN, Reach, is_library, is_the_scripts, places_in, unwrapped
from tallyhouse.worker.isolation.renewal import HANDLES, OPEN_FILE, Unsendable
from tallyhouse.worker.isolation.views import Memory

_MISSING = object()
_RETURNED = "()"  # the part of a cached function that is its result
_ENTRIES = "(...)"  # and its results that are plain data
_DEFAULTS = "__defaults__", "__kwdefaults__"
_OPEN = dict, list, ContextVar  # whose parts are carried one by one, if need be
_STATELESS = {"_csv", "_struct", "msgspec.json", "msgspec.msgpack", "weakref"}  # native modules
_HANDLES = {*HANDLES, "pid"}  # numbers that mean nothing to another process
_PLAIN_NEW: object = object.__new__  # of a class whose objects have no state but their attributes


class Unsent(NamedTuple):
    """A value that the import has to make, and those of its attributes or items that can be carried."""

    kind: str
    what: str
    parts: "dict[Any, Pickled | Unsent]"
    keys: list[Any] | None = None  # all that it has, if the program may have deleted some
    whole: Pickled | None = None  # of a client that was never meant to be pickled, and may fail to load


Variables = dict[Place, Pickled | Unsent]


class Capture:
    """In the worker. `rebound` are the variables that the program assigns after their import."""

    def __init__(
        self,
        reach: Reach,
        own: Mapping[str, ModuleType],
        rebound: Collection[Place],
        of_libraries: Mapping[int, object],
        memory: Mapping[int, Memory],
    ) -> None:
        self._places: dict[int, object] = {**reach.places, **memory}
        self._of_libraries = of_libraries
        self._reach, self._own, self._rebound = reach, own, rebound
        self._inside: set[int] = set()

    def variables(self) -> Variables:
        """Of any other module, only the script's patches are taken, unless `changes` has them."""
        found: Variables = {}
        for name, module in self._reach.modules.items():
            for key, value in vars(module).copy().items():
                if name in self._own and not key.startswith("__"):
                    is_wanted = key in self._reach.names or type(value) in PLAIN
                else:
                    is_patch = (
                        is_the_scripts(value)
                        and id(module) not in self._of_libraries
                        and not patches.is_searched(name)
                    )
                    is_wanted = is_patch and key in self._reach.names
                if is_wanted and (state := self._of_variable((name, key), value)):
                    found[name, key] = state
        return found

    def _of_variable(self, place: Place, value: Any) -> Pickled | Unsent | None:
        path = ".".join(place)
        is_code = callable(value) and (issubclass(type(value), type) or hasattr(type(value), "__get__"))
        if is_code and module_of(value) == place[0] and place not in self._rebound:
            is_alias = getattr(value, "__qualname__", place[1]) != place[1] and is_found_by_name(value)
            if not (is_alias or is_the_scripts(value)):
                return self._of_code(path, value)
        if id(value) in self._of_libraries and module_of(type(value)) not in self._own:
            return pickling.dump(value, self._of_libraries)
        state = self._of(path, value, _others(self._places, place))
        if isinstance(state, Unsent) and not state.whole and place in self._rebound:
            raise Unsendable(state.what, variable=path)
        return state

    def _of_code(self, path: str, code: Any) -> Unsent | None:
        """The state that a class or a function keeps, and that of what its body defines."""
        if isinstance(code, EnumType) or id(code) in self._inside:
            return None
        data = {}
        inner: dict[str, Pickled | Unsent | None] = {}
        self._inside.add(id(code))
        for key, each in _parts(code).items():
            if _is_defined_in(code, key, each):
                inner[key] = self._of_code(f"{path}.{key}", each)
            elif self._is_data(code, key, each):
                data[key] = each
        for each in pickling.cached_object(code):  # what is large, or of another kind, is only a saving
            if type(each) in (dict, list, set) or module_of(type(each)) in self._own:
                result = self._of(f"{path}()", each, self._places)
                inner[_RETURNED] = result if isinstance(result, Unsent) or result.is_small else None
        if type(code) is CACHED and not inner.get(_RETURNED) and (entries := list(caches.entries(code))):
            inner[_ENTRIES] = pickling.dump(entries, self._places)
        state = self._in_parts(path, code, "code", data)
        state.parts.update({key: each for key, each in inner.items() if each})
        return state if state.parts or isinstance(code, type) else None

    def _is_data(self, code: object, key: str, value: Any) -> bool:
        """Whether the program may have set or filled that part of a class or a function."""
        kind = type(value)
        if key in _DEFAULTS:
            defaults = value.values() if kind is dict else value or ()
            return any(type(each) in (dict, list, set) and each for each in defaults)
        if is_the_scripts(value) or key.startswith("__"):
            return is_the_scripts(value)
        if key not in self._reach.names and key not in _cells(code):
            return _is_plain(value) and not key.startswith("_")
        if issubclass(type(held := unwrapped(value)), FunctionType | type):
            return isinstance(code, type) and (is_found_by_name(held) or held.__name__ == "<lambda>")
        return kind is MethodType or not hasattr(kind, "__get__")

    def _of(self, path: str, value: Any, places: Mapping[int, object]) -> Pickled | Unsent:
        try:
            whole = pickling.dump(value, places)
        except Unsendable as error:
            return self._unsent(path, value, error)
        if not whole.renews:
            return whole
        return self._unsent(path, value, Unsendable(f"a {_kind(value)}"))._replace(whole=whole)

    def _unsent(self, path: str, value: Any, error: Unsendable) -> Unsent:
        is_open = type(value) in _OPEN or module_of(type(value)) in self._own
        parts = _parts(value) if is_open and id(value) not in self._inside else {}
        if (error.is_shared and not parts) or (not is_open and _is_native(value, error)):
            error.variable = path
            raise error
        if not is_open and is_library(module_of(type(value))):
            return Unsent(_kind(value), error.what, self._settings_of(value))
        return self._in_parts(path, value, error.what, parts)

    def _settings_of(self, client: object) -> dict[str, Pickled | Unsent]:
        """The small attributes of a library's object. Private flags and numbers describe its connections."""
        found: dict[str, Pickled | Unsent] = {}
        for key, value in _parts(client).items():
            is_public = not key.startswith("_") or hasattr(type(client), key[1:])
            is_text = type(value) in (str, dict) and _is_plain(value)
            if (is_public or is_text) and key.lstrip("_") not in _HANDLES and not key.startswith("__"):
                with suppress(Unsendable):
                    state = pickling.dump(value, self._places)
                    if state.is_small:
                        found[key] = state
        return found

    def _in_parts(self, path: str, value: object, what: str, parts: Mapping[Any, object]) -> Unsent:
        self._inside.add(id(value))
        places = self._places
        states = {key: self._of(f"{path}.{key}", each, places) for key, each in parts.items()}
        self._inside.discard(id(value))
        is_ours = type(value) is dict or module_of(value if what == "code" else type(value)) in self._own
        keys = [key for key in _parts(value) if type(key) in PLAIN] if is_ours else None
        return Unsent(_kind(value), what, states, keys)


class Restore:
    """In a process that has imported the modules."""

    def __init__(
        self, variables: Variables, places: list[Place], libraries: Holders, memory: list[object]
    ) -> None:
        self._libraries, self._memory = libraries, memory
        self._pending = dict(variables)
        self._places = places_in((place, vars(sys.modules[place[0]]).get(place[1])) for place in places)
        self._replaced: list[object] = []  # kept, so that no finalizer deletes what the new value names

    def all(self) -> None:
        for place in list(self._pending):
            self.find(place)

    def find(self, place: Place | Path | Memory) -> object:
        if isinstance(place, Memory):
            return self._memory[place.number]
        if isinstance(place, Path):
            return self._libraries.find(place)
        module, name = sys.modules[place[0]], place[1]
        if state := self._pending.pop(place, None):
            self._set(".".join(place), module, name, state, place)
        return vars(module)[name]

    def keep_only(self, holder: Any, keys: list[Any]) -> None:
        """Deletes what the import has made, and the program has since deleted."""
        parts = _parts(holder)
        for key in parts.keys() - keys:
            self._replaced.append(parts[key])
            if type(holder) is dict:
                if type(key) in PLAIN:
                    del holder[key]
            elif key in vars(holder) and not key.startswith("__") and type(parts[key]) is not ModuleType:
                (type if isinstance(holder, type) else object).__delattr__(holder, key)

    def _set(self, path: str, holder: Any, key: Any, state: Pickled | Unsent, place: Place | None) -> None:
        if type(holder) is CACHED and key == _ENTRIES and isinstance(state, Pickled):
            caches.fill(holder, pickling.load(state, self.find))
            return
        is_result = type(holder) is CACHED and key == _RETURNED
        fresh = holder() if is_result else _parts(holder).get(key, _MISSING)
        pickling.note([fresh])
        if isinstance(state, Unsent):
            if state.whole:
                for other in state.whole.references:  # whose own refusals must be heard
                    self.find(other)
                with suppress(Exception):
                    self._set(path, holder, key, state.whole, place)
                    return
            if _kind(fresh) != state.kind:
                raise Unsendable(state.what, variable=path)
            if state.keys is not None:
                self.keep_only(fresh, state.keys)
            for name, part in state.parts.items():
                self._set(f"{path}.{name}", fresh, name, part, None)
            if OPEN_FILE in state.what and _pickled(fresh, {}):  # so the program gave it that file
                raise Unsendable(state.what, variable=path)
            return
        for other in state.references:
            self.find(other)
        places = _others(self._places, place)
        if fresh is not _MISSING and _pickled(fresh, places) == state:
            return
        value = pickling.load(state, self.find)
        if id(fresh) in places or id(value) in places or not _refill(fresh, value):
            _put(holder, key, value)
            self._replaced.append(fresh)
            if place and self._places.get(id(fresh)) == place:
                self._places[id(value)] = self._places.pop(id(fresh))


def _pickled(value: object, places: Mapping[int, object]) -> Pickled | None:
    with suppress(Unsendable):
        return pickling.dump(value, places)
    return None


def _refill(fresh: Any, value: Any) -> bool:
    """In place if that can be done, for whatever else the import has given it to."""
    kind: Any = type(value)
    if kind is not type(fresh) or value is fresh:
        return False
    if kind is list:
        fresh[:] = value
    elif kind in (dict, set):
        fresh.clear()
        fresh.update(value)
    elif kind.__new__ is _PLAIN_NEW and _is_copied(value):
        state: Any = object.__getstate__(value)
        attributes, slots = state if isinstance(state, tuple) else (state, {})
        getattr(fresh, "__dict__", {}).clear()
        getattr(fresh, "__dict__", {}).update(attributes or {})
        for name, each in slots.items():
            object.__setattr__(fresh, name, each)
    else:
        return False
    return True


def _is_copied(value: object) -> bool:
    """Whether unpickling made it anew. An object with a `__reduce__` of its own may be a shared one."""
    return type(value).__reduce__ is object.__reduce__ and type(value).__reduce_ex__ is object.__reduce_ex__


def _is_plain(value: Any) -> bool:
    """Whether it is a setting such as a model's name, or a dict of headers."""
    items = [*value, *value.values()] if type(value) is dict else value if type(value) is list else [value]
    return all(type(each) in PLAIN for each in items)


def _is_native(value: object, error: Unsendable) -> bool:
    """Whether all its state is out of sight. A writer's is in its file."""
    is_hidden = pickling.UNPICKLABLE in error.what and not hasattr(value, "__dict__")
    is_its_own = error.what.startswith(f"a {type(value).__name__} ") and not hasattr(value, "__slots__")
    return is_hidden and is_its_own and module_of(type(value)) not in _STATELESS


def _is_defined_in(code: Any, key: str, value: Any) -> bool:
    """A class's methods are, and so are the functions that a decorator has closed over."""
    if key in _cells(code):
        return type(value) in (FunctionType, CACHED) and not (
            is_found_by_name(value) or is_the_scripts(value)
        )
    if not (isinstance(code, type) and issubclass(type(unwrapped(value)), (type, FunctionType, CACHED))):
        return False
    name = getattr(unwrapped(value), "__qualname__", None)
    return name == f"{code.__qualname__}.{key}" and not is_the_scripts(value)


def _others(places: Mapping[int, object], own: Place | None) -> dict[int, object]:
    return {number: place for number, place in places.items() if place != own}


def _cells(holder: object) -> dict[str, CellType]:
    if not isinstance(holder, FunctionType):
        return {}
    return dict(zip(holder.__code__.co_freevars, holder.__closure__ or (), strict=True))


def _parts(holder: Any) -> dict[Any, object]:
    if type(holder) in (dict, list):
        return dict(enumerate(holder) if type(holder) is list else holder)
    if type(holder) is ContextVar:
        return {"value": holder.get()} if holder in copy_context() else {}
    parts = dict(getattr(holder, "__dict__", {}))
    if type(holder) is FunctionType:
        parts |= {name: getattr(holder, name) for name in _DEFAULTS}
    for name, cell in _cells(holder).items():
        with suppress(ValueError):  # it is empty
            parts[name] = cell.cell_contents
    return parts


def _put(holder: Any, key: Any, value: object) -> None:
    if type(holder) in (dict, list):
        holder[key] = value
    elif cell := _cells(holder).get(key):
        cell.cell_contents = value
    elif type(holder) is ContextVar:
        holder.set(value)
    elif isinstance(holder, type) or key in _DEFAULTS:
        setattr(holder, key, value)
    else:
        vars(holder)[key] = value


def _kind(value: Any) -> str:
    return f"list of {len(value)}" if type(value) is list else type(value).__qualname__
