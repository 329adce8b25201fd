"""Set-up that no variable shows, since native code keeps it.

The usual settings are read and set again. Any other shows only in the program's code, as a call of a library's
native function whose result is dropped. Each process must make that too, or the program say that once is enough.
"""

import csv
import decimal
import inspect
import locale
import multiprocessing
import os
import socket
import sys
import tempfile
import threading
import warnings
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from dis import get_instructions
from functools import partial
from itertools import pairwise
from traceback import walk_stack
from types import BuiltinFunctionType, CodeType, FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple, cast

import numpy as np

from tallyhouse.errors import Invalid
from tallyhouse.worker.hooks import StartHooks
from tallyhouse.worker.isolation.pickling import CACHED, is_imported, module_of, operands
from tallyhouse.worker.isolation.reach import Reach, is_library, package_of

_CALLS = "CALL", "CALL_KW", "CALL_FUNCTION_EX"
_COMPREHENSIONS = {"<listcomp>", "<setcomp>", "<dictcomp>", "<genexpr>"}


class Body(NamedTuple):
    code: CodeType
    space: Mapping[str, Any]
    end: int = sys.maxsize  # how far it has run
    is_hook: bool = False  # whose result is dropped


class Call(NamedTuple):
    name: str  # as the program wrote it
    target: object
    is_dropped: bool
    where: str


def settings(reach: Reach) -> list[tuple[Any, ...]]:
    """Each as a function and its arguments."""
    found: list[tuple[Any, ...]] = [
        (_set_authkey, bytes(multiprocessing.current_process().authkey)),  # for a manager's proxies
        (_set_start_method, multiprocessing.get_start_method(allow_none=True)),
        (sys.setrecursionlimit, sys.getrecursionlimit()),
        (sys.set_int_max_str_digits, sys.get_int_max_str_digits()),
        (socket.setdefaulttimeout, socket.getdefaulttimeout()),
        (_set_warnings, [each for each in warnings.filters if each[2].__module__ == "builtins"]),
        (csv.field_size_limit, csv.field_size_limit()),
        (partial(np.seterr, **np.geterr()),),
        (partial(np.set_printoptions, **np.get_printoptions()),),
        (setattr, tempfile, "tempdir", tempfile.tempdir),
        (decimal.setcontext, decimal.getcontext()),
        (locale.setlocale, locale.LC_ALL, locale.setlocale(locale.LC_ALL)),
    ]
    if "torch" in reach.packages and (torch := sys.modules.get("torch")):
        found += [
            (torch.set_num_threads, torch.get_num_threads()),
            (torch.set_default_dtype, torch.get_default_dtype()),
            (torch.set_grad_enabled, torch.is_grad_enabled()),
            (torch.set_float32_matmul_precision, torch.get_float32_matmul_precision()),
        ]
        if mode := torch.get_deterministic_debug_mode():
            found.append((torch.set_deterministic_debug_mode, mode))
    return found


def _set_warnings(filters: list[Any]) -> None:
    warnings.resetwarnings()
    cast(list[Any], warnings.filters).extend(filters)


def _set_authkey(key: bytes) -> None:
    multiprocessing.current_process().authkey = key


def _set_start_method(method: str | None) -> None:
    multiprocessing.set_start_method(method, force=True)


def check(handler: object, hooks: StartHooks, reach: Reach, own: Mapping[str, ModuleType]) -> None:
    once = [body._replace(is_hook=True) for body in _bodies_of(hooks.saying(None), own)]
    made = list(_calls([*_bodies_running(own), *once], own))
    said = _calls(_bodies_of([handler, *hooks.saying(True), *hooks.saying(False)], own), own)
    settled = {id(call.target) for call in said} | {id(setter) for setter, *_ in settings(reach)}
    for call in made:
        if _sets_up(call, reach) and id(call.target) not in settled:
            raise Invalid(
                f"its processes would miss what `{call.name}` set up "
                f"({call.where}). Do that in a hook with @worker.on_start(per_process=True), "
                "or with per_process=False if they do not need it"
            )
    if reach.uses_hash and os.environ.get("PYTHONHASHSEED", "random") in ("", "random"):
        imports = [body for name in own.keys() & reach.modules for body in _body_of_module(own[name])]
        for call in [*made, *_calls([*imports, *_bodies_of(hooks.saying(False), own)], own)]:
            if call.target is hash:
                raise Invalid(
                    f"it uses hash(), as the program did ({call.where}), and each interpreter hashes text in "
                    "its own way. Use zlib.crc32 or hashlib, or start the worker with PYTHONHASHSEED=0"
                )


