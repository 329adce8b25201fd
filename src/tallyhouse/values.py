"""Users' inputs and results as bytes, and as JSON. Nothing is pickled.

The encoding is MessagePack with string keys and four extension types, so that a worker in any language
can take part. docs/aggregates.md has the layout.

A dict's keys stay in the order that they were sent in, since a handler may write them into a prompt. So equal
values can be different bytes, and whatever compares or hashes encoded values must use their `canonical` form.
"""

import base64
import contextlib
import dataclasses
import enum
import json
import math
import re
import reprlib
import struct
from collections import Counter
from collections.abc import Callable, Sequence, Set
from typing import Any

import msgspec
import numpy as np
from msgspec.msgpack import Ext
from numpy.typing import NDArray

from tallyhouse.dumps import check_whole, dump

FLOAT, INT, BLOB = 1, 2, 3
MAX_DEPTH = 64
MAX_INT_BYTES = 512
SHOWN_CHARS = 120  # of a value in a message

EXT_ARRAY, EXT_BIG_INT, EXT_SCORED, EXT_WEIGHTED = 1, 2, 3, 4
_DTYPES = {
    np.dtype(code).name: np.dtype("<" + code)
    for code in ("?", "i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8", "f2", "f4", "f8")
}
_LEAVES = frozenset({type(None), bool, float, str, bytes})
_DECODED_LEAVES = _LEAVES | {int}
_BINARY = bytes | bytearray | memoryview | np.ndarray | np.generic
_NAN = re.compile(rb"\xcb[\x7f\xff][\xf0-\xff]")
_NO_WORD = bytes(8)
_pack_float = struct.Struct("<d").pack
_pack_int = struct.Struct("<q").pack
_pack = msgspec.msgpack.Encoder().encode
_unpack = msgspec.msgpack.Decoder().decode
_unpack_array = msgspec.msgpack.Decoder(tuple[str, list[int], memoryview]).decode
_unpack_pair = msgspec.msgpack.Decoder(tuple[Any, Any]).decode
_brief = reprlib.Repr()
_brief.maxstring = _brief.maxother = SHOWN_CHARS - 20
_brief.maxlevel, _brief.maxdict = 3, 8


class Scored(msgspec.Struct, frozen=True):
    """An item and the score that `TopK` ranks it by."""

    score: float
    item: Any


class Weighted(msgspec.Struct, frozen=True):
    """A vector and its weight in a `VectorMean`."""

    array: Any
    weight: float


def encode(value: object) -> bytes:
    """The value as bytes, or TypeError."""
    try:
        return _pack(_lower(value, MAX_DEPTH))
    except UnicodeEncodeError as error:
        raise TypeError(text_fault(error)) from None


def text_fault(error: UnicodeEncodeError) -> str:
    """Why some text is not Unicode, with the text at fault."""
    around = error.object[max(0, error.start - 30) : error.start + 10]
    return (
        f"cannot encode the text {around!r}: {error.object[error.start]!r} is a lone surrogate, "
        "which is half of a character such as an emoji. Remove it, or restore the other half"
    )


def canonical(data: bytes) -> bytes:
    """An encoded value with the keys of every dict sorted by code point. It never raises.

    Stored keys and seals hold hashes of this form, so it must not change. Bytes that are no value stay as
    they are.
    """
    try:
        return _sort_keys(data, MAX_DEPTH)
    except (msgspec.DecodeError, ValueError, TypeError, OverflowError, RecursionError):
        return data


def _sort_keys(data: bytes | memoryview, depth: int) -> bytes:
    """Replicas do this for each input, so only an extension is visited in Python."""

    def sort_extension(code: int, payload: memoryview) -> Ext:
        holds_values = code in (EXT_SCORED, EXT_WEIGHTED) and depth > 0
        return Ext(code, _sort_keys(payload, depth - 1) if holds_values else bytes(payload))

    return msgspec.msgpack.encode(msgspec.msgpack.decode(data, ext_hook=sort_extension), order="sorted")


def with_nans_as(nan: float, data: bytes) -> bytes:
    """A value from `encode`, with this sign and payload on every NaN. JSON gives them back as `math.nan`."""
    has_nan = b"\xcb" in data and _NAN.search(data)  # one byte is found a hundred times faster
    has_floats = b"\xa7" in data and b"\xa7float" in data  # in an array
    return encode(_nans_as(nan, decode(data))) if has_nan or has_floats else data


def _nans_as(nan: float, value: Any) -> Any:
    if isinstance(value, float):
        return nan if math.isnan(value) else value
    if isinstance(value, list):
        return [_nans_as(nan, item) for item in value]
    if isinstance(value, dict):
        return {key: _nans_as(nan, item) for key, item in value.items()}
    if isinstance(value, Scored | Weighted):
        return type(value)(*(_nans_as(nan, item) for item in msgspec.structs.astuple(value)))
    if isinstance(value, np.ndarray) and value.dtype.kind == "f":
        value[np.isnan(value)] = nan
    return value


