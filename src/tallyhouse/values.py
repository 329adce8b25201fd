"""Users' inputs and results as bytes, and as JSON. Nothing is pickled.

The encoding is MessagePack with string keys and five extension types, so that a worker in any language
can take part. docs/aggregates.md has the layout.

A dict's keys stay in the order that they were sent in, since a handler may write them into a prompt. So equal
values can be different bytes, and whatever compares or hashes encoded values must use their `canonical` form.
"""

import base64
import contextlib
import dataclasses
import enum
import hashlib
import json
import math
import re
import reprlib
import struct
import sys
from collections import Counter, deque
from collections.abc import Callable, Iterator, Set
from typing import Any, Literal

import msgspec
import numpy as np
from msgspec.msgpack import Ext
from numpy.typing import NDArray

from tallyhouse.blobs import EXT_BLOB, Blob, Stub
from tallyhouse.dumps import dump, excluded_fields, has_dump

FLOAT, INT, BLOB = 1, 2, 3
MAX_DEPTH = 64
MAX_INT_BYTES = 512
LARGE_BYTES = 64 << 10  # a part that is larger is copied once at most
SHOWN_CHARS = 120  # of a value in a message

EXT_ARRAY, EXT_BIG_INT, EXT_SCORED, EXT_WEIGHTED = 1, 2, 3, 4
DTYPES = {
    np.dtype(code).name: np.dtype("<" + code)
    for code in ("?", "i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8", "f2", "f4", "f8")
}
_LEAVES = frozenset({type(None), bool, float, str})
_DECODED_LEAVES = _LEAVES | {int, bytes}
_CONTAINERS = frozenset({dict, list, tuple})
_NAN = re.compile(rb"\xcb[\x7f\xff][\xf0-\xff]")
_EXTENSION_CODES = {b"\xc7": 2, b"\xc8": 3, b"\xc9": 5}  # where the type is, by the first byte
# By the first byte of a long text or bytes: the size from which no shorter header could have been used.
_LEAST_OF_FLAT = {b"\xda": 3 + 2**8, b"\xc5": 3 + 2**8, b"\xdb": 5 + 2**16, b"\xc6": 5 + 2**16}
_NO_WORD = bytes(8)
_pack_float = struct.Struct("<d").pack
_pack_int = struct.Struct("<q").pack
_pack = msgspec.msgpack.Encoder().encode
_unpack = msgspec.msgpack.Decoder(ext_hook=Ext).decode  # whose payloads are then not copied
unpack_array = msgspec.msgpack.Decoder(tuple[str, list[int], memoryview]).decode
_unpack_pair = msgspec.msgpack.Decoder(tuple[Any, Any], ext_hook=Ext).decode
_brief = reprlib.Repr()
_brief.maxstring = _brief.maxother = SHOWN_CHARS - 20
_brief.maxlevel, _brief.maxdict = 3, 8


class Scored(msgspec.Struct, frozen=True):
    """An item and the score that `TopK` ranks it by."""

    score: float
    item: Any


class Weighted(msgspec.Struct, frozen=True):
    """A value and its weight in a `Vote`, `Stats`, `VectorMean` or `TensorMean`."""

    array: Any
    weight: float

    @property
    def value(self) -> Any:
        return self.array


_ENCODED = (
    str | int | float | bytes | bytearray | memoryview | np.ndarray | np.generic | Scored | Weighted | Blob
)

Order = Literal["sorted"] | None  # of dicts' keys
Pieces = list[bytes | memoryview]  # of an encoded value. Each view is of a large array or large bytes.


class Large:
    """A lowered part that is encoded already, in pieces. As a dataclass, msgspec would encode it."""

    def __init__(self, pieces: Pieces, source: Any) -> None:
        self.pieces = pieces
        self.source = source  # bytes, an array, or a Scored or a Weighted of lowered halves


def encode(value: object) -> bytes:
    """The value as bytes, or TypeError."""
    return b"".join(pieces_of(lower(value)))


def lower(value: object) -> Any:
    """The first half of `encode`, which runs the methods of the user's classes."""
    return _lower(value, MAX_DEPTH)


def pieces_of(lowered: Any) -> Pieces:
    """The second half. To copy a large part would hold the GIL, and with it a worker's heartbeats."""
    try:
        try:
            return [_pack(lowered)]
        except TypeError:
            return _around_large_parts(lowered)
    except UnicodeEncodeError as error:
        raise TypeError(text_fault(error)) from None


