"""The calls that the program made before its start, whose effect no copy of its variables carries.

A library keeps its state where it likes, native code included, so the calls are read from the program's code.
One whose result is dropped was made for its effect. If it went to a library that the handler uses, each
process must make it too, or the program must say that once is enough.
"""

import inspect
import os
import re
import sys
import threading
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from dis import get_instructions
from functools import partial
from itertools import pairwise
from traceback import walk_stack
from types import BuiltinFunctionType, CodeType, FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple

from tallyhouse.errors import Invalid
from tallyhouse.worker.hooks import StartHooks
from tallyhouse.worker.isolation.pickling import CACHED, is_imported, module_of, operands
from tallyhouse.worker.isolation.reach import Reach, is_library, is_the_scripts, package_of
from tallyhouse.worker.isolation.variables import is_plain

# Most calls of Python's library and NumPy act on files or on their arguments, and `parcel` carries the usual
# settings. These are the others that keep something.
_KEEPING = re.compile(
    r"(calendar|codecs|copyreg|csv|gettext|mimetypes|shutil|sqlite3|urllib|xml)"
    r"\.(set|add_|init|install|(un)?register|pickle)"
)
# In any library, these act on a server, a file or the terminal, which all processes have in common.
_OUTWARD = re.compile(
    r"get|head|post|put|request|s?echo|p?print|write|save(fig)?|(safe_)?dump|(hf_hub_|snapshot_)?download"
)
_CALLS, _STORES = ("CALL", "CALL_KW", "CALL_FUNCTION_EX"), ("STORE_ATTR", "STORE_SUBSCR")
_COMPREHENSIONS = {"<listcomp>", "<setcomp>", "<dictcomp>", "<genexpr>"}


class Body(NamedTuple):
    code: CodeType
    space: Mapping[str, Any]
    end: int = sys.maxsize  # how far it has run
    is_hook: bool = False  # whose result is dropped


class Call(NamedTuple):
    """Or an assignment to something of a library's."""

    name: str  # as the program wrote it
    target: object
    package: str  # that it goes into. Empty for the program's own code and objects.
    is_dropped: bool
    where: str


def check(handler: object, hooks: StartHooks, reach: Reach, own: Mapping[str, ModuleType]) -> None:
    once = [body._replace(is_hook=True) for body in _bodies_of(hooks.saying(None), own)]
    made = list(_calls([*_bodies_running(own), *once], own))
    said = _calls(_bodies_of([handler, *hooks.saying(True), *hooks.saying(False)], own), own)
    settled = {id(call.target) for call in said}
    for call in made:
        if _sets_up(call, reach) and id(call.target) not in settled:
            raise Invalid(
                f"it uses {call.package}, and its processes would miss what `{call.name}` set up "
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


def modules_that_set_up(reach: Reach, own: Mapping[str, ModuleType]) -> Iterator[ModuleType]:
    """Those of the program's whose import sets up a library for the handler, which never names them."""
    for name, module in own.items():
        held = {_package(each, own) for each in vars(module).copy().values()} & reach.packages
        if name not in reach.modules and any(
            _is_foreign(each) or _KEEPING.match(f"{each}.set") for each in held
        ):
            calls = _calls(_body_of_module(module), own)
            yield from [module] if any(_sets_up(call, reach) for call in calls) else []


def _is_foreign(package: str) -> bool:
    return is_library(package) and package not in ("", "numpy")


def _sets_up(call: Call, reach: Reach) -> bool:
    function = call.name.removesuffix("(...)").rpartition(".")[2]
    if not call.is_dropped or call.package not in reach.packages or "seed" in function:  # see `randomness`
        return False
    if _OUTWARD.fullmatch(function):
        return False
    return _is_foreign(call.package) or bool(_KEEPING.match(f"{call.package}.{function}"))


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
            for call in _calls_in(body, own):
                waiting += _bodies_of([call.target], own)
                yield call


def _calls_in(body: Body, own: Mapping[str, ModuleType]) -> Iterator[Call]:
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
        elif step.opname in (*_CALLS, *_STORES) and after.offset <= body.end and start in names:
            path, where = names.pop(start), f"{body.code.co_filename}, line {start[0]}"
            name, (target, package) = ".".join(path), _resolve(path, space, own)
            if step.opname in _CALLS:
                is_dropped = after.opname == "POP_TOP" or (body.is_hook and after.opname == "RETURN_VALUE")
                yield Call(f"{name}(...)", target, package, is_dropped, where)
            elif package and not _is_carried(target, step.argval):
                name += f".{step.argval} = ..." if step.argval else "[...] = ..."
                yield Call(name, sys.intern(name), package, True, where)


def _is_carried(holder: object, attribute: str | None) -> bool:
    """Whether `variables` takes that attribute or item of a library's."""
    if not (attribute and issubclass(type(holder), ModuleType)):
        return type(holder) in (dict, list) and is_plain(holder)
    value = vars(holder).get(attribute, holder)
    return is_the_scripts(value) or (is_plain(value) and not attribute.startswith("_"))


def _resolve(path: list[str], space: Mapping[str, Any], own: Mapping[str, ModuleType]) -> tuple[object, str]:
    """An object that the program holds is copied with all that was done to it, whoever wrote its class."""
    target = space.get(path[0])
    package = _package(target, own)
    for name in path[1:]:
        is_module, target = type(target) is ModuleType, inspect.getattr_static(target, name, None)
        package = package or (_package(target, own) if is_module else "")
    return sys.intern(".".join(path)) if target is None else target, package


def _package(value: Any, own: Mapping[str, ModuleType]) -> str:
    if issubclass(type(value), ModuleType):
        module = object.__getattribute__(value, "__dict__").get("__name__")
    elif issubclass(type(value), type | FunctionType | BuiltinFunctionType):
        module = module_of(value)
    else:
        return ""
    return "" if _is_ours(module, own) else package_of(module)


def _is_ours(module: str | None, own: Mapping[str, ModuleType]) -> bool:
    return module in own or not is_imported(module) or _is_our_folder(str(module), own)


def _is_our_folder(module: str, own: Mapping[str, ModuleType]) -> bool:
    spec = sys.modules[module].__spec__
    return bool(spec and not spec.origin) and any(name.startswith(f"{module}.") for name in own)
