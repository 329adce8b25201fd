"""Carries the variables of imported modules, since a fresh import has none of what the program set later.

A value that the import makes alike is left alone. One that cannot be pickled, such as a client, is left to
the import too. That is an error if the import makes no such thing, or if the program may have replaced it.
"""

import sys
from collections.abc import Collection, Mapping
from contextlib import suppress
from enum import EnumType
from types import CellType, FunctionType, ModuleType
from typing import Any, NamedTuple

from tallyhouse.worker.isolation import pickling
from tallyhouse.worker.isolation.pickling import Pickled, Place, Unsendable, module_of
from tallyhouse.worker.isolation.reach import PLAIN, Reach, is_library, places_in

_MISSING = object()
_PLAIN_NEW: object = object.__new__  # of a class whose objects have no state but their attributes


class Unsent(NamedTuple):
    """A value that the import has to make, and those of its attributes or items that can be carried."""

    kind: str
    what: str
    parts: "dict[Any, Pickled | Unsent]"


Variables = dict[Place, Pickled | Unsent]


class Capture:
    """In the worker. `rebound` are the variables that the program assigns after their import."""

    def __init__(self, reach: Reach, own: Mapping[str, ModuleType], rebound: Collection[Place]) -> None:
        self._reach, self._own, self._rebound = reach, own, rebound
        self._inside: set[int] = set()

    def variables(self) -> Variables:
        """Of a library, only plain settings such as `openai.api_key` are taken."""
        found: Variables = {}
        for name in filter(is_library, self._reach.modules):
            for key, value in vars(self._reach.modules[name]).copy().items():
                if name in self._own and not key.startswith("__"):
                    is_wanted = key in self._reach.names or type(value) in PLAIN
                else:
                    is_wanted = type(value) in PLAIN and not key.startswith("_")
                if is_wanted and (state := self._of_variable((name, key), value)):
                    found[name, key] = state
        return found

    def _of_variable(self, place: Place, value: Any) -> Pickled | Unsent | None:
        path = ".".join(place)
        is_code = callable(value) and (issubclass(type(value), type) or hasattr(type(value), "__get__"))
        if is_code and module_of(value) == place[0] and place not in self._rebound:
            data = {key: each for key, each in _parts(value).items() if self._is_data(value, key, each)}
            return self._in_parts(path, value, "code", data) if data else None
        state = self._of(path, value, _others(self._reach.places, place))
        if isinstance(state, Unsent) and place in self._rebound:
            raise Unsendable(state.what, variable=path)
        return state

    def _is_data(self, code: object, key: str, value: object) -> bool:
        """Whether a class or a function keeps state there."""
        is_used = key in self._reach.names or key in _cells(code)
        is_code = callable(value) or hasattr(type(value), "__get__")
        return is_used and not (is_code or key.startswith("__") or isinstance(code, EnumType))

    def _of(self, path: str, value: Any, places: Mapping[int, Place]) -> Pickled | Unsent:
        try:
            return pickling.dump(value, places)
        except Unsendable as error:
            is_open = type(value) in (dict, list) or module_of(type(value)) in self._own
            parts = _parts(value) if is_open and id(value) not in self._inside else {}
            if error.is_shared and not parts:
                error.variable = path
                raise
            return self._in_parts(path, value, error.what, parts)

    def _in_parts(self, path: str, value: object, what: str, parts: Mapping[Any, object]) -> Unsent:
        self._inside.add(id(value))
        places = self._reach.places
        states = {key: self._of(f"{path}.{key}", each, places) for key, each in parts.items()}
        self._inside.discard(id(value))
        return Unsent(_kind(value), what, states)


class Restore:
    """In a process that has imported the modules."""

    def __init__(self, variables: Variables, places: list[Place]) -> None:
        self._pending = dict(variables)
        self._places = places_in((place, vars(sys.modules[place[0]]).get(place[1])) for place in places)
        self._replaced: list[object] = []  # kept, so that no finalizer deletes what the new value names

    def all(self) -> None:
        for place in list(self._pending):
            self.find(place)

    def find(self, place: Place) -> object:
        module, name = sys.modules[place[0]], place[1]
        if state := self._pending.pop(place, None):
            self._set(".".join(place), module, name, state, place)
        return vars(module)[name]

    def _set(self, path: str, holder: Any, key: Any, state: Pickled | Unsent, place: Place | None) -> None:
        fresh = _parts(holder).get(key, _MISSING)
        if isinstance(state, Unsent):
            if _kind(fresh) != state.kind:
                raise Unsendable(state.what, variable=path)
            for name, part in state.parts.items():
                self._set(f"{path}.{name}", fresh, name, part, None)
            return
        for other in state.references:
            self.find(other)
        places = _others(self._places, place)
        with suppress(Unsendable):
            if fresh is not _MISSING and pickling.dump(fresh, places) == state:
                return
        value = pickling.load(state, self.find)
        if id(fresh) in places or id(value) in places or not _refill(fresh, value):
            _put(holder, key, value)
            self._replaced.append(fresh)
            if place and self._places.get(id(fresh)) == place:
                self._places[id(value)] = self._places.pop(id(fresh))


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


def _others(places: Mapping[int, Place], own: Place | None) -> dict[int, Place]:
    return {number: place for number, place in places.items() if place != own}


def _cells(holder: object) -> dict[str, CellType]:
    if not isinstance(holder, FunctionType):
        return {}
    return dict(zip(holder.__code__.co_freevars, holder.__closure__ or (), strict=True))


def _parts(holder: Any) -> dict[Any, object]:
    if type(holder) in (dict, list):
        return dict(enumerate(holder) if type(holder) is list else holder)
    parts = dict(getattr(holder, "__dict__", {}))
    for name, cell in _cells(holder).items():
        with suppress(ValueError):  # it is empty
            parts[name] = cell.cell_contents
    return parts


def _put(holder: Any, key: Any, value: object) -> None:
    if type(holder) in (dict, list):
        holder[key] = value
    elif cell := _cells(holder).get(key):
        cell.cell_contents = value
    elif isinstance(holder, type):
        setattr(holder, key, value)
    else:
        vars(holder)[key] = value


def _kind(value: Any) -> str:
    return f"list of {len(value)}" if type(value) is list else type(value).__qualname__