def _around_large_parts(lowered: Any) -> Pieces:
    found: list[Large] = []
    gap = hashlib.sha256(
        msgspec.msgpack.encode(lowered, enc_hook=found.append)
    ).digest()  # so in no other part
    first, *others = msgspec.msgpack.encode(lowered, enc_hook=lambda _: msgspec.Raw(gap)).split(gap)
    pieces: Pieces = [first]
    for large, after in zip(found, others, strict=True):
        pieces += *large.pieces, after
    return pieces


def size_of(pieces: Pieces) -> int:
    return sum(map(len, pieces))


def text_fault(error: UnicodeEncodeError) -> str:
    """Why some text is not Unicode, with the text at fault."""
    around = error.object[max(0, error.start - 30) : error.start + 10]
    return (
        f"cannot encode the text {around!r}: {error.object[error.start]!r} is a lone surrogate, "
        "which is half of a character such as an emoji. Remove it, or restore the other half"
    )


def canonical(data: bytes, order: Order = "sorted") -> bytes:
    """An encoded value with every dict's keys sorted by code point, and no names of blobs. It never raises.

    Stored keys and seals hold hashes of this form, so it must not change. Bytes that are no value stay as
    they are. With no `order`, so do the keys.
    """
    if len(data) >= _LEAST_OF_FLAT.get(data[:1], math.inf):
        return data
    try:
        return _sort_keys(data, MAX_DEPTH, order)
    except (msgspec.DecodeError, ValueError, TypeError, OverflowError, RecursionError):
        return data


def _sort_keys(data: bytes | memoryview, depth: int, order: Order) -> bytes:
    """Replicas do this for each input, so only an extension is visited in Python."""

    def sort_extension(code: int, payload: memoryview) -> Ext:
        if code == EXT_BLOB:
            return Ext(code, Stub.parse(payload).content.payload())
        holds_values = code in (EXT_SCORED, EXT_WEIGHTED) and depth > 0
        return Ext(code, _sort_keys(payload, depth - 1, order) if holds_values else bytes(payload))

    return msgspec.msgpack.encode(msgspec.msgpack.decode(data, ext_hook=sort_extension), order=order)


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


def decode(data: bytes | memoryview) -> Any:
    """The value that `data` holds, or ValueError. Whatever decodes can be encoded and shown as JSON."""
    try:
        return _lift(_unpack(data), MAX_DEPTH)
    except (msgspec.DecodeError, ValueError, TypeError, OverflowError, RecursionError) as error:
        raise ValueError(f"malformed value: {error}") from None


def stored_value(data: bytes) -> Stub | None:
    """The stub, if that is all there is of an encoded value: the rest is in the store."""
    at = _EXTENSION_CODES.get(data[:1])
    if at is None or data[at : at + 1] != bytes([EXT_BLOB]):
        return None
    with contextlib.suppress(ValueError):
        if (stub := decode(data).stub).summary is not None:
            return stub  # type: ignore[no-any-return]
    return None


def split(value: object, encode: Callable[[object], bytes] = encode) -> tuple[int, bytes, bytes | None]:
    """A result as (kind, little-endian word, blob). Numbers need no blob, so they can travel in columns."""
    if type(value) is float:
        return FLOAT, _pack_float(value), None
    if type(value) is int and -(2**63) <= value < 2**63:
        return INT, _pack_int(value), None
    if isinstance(value := unwrapped(value), float):
        return FLOAT, _pack_float(value), None
    if isinstance(value, np.generic) and value.dtype.kind in "fiu":
        return split(float(value) if value.dtype.kind == "f" else int(value))
    return BLOB, _NO_WORD, encode(value)


def unwrapped(value: Any) -> Any:
    """An enum's member is its value. One that is also text or a number may hold another, such as "" or 0."""
    while isinstance(value, enum.Enum):
        value = value.value
    return value