def shown(value: object) -> str:
    """A value as a message quotes it: on one line, and short however large it is."""
    text = " ".join(map(str.strip, _brief.repr(value).splitlines()))
    return text if len(text) <= SHOWN_CHARS else text[: SHOWN_CHARS - 3] + "..."


def decode(data: bytes) -> Any:
    """The value that `data` holds, or ValueError. Whatever decodes can be encoded and shown as JSON."""
    try:
        return _lift(_unpack(data), MAX_DEPTH)
    except (msgspec.DecodeError, ValueError, TypeError, OverflowError, RecursionError) as error:
        raise ValueError(f"malformed value: {error}") from None


def split(value: object) -> tuple[int, bytes, bytes | None]:
    """A result as (kind, little-endian word, blob). Numbers need no blob, so they can travel in columns."""
    if isinstance(value, float):
        return FLOAT, _pack_float(value), None
    if type(value) is int and -(2**63) <= value < 2**63:
        return INT, _pack_int(value), None
    if isinstance(value, np.generic) and value.dtype.kind in "fiu":
        return split(float(value) if value.dtype.kind == "f" else int(value))
    return BLOB, _NO_WORD, encode(value)


def _lower(value: Any, depth: int) -> Any:
    """Rebuild a value from only the types that MessagePack has."""
    if type(value) in _LEAVES:
        return value
    if type(value) is int:
        return value if -(2**63) <= value < 2**64 else _lower_big_int(value)
    if depth == 0:
        raise TypeError(f"cannot encode a value that is circular or nested more than {MAX_DEPTH} deep")
    depth -= 1
    if isinstance(value, dict):
        for key in value:
            if not isinstance(key, str):
                raise TypeError(f"cannot encode a dict with the key {shown(key)}: keys must be strings")
        return {str.__str__(key): _lower(item, depth) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return [_lower(item, depth) for item in value]
    if isinstance(value, np.ndarray):
        return _lower_array(value)
    if isinstance(value, Scored):
        return Ext(EXT_SCORED, _pack([_lower(value.score, depth), _lower(value.item, depth)]))
    if isinstance(value, Weighted):
        return Ext(EXT_WEIGHTED, _pack([_lower(value.array, depth), _lower(value.weight, depth)]))
    if dataclasses.is_dataclass(type(value)):
        return {field.name: _lower(getattr(value, field.name), depth) for field in dataclasses.fields(value)}
    if hasattr(type(value), "model_dump"):
        return _lower_model(value, depth + 1)
    return _lower(_builtin(value), depth)


def _lower_model(model: Any, depth: int) -> Any:
    """One of pydantic's. Its JSON form has text for dates and the like, but spoils bytes and infinities."""
    fields = dump(model)
    check_whole(model, fields)
    try:
        return _lower(fields, depth)
    except TypeError as error:
        try:
            as_json = dump(model, mode="json", exclude=_binary_places(fields))
            return _lower(_sendable(fields, as_json), depth)
        except ValueError:
            raise error from None


def _sendable(part: Any, as_json: Any) -> Any:
    """A part of a model, in its JSON form only where it has no other. Sets are sorted."""
    with contextlib.suppress(TypeError):
        return decode(encode(_with_sorted_sets(part)))
    as_json = _with_binary(part, as_json)
    if isinstance(part, dict) and isinstance(as_json, dict) and len(part) == len(as_json):
        items = map(part.get, as_json) if part.keys() == as_json.keys() else part.values()
        return dict(zip(as_json, map(_sendable, items, as_json.values()), strict=True))
    if isinstance(part, Sequence) and isinstance(as_json, list) and len(part) == len(as_json):
        return list(map(_sendable, part, as_json))
    if isinstance(part, Set) and isinstance(as_json, list):
        if any(map(_has_set, part)):
            raise TypeError("cannot encode a set that holds both sets and dates or the like: use lists")
        return _in_order(as_json)
    if _binary_places(part):
        raise TypeError("cannot encode bytes or arrays in a model whose JSON form has another shape")
    return as_json


def _binary_places(part: Any) -> dict[Any, Any]:
    """Where its bytes and NumPy values are, as pydantic's `exclude` takes it. They may have no JSON form."""
    items = part.items() if isinstance(part, dict) else enumerate(part if type(part) in (list, tuple) else ())
    is_binary = {
        key: True if isinstance(item, _BINARY) and _keeps_key(part, key) else _binary_places(item)
        for key, item in items
    }
    return {key: places for key, places in is_binary.items() if places}


def _keeps_key(part: Any, key: Any) -> bool:
    return isinstance(key, str) or not isinstance(part, dict)


def _with_binary(part: Any, as_json: Any) -> Any:
    """A JSON form, with those of the part's own items put back that `_binary_places` kept out."""
    places = _binary_places(part)
    if not (places and isinstance(as_json, dict | list) and len(as_json) < len(part)):
        return as_json
    is_dict = isinstance(as_json, dict)
    items = list(as_json.items() if isinstance(as_json, dict) else as_json)
    for index, key in enumerate(part if isinstance(part, dict) else range(len(part))):
        if places.get(key) is True:
            items.insert(index, (key, part[key]) if is_dict else part[key])
    return dict(items) if is_dict else items


def _has_set(part: Any) -> bool:
    return isinstance(part, Set) or (isinstance(part, tuple) and any(map(_has_set, part)))


def _with_sorted_sets(part: Any) -> Any:
    if isinstance(part, Set):
        return _in_order(list(map(_with_sorted_sets, part)))
    return list(map(_with_sorted_sets, part)) if isinstance(part, tuple) else part


def _in_order(members: list[Any]) -> list[Any]:
    return sorted(members) if set(map(type, members)) in ({str}, {int}) else sorted(members, key=encode)


def _builtin(value: object) -> object:
    """The plain scalar behind a NumPy scalar, a buffer, or a subclass such as an enum."""
    if isinstance(value, str):
        return str.__str__(value)
    if isinstance(value, bytes | bytearray | memoryview):
        return bytes(value)
    if isinstance(value, float | np.floating):
        return float(value)
    if isinstance(value, np.bool_):
        return bool(value)
    if isinstance(value, int | np.integer) and not isinstance(value, np.timedelta64):
        return int(value)
    if isinstance(value, enum.Enum):
        return value.value
    raise TypeError(
        f"cannot encode a {type(value).__name__}: use JSON-like data, bytes, NumPy arrays, dataclasses or "
        "pydantic models"
    )


def _lower_big_int(value: int) -> Ext:
    size = value.bit_length() // 8 + 1
    if size > MAX_INT_BYTES:
        raise TypeError(f"cannot encode an integer of {size} bytes: the limit is {MAX_INT_BYTES}")
    return Ext(EXT_BIG_INT, value.to_bytes(size, "big", signed=True))


def _lower_array(array: NDArray[Any]) -> Ext:
    name = _DTYPE_NAMES.get((array.dtype.kind, array.itemsize))
    if name is None:
        raise TypeError(f"cannot encode an array of {array.dtype}: only bools, integers and floats")
    if type(array) is not np.ndarray and np.ma.is_masked(array):
        raise TypeError("cannot encode a masked array: fill it first")
    return Ext(EXT_ARRAY, _pack([name, array.shape, array.astype(_DTYPES[name], copy=False).tobytes()]))


def _lift(value: Any, depth: int) -> Any:
    """Undo `_lower`, refusing what MessagePack allows and a value does not."""
    kind = type(value)
    if kind in _DECODED_LEAVES:
        return value
    if kind is Ext and value.code == EXT_BIG_INT and len(value.data) <= MAX_INT_BYTES:
        return int.from_bytes(value.data, "big", signed=True)
    if depth == 0:
        raise ValueError(f"nested more than {MAX_DEPTH} deep")
    depth -= 1
    if kind is Ext:
        return _lift_extension(value, depth)
    if kind is list:
        flat = _DECODED_LEAVES.issuperset(map(type, value))
        return value if flat else [_lift(item, depth) for item in value]
    if kind is dict and {str}.issuperset(map(type, value)):
        return {key: _lift(item, depth) for key, item in value.items()}
    raise ValueError("a timestamp, or a key that is not a string")


def _lift_extension(extension: Ext, depth: int) -> Any:
    if extension.code == EXT_ARRAY:
        name, shape, data = _unpack_array(extension.data)
        return _shaped(np.frombuffer(data, _dtype(name)).copy(), shape)
    if extension.code not in (EXT_SCORED, EXT_WEIGHTED):
        raise ValueError(f"unknown or oversize extension {extension.code}")
    first, second = _unpack_pair(extension.data)
    return (Scored if extension.code == EXT_SCORED else Weighted)(_lift(first, depth), _lift(second, depth))


def _dtype(name: str) -> np.dtype[Any]:
    if name not in _DTYPES:
        raise ValueError(f"an array's dtype must be one of {', '.join(_DTYPES)}")
    return _DTYPES[name]


def _shaped(flat: NDArray[Any], shape: list[int]) -> NDArray[Any]:
    if shape and min(shape) < 0:
        raise ValueError("an array's shape cannot be negative")
    return flat.reshape(shape)


def to_json(value: Any) -> Any:
    """A decoded value or an aggregate's result as builtins that strict JSON can hold."""
    if isinstance(value, float) and not math.isfinite(value):
        return {"$float": str(value)}
    if isinstance(value, bytes):
        return {"$bytes": base64.b64encode(value).decode()}
    if isinstance(value, list | tuple):
        return [to_json(item) for item in value]
    if isinstance(value, dict):
        plain = {str(key): to_json(item) for key, item in value.items()}
        return {"$dict": plain} if _is_tagged(plain) else plain
    if isinstance(value, np.ndarray):
        data = value.ravel().tolist()
        data = data if np.isfinite(value).all() else to_json(data)
        return {"$array": {"dtype": value.dtype.name, "shape": list(value.shape), "data": data}}
    if isinstance(value, msgspec.Struct):
        fields = to_json(msgspec.structs.asdict(value))
        tag = _TAGS.get(type(value))
        return {tag: fields} if tag else fields
    return value


def parse_json(text: str) -> Any:
    """What JSON text holds, or a ValueError that shows the place."""
    try:
        return JSON.decode(text)
    except (ValueError, RecursionError) as error:
        raise ValueError(json_fault(error)) from None


def json_fault(error: ValueError | RecursionError) -> str:
    """Why `JSON` refused some text, with the text at fault."""
    if isinstance(error, RecursionError):
        return f"the JSON is nested more than {MAX_DEPTH} deep"
    if not isinstance(error, json.JSONDecodeError):
        return str(error)
    before, after = error.doc[max(0, error.pos - 20) : error.pos], error.doc[error.pos : error.pos + 30]
    found = f"found {after!r}" if after else "found the end of the text"
    cause = error.msg.removesuffix(" at").removesuffix(" starting")
    place = f"line {error.lineno}, column {error.colno}"
    return f"bad JSON at {place}: {cause}; {found}" + (f" after {before!r}" if before else "")


def _json_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    members = dict(pairs)
    if len(members) < len(pairs):
        ((name, _),) = Counter(name for name, _ in pairs).most_common(1)
        raise ValueError(f"an object has the key {shown(name)} twice, so one of its values would be lost")
    return members


def _json_float(text: str) -> float:
    if math.isinf(number := float(text)):
        raise ValueError(f"the number {text:.40} is too large for a float")
    return number


# It reads NaN and Infinity, which Python programs write, and refuses what it could not pass on whole.
JSON = json.JSONDecoder(object_pairs_hook=_json_object, parse_float=_json_float)


def from_json(data: Any) -> Any:
    """Undo `to_json`, or raise ValueError."""
    try:
        return _from_json(data)
    except (ValueError, TypeError, AttributeError, ArithmeticError, RecursionError) as error:
        raise ValueError(f"malformed JSON value: {error}") from None


def _from_json(data: Any) -> Any:
    if isinstance(data, list):
        flat = _DECODED_LEAVES.issuperset(map(type, data))
        return data if flat else [_from_json(item) for item in data]
    if not isinstance(data, dict):
        return data
    if not _is_tagged(data):
        return _members(data)
    ((tag, body),) = data.items()
    try:
        return _READERS[tag](body)
    except (ValueError, TypeError, AttributeError, ArithmeticError) as error:
        raise ValueError(f"{error}, in {shown(data)}") from None


def _is_tagged(data: dict[str, Any]) -> bool:
    return len(data) == 1 and next(iter(data)) in _READERS


def _members(data: dict[str, Any]) -> dict[str, Any]:
    return {key: _from_json(item) for key, item in data.items()}


def _array_from_json(dtype: str, shape: list[int], data: list[float]) -> NDArray[Any]:
    target = _dtype(dtype)
    allowed = (bool,) if target.kind == "b" else (int, float) if target.kind == "f" else (int,)
    if not set(map(type, data)).issubset(allowed):
        raise ValueError(f"an array's data must be a flat list of {dtype}")
    with np.errstate(over="raise"):
        return _shaped(np.array(data, target), shape)


_DTYPE_NAMES = {(dtype.kind, dtype.itemsize): name for name, dtype in _DTYPES.items()}
_TAGS: dict[type, str] = {Scored: "$scored", Weighted: "$weighted"}
_READERS: dict[str, Callable[[Any], Any]] = {
    "$float": float,
    "$bytes": lambda text: base64.b64decode(text, validate=True),
    "$dict": _members,
    "$array": lambda body: _array_from_json(**_members(body)),
    "$scored": lambda body: Scored(**_members(body)),
    "$weighted": lambda body: Weighted(**_members(body)),
}
