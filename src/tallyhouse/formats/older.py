"""Writes a value as an earlier release would, by leaving out what is marked as newer.

class Job(Struct, array_like=True):
    ...
    trimmed: Annotated[int, Since(11)] = 0

@Since(11)
class Trim(Call): ...
"""

from dataclasses import dataclass
from functools import cache
from typing import Any, NamedTuple, TypeVar

from msgspec import NODEFAULT, UNSET, Struct
from msgspec.structs import FieldInfo, astuple

from tallyhouse.errors import Invalid
from tallyhouse.formats.hints import fields_of, is_open, types_in
from tallyhouse.formats.numbers import NEWEST

T = TypeVar("T")
_PLAIN = frozenset([bytes, str, int, float, bool, type(None)])
_marked: dict[Any, int] = {}


@dataclass(frozen=True)
class Since:
    """Marks a field, which must have a default, or a whole struct with the number that it came in."""

    number: int

    def __call__(self, kind: type[T]) -> type[T]:
        _marked[kind] = self.number
        return kind


@dataclass(frozen=True)
class KeysOf:
    """Marks a field that is a dict of some of this struct's fields."""

    kind: type[Struct]


def since(marked: type | FieldInfo) -> int:
    """The number that a struct or a field came in, or 0 if it has no mark."""
    if isinstance(marked, FieldInfo):
        return max((mark.number for mark in _marks(marked, Since)), default=0)
    return _marked.get(marked, 0)


def marked_places(kind: type[Struct]) -> list[int]:
    """Where each number's new fields begin, the earliest first."""
    numbers = list(map(since, fields_of(kind)))
    return sorted(numbers.index(number) for number in set(numbers) if number)


def as_of(value: Any, number: int, may_drop: bool = False) -> Any:
    """What to encode for a reader of that number. Invalid if that would lose something.

    With `may_drop`, a newer field is left out even if it has been set.
    """
    if number >= NEWEST or type(value) in _PLAIN:
        return value
    if isinstance(value, Struct):
        return _struct_as_of(value, number, may_drop)
    if isinstance(value, dict):
        return {key: as_of(each, number, may_drop) for key, each in value.items()}
    if isinstance(value, list | tuple | set | frozenset):
        return [as_of(each, number, may_drop) for each in value]
    return value


class _Plan(NamedTuple):
    """Each field is given by its place in the struct."""

    kept: dict[int, str]  # with its encoded name
    newer: list[tuple[int, str, Any]]  # with its name and default
    deeper: list[int]  # kept fields that may hold something newer
    newer_keys: list[tuple[int, str]]


def _struct_as_of(value: Struct, number: int, may_drop: bool) -> Any:
    plan = _plan(type(value), number)
    if not (plan.newer or plan.deeper):
        return value
    values = list(astuple(value))
    for place, name, default in plan.newer:
        if not may_drop and values[place] != default:
            raise _too_new(name)
    for place, key in plan.newer_keys:
        if key in values[place]:
            raise _too_new(key)
    for place in plan.deeper:
        values[place] = as_of(values[place], number, may_drop)
    config = value.__struct_config__
    if config.array_like:
        return [config.tag] * (config.tag is not None) + values[: len(plan.kept)]
    named = {name: values[place] for place, name in plan.kept.items() if values[place] is not UNSET}
    return named if config.tag is None else {config.tag_field: config.tag, **named}


@cache
def _plan(kind: type[Struct], number: int) -> _Plan:
    if since(kind) > number:
        raise _too_new(kind.__name__)
    plan = _Plan({}, [], [], [])
    for place, field in enumerate(fields_of(kind)):
        if since(field) > number:
            assert not field.required, f"{kind.__name__}.{field.name} needs a default"
            default = field.default_factory() if field.default is NODEFAULT else field.default
            plan.newer.append((place, field.name, default))
            continue
        assert not (plan.newer and kind.__struct_config__.array_like), f"{field.name} follows a newer field"
        plan.kept[place] = field.encode_name
        if any(is_open(each) or _has_newer(each, number) for each in types_in(field.type)):
            plan.deeper.append(place)
        for mark in _marks(field, KeysOf):
            plan.newer_keys.extend((place, key.name) for key in fields_of(mark.kind) if since(key) > number)
    return plan


def _has_newer(kind: type[Struct], number: int) -> bool:
    return since(kind) > number or any(since(field) > number for field in fields_of(kind))


def _marks(field: FieldInfo, kind: type[T]) -> list[T]:
    return [mark for mark in getattr(field.type, "__metadata__", ()) if isinstance(mark, kind)]


def _too_new(name: str) -> Invalid:
    return Invalid(
        f"`{name}` needs a newer format than the cluster has in force; "
        "upgrade every node, and then run `tallyhouse upgrade finalize`"
    )
