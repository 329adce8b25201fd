"""Dumps a pydantic model whole.

By default, pydantic gives a part only the fields of its declared class, and a dump uses up an `Iterable`.
"""

import contextlib
import dataclasses
import threading
from collections import deque
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any, NoReturn

_LEAVES = frozenset({type(None), bool, int, float, str, bytes})
_PLAIN_MODULES = "builtins", "itertools", "pydantic_core._pydantic_core", __name__  # of mere iterators
_reading = threading.RLock()  # threads may share a model

Put = Callable[[Any], None]


class _Replay(Iterator[Any]):
    """Starts again once it has ended, since a model may hold one part twice."""

    def __init__(self, items: list[Any]) -> None:
        self._items, self._rest = items, iter(items)

    def __next__(self) -> Any:
        for item in self._rest:
            return item
        self._rest = iter(self._items)
        raise StopIteration


def dump(model: Any, **options: Any) -> Any:
    """Its iterators become lists, and the model is left with unread ones."""
    if not any(_iterators(model, set())):
        return _dump(model, options)
    with _reading, contextlib.ExitStack() as restore:
        _rewind(model, set(), restore)
        return _listed(_dump(model, options))


def _rewind(part: Any, seen: set[int], restore: contextlib.ExitStack) -> None:
    for iterator, put in list(_iterators(part, seen)):
        try:
            items = list(iterator)
        except ValueError as error:  # pydantic checks the items only now
            put(iter(partial(_refuse, str(error)), None))  # or the rest would pass for all
            _refuse(str(error))
        put(_Replay(items))
        restore.callback(put, iter(items))
        _rewind(items, seen, restore)


def _iterators(part: Any, seen: set[int]) -> Iterator[tuple[Iterator[Any], Put]]:
    """Each that it holds, with a way to replace that."""
    if id(part) in seen:
        return
    seen.add(id(part))
    items: Any
    put: Any
    if isinstance(part, dict | list | deque):
        items, put = part.items() if isinstance(part, dict) else enumerate(part), part.__setitem__
    elif isinstance(part, tuple):
        items, put = enumerate(part), lambda *_: _refuse("it is in a tuple; use a list for either")
    else:
        items = ((name, _stored(part, name)) for name in _fields(type(part)))
        put = partial(object.__setattr__, part)
    for key, item in items:
        if type(item) in _LEAVES:
            continue
        if isinstance(item, Iterator) and type(item).__module__ in _PLAIN_MODULES:
            yield item, partial(put, key)
        else:
            yield from _iterators(item, seen)


def _stored(part: Any, name: str) -> Any:
    """With no warning for a deprecated field."""
    return vars(part)[name] if name in getattr(part, "__dict__", ()) else getattr(part, name, None)


def _refuse(why: str) -> NoReturn:
    raise TypeError(f"cannot encode a model's Iterable: {why}")


def _listed(dumped: Any) -> Any:
    if isinstance(dumped, dict):
        return {key: _listed(item) for key, item in dumped.items()}
    return list(map(_listed, dumped)) if isinstance(dumped, list | tuple | Iterator) else dumped


def _dump(model: Any, options: dict[str, Any]) -> Any:
    try:
        return model.model_dump(polymorphic_serialization=True, **options)
    except TypeError:  # before pydantic 2.13, or the model has a method of its own
        return model.model_dump(**options)


def check_whole(part: Any, dumped: Any) -> None:
    """TypeError if a subclass was still cut down to its base, as a plain dataclass in a model is."""
    if not isinstance(dumped, dict | list | tuple | deque):
        return
    if getattr(type(part), "__pydantic_root_model__", False):
        check_whole(part.root, dumped)
    elif not isinstance(dumped, dict):
        for pair in zip(part if isinstance(part, list | tuple | deque) else (), dumped, strict=False):
            check_whole(*pair)
    elif isinstance(part, dict):
        for key in part.keys() & dumped.keys():
            check_whole(part[key], dumped[key])
    else:
        names = _fields(type(part))
        if not names <= dumped.keys():
            _check_not_cut(part, dumped.keys() - getattr(type(part), "model_computed_fields", {}))
        for name in names - _serialized_by_hand(type(part)):
            field = getattr(type(part), "model_fields", {}).get(name)
            key = name if name in dumped or not field else field.serialization_alias
            check_whole(_stored(part, name), dumped.get(key))


def _serialized_by_hand(kind: type) -> set[str]:
    serializers = getattr(getattr(kind, "__pydantic_decorators__", None), "field_serializers", {})
    return {name for each in serializers.values() for name in each.info.fields}


def _check_not_cut(part: Any, kept: set[str]) -> None:
    kind = type(part)
    bases = (each for each in kind.__mro__[1:-1] if each.__module__ not in ("abc", "pydantic.main", "typing"))
    base = next((each for each in bases if _fields(each) == kept), None)
    if base is None:
        return
    alone = dump(part) if hasattr(kind, "model_dump") else dict.fromkeys(_fields(kind))
    filled = {name for name in _fields(kind) - kept if _stored(part, name) is not None}
    if isinstance(alone, dict) and (lost := filled & alone.keys()):
        raise TypeError(
            f"cannot encode a {kind.__name__} where a model declares {base.__name__}, since pydantic would "
            f"drop its {', '.join(sorted(lost))}: declare it as pydantic.SerializeAsAny[{base.__name__}]"
        )


def _fields(kind: type) -> set[str]:
    if dataclasses.is_dataclass(kind):
        return {field.name for field in dataclasses.fields(kind)}
    return {name for name, field in getattr(kind, "model_fields", {}).items() if not field.exclude}