def _lower(value: Any, depth: int) -> Any:
    """Rebuild a value from only the types that MessagePack has."""
    if type(value) in _LEAVES:
        return value
    if type(value) is int:
        return value if -(2**63) <= value < 2**64 else _lower_big_int(value)
    if type(value) is bytes:
        return value if len(value) <= LARGE_BYTES else _large_bytes(value)
    if type(value) is Blob:
        return Ext(EXT_BLOB, value.stub.payload())
    if depth == 0:
        raise TypeError(f"cannot encode a value that is circular or nested more than {MAX_DEPTH} deep")
    if type(value) not in _CONTAINERS:
        if isinstance(value, enum.Enum):
            return _lower(unwrapped(value), depth - 1)
        if has_dump(type(value)):
            return _lower(_plain(dump(value), depth, is_whole=True), depth)
    depth -= 1
    if isinstance(value, dict):
        lowered = {key if type(key) is str else _lower_key(key): _lower(v, depth) for key, v in value.items()}
        return _with_every_key(lowered, value)
    if isinstance(value, list | tuple):
        return [_lower(item, depth) for item in value]
    if isinstance(value, np.ndarray):
        return _lower_array(value)
    if isinstance(value, Scored):
        return lowered_pair(Scored(_lower(value.score, depth), _lower(value.item, depth)))
    if isinstance(value, Weighted):
        return lowered_pair(Weighted(_lower(value.array, depth), _lower(value.weight, depth)))
    if dataclasses.is_dataclass(type(value)):
        kind: type = type(value)
        names = (field.name for field in dataclasses.fields(value) if field.name not in excluded_fields(kind))
        return {name: _lower(getattr(value, name), depth) for name in names}
    return _lower_array(from_torch(value)) if is_torch(value) else _lower(_builtin(value), depth)


def _lower_key(key: object) -> str:
    if not isinstance(text := unwrapped(key), str):
        raise TypeError(f"cannot encode a dict with the key {shown(key)}: keys must be strings")
    return str.__str__(text)


def _with_every_key(made: dict[str, Any], source: dict[Any, Any]) -> dict[str, Any]:
    if len(made) < len(source):
        raise TypeError(f"cannot encode a dict with the keys {shown(list(source))}: two have the same text")
    return made


def _large_bytes(data: bytes) -> Large:
    return Large([_long_head(0xC6, len(data)), memoryview(data)], data)


def lowered_pair(pair: Scored | Weighted) -> Ext | Large:
    """Of halves that are lowered."""
    pieces = pieces_of(msgspec.structs.astuple(pair))
    return _extension(EXT_SCORED if type(pair) is Scored else EXT_WEIGHTED, pieces, pair)


def _extension(code: int, pieces: Pieces, source: object) -> Ext | Large:
    if (size := size_of(pieces)) <= LARGE_BYTES:
        return Ext(code, b"".join(pieces))
    return Large([_long_head(0xC9, size) + bytes([code]), *pieces], source)


def _long_head(tag: int, size: int) -> bytes:
    if size >> 32:
        raise MemoryError(f"MessagePack cannot hold a part of {size:,} bytes")
    return bytes([tag]) + size.to_bytes(4)


def is_torch(value: object) -> bool:
    return isinstance(value, getattr(sys.modules.get("torch"), "Tensor", ()))


def from_torch(tensor: Any) -> NDArray[Any]:
    """NumPy has no bfloat16, so that travels as float32."""
    array: NDArray[Any] = (tensor.float() if str(tensor.dtype) == "torch.bfloat16" else tensor).numpy(
        force=True
    )
    return array


def _plain(part: Any, depth: int, is_whole: bool = False) -> Any:
    """A model's dump, with lists for its other collections, and pydantic's text for dates and the like."""
    if type(part) in _DECODED_LEAVES or depth == 0:
        return part
    if isinstance(part, enum.Enum):
        return _plain(unwrapped(part), depth - 1)
    if type(part) not in _CONTAINERS and has_dump(type(part)) and not is_whole:
        return part  # which `_lower` asks in its turn
    if isinstance(part, dict):
        plain = {_key_text(unwrapped(key)): _plain(item, depth - 1) for key, item in part.items()}
        return _with_every_key(plain, part)
    if isinstance(part, list | tuple | deque | Set | Iterator):
        items = [_plain(item, depth - 1) for item in part]
        return _in_order(items) if isinstance(part, Set) else items
    is_record = dataclasses.is_dataclass(part) or has_dump(type(part))
    return part if is_record or isinstance(part, _ENCODED) else _json_form(part)


def _key_text(key: Any) -> Any:
    return key if isinstance(key, str) else next(iter(_json_form(key, is_key=True)))


