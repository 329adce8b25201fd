"""All that some modules hold, in a form that two interpreters can compare.

A holder is an object that can change: a module, class, function, container or instance. Its parts are its
attributes and items. A part's shape describes its value down to the next holders, which only have a label.
"""

import asyncio
import logging
import marshal
import pickle
import sys
import threading
import warnings
import weakref
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Collection
from contextlib import suppress
from contextvars import ContextVar, copy_context
from enum import Enum
from functools import cache, partial
from hashlib import sha256
from types import FunctionType, MemberDescriptorType, MethodType, ModuleType, SimpleNamespace
from typing import Any

from tallyhouse.worker.isolation import caches, renewal
from tallyhouse.worker.isolation.pickling import CACHED, cached_entries, module_of
from tallyhouse.worker.isolation.reach import PLAIN

Key = str | tuple[object, int]  # an attribute's name, or an item's key and how many before it look alike
Outline = list[dict[Key, tuple[object, list[int]]]]  # for each holder and part: a shape, and holders' numbers

ITEMS, _ENTRIES, _CELL = "[]", "()", "cell "
GONE = ...  # in place of a tuple with a part's new value
_CONTAINERS = dict, list, set, deque, weakref.WeakKeyDictionary
_OPEN = (object, SimpleNamespace, threading.local, ContextVar, CACHED, *_CONTAINERS)  # have no hidden state
_FIXED: dict[type, tuple[str, ...]] = {
    MethodType: ("__func__", "__self__"),
    staticmethod: ("__func__",),
    classmethod: ("__func__",),
    property: ("fget", "fset", "fdel"),
    partial: ("func", "args", "keywords"),
}
_THE_PROCESSES = (
    logging.Filterer,
    logging.Manager,
    asyncio.AbstractEventLoop,
    weakref.WeakSet,
    weakref.WeakValueDictionary,
)
_THE_INTERPRETERS = {  # attributes that it adds as it goes
    *("__builtins__", "__cached__", "__file__", "__loader__", "__path__", "__spec__", "__warningregistry__"),
    *("__annotations__", "__annotations_cache__", "__annotate_func__", "__slotnames__", "_abc_impl"),
}
_IMMUTABLE = 1 << 8  # a flag that no class has if it is written in Python
_LONG = 1000  # items or characters, past which plain data is compared by its digest


class Reader:
    """Of the `modules`. Only in those that are the program's `own` do cached results count."""

    def __init__(self, modules: list[str], own: Collection[str]) -> None:
        self._modules, self._own = dict.fromkeys(modules), own
        spaces = map(_space, sys.modules.copy().values())
        self._apart = {id(each) for each in (*spaces, *vars(sys).values(), warnings.filters)}
        self._labels: dict[int, tuple[object, bool, object]] = {}  # the holder is kept, and so is its id

    def outline(self) -> Outline:
        holders: list[object] = [sys.modules[name] for name in self._modules]
        numbers = {id(each): number for number, each in enumerate(holders)}
        outline: Outline = []
        for holder in holders:
            outline.append({})
            for key, value in self.parts(holder).items():
                shape = self.shape(value, inner := list[object]())
                for each in inner:
                    if numbers.setdefault(id(each), len(holders)) == len(holders):
                        holders.append(each)
                outline[-1][key] = shape, [numbers[id(each)] for each in inner]
        return outline

    def shape(self, value: Any, holders: list[object]) -> object:
        """Adds the holders that it meets to `holders`."""
        kind = type(value)
        if kind is str or kind is bytes:
            return value if len(value) < _LONG else _digest(value)
        if kind is int or value is None:
            return value
        if kind is bool or kind is float:
            return kind, repr(value)
        if kind is frozenset:
            return frozenset(map(_token, value))
        if issubclass(kind, tuple):
            return kind.__name__, *(self.shape(each, holders) for each in tuple.__iter__(value))
        if type(kind) is type and kind in _FIXED:
            return kind.__name__, *(self.shape(getattr(value, name), holders) for name in _FIXED[kind])
        holders.append(value)
        return self._label(value)[0]

    def parts(self, holder: Any) -> dict[Key, object]:
        kind = type(holder)
        if not self._label(holder)[1]:
            return {}
        parts = {} if kind is weakref.WeakKeyDictionary else _attributes(holder)
        if kind is FunctionType:
            parts |= {"__defaults__": holder.__defaults__, "__kwdefaults__": holder.__kwdefaults__}
            for number, cell in enumerate(holder.__closure__ or ()):
                with suppress(ValueError):  # it is empty
                    parts[f"{_CELL}{number}"] = cell.cell_contents
        elif kind is ContextVar and holder in copy_context():
            parts["value"] = holder.get()
        elif kind is CACHED and module_of(holder) in self._own:
            parts[_ENTRIES] = tuple(
                (args, (*named.items(),), result) for args, named, result in cached_entries(holder)
            )
        elif issubclass(kind, _CONTAINERS):
            parts |= _by_key(holder)
        return parts

    def _label(self, holder: Any) -> tuple[object, bool, object]:
        """And whether its parts are looked at."""
        if id(holder) not in self._labels:
            self._labels[id(holder)] = *self._describe(holder), holder
        return self._labels[id(holder)]

    def _describe(self, holder: Any) -> tuple[object, bool]:
        kind = type(holder)
        if kind is FunctionType:
            code, home = holder.__code__, holder.__globals__.get("__name__")
            is_inside = home in self._modules or "<locals>" in code.co_qualname
            return (home, code.co_qualname, code.co_firstlineno), is_inside
        if issubclass(kind, type):
            return _token(holder), module_of(holder) in self._modules
        if issubclass(kind, ModuleType):
            return (name := _space(holder).get("__name__"), "module"), name in self._modules
        if id(holder) in self._apart and kind in (dict, list):
            return _token(kind), False
        if issubclass(kind, _THE_PROCESSES) or module_of(kind).startswith("tallyhouse.worker"):
            return (_token(kind), _space(holder).get("name")), False
        try:
            if renewed := renewal.reduce(holder):
                settings = (
                    tuple(renewed[2].values())
                    if renewed[2:] and type(renewed[2]) is dict
                    else _digest(renewed[2:])
                )
                return self.shape((renewed[1], settings), []), False
        except renewal.Unsendable as error:
            return (_token(kind), error.what), False
        return (_token(kind), _digest(holder) if is_native(kind) else ""), True


