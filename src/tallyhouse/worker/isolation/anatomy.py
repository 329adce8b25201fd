"""Takes Python's own kinds of object apart, and puts them together, without running the program's code.

An object has a recipe, which is fixed when it is made, and then attributes and items, which can change.
"""

import abc
import builtins
import functools
import marshal
import weakref
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from enum import Enum
from types import (
    CellType,
    FunctionType,
    GetSetDescriptorType,
    MemberDescriptorType,
    MethodType,
    ModuleType,
    SimpleNamespace,
)
from typing import Any, cast

from tallyhouse.worker.isolation import views
from tallyhouse.worker.isolation.outline import slots_of
from tallyhouse.worker.isolation.pickling import (
    CACHED,
    module_of,
    new_cached,
    new_cell,
    new_function,
    unheard_by,
)

Recipe = tuple[Callable[..., Any], tuple[Any, ...]]

CONTAINERS = OrderedDict, defaultdict, dict, list, set, deque
SCALARS = int, float, str, bytes, tuple
BASES = (*CONTAINERS, *SCALARS, SimpleNamespace, object)
_REGISTERED = "__registered__"  # stands for the classes that were given to an abstract one's `register`
_OF_FUNCTIONS = "__defaults__", "__kwdefaults__", "__name__", "__qualname__", "__module__", "__doc__"
_THE_INTERPRETERS = {
    *("__spec__", "__loader__", "__cached__", "__path__", "__warningregistry__", "__slotnames__"),
    *("__annotate__", "__annotate_func__", "__annotations_cache__", "__conditional_annotations__"),
    "_abc_impl",
}
_NATIVE_FUNCTIONS = {"builtin_function_or_method", "method_descriptor", "ufunc", "_ArrayFunctionDispatcher"}
_WRAPPERS: dict[type, tuple[str, ...]] = {
    staticmethod: ("__func__",),
    classmethod: ("__func__",),
    property: ("fget", "fset", "fdel", "__doc__"),
}


def name_of(code: Any) -> tuple[str, str]:
    return module_of(code), code.__qualname__


def label(value: Any) -> object:
    """What two objects must have in common for one to stand for the other."""
    kind = type(value)
    if kind is FunctionType:
        return value.__code__.co_qualname, value.__code__.co_firstlineno
    if issubclass(kind, type):
        return module_of(value), [each.__name__ for each in value.__mro__]
    if issubclass(kind, ModuleType):
        return object.__getattribute__(value, "__dict__").get("__name__")
    if kind.__name__ in _NATIVE_FUNCTIONS:
        return kind.__name__, value.__name__
    return kind.__name__, vars(value).get("_name_") if issubclass(kind, Enum) else None


def recipe_of_value(value: Any) -> Recipe | None:
    """For what never changes, so that one which is made alike is as good."""
    kind = type(value)
    if kind is tuple:
        return new_tuple, value
    if kind is MethodType:
        return _new_method, (value.__func__, value.__self__)
    if kind is weakref.ref and value.__callback__ is None and value() is not None:
        return weakref.ref, (value(),)
    if type(kind) is type and kind in _WRAPPERS:
        return kind, tuple(getattr(value, name) for name in _WRAPPERS[kind])
    return views.of_container(value)


def recipe(value: Any) -> Recipe:
    """For an empty one."""
    kind = type(value)
    if kind is FunctionType:
        return _new_function, (value.__code__, value.__globals__, *(value.__closure__ or ()))
    if kind is CellType:
        return new_cell, ()
    if kind is CACHED:
        return _new_cached, (value.__wrapped__, *value.cache_parameters().values())
    if kind is functools.partial:
        return _new_partial, (value.func, value.args, *value.keywords.items())
    if issubclass(kind, ModuleType):
        return _new_module, (value.__name__,)
    if issubclass(kind, type):
        slots = vars(value).get("__slots__")
        slots = slots if slots is None or type(slots) is str else tuple(slots)
        return new_class, (kind, value.__name__, slots, *value.__bases__)
    base = base_of(kind)
    if base in SCALARS:
        return _new_object, (kind, *base.__getnewargs__(value))
    return _new_object, (kind, value.maxlen) if base is deque else (kind,)


def base_of(kind: type) -> Any:
    return next(each for each in BASES if issubclass(kind, each))


