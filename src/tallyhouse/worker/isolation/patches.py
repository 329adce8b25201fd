"""The program's own functions that it has put into Python's library or NumPy, which no rehearsal compares."""

import sys
from collections.abc import Iterator, Mapping
from functools import partial
from types import FunctionType, MethodType, ModuleType
from typing import Any

from tallyhouse.worker.isolation import pickling
from tallyhouse.worker.isolation.pickling import is_imported, module_of
from tallyhouse.worker.isolation.reach import unwrapped
from tallyhouse.worker.isolation.renewal import Unsendable

_PACKAGES = {*sys.stdlib_module_names, "numpy"}


def is_searched(module: str) -> bool:
    return module.partition(".")[0] in _PACKAGES


def find(own: Mapping[str, ModuleType]) -> tuple[list[tuple[Any, ...]], dict[str, Unsendable]]:
    """Each as a function and its arguments. And why others cannot be sent, by their names."""
    spaces = {id(vars(each)) for each in (sys.modules["__main__"], *own.values()) if type(each) is ModuleType}
    found, unsent = [], {}
    for path, holder in _holders():
        for name, value in dict(vars(holder)).items():
            if _is_the_programs(value, spaces) and not name.endswith(
                "hook"
            ):  # as `sys.excepthook` is the worker's
                try:
                    pickling.dump(patch := (setattr, holder, name, value))
                    found.append(patch)
                except Unsendable as error:
                    unsent[f"{path}.{name}"] = error
    return found, unsent


def _holders() -> Iterator[tuple[str, object]]:
    for name, module in sys.modules.copy().items():
        if is_searched(name) and type(module) is ModuleType and is_imported(name):
            yield name, module
            for key, each in vars(module).copy().items():
                if issubclass(type(each), type) and module_of(each) == name:
                    yield f"{name}.{key}", each


def _is_the_programs(value: Any, spaces: set[int]) -> bool:
    value = unwrapped(value)
    kind = type(value)
    if kind is partial or kind is MethodType:
        return _is_the_programs(value.func if kind is partial else value.__func__, spaces)
    if kind is FunctionType:
        return id(value.__globals__) in spaces
    return kind.__name__.endswith("Mock") and module_of(kind) == "unittest.mock"
