"""What a pydantic model or dataclass sends: its own dump, asked for once and with no arguments.

A dump hides two losses, which are refused here. An `Iterable` that has been read looks like an empty one,
and a part whose class extends the declared one looks like the declared one. So is one leak: pydantic never
asks a part for its own `model_dump`, and shows what that would hide.
"""

import contextlib
import dataclasses
import functools
import gc
import inspect
import threading
import typing
from collections import Counter, deque
from collections.abc import Iterator, Set
from typing import Any

_LEAVES = frozenset({type(None), bool, int, float, str, bytes})
_PYDANTIC = "pydantic_core._pydantic_core"
_ITERATOR_MODULES = "builtins", "itertools", _PYDANTIC  # a file or the like is no field's data
_DUMPING_DECORATORS = "computed_fields", "field_serializers", "model_serializers"
_SEQUENCE_ITERATORS: tuple[type, ...] = type(iter([])), type(iter(()))


class _Kept(threading.local, Iterator[Any]):
    """Stands in a model for an iterator that was read here. It starts again at its end, in each thread."""

    def __init__(self, items: list[Any]) -> None:
        self.items = items
        self.rest = iter(items)

    def __next__(self) -> Any:
        for item in self.rest:
            return item
        self.rest = iter(self.items)
        raise StopIteration


_keeping = threading.RLock()  # threads may share a model


def has_dump(kind: type) -> bool:
    is_pydantic_dataclass = dataclasses.is_dataclass(kind) and hasattr(kind, "__pydantic_serializer__")
    return hasattr(kind, "model_dump") or is_pydantic_dataclass


def dump(model: Any) -> Any:
    """Or TypeError."""
    with _keeping:
        has_iterators = _keep_iterators(model, set())
    dumped = _own_dump(model)
    unshown = list(_unshown_iterators(model, set()))
    if has_iterators or unshown:
        dumped = _with_lists(dumped)
    if not all(_is_unread(each, is_wrapped=True) for each in unshown):
        raise TypeError(
            "cannot encode a model with an excluded or private Iterable that has been read, since its "
            "computed fields, serializers or model_dump may then find it empty: declare it as a list"
        )
    _check_uncut(model, dumped)
    return dumped


@functools.lru_cache(maxsize=1024)
def excluded_fields(kind: type) -> frozenset[str]:
    """Those of a dataclass that are marked with pydantic's `Field(exclude=True)`."""
    hints = {field.name: field.type for field in dataclasses.fields(kind)}
    with contextlib.suppress(
        NameError, TypeError, AttributeError, SyntaxError
    ):  # as for a local class's name
        hints |= typing.get_type_hints(kind, include_extras=True)
    return frozenset(
        field.name
        for field in dataclasses.fields(kind)
        for mark in (field.default, *getattr(hints[field.name], "__metadata__", ()))
        if type(mark).__module__ == "pydantic.fields" and getattr(mark, "exclude", False)
    )


def _with_lists(dumped: Any) -> Any:
    """In place of its iterators, so that it can be read more than once."""
    if has_dump(type(dumped)):
        return dumped
    if isinstance(dumped, dict):
        return {key: _with_lists(item) for key, item in dumped.items()}
    return list(map(_with_lists, dumped)) if isinstance(dumped, list | tuple | deque | Iterator) else dumped


def _own_dump(part: Any) -> Any:
    if hasattr(type(part), "model_dump"):
        return part.model_dump()
    from pydantic import TypeAdapter  # whoever has such a part has pydantic

    return TypeAdapter(type(part)).dump_python(part)


def _members(part: Any) -> dict[Any, Any]:
    """What it holds, by key, index or name."""
    if isinstance(part, dict):
        return dict(part)
    if isinstance(part, list | tuple | deque):
        return dict(enumerate(part))
    if isinstance(part, _Kept):
        return dict(enumerate(part.items))
    stored = getattr(part, "__dict__", {})  # which gives no warning for a deprecated field
    named = {
        name: stored[name] if name in stored else getattr(part, name, None) for name in _fields(type(part))
    }
    return named | (getattr(part, "__pydantic_extra__", None) or {})


def _fields(kind: type) -> set[str]:
    if hasattr(kind, "model_fields"):
        return {name for name, field in kind.model_fields.items() if not field.exclude}
    return {field.name for field in dataclasses.fields(kind)} if dataclasses.is_dataclass(kind) else set()


def _keep_iterators(part: Any, seen: set[int]) -> bool:
    """So that the model can be sent again, and read afterwards. Returns whether it has any."""
    if type(part) in _LEAVES or id(part) in seen:
        return False
    seen.add(id(part))
    has_any = False
    for key, item in _members(part).items():
        if _is_data_iterator(item):
            if isinstance(part, tuple) or not _is_unread(item):
                raise TypeError(
                    "cannot encode a model's Iterable that may have been read, by this model or by a copy: "
                    "declare it as a list, or make the model again from lists"
                )
            try:
                item = _Kept(list(item))
            except ValueError as error:  # pydantic checks the items only now
                raise TypeError(f"cannot encode a model's Iterable: {error}") from None
            if isinstance(part, dict | list | deque):
                part[key] = item
            else:
                object.__setattr__(part, key, item)
        if isinstance(item, _Kept):
            item.rest = iter(item.items)
            item = item.items
            has_any = True
        has_any |= _keep_iterators(item, seen)
    return has_any


def _is_data_iterator(item: Any) -> bool:
    return isinstance(item, Iterator) and type(item).__module__ in _ITERATOR_MODULES


