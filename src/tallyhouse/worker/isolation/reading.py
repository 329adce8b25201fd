"""Reads the program's code, for what it does that leaves no trace which a copy would carry."""

import sys
import threading
from collections.abc import Iterator, Mapping
from contextlib import suppress
from dis import get_instructions
from traceback import walk_stack
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

from tallyhouse.worker.isolation.pickling import codes_in, is_imported, module_of
from tallyhouse.worker.isolation.reach import Reach

NAME = "NAME"  # in place of an operation
_LOADS = "LOAD_NAME", "LOAD_GLOBAL", "LOAD_FAST", "LOAD_DEREF"


class Term(NamedTuple):
    """An instruction, or all those that load a dotted name. Its value is then a list of the parts."""

    operation: str
    value: Any
    start: object = None  # the line and column of its expression


class Body(NamedTuple):
    code: CodeType
    space: Mapping[str, Any]
    end: int = sys.maxsize  # how far it has run
    is_hook: bool = False  # whose result is dropped

    def terms(self) -> list[Term]:
        found: list[Term] = []
        for step in get_instructions(self.code):
            start = step.positions and (step.positions.lineno, step.positions.col_offset)
            if step.opname in ("LOAD_ATTR", "LOAD_METHOD") and found[-1].operation == NAME:
                found[-1].value.append(step.argval)
            elif step.opname.startswith(_LOADS) and step.opname != "LOAD_FAST_AND_CLEAR":
                name = step.argval[-1] if type(step.argval) is tuple else step.argval
                found.append(Term(NAME, [name], start))
            elif step.opname not in ("PUSH_NULL", "PRECALL", "EXTENDED_ARG", "KW_NAMES"):
                found.append(
                    Term(step.opname, step.argrepr if step.opname == "BINARY_OP" else step.argval, start)
                )
        return found

    def find(self, first: str, *rest: str) -> Any:
        """What a name stands for, through modules and classes, or None. A local may be an imported module."""
        code, found = self.code, self.space.get(first)
        if first in (*code.co_varnames, *code.co_cellvars, *code.co_freevars):
            found = sys.modules.get(first) if first in code.co_names else None
        for name in rest:
            found = (
                vars(found).get(name) if type(found) is ModuleType or issubclass(type(found), type) else None
            )
        return found


class Reading:
    """The program's code, parted into what the handler reaches and the rest, which may be set-up."""

    def __init__(self, reach: Reach, own: Mapping[str, ModuleType]) -> None:
        functions = (each for each in reach.objects.values() if type(each) is FunctionType)
        self.of_handler = [
            Body(code, each.__globals__)
            for each in functions
            if is_ours(each.__globals__.get("__name__"), own)
            for code in codes_in(each.__code__)
        ]
        reached = {body.code for body in self.of_handler}
        outer = list(bodies_running(own))
        spaces = {id(body.space): body.space for body in (*outer, *self.of_handler)}
        for module in _imported_into([vars(sys.modules["__main__"]), *spaces.values()], own):
            outer += body_of_module(module)
        bodies = [Body(code, body.space) for body in outer for code in codes_in(body.code)]
        self.of_setup = [body for body in bodies if body.code not in reached]
        self.texts = {each for body in bodies for each in _texts_in(body.code.co_consts)}
        self.names = self.texts.union(*(body.code.co_names for body in bodies))


def _imported_into(spaces: list[Mapping[str, Any]], own: Mapping[str, ModuleType]) -> Iterator[ModuleType]:
    """The program's modules of which these hold anything, directly or through others."""
    unseen = dict(own)
    for space in spaces:
        for each in list(space.values()):
            kind = type(each)
            home = module_of(each if issubclass(kind, type | FunctionType) else kind)
            if module := unseen.pop(vars(each).get("__name__", "") if kind is ModuleType else home, None):
                spaces.append(vars(module))
                yield module


def _texts_in(constant: object) -> Iterator[str]:
    if isinstance(constant, str):
        yield constant
    elif isinstance(constant, tuple | frozenset):
        for each in constant:
            yield from _texts_in(each)


def bodies_running(own: Mapping[str, ModuleType]) -> Iterator[Body]:
    """The program's code that led here, and a notebook's earlier cells."""
    frames = sys._current_frames()
    for thread in {threading.main_thread().ident, threading.get_ident()} & frames.keys():
        for frame, _ in walk_stack(frames[thread or 0]):
            if is_ours(frame.f_globals.get("__name__"), own):
                yield Body(frame.f_code, {**frame.f_globals, **frame.f_locals}, frame.f_lasti)
    script = vars(sys.modules["__main__"])
    for number, cell in enumerate(script.get("_ih", [])[:-1]):
        with suppress(SyntaxError):
            yield Body(compile(cell, f"cell {number}", "exec"), script)


def body_of_module(module: ModuleType) -> Iterator[Body]:
    with suppress(OSError, SyntaxError), open(str(module.__file__), "rb") as file:  # it may have been edited
        yield Body(compile(file.read(), file.name, "exec", dont_inherit=True), vars(module))


def is_ours(module: str | None, own: Mapping[str, ModuleType]) -> bool:
    return module in own or not is_imported(module) or any(name.startswith(f"{module}.") for name in own)