def attributes(holder: Any) -> dict[str, Any]:
    kind = type(holder)
    if issubclass(kind, ModuleType):
        return dict(items(object.__getattribute__(holder, "__dict__")) or ())
    if issubclass(kind, type):
        return _of_class(holder)
    names = ["cell_contents"] if kind is CellType else ["__dict__", *slots_of(kind)]
    found = {}
    for name in [*names, *_OF_FUNCTIONS, "__annotations__"] if kind is FunctionType else names:
        with suppress(Exception):  # it is not set, or is an annotation that cannot be worked out
            found[name] = object.__getattribute__(holder, name)
    return found


def _of_class(kind: Any) -> dict[str, Any]:
    found = {
        name: each
        for name, each in items(dict(vars(kind))) or ()
        if type(each) not in (MemberDescriptorType, GetSetDescriptorType) and name != "__dict__"
    }
    if vars(kind).get("__annotate_func__") or vars(kind).get("__annotations_cache__"):
        with suppress(Exception):  # from Python 3.14, they are worked out only now
            found["__annotations__"] = kind.__annotations__
    if "_abc_impl" in vars(kind):
        found[_REGISTERED] = registered_with(kind)
    return found | {"__qualname__": kind.__qualname__}


def registered_with(kind: object) -> tuple[type, ...]:
    held = vars(abc)["_get_dump"](kind)[0] if "_abc_impl" in vars(kind) else ()
    return tuple(sorted((one for each in held if (one := each()) is not None), key=name_of))


def items(holder: Any) -> list[tuple[Any, Any]] | None:
    """Each after its key, or its place in the order."""
    base = base_of(type(holder))
    if not issubclass(base, dict):
        return list(enumerate(list(base.__iter__(holder)))) if base in CONTAINERS else None
    return [item for item in list(base.items(holder)) if not _is_the_interpreters(*item)]


def contents(container: Any) -> Sequence[Any]:
    kind = type(container)
    if issubclass(kind, dict):
        return list(dict.values(container))
    return cast(Sequence[Any], container) if kind is list or kind is tuple else ()


def _is_the_interpreters(key: object, value: object) -> bool:
    is_builtins = value is builtins or value is vars(builtins)
    return type(key) is str and (key in _THE_INTERPRETERS or (key == "__builtins__" and is_builtins))


def set_items(holder: Any, new: list[tuple[Any, Any]]) -> None:
    base = base_of(type(holder))
    if issubclass(base, dict):
        new = [item for item in base.items(holder) if _is_the_interpreters(*item)] + new
    base.clear(holder)
    for key, value in new:
        if issubclass(base, dict):
            base.__setitem__(holder, key, value)
        else:
            (set.add if base is set else base.append)(holder, value)


def set_attribute(holder: Any, name: str, value: Any) -> None:
    if issubclass(type(holder), ModuleType):
        vars(holder)[name] = value
    elif name == _REGISTERED:
        for each in value:
            if issubclass(type(each), type):  # or it was left behind, and so were its objects
                abc.ABCMeta.register(holder, each)
    else:
        _native_type(holder).__setattr__(holder, name, value)


def delete_attribute(holder: Any, name: str) -> None:
    _native_type(holder).__delattr__(holder, name)


def _native_type(holder: object) -> Any:
    """Its nearest class whose way to set an attribute is not written in Python."""
    native = type(object.__setattr__)
    return next(each for each in type(holder).__mro__ if type(vars(each).get("__setattr__")) is native)


def new_tuple(*parts: object) -> tuple[object, ...]:
    return parts


def new_code(data: bytes) -> object:
    return marshal.loads(data)


def new_class(kind: Any, name: str, slots: object, *bases: type) -> Any:
    with unheard_by(each for base in bases for each in base.__mro__):
        maker: Any = abc.ABCMeta if issubclass(kind, abc.ABCMeta) else type
        return maker.__new__(kind, name, bases, {} if slots is None else {"__slots__": slots})


def _new_function(code: object, space: dict[str, object], *cells: CellType) -> object:
    return new_function(code, space, None, None, cells)


def _new_method(function: Any, owner: object) -> object:
    return MethodType(function, owner)


def _new_module(name: str) -> object:
    return ModuleType(name)


def _new_cached(function: object, maxsize: int | None, typed: bool) -> object:
    return new_cached(function, {"maxsize": maxsize, "typed": typed})


def _new_partial(function: Any, args: tuple[object, ...], *named: tuple[str, object]) -> object:
    return functools.partial(function, *args, **dict(named))


def _new_object(kind: type, *args: Any) -> object:
    made = base_of(kind).__new__(kind, *args)
    if issubclass(kind, deque):
        deque.__init__(made, (), *args)
    return made
