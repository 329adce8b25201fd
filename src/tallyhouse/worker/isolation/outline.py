"""All that some libraries hold, in a form that two interpreters can compare.

A holder is an object that can change: a module, class, function, container or instance. Its parts are its
attributes and items. A part's shape describes its value down to the next holders, which only have a label.
"""

import asyncio
import logging
import pickle
import sys
import threading
import warnings
import weakref
from collections import Counter, OrderedDict, defaultdict, deque
from contextlib import suppress
from contextvars import ContextVar, copy_context
from enum import Enum
from functools import partial, partialmethod
from hashlib import sha256
from types import (
    BuiltinFunctionType,
    FunctionType,
    GenericAlias,
    MemberDescriptorType,
    MethodType,
    ModuleType,
    SimpleNamespace,
    UnionType,
)
from typing import Any

from tallyhouse.worker.isolation import renewal
from tallyhouse.worker.isolation.caches import is_data
from tallyhouse.worker.isolation.pickling import CACHED, IMMUTABLE, module_of
from tallyhouse.worker.isolation.reach import PLAIN

Key = str | tuple[object, int]  # an attribute's name, or an item's key and how many keys look like it
Outline = list[dict[Key, tuple[object, list[int]]]]  # for each holder and part: a shape, and holders' numbers

ITEMS, MORE_ITEMS, _CELL = "[]", "[+]", "cell "
ORDER = ITEMS, 0  # the part of a list that says in which order its plain items are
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
    GenericAlias,
    UnionType,
    logging.Filterer,
    logging.Manager,
    asyncio.AbstractEventLoop,
    weakref.WeakSet,
    weakref.WeakValueDictionary,
)
_UNCOPIED = {"_abc_impl", "_initialized"}  # the last says that native code is ready, as in `torch.cuda`
_LONG = 1000  # items or characters, past which plain data is compared by its digest


class Reader:
    def __init__(self, modules: list[str]) -> None:
        self._modules = dict.fromkeys(modules)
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
            for number, cell in enumerate(holder.__closure__ or ()):
                with suppress(ValueError):  # it is empty
                    parts[f"{_CELL}{number}"] = cell.cell_contents
        elif kind is ContextVar and holder in copy_context():
            parts["value"] = holder.get()
        elif issubclass(kind, _CONTAINERS):
            parts |= self._items(holder)
        return parts

    def _items(self, container: Any) -> dict[Key, object]:
        """An import's order may hang on hashes. So items go by shape, and lookalikes are only counted."""
        items, parts = items_of(container), dict[Key, object]()
        if issubclass(type(container), set):
            items = [(_token(each), None) for each in items]
        elif not issubclass(type(container), list | deque):
            items = [(_token(key), value) for key, value in items]
        elif len(items) > _LONG and is_data(items):
            return {ORDER: _digest(items)}
        else:
            parts[ORDER] = tuple(each for each in items if type(each) in PLAIN)
            items = [(self.shape(each, []), each) for each in items]
        counts = Counter(token for token, _ in items)
        return parts | {
            (token, counts[token]): value if counts[token] == 1 else None for token, value in items
        }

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
            return (home, code.co_qualname, code.co_firstlineno), is_inside and bool(
                code.co_freevars or vars(holder)
            )
        if issubclass(kind, type):
            return _token(holder), module_of(holder) in self._modules
        if issubclass(kind, ModuleType):
            return (name := _space(holder).get("__name__"), "module"), name in self._modules
        if kind is BuiltinFunctionType:
            return holder.__qualname__, False
        if id(holder) in self._apart and kind in (dict, list):
            return _token(kind), False
        if issubclass(kind, _THE_PROCESSES) or module_of(kind).startswith(("tallyhouse.", "typing")):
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
    bases = (
        each
        for each in kind.__mro__
        if each.__flags__ & IMMUTABLE or type(vars(each).get("__new__")) is BuiltinFunctionType
    )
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
    if key in (ITEMS, MORE_ITEMS):
        base: Any = next(each for each in kind.__mro__ if each in _CONTAINERS or each is OrderedDict)
        if key == ITEMS:
            base.clear(holder)
        for item in new[0]:
            if hasattr(base, "keys"):
                base.__setitem__(holder, *item)
            else:
                (set.add if base is set else base.append)(holder, item)
    elif key.startswith(_CELL):
        holder.__closure__[int(key.removeprefix(_CELL))].cell_contents = new[0]
    elif kind is ContextVar:
        if new is not GONE:
            holder.set(*new)
    elif issubclass(kind, type) or key in slots_of(kind):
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


def slots_of(kind: type) -> dict[str, Any]:
    spaces = (vars(base) for base in kind.__mro__ if "__slots__" in vars(base) or base is defaultdict)
    return {
        name: each for space in spaces for name, each in space.items() if type(each) is MemberDescriptorType
    }


def _attributes(holder: Any) -> dict[Key, object]:
    """Less those that its class leaves out of a copy, and the special ones that are no methods."""
    kind, found = type(holder), dict(_space(holder))
    for name, slot in slots_of(kind).items():
        with suppress(AttributeError):
            found[name] = slot.__get__(holder)
    if type(getattr(kind, "__getstate__", None)) is FunctionType:
        with suppress(Exception):
            if type(kept := holder.__getstate__()) is dict and kept.keys() <= found.keys():
                found = {name: found[name] for name in kept}
    return {
        name: each
        for name, each in found.items()
        if type(name) is str and name not in _UNCOPIED and (name[-2:] != "__" or _is_method(each))
    }


def _is_method(value: object) -> bool:
    return type(value) in (FunctionType, partialmethod) or module_of(type(value)) == "unittest.mock"


def _token(key: Any) -> object:
    kind: Any = type(key)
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
    pickler.fast = True  # so that it does not matter which equal strings are one object
    with suppress(Exception):
        pickler.dump(value)
        return digest.digest()
    return None
