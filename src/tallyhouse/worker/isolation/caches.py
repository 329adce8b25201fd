"""Reads and fills a function of `functools.lru_cache`, which has a method for neither."""

import functools
import gc
import sys
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Iterator
from enum import Enum
from pathlib import PurePath
from types import FunctionType
from typing import Any

_OF_VALUES = {"datetime", "decimal", "fractions", "uuid"}
Entry = tuple[tuple[Any, ...], dict[str, Any], object]  # the arguments, those by name, and the result


def _table(function: Any) -> dict[Any, object]:
    return [each for each in gc.get_referents(function) if type(each) is dict and each is not vars(function)][
        -1
    ]


def _mark() -> object:
    """What stands in a key before the arguments that were given by name."""
    (probe := functools.cache(lambda name: name))(name=0)
    return next(iter(_table(probe)))[0]


_MARK = _mark()


def entries(function: Any) -> Iterator[Entry]:
    if type(function.__wrapped__) is not FunctionType:
        return
    table = _table(function)
    for key in list(table):
        parts = key if type(key) is tuple else (key,)  # the arguments, a mark, names and values, and types
        mark = next((at for at, each in enumerate(parts) if each is _MARK), None)
        if function.cache_parameters()["typed"]:
            count = len(parts) // 2 if mark is None else mark + (len(parts) - 2 * mark - 1) // 3
            parts = parts[: len(parts) - count]
        args, named = (parts, ()) if mark is None else (parts[:mark], parts[mark + 1 :])
        if is_data([*args, *named]):
            by_name = dict(zip(named[::2], named[1::2], strict=True))
            if key in table and _is_worth_copying(result := function(*args, **by_name)):
                yield args, by_name, result


def fill(function: Any, held: list[Entry]) -> None:
    """Calls it for each entry, while what it wraps only returns that entry's result."""
    inner, results = function.__wrapped__, list[object]()
    code, defaults, free = inner.__code__, inner.__kwdefaults__, inner.__code__.co_freevars
    names = "".join(f"{name}," for name in free)  # a function's code must have as many as it has cells
    stand_in = eval(f"lambda {names}: lambda *_a, _results, **_k: [{names} _results[-1]][-1]")
    inner.__code__, inner.__kwdefaults__ = stand_in(*free).__code__, {"_results": results}
    try:
        for _ in range(2):
            for args, by_name, result in held:
                results.append(result)
                if function(*args, **by_name) is not result and not _is_same(
                    function(*args, **by_name), result
                ):  # the import has cached another
                    function.cache_clear()
                    break
    finally:
        inner.__code__, inner.__kwdefaults__ = code, defaults


def _is_same(cached: object, result: object) -> bool:
    return is_data(result) and cached == result


def _is_worth_copying(value: Any, depth: int = 16) -> bool:
    """Whether it is data, or an object of the program's own that holds only data."""
    kind = type(value)
    home = sys.modules.get(getattr(kind, "__module__", ""))
    if kind in (dict, Counter, OrderedDict, defaultdict):
        parts = [*value, *value.values()]
    elif issubclass(kind, tuple) or kind in (list, set, frozenset):
        parts = list(value)
    elif is_data(value) or issubclass(kind, Enum) or getattr(home, "__name__", "") in _OF_VALUES:
        return True
    elif all(map(_is_the_programs, kind.__mro__[:-1])) and not hasattr(kind, "__del__"):
        parts = [object.__getstate__(value)]
    else:
        return False
    return depth > 0 and all(_is_worth_copying(each, depth - 1) for each in parts)


def _is_the_programs(kind: type) -> bool:
    module = getattr(kind, "__module__", "")
    is_installed = "-packages/" in str(getattr(sys.modules.get(module), "__file__", ""))
    return not is_installed and module.partition(".")[0] not in sys.stdlib_module_names


def is_data(value: Any, depth: int = 16) -> bool:
    """Whether it is as JSON would hold. Each process makes its own client or model."""
    if type(value) in (list, tuple, set, frozenset, dict):
        items = value.items() if type(value) is dict else value
        return depth > 0 and all(is_data(each, depth - 1) for each in items)
    return type(value) in (str, bytes, int, float, bool, type(None)) or issubclass(type(value), PurePath)