def _json_form(part: Any, is_key: bool = False) -> Any:
    if hasattr(part, "get_secret_value"):
        raise TypeError(
            f"cannot encode a {type(part).__name__}, which would arrive as asterisks: leave it out with "
            "Field(exclude=True), or give it a serializer that calls get_secret_value()"
        )
    try:
        from pydantic_core import to_jsonable_python

        return to_jsonable_python({part: None} if is_key else part)
    except (ImportError, ValueError):  # any class may have a `model_dump`
        raise TypeError(f"cannot encode a model's {type(part).__name__}: give it a serializer") from None


def _in_order(members: list[Any]) -> list[Any]:
    return sorted(members) if set(map(type, members)) in ({str}, {int}) else sorted(members, key=encode)


def _builtin(value: object) -> object:
    """The plain scalar behind a NumPy scalar, a buffer, or a subclass."""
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
    raise TypeError(
        f"cannot encode a {type(value).__name__}: use JSON-like data, bytes, NumPy arrays, dataclasses or "
        "pydantic models"
    )


def _lower_big_int(value: int) -> Ext:
    size = value.bit_length() // 8 + 1
    if size > MAX_INT_BYTES:
        raise TypeError(f"cannot encode an integer of {size} bytes: the limit is {MAX_INT_BYTES}")
    return Ext(EXT_BIG_INT, value.to_bytes(size, "big", signed=True))


def _lower_array(array: NDArray[Any]) -> Ext | Large:
    name = _DTYPE_NAMES.get((array.dtype.kind, array.itemsize))
    if name is None:
        raise TypeError(f"cannot encode an array of {array.dtype}: only bools, integers and floats")
    if type(array) is not np.ndarray and np.ma.is_masked(array):
        raise TypeError("cannot encode a masked array: fill it first")
    if array.nbytes <= LARGE_BYTES:
        return Ext(EXT_ARRAY, _pack([name, array.shape, array.astype(DTYPES[name], copy=False).tobytes()]))
    head = b"\x93" + _pack(name) + _pack(array.shape) + _long_head(0xC6, array.nbytes)
    array = np.ascontiguousarray(array, DTYPES[name])
    return _extension(EXT_ARRAY, [head, array.data.cast("B")], array)


def _lift(value: Any, depth: int) -> Any:
    """Undo `_lower`, refusing what MessagePack allows and a value does not."""
    kind = type(value)
    if kind in _DECODED_LEAVES:
        return value
    if kind is Ext and value.code == EXT_BIG_INT and len(value.data) <= MAX_INT_BYTES:
        return int.from_bytes(value.data, "big", signed=True)
    if kind is Ext and value.code == EXT_BLOB:
        return Blob(Stub.parse(value.data))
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
        name, shape, data = unpack_array(extension.data)
        return _shaped(np.frombuffer(data, _dtype(name)).copy(), shape)
    if extension.code not in (EXT_SCORED, EXT_WEIGHTED):
        raise ValueError(f"unknown or oversize extension {extension.code}")
    first, second = _unpack_pair(extension.data)
    return (Scored if extension.code == EXT_SCORED else Weighted)(_lift(first, depth), _lift(second, depth))


def _dtype(name: str) -> np.dtype[Any]:
    if name not in DTYPES:
        raise ValueError(f"an array's dtype must be one of {', '.join(DTYPES)}")
    return DTYPES[name]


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
    if isinstance(value, Blob):
        return {"$blob": value.stub.to_json() | ({"path": str(value.held.path)} if value.held else {})}
    if isinstance(value, list | tuple):
        return [to_json(item) for item in value]
    if isinstance(value, dict):
        plain = {str(key): to_json(item) for key, item in value.items()}
        return {"$dict": plain} if _is_tagged(plain) or plain.keys() == {"$file"} else plain
    if type(value) not in _DECODED_LEAVES and is_torch(value):
        return to_json(from_torch(value))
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


_DTYPE_NAMES = {(dtype.kind, dtype.itemsize): name for name, dtype in DTYPES.items()}
_TAGS: dict[type, str] = {Scored: "$scored", Weighted: "$weighted"}
_READERS: dict[str, Callable[[Any], Any]] = {
    "$float": float,
    "$bytes": lambda text: base64.b64decode(text, validate=True),
    "$dict": _members,
    "$blob": lambda body: Blob(Stub.from_json(**body)),
    "$array": lambda body: _array_from_json(**_members(body)),
    "$scored": lambda body: Scored(**_members(body)),
    "$weighted": lambda body: Weighted(**_members(body)),
}