def _unshown_iterators(part: Any, seen: set[int], has_code: bool = False) -> Iterator[Any]:
    """Those outside the dump that a model's own code could read. They may be endless, so none is kept."""
    if type(part) in _LEAVES or id(part) in seen:
        return
    seen.add(id(part))
    members = _members(part)
    if has_dump(type(part)) and (has_code := has_code or _has_own_code(type(part))):
        for item in (item for name, item in _attributes(part).items() if name not in members):
            is_record = has_dump(type(item)) or dataclasses.is_dataclass(item)
            yield from filter(_is_data_iterator, _attributes(item).values() if is_record else [item])
    for item in members.values():
        yield from _unshown_iterators(item, seen, has_code)


def _attributes(record: Any) -> dict[str, Any]:
    private = record.__pydantic_private__ if hasattr(type(record), "__pydantic_private__") else None
    return {**getattr(record, "__dict__", {}), **(private or {})}


def _has_own_code(kind: type) -> bool:
    marked = getattr(kind, "__pydantic_decorators__", None)
    return _has_own_dump(kind) or any(getattr(marked, name, None) for name in _DUMPING_DECORATORS)


def _has_own_dump(kind: type) -> bool:
    return hasattr(kind, "model_dump") and getattr(kind.model_dump, "__module__", None) != "pydantic.main"


def _is_unread(iterator: Any, is_wrapped: bool = False) -> bool:
    """pydantic's count what they have given. What one wraps is taken to be its own, unless it shows use."""
    if type(iterator).__module__ == _PYDANTIC:
        wrapped = (each for each in gc.get_referents(iterator) if isinstance(each, Iterator))
        return not iterator.index and all(_is_unread(each, True) for each in wrapped)
    if inspect.isgenerator(iterator):
        return inspect.getgeneratorstate(iterator) == inspect.GEN_CREATED
    if isinstance(iterator, _Kept):
        return _is_unread(iterator.rest)
    if isinstance(iterator, _SEQUENCE_ITERATORS):
        return bool(iterator.__reduce__()[2:] == (0,))  # its position
    return is_wrapped


def _check_uncut(part: Any, dumped: Any, declared: Set[type] = frozenset()) -> None:
    """`declared` are the classes in the annotation of the field that holds it."""
    kind, members = type(part), _members(part)
    computed = getattr(kind, "model_computed_fields", {})
    if getattr(kind, "__pydantic_root_model__", False):
        dumped = {"root": dumped}
    if not (members or computed) or not isinstance(dumped, dict | list | tuple | deque):
        return
    kept = _members(dumped)
    base = next((each for each in kind.__mro__ if each in declared), kind)
    added = {name for name in _fields(kind) - _fields(base) if members[name] is not None}
    names = kept.keys() - computed
    is_cut = added and _fields(base) and len(names) <= len(_fields(base)) and added.isdisjoint(names)
    if is_cut and (lost := added & _members(_own_dump(part)).keys()):
        raise TypeError(
            f"cannot encode a {kind.__name__} where a model declares {base.__name__}, "
            f"since pydantic would drop its {', '.join(sorted(lost))}: "
            f"declare it as pydantic.SerializeAsAny[{base.__name__}], "
            "or send the outer model's model_dump() if that is meant"
        )
    serializers = getattr(getattr(kind, "__pydantic_decorators__", None), "field_serializers", {})
    by_hand = {name for each in serializers.values() for name in each.info.fields}
    members |= {name: getattr(part, name) for name in computed if _has_dicts(kept.get(name))}
    for name, member in members.items():
        if type(member) not in _LEAVES and name not in by_hand:
            field = getattr(kind, "model_fields", {}).get(name)
            key = name if name in kept or not field else field.serialization_alias
            annotation = field.annotation if field else getattr(kind, "__annotations__", {}).get(name)
            _check_hidden(member, kept.get(key))
            _check_uncut(member, kept.get(key), _classes_in(annotation) if annotation else declared)


def _has_dicts(dumped: Any) -> bool:
    return isinstance(dumped, dict) or (isinstance(dumped, list | tuple) and any(map(_has_dicts, dumped)))


def _check_hidden(part: Any, dumped: Any) -> None:
    """`dumped` is what an outer model shows of this part. It may show no more than the part would alone."""
    kind: type = type(part)
    if hasattr(kind, "model_dump"):
        is_shown = _has_own_dump(kind) and _shows_more(dumped, _with_lists(part.model_dump()))
    else:
        is_record = dataclasses.is_dataclass(part) and isinstance(dumped, dict)
        is_shown = is_record and not excluded_fields(kind).isdisjoint(dumped)
    if is_shown:
        raise TypeError(
            f"cannot encode a {kind.__name__} inside a model, since pydantic would send what it hides when "
            "alone: declare that field's class and hide its fields with Field(exclude=True), "
            "or give the field a serializer that calls its model_dump()"
        )


def _shows_more(dumped: Any, own: Any) -> bool:
    """By values, not names, since its own dump may use aliases, leave out None, or give dates as text."""
    shown, allowed = Counter(_values(dumped)), Counter(_values(own))
    return shown.total() > allowed.total() or any(shown - allowed)


def _values(dumped: Any) -> Iterator[str]:
    """The text of each, or "" if JSON has another form for it."""
    if isinstance(dumped, dict | list | tuple | deque | Set):
        for item in dumped.values() if isinstance(dumped, dict) else dumped:
            yield from _values(item)
    elif dumped is not None:
        yield repr(dumped) if type(dumped) in (bool, int, float, str) else ""


def _classes_in(annotation: Any) -> set[type]:
    own = {annotation} if isinstance(annotation, type) else set()
    return own.union(*map(_classes_in, typing.get_args(annotation)))