def _sets_up(call: Call, reach: Reach) -> bool:
    if not call.is_dropped or type(call.target) is not BuiltinFunctionType:
        return False
    package = package_of(module_of(call.target))
    return (
        package in reach.packages
        and is_imported(package)
        and (is_library(package) or package in ("csv", "codecs"))
    )


def _bodies_running(own: Mapping[str, ModuleType]) -> Iterator[Body]:
    """The program's code that led here, and a notebook's earlier cells."""
    frames = sys._current_frames()
    for thread in {threading.main_thread().ident, threading.get_ident()} & frames.keys():
        for frame, _ in walk_stack(frames[thread or 0]):
            if _is_ours(frame.f_globals.get("__name__"), own):
                yield Body(frame.f_code, {**frame.f_globals, **frame.f_locals}, frame.f_lasti)
    script = vars(sys.modules["__main__"])
    for number, cell in enumerate(script.get("_ih", [])[:-1]):
        with suppress(SyntaxError):
            yield Body(compile(cell, f"cell {number}", "exec"), script)


def _body_of_module(module: ModuleType) -> Iterator[Body]:
    with suppress(OSError, SyntaxError), open(str(module.__file__), "rb") as file:  # it may have been edited
        yield Body(compile(file.read(), file.name, "exec", dont_inherit=True), vars(module))


def _bodies_of(functions: Iterable[Any], own: Mapping[str, ModuleType]) -> Iterator[Body]:
    for each in functions:
        kind = type(each)
        if kind in (MethodType, staticmethod, classmethod, partial):
            yield from _bodies_of([each.func if kind is partial else each.__func__], own)
        elif issubclass(kind, type):
            yield from _bodies_of([inspect.getattr_static(each, "__init__")], own)
        elif kind in (FunctionType, CACHED):
            yield from _bodies_of([vars(each).get("__wrapped__")], own)
        if kind is FunctionType and _is_ours(each.__globals__.get("__name__"), own):
            yield Body(each.__code__, each.__globals__)


def _calls(bodies: Iterable[Body], own: Mapping[str, ModuleType]) -> Iterator[Call]:
    """Theirs, and those of the program's functions that they call."""
    waiting, seen = list(bodies), set()
    while waiting:
        code, space, end, _ = body = waiting.pop()
        if (code, code.co_filename, end) not in seen:
            seen.add((code, code.co_filename, end))
            inner = (each for each in code.co_consts if isinstance(each, CodeType))
            waiting += [Body(each, space) for each in inner if each.co_name in _COMPREHENSIONS]
            for call in _calls_in(body):
                waiting += _bodies_of([call.target], own)
                yield call


def _calls_in(body: Body) -> Iterator[Call]:
    """Those of a dotted name. Such a call begins at the same line and column as the name."""
    names: dict[object, list[str]] = {}
    imported = {name: sys.modules.get(name) for name in operands(body.code, "IMPORT_NAME")}
    space = {"hash": hash, **imported, **body.space}
    for step, after in pairwise(get_instructions(body.code)):
        if step.offset >= body.end or not step.positions:
            return
        start = step.positions.lineno, step.positions.col_offset
        if step.opname in ("LOAD_ATTR", "LOAD_METHOD"):
            names.get(start, []).append(step.argval)
        elif step.opname.startswith(("LOAD_NAME", "LOAD_GLOBAL", "LOAD_FAST", "LOAD_DEREF")):
            names[start] = [str(step.argval)]
        elif step.opname in _CALLS and after.offset <= body.end and start in names:
            path, where = names.pop(start), f"{body.code.co_filename}, line {start[0]}"
            target = space.get(path[0])
            for name in path[1:]:
                target = inspect.getattr_static(target, name, None)
            is_dropped = after.opname == "POP_TOP" or (body.is_hook and after.opname == "RETURN_VALUE")
            yield Call(f"{'.'.join(path)}(...)", target, is_dropped, where)


def _is_ours(module: str | None, own: Mapping[str, ModuleType]) -> bool:
    return module in own or not is_imported(module)
