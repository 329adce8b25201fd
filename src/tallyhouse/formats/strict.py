"""Decodes stored data, and refuses a field that this release does not know.

msgspec skips one. That suits a message, but a replica would then apply less than its leader logged.
Many structs are both stored and sent, so the check is made with a stricter outline of the type.
"""

import operator
from functools import cache, reduce
from types import UnionType
from typing import Annotated, Any, Union, get_args, get_origin

from msgspec import Raw, Struct, ValidationError, defstruct
from msgspec.msgpack import Decoder

from tallyhouse.errors import Invalid
from tallyhouse.formats.hints import fields_of, is_struct, types_in
from tallyhouse.formats.numbers import RELEASE


def decode_stored(data: bytes | memoryview | Raw, kind: Any) -> Any:
    decoder, checker = _decoders(kind)
    value = decoder.decode(data)
    try:
        checker.decode(data)
    except ValidationError as error:
        raise Invalid(
            f"stored data has a field that this build of {RELEASE} does not know ({error}); "
            "run the build that wrote it, or a later one"
        ) from None
    return value


@cache
def _decoders(kind: Any) -> tuple[Decoder[Any], Decoder[Any]]:
    return Decoder(kind), Decoder(_outline(kind))


def _outline(hint: Any) -> Any:
    """It skips whatever holds no struct, or only structs that are strict already."""
    structs = filter(is_struct, types_in(hint))
    return Raw if all(kind.__struct_config__.forbid_unknown_fields for kind in structs) else _opened(hint)


def _opened(hint: Any) -> Any:
    """For a place that cannot be skipped, such as one member of a union."""
    origin, arguments = get_origin(hint), get_args(hint)
    if is_struct(hint):
        return _strict(hint)
    if origin is Annotated:
        return _opened(arguments[0])
    if origin in (Union, UnionType):
        return reduce(operator.or_, map(_opened, arguments))
    if origin is dict:
        return origin[arguments[0], _outline(arguments[1])]
    if origin in (list, tuple):
        return origin[tuple(each if each is ... else _outline(each) for each in arguments)]
    assert not any(map(is_struct, types_in(hint))), f"no outline for {hint}"
    return hint


@cache
def _strict(kind: type[Struct]) -> type[Struct]:
    config = kind.__struct_config__
    return defstruct(
        kind.__name__,
        [(field.encode_name, _outline(field.type), None) for field in fields_of(kind)],
        tag=config.tag,
        tag_field=config.tag_field,
        array_like=config.array_like,
        forbid_unknown_fields=True,
        gc=False,
    )
