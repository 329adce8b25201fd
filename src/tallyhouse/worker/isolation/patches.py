"""What the program has put into Python's library or NumPy, which no rehearsal compares."""

import builtins
import keyword
import sys
from abc import ABCMeta
from collections.abc import Iterator, Mapping
from functools import partial, partialmethod
from importlib.machinery import PathFinder
from types import FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

from tallyhouse.worker.isolation import assignments, pickling
from tallyhouse.worker.isolation.anatomy import registered_with
from tallyhouse.worker.isolation.assignments import Patch
from tallyhouse.worker.isolation.caches import is_data
from tallyhouse.worker.isolation.pickling import is_imported, module_of
from tallyhouse.worker.isolation.reach import Reach, unwrapped
from tallyhouse.worker.isolation.reading import Reading
from tallyhouse.worker.isolation.renewal import Unsendable

_IMPORTING = (
    "exec",
    "eval",
    "import_module",
    "__import__",
    "modules",
    "runpy",
    "pickle",
    "joblib",
)  # any module


def is_searched(module: str) -> bool:
    return module.partition(".")[0] in assignments.PACKAGES


def find(
    own: Mapping[str, ModuleType], reach: Reach, reading: Reading
) -> tuple[list[Patch], dict[str, Unsendable]]:
    """And why others cannot be sent, by their names."""
    found, unsent = [], {}
    for path, patch in _patches(own, reach, reading):
        try:
            pickling.dump(patch)
            found.append(patch)
        except Unsendable as error:
            unsent[path] = error
    return found, unsent


def _patches(own: Mapping[str, ModuleType], reach: Reach, reading: Reading) -> Iterator[tuple[str, Patch]]:
    homes = {sys.modules["__main__"].__name__, *own}
    for path, holder in _holders():
        for name, value in dict(vars(holder)).items():
            is_added = holder is builtins and name in reach.names and _is_no_builtin(name, value)
            is_added |= (
                type(value) in (partial, partialmethod) and getattr(value.func, "__name__", "") == name
            )
            # One such as `sys.excepthook` is for the worker alone.
            if (is_added or _is_the_programs(value, homes)) and not name.endswith(("hook", "last_type")):
                yield f"{path}.{name}", (setattr, holder, name, value)
        for each in registered_with(holder):
            if module_of(each) in homes and id(each) in reach.objects:
                yield f"{path}.register", (ABCMeta.register, holder, each)
    yield from assignments.find(reading, reach)
    for name, module in sys.modules.copy().items():
        is_wanted = not reach.names.isdisjoint([name, name.partition(".")[0], *_IMPORTING])
        if (
            is_wanted
            and name not in (*homes, "__main__", "__mp_main__")
            and _is_put_in(name, module, homes, reading)
        ):
            yield f"sys.modules.{name}", (_put_module, name, module)
    for place, finder in enumerate(sys.meta_path):
        if module_of(finder) == sys.modules["__main__"].__name__:
            yield "sys.meta_path", (_put_finder, PathFinder not in sys.meta_path[:place], finder)


def _is_put_in(name: str, module: Any, homes: set[str], reading: Reading) -> bool:
    """Whether the program put it in `sys.modules`, and no import. Libraries make stubs and aliases too."""
    if module is None or _is_the_programs(module, homes) or module_of(type(module)) in homes:
        return True
    if pickling.is_stub(module):
        is_named = not reading.texts.isdisjoint([name, name.partition(".")[0]])
        return is_named or any(_is_the_programs(each, homes) for each in vars(module).values())
    is_alias = type(module) is ModuleType and vars(module).get("__name__") != name
    return name in reading.texts and (is_alias or type(module) is SimpleNamespace)


def _put_finder(is_first: bool, finder: Any) -> None:
    sys.meta_path.insert(0 if is_first else len(sys.meta_path), finder)


def _put_module(name: str, module: ModuleType) -> None:
    sys.modules[name] = module


def _is_no_builtin(name: str, value: object) -> bool:
    """A shell's helpers and its last result are left out."""
    if name == "_":
        return module_of(value) == "gettext"
    is_setting = is_data(value) or type(value) is partial
    return is_setting and not name.startswith("__") and not keyword.iskeyword(name)


def _holders() -> Iterator[tuple[str, object]]:
    for name, module in sys.modules.copy().items():
        if is_searched(name) and type(module) is ModuleType and is_imported(name):
            yield name, module
            for key, each in vars(module).copy().items():
                if issubclass(type(each), type) and module_of(each) == name:
                    yield f"{name}.{key}", each


def _is_the_programs(value: Any, homes: set[str]) -> bool:
    value = unwrapped(value)
    kind = type(value)
    if kind is partial or kind is MethodType:
        return _is_the_programs(value.func if kind is partial else value.__func__, homes)
    if kind is FunctionType:  # `autospec` makes one for its mock
        return value.__globals__.get("__name__") in homes or _is_the_programs(vars(value).get("mock"), homes)
    if issubclass(kind, type):
        return module_of(value) in homes
    return kind.__name__.endswith("Mock") and module_of(kind) == "unittest.mock"
