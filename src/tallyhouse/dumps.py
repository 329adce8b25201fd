"""Dumps a pydantic model whole. By default, pydantic gives a part only the fields of its declared class."""

import dataclasses
from collections import deque
from typing import Any


def dump(model: Any, **options: Any) -> Any:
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
        for name in names & dumped.keys():
            check_whole(getattr(part, name), dumped[name])


def _check_not_cut(part: Any, kept: set[str]) -> None:
    kind = type(part)
    base = next((each for each in kind.__mro__[1:-1] if _fields(each) == kept), None)
    if base is None:
        return
    alone = dump(part) if hasattr(kind, "model_dump") else dict.fromkeys(_fields(kind))
    if isinstance(alone, dict) and (lost := (_fields(kind) - kept) & alone.keys()):
        raise TypeError(
            f"cannot encode a {kind.__name__} where a model declares {base.__name__}, since pydantic would "
            f"drop its {', '.join(sorted(lost))}: declare it as pydantic.SerializeAsAny[{base.__name__}]"
        )


def _fields(kind: type) -> set[str]:
    if dataclasses.is_dataclass(kind):
        return {field.name for field in dataclasses.fields(kind)}
    return {name for name, field in getattr(kind, "model_fields", {}).items() if not field.exclude}
