"""Describes what modules store or send, a fact to a line, in words that no version of Python changes."""

import enum
import importlib
import inspect
import math
import pkgutil
import re
import struct
import types
import typing

import msgspec
import numpy as np

from tallyhouse import limits
from tallyhouse.formats.older import KeysOf, Since, since


def modules(*names, without=()):
    """A package stands for all of its modules."""
    found = []
    for name in names:
        module = importlib.import_module(f"tallyhouse.{name}")
        inside = [f"{name}.{each.name}" for each in pkgutil.iter_modules(getattr(module, "__path__", []))]
        found += modules(*inside) or [module]
    return [module for module in found if module.__name__.removeprefix("tallyhouse.") not in without]


class _Described(dict):
    """The lines of each struct and enum so far."""

    number = math.inf


def schemas(sources, number=math.inf):
    """Each struct that they define, all that those hold, and the modules' packed layouts.

    What is marked as newer than `number` is left out.
    """
    described, lines = _Described(), set()
    described.number = number
    for module in sources:
        for name, value in vars(module).items():
            if _has_fields(value) and value.__module__ == module.__name__ and since(value) <= number:
                _name_of(value, described)
            elif isinstance(value, np.dtype | struct.Struct):
                lines.add(f"{name} packs {value.descr if isinstance(value, np.dtype) else value.format}")
    return sorted(lines.union(*described.values()))


def constants(sources):
    """Their numbers, and the limits that they name. A replay depends on these in cases that no log shows."""
    named = {name for module in sources for name in re.findall(r"\blimits\.([A-Z_]+)", _source(module))}
    values = {name: getattr(limits, name) for name in named}
    for module in sources:
        values |= {name: value for name, value in vars(module).items() if name.isupper()}
    return sorted(f"{name} = {value}" for name, value in values.items() if type(value) in (int, float))


def _source(module):
    return inspect.getsource(module) if module.__file__.endswith(".py") else ""


def _has_fields(kind):
    return inspect.isclass(kind) and any(hasattr(kind, each) for each in ("__struct_fields__", "_fields"))


def _name_of(kind, described):
    """Adds the lines of any struct or enum in it to `described`."""
    origin, arguments = typing.get_origin(kind), typing.get_args(kind)
    if origin is typing.Literal:
        return " | ".join(sorted(map(repr, arguments)))
    if origin in (typing.Union, types.UnionType):
        known = (each for each in arguments if since(each) <= described.number)
        return " | ".join(sorted(_name_of(each, described) for each in known))
    if origin is typing.Annotated:
        arguments = [each for each in arguments if not isinstance(each, Since | KeysOf)]
        if len(arguments) == 1:
            return _name_of(arguments[0], described)
    if origin:
        return f"{_name_of(origin, described)}[{', '.join(_name_of(each, described) for each in arguments)}]"
    if (_has_fields(kind) or isinstance(kind, enum.EnumMeta)) and kind not in described:
        described[kind] = []  # it may hold itself
        described[kind] = list(_lines_of(kind, described))
    return getattr(kind, "__name__", repr(kind))


def _lines_of(kind, described):
    if isinstance(kind, enum.EnumMeta):
        yield from (f"{kind.__name__}.{member.name} = {member.value!r}" for member in kind)
        return
    config = getattr(kind, "__struct_config__", None)
    is_array = config is None or config.array_like
    tag = f", tagged {config.tag!r}" if config and config.tag is not None else ""
    yield f"{kind.__name__} is {'an array' if is_array else 'a map'}{tag}"
    for place, (name, hint, default) in enumerate(_fields_of(kind, described.number)):
        label = f"[{place:02}] {name}" if is_array else f".{name}"
        has_default = default is not msgspec.NODEFAULT
        default = bytes(default) if isinstance(default, memoryview) else default
        yield f"{kind.__name__}{label}: {_name_of(hint, described)}" + has_default * f" = {default!r}"


def _fields_of(kind, number):
    if issubclass(kind, msgspec.Struct):
        for field in (each for each in msgspec.structs.fields(kind) if since(each) <= number):
            has_factory = field.default_factory is not msgspec.NODEFAULT
            yield field.encode_name, field.type, field.default_factory() if has_factory else field.default
    else:
        for name, hint in typing.get_type_hints(kind).items():
            yield name, hint, kind._field_defaults.get(name, msgspec.NODEFAULT)
