"""Copies the filters of warnings. A category goes by name, since a process may import it later, or never."""

import builtins
import warnings
from functools import cache
from typing import Any, cast


class _ByName(type):
    def __subclasscheck__(cls, other: type) -> bool:
        return cls.__name__ in map(_name_of, other.__mro__)


def read() -> list[Any]:
    return [
        (*each[:2], _name_of(each[2]), *each[3:]) for each in warnings.filters if isinstance(each[2], type)
    ]


def write(filters: list[Any]) -> None:
    warnings.resetwarnings()
    cast(list[Any], warnings.filters).extend((*each[:2], __getattr__(each[2]), *each[3:]) for each in filters)


def _name_of(category: type) -> str:
    return f"{category.__module__}.{category.__name__}".replace(".", ":")


@cache
def __getattr__(name: str) -> object:
    """The category of that name. Pickle finds it here when a library sends the filters to its children."""
    module, _, last = name.rpartition(":")
    if not module:
        raise AttributeError(name)
    return (
        vars(builtins)[last]
        if module == "builtins" and last in vars(builtins)
        else _ByName(name, (Warning,), {})
    )
