"""Set-up that no copy of a library's variables carries, since it lies in native code or in a thread.

Beyond the usual `settings`, it shows only in the program's code, as a call whose
result is dropped. Each process must make that call too, or the program must say that once is enough.
"""

import inspect
import re
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from dis import get_instructions
from functools import partial
from importlib.machinery import EXTENSION_SUFFIXES
from itertools import pairwise
from types import BuiltinFunctionType, CodeType, FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple

from tallyhouse.errors import Invalid
from tallyhouse.worker.hooks import StartHooks
from tallyhouse.worker.isolation.pickling import CACHED, dump, module_of, operands
from tallyhouse.worker.isolation.reach import PLAIN, Reach, home_of, is_library, package_of
from tallyhouse.worker.isolation.reading import Body, Reading, bodies_running, body_of_module, is_ours
from tallyhouse.worker.isolation.sets import has_fixed_hashes
from tallyhouse.worker.isolation.settings import of_interpreter, of_libraries

_KEEPING = {"codecs", "csv"}  # of Python's library, with registries in native code
_KNOWN = {"dotenv", "numpy"}  # whose set-up is in the environment, or among the `settings`
_SETS = re.compile("register|enable|disable|init|config")  # whose result, if None, is as good as dropped
_CALLS = "CALL", "CALL_KW", "CALL_FUNCTION_EX"
_COMPREHENSIONS = {"<listcomp>", "<setcomp>", "<dictcomp>", "<genexpr>"}


class Call(NamedTuple):
    name: str  # as the program wrote it
    target: object
    package: str  # that it goes into
    is_dropped: bool
    where: str


def check(
    handler: object,
    hooks: StartHooks,
    reach: Reach,
    own: Mapping[str, ModuleType],
    copied: set[str],
    uncopied: Mapping[str, str],
) -> list[str]:
    """Given the libraries with changes that are `copied`, and that are not. Returns what is only doubtful."""
    made = _made_once(hooks, own)
    said = _calls(_bodies_of([handler, *hooks.saying(True), *hooks.saying(False)], own), own)
    settled = {id(call.target) for call in said if call.target is not None} | {
        id(each[0]) for each in (*of_interpreter(), *of_libraries(reach))
    }
    doubts = [what for library, what in uncopied.items() if library in reach.packages]
    for call in made:
        is_foreign = (
            is_library(call.package) and not is_ours(call.package, own) and call.package not in _KNOWN
        )
        if not call.is_dropped or id(call.target) in settled or not (is_foreign or call.package in _KEEPING):
            continue
        what = "native state" if _is_native(call.target) else uncopied.get(call.package)
        if what and call.package in reach.packages:
            raise Invalid(
                f"its processes would miss what `{call.name}` set up ({call.where}), since no copy can be "
                f"made of {what}. Do that in a hook with @worker.on_start(per_process=True), or with "
                "per_process=False if they do not need it"
            )
        if call.package not in copied or (call.package in reach.packages and _has_native_code(call.package)):
            doubts.append(f"`{call.name}` ({call.where})")
    if reach.uses_hash and not has_fixed_hashes():
        imports = [body for name in own.keys() & reach.modules for body in body_of_module(own[name])]
        for call in [*made, *_calls([*imports, *_bodies_of(hooks.saying(False), own)], own)]:
            if call.target is hash:
                raise Invalid(
                    f"it uses hash(), as the program did ({call.where}), and each interpreter hashes text in "
                    "its own way. Use zlib.crc32 or hashlib, or start the worker with PYTHONHASHSEED=0"
                )
    return doubts


def readable(
    hooks: StartHooks, reading: Reading, reach: Reach, own: Mapping[str, ModuleType]
) -> Iterator[tuple[Any, ...]]:
    """What a library's `set_x` has set, if `get_x` or `x` tells. Each as a function and its arguments.

    It is enough that the program names the function, however it may call that.
    """
    setters = [call.target for call in _made_once(hooks, own) if call.package]
    for library in filter(is_library, {*reach.packages, *reach.modules} & sys.modules.keys()):
        space = getattr(sys.modules[library], "__dict__", {})
        setters += [space[name] for name in reading.names.intersection(space) if name.startswith("set")]
    for setter in {id(each): each for each in setters}.values():
        module, name = module_of(setter), str(getattr(setter, "__name__", ""))
        if (
            name.startswith("set")
            and home_of(setter) in reach.packages
            and is_library(module)
            and module not in own
        ):
            setting = name.removeprefix("set")
            for getter in f"get{setting}", setting.lstrip("_"):
                with suppress(Exception):  # there is none, or it wants arguments
                    if type(value := (get := getattr(sys.modules[module], getter))()) in PLAIN:
                        dump(found := (_set_unless_same, setter, get, value))
                        yield found


def _set_unless_same(put: Callable[[object], object], get: Callable[[], object], value: object) -> None:
    if get() != value:
        put(value)


def _made_once(hooks: StartHooks, own: Mapping[str, ModuleType]) -> list[Call]:
    once = [body._replace(is_hook=True) for body in _bodies_of(hooks.saying(None), own)]
    return list(_calls([*bodies_running(own), *once], own))


def _is_native(function: Any) -> bool:
    """Or a thin wrapper, which calls a native function of its own package for the effect."""
    if type(function) is not FunctionType:
        return (
            type(function).__name__.endswith("function_or_method")
            and package_of(module_of(function)) != "numpy"
        )
    calls = _calls_in(Body(function.__code__, function.__globals__))
    return any(
        call.is_dropped
        and type(call.target) is BuiltinFunctionType
        and call.package == package_of(module_of(function))
        for call in calls
    )


def _has_native_code(package: str) -> bool:
    modules = (each for name, each in sys.modules.copy().items() if package_of(name) == package)
    files = (inspect.getattr_static(each, "__file__", None) for each in modules)
    return any(str(file).endswith(tuple(EXTENSION_SUFFIXES)) for file in files)


def _bodies_of(functions: Iterable[Any], own: Mapping[str, ModuleType]) -> Iterator[Body]:
    for each in functions:
        kind = type(each)
        if kind in (MethodType, staticmethod, classmethod, partial):
            yield from _bodies_of([each.func if kind is partial else each.__func__], own)
        elif issubclass(kind, type):
            yield from _bodies_of([inspect.getattr_static(each, "__init__")], own)
        elif kind in (FunctionType, CACHED):
            yield from _bodies_of([vars(each).get("__wrapped__")], own)
        if kind is FunctionType and is_ours(each.__globals__.get("__name__"), own):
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
            target = home = space.get(path[0])
            is_named = issubclass(
                type(home), ModuleType | type | FunctionType | BuiltinFunctionType
            )  # or it is copied
            for name in path[1:]:
                is_module, target = (
                    issubclass(type(target), ModuleType),
                    inspect.getattr_static(target, name, None),
                )
                home = target if is_module and target is not None else home
            is_dropped = after.opname == "POP_TOP" or (body.is_hook and after.opname == "RETURN_VALUE")
            is_dropped |= (
                after.opname.startswith("STORE_")
                and space.get(str(after.argval), 0) is None
                and _SETS.match(path[-1]) is not None
            )
            yield Call(f"{'.'.join(path)}(...)", target, home_of(home) if is_named else "", is_dropped, where)
