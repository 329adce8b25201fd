"""Carries the variables of imported modules, since a fresh import has none of what the program set later.

A value that the import makes alike is left alone. One that cannot be pickled, such as a client, is left to
the import too, and it is an error if that makes no such thing.
"""

import sys
from collections.abc import Mapping
from contextlib import suppress
from enum import EnumType
from types import ModuleType
from typing import Any, NamedTuple

from tallyhouse.worker.isolation import pickling
from tallyhouse.worker.isolation.pickling import Pickled, Place, Unsendable
from tallyhouse.worker.isolation.reach import PLAIN, Reach, is_library, places_in

_MISSING = object()


class Unsent(NamedTuple):
    """A value that the import has to make, and those of its attributes or items that can be carried."""

    kind: str
    what: str
    parts: "dict[Any, Pickled | Unsent]"


Variables = dict[Place, Pickled | Unsent]


class Capture:
    """In the worker."""

    def __init__(self, reach: Reach, own: Mapping[str, ModuleType]) -> None:
        self._reach, self._own = reach, own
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
        if issubclass(type(value), type) and value.__module__ == place[0]:
            is_fixed = isinstance(value, EnumType)
            data = {key: each for key, each in vars(value).items() if self._is_class_data(key, each)}
            return None if is_fixed else self._in_parts(path, value, "a class", data)
        if callable(value) and hasattr(type(value), "__get__") and value.__module__ == place[0]:
            return None  # a function of that module's
        return self._of(path, value, _others(self._reach.places, place))

    def _is_class_data(self, key: str, value: object) -> bool:
        return key in self._reach.names and not key.startswith("__") and not hasattr(type(value), "__get__")

    def _of(self, path: str, value: Any, places: Mapping[int, Place]) -> Pickled | Unsent:
        try:
            return pickling.dump(value, places)
        except Unsendable as error:
            is_open = type(value) is dict or type(value).__module__ in self._own
            parts = _parts(value) if is_open and id(value) not in self._inside else {}
            if error.is_shared and not parts:
                error.variable = path
                raise
            return self._in_parts(path, value, error.what, parts)

    def _in_parts(self, path: str, value: object, what: str, parts: Mapping[Any, object]) -> Unsent:
        self._inside.add(id(value))
        places = self._reach.places
        states = {key: self._of(f"{path}.{key}", each, places) for key, each in dict(parts).items()}
        self._inside.discard(id(value))
        return Unsent(_kind(value), what, states)


class Restore:
    """In a process that has imported the modules."""

    def __init__(self, variables: Variables, places: list[Place]) -> None:
        self._pending = dict(variables)
        fresh = ((place, vars(sys.modules[place[0]]).get(place[1])) for place in places)
        self._places = places_in(fresh)

    def all(self) -> None:
        for place in list(self._pending):
            self.find(place)

    def find(self, place: Place) -> object:
        module, name = sys.modules[place[0]], place[1]
        if state := self._pending.pop(place, None):
            self._set(".".join(place), module, name, state, _others(self._places, place))
        return vars(module)[name]

    def _set(
        self, path: str, holder: Any, key: Any, state: Pickled | Unsent, places: Mapping[int, Place]
    ) -> None:
        fresh = _parts(holder).get(key, _MISSING)
        if isinstance(state, Unsent):
            if _kind(fresh) != state.kind:
                error = Unsendable(state.what)
                error.variable = path
                raise error
            for name, part in state.parts.items():
                self._set(f"{path}.{name}", fresh, name, part, self._places)
            return
        with suppress(Unsendable):
            if fresh is not _MISSING and pickling.dump(fresh, places) == state:
                return
        value = pickling.load(state, self.find)
        if type(value) is type(fresh) and type(value) in (dict, set, list) and id(fresh) not in places:
            if value is not fresh:  # in place, for whatever else the import has given it to
                fresh.clear()
                fresh.extend(value) if isinstance(fresh, list) else fresh.update(value)
        elif isinstance(holder, type):
            setattr(holder, key, value)
        else:
            _parts(holder)[key] = value


def _others(places: Mapping[int, Place], own: Place) -> dict[int, Place]:
    return {number: place for number, place in places.items() if place != own}


def _parts(holder: object) -> Any:
    return holder if type(holder) is dict else getattr(holder, "__dict__", {})


def _kind(value: object) -> str:
    return type(value).__qualname__
