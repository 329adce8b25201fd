"""What the program assigns in Python's library or NumPy, or gives a library's function as its defaults.

No rehearsal compares those, and the value may be anyone's, so only the program's code shows them.
"""

import inspect
import sys
from collections.abc import Iterator
from contextlib import suppress
from dis import opmap
from functools import reduce
from types import FunctionType, ModuleType
from typing import Any

from tallyhouse.worker.isolation.reach import Reach, home_of
from tallyhouse.worker.isolation.reading import NAME, Body, Reading, Term

Patch = tuple[Any, ...]  # a function and its arguments, of which the last is the program's

PACKAGES = {*sys.stdlib_module_names, "numpy"}
_THE_PROCESSES = {"asyncio", "logging", "multiprocessing", "sys", "threading", "warnings"}
_DEFAULTS = "__defaults__", "__kwdefaults__"
_ASSIGNING = {opmap["STORE_ATTR"], opmap["DELETE_ATTR"]}
_BY_TEXT = {"setattr", "delattr", "patch"}


def find(reading: Reading, reach: Reach) -> Iterator[tuple[str, Patch]]:
    """Each with the value that it has now, so it does not matter whether the assignment has run."""
    for root, *steps, name in (each for body in reading.of_setup for each in _targets(body)):
        is_default = name in _DEFAULTS and home_of(root) in reach.packages and _is_named(root)
        if not (is_default or _is_pythons(root)) or name == "environ":  # which is among the `settings`
            continue
        with suppress(AttributeError):  # the code has not run, and could not
            path = ".".join([root.__name__, *steps, name])
            holder = reduce(inspect.getattr_static, steps, root)
            if name in _DEFAULTS or name in holder.__dict__:
                value = getattr(holder, name) if name in _DEFAULTS else holder.__dict__[name]
                yield path, (_assign, *_shortest(root, steps), name, value)
            else:
                yield path, (_delete, *_shortest(root, steps), name)


def _targets(body: Body) -> Iterator[list[Any]]:
    """Each as an object, and the names that lead from it."""
    names = {*body.code.co_names}
    is_by_text = not names.isdisjoint(_BY_TEXT)
    may_assign = not _ASSIGNING.isdisjoint(body.code.co_code[::2]) and any(
        name in _DEFAULTS or _is_pythons(body.find(name)) for name in names
    )
    if not (is_by_text or may_assign):
        return
    terms = body.terms()
    for before, term, after in zip(terms, terms[1:], terms[2:], strict=False):
        is_text = is_by_text and after.operation == "LOAD_CONST" and type(after.value) is str
        if term.operation != NAME:
            continue
        if is_text and _sets_by_text(term) and "." in after.value:
            module, *path = after.value.split(".")
            yield [sys.modules.get(module), *path]
        elif after.operation in ("STORE_ATTR", "DELETE_ATTR") or (is_text and _sets_by_text(before)):
            yield [body.find(term.value[0]), *term.value[1:], after.value]


def _sets_by_text(term: Term) -> bool:
    return term.operation == NAME and not _BY_TEXT.isdisjoint(term.value)


def _is_named(root: object) -> bool:
    return issubclass(type(root), ModuleType | type | FunctionType)


def _is_pythons(root: object) -> bool:
    return _is_named(root) and home_of(root) in PACKAGES and home_of(root) not in _THE_PROCESSES


def _shortest(root: object, steps: list[str]) -> tuple[object, list[str]]:
    """From the last module on the way, which its package may not import."""
    while steps and type(inner := inspect.getattr_static(root, steps[0])) is ModuleType:
        root, steps = inner, steps[1:]
    return root, steps


def _assign(root: object, steps: list[str], name: str, value: object) -> None:
    holder = reduce(inspect.getattr_static, steps, root)
    if vars(holder).get(name, ...) is not value:
        setattr(holder, name, value)


def _delete(root: object, steps: list[str], name: str) -> None:
    if name in vars(holder := reduce(inspect.getattr_static, steps, root)):
        delattr(holder, name)
