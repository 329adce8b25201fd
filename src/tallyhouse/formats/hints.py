"""Finds the structs that a type can hold."""

from functools import cache
from typing import Any, TypeVar, get_args, get_origin

from msgspec import Raw, Struct
from msgspec.structs import FieldInfo, fields


def is_struct(hint: Any) -> bool:
    return isinstance(hint, type) and issubclass(hint, Struct)


def is_open(hint: Any) -> bool:
    """Whether a value of any type may stand there."""
    return hint is Any or hint is Raw or isinstance(hint, TypeVar)


@cache
def fields_of(kind: type[Struct]) -> tuple[FieldInfo, ...]:
    return fields(kind)


def types_in(hint: Any) -> set[Any]:
    """The structs and the open types, at any depth."""
    found: set[Any] = set()
    waiting = [hint]
    while waiting:
        hint = waiting.pop()
        if get_origin(hint):
            waiting += (get_origin(hint), *get_args(hint))
        elif (is_struct(hint) or is_open(hint)) and hint not in found:
            found.add(hint)
            waiting += (field.type for field in fields_of(hint)) if is_struct(hint) else ()
    return found
