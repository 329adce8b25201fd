"""Copies a msgspec class, which cloudpickle would leave with no fields."""

import inspect
from types import FunctionType
from typing import Any

import msgspec


def take_apart(kind: Any) -> tuple[tuple[object, ...], dict[str, object]]:
    """A call that makes it, and its types and methods. Those come later, since they may name the class."""
    fields, config = msgspec.structs.fields(kind), kind.__struct_config__
    options = {name: getattr(config, name) for name in dir(config) if not name.startswith("_")}
    options |= {"bases": kind.__bases__, "module": kind.__module__}
    own = [each for each in fields if each.name in inspect.get_annotations(kind)]
    options["kw_only"] = any(each.name not in kind.__match_args__ for each in own)
    body = {
        name: each
        for name, each in vars(kind).items()
        if name not in kind.__struct_fields__ and (not name.startswith("__") or type(each) is FunctionType)
    }
    made = [(each.name, each.default, each.default_factory, each.encode_name) for each in own]
    body |= {"__annotations__": {each.name: each.type for each in own}, "__doc__": kind.__doc__}
    return (_new_struct, (kind.__name__, made, options, "__post_init__" in body)), body


def _new_struct(name: str, fields: list[Any], options: dict[str, Any], has_post_init: bool) -> type:
    field: Any = msgspec.field
    made = [
        (key, Any, field(default=value, default_factory=make, name=to)) for key, value, make, to in fields
    ]
    body = {"__post_init__": lambda self: self.__post_init__()} if has_post_init else {}
    return msgspec.defstruct(name, made, namespace=body, **options)