def is_native(kind: type) -> bool:
    bases = (each for each in kind.__mro__ if each.__flags__ & _IMMUTABLE or type(vars(each).get("__new__")) is type(len))
    return next(bases) not in _OPEN


def items_of(container: Any) -> list[Any]:
    """As its base class holds them, since a subclass's methods may do anything."""
    base: Any = next(each for each in _CONTAINERS if issubclass(type(container), each))
    if base is weakref.WeakKeyDictionary:  # any other key is an object that only this process has
        return [item for item in list(base.items(container)) if issubclass(type(item[0]), type)]
    return list(dict.items(container) if base is dict else base.__iter__(container))


def put(holder: Any, key: str, new: Any) -> None:
    """`new` is GONE, or a tuple of the part's value."""
    kind = type(holder)
    if key == ITEMS:
        base = next(each for each in kind.__mro__ if each in _CONTAINERS or each is OrderedDict)
        base.clear(holder)
        for item in new[0]:
            if hasattr(base, "keys"):
                base.__setitem__(holder, *item)
            else:
                (set.add if base is set else base.append)(holder, item)
    elif key == _ENTRIES:
        caches.fill(holder, [(args, dict(named), result) for args, named, result in new[0]])
    elif key.startswith(_CELL):
        holder.__closure__[int(key.removeprefix(_CELL))].cell_contents = new[0]
    elif kind is ContextVar:
        if new is not GONE:
            holder.set(*new)
    elif issubclass(kind, type) or key in _slots(kind) or key in ("__defaults__", "__kwdefaults__"):
        base = type if issubclass(kind, type) else object
        base.__delattr__(holder, key) if new is GONE else base.__setattr__(holder, key, *new)
    elif new is GONE:
        _space(holder).pop(key, None)
    else:
        (_space(holder)[key],) = new


def _space(holder: Any) -> Any:
    with suppress(AttributeError, TypeError):
        base = next((each for each in (type, threading.local) if issubclass(type(holder), each)), object)
        return base.__getattribute__(holder, "__dict__")
    return {}


@cache
def _slots(kind: type) -> dict[str, Any]:
    spaces = (vars(base) for base in kind.__mro__ if "__slots__" in vars(base) or base is defaultdict)
    return {
        name: each for space in spaces for name, each in space.items() if type(each) is MemberDescriptorType
    }


def _attributes(holder: Any) -> dict[Key, object]:
    """Less those that its class leaves out of a copy."""
    kind, found = type(holder), dict(_space(holder))
    for name, slot in _slots(kind).items():
        with suppress(AttributeError):
            found[name] = slot.__get__(holder)
    if type(getattr(kind, "__getstate__", None)) is FunctionType:
        with suppress(Exception):
            if type(kept := holder.__getstate__()) is dict and kept.keys() <= found.keys():
                found = {name: found[name] for name in kept}
    return {name: each for name, each in found.items() if type(name) is str and name not in _THE_INTERPRETERS}


def _by_key(container: Any) -> dict[Key, object]:
    items, counts = items_of(container), Counter[object]()
    if issubclass(type(container), set):
        items = [(each, None) for each in items]
    else:
        with suppress(ValueError):  # it is more than plain data
            if len(items) > _LONG:
                return {(ITEMS, 0): sha256(marshal.dumps(items, 2)).digest()}
        if issubclass(type(container), list | deque):
            items = list(enumerate(items))
    parts: dict[Key, object] = {}
    for key, value in items:
        counts[token := _token(key)] += 1
        parts[token, counts[token]] = value
    return parts


def _token(key: Any) -> object:
    kind = type(key)
    if kind in PLAIN:
        return key
    if kind is tuple or kind is frozenset:
        return kind(map(_token, key))
    if issubclass(kind, type | FunctionType):
        return module_of(key), key.__qualname__
    if issubclass(kind, Enum):
        return _token(kind), key._name_
    return _token(kind), None if kind.__hash__ is object.__hash__ else _digest(key)


def _digest(value: object) -> bytes | None:
    digest = sha256()
    pickler = pickle.Pickler(SimpleNamespace(write=digest.update), 5)
    with suppress(Exception):
        pickler.dump(value)
        return digest.digest()
    return None
