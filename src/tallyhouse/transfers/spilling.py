"""Which parts of a large value go to the store. What is left has a blob in place of each.

A worker does not know its job's aggregate, so it leaves all that any aggregate might look at: a dict's keys
and small members, a score, a weight, and a summary of tensors.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
from msgspec.msgpack import Ext, encode

from tallyhouse import limits, values
from tallyhouse.aggregates.fields import MAX_FIELDS
from tallyhouse.aggregates.tensors import summary_of
from tallyhouse.blobs import EXT_BLOB, Stub
from tallyhouse.errors import Invalid
from tallyhouse.transfers.cache import SPOOLED
from tallyhouse.values import Large, Pieces, Scored, Weighted
from tallyhouse.wire.objects import Reference, has_references, named_by

Put = Callable[[Pieces], bytes]  # gives a reference to those bytes


def is_model(lowered: Any) -> bool:
    """Whether it or a member is for a `TensorMean`, whose readers load it anyway. It is always stored."""
    if type(lowered) is dict:
        return len(lowered) <= MAX_FIELDS and any(map(is_model, lowered.values()))
    return type(lowered) is Large and type(lowered.source) is Weighted and _is_tensors(lowered.source.array)


def spill_result(lowered: Any, put: Put) -> bytes:
    return b"".join(values.pieces_of(_spill(lowered, limits.VALUE_BYTES, put)))


def spill_state(lowered: Any, pieces: Pieces, put: Put) -> bytes:
    """Nothing is left but its stub."""
    return encode(_stored(pieces, put, b"", _references(lowered, pieces)))


def spill_input(data: bytes, reference: bytes, summary: bytes) -> bytes:
    """Likewise, for one that has been uploaded."""
    return encode(_stored([data], lambda _: reference, summary, named_by(data)))


def _spill(lowered: Any, room_bytes: int, put: Put) -> Any:
    source = lowered.source if type(lowered) is Large else lowered
    if type(source) is bytes:
        return Ext(EXT_BLOB, put([source]))
    if type(source) is Scored:
        return values.lowered_pair(Scored(source.score, _whole(source.item, put)))
    if type(source) is Weighted:
        return values.lowered_pair(Weighted(_whole(source.array, put), source.weight))
    if type(source) is dict and source.keys() == {"array", "weight"} and _is_tensors(source["array"]):
        return source | {"array": _whole(source["array"], put)}  # it stands for a `Weighted`
    if type(source) is dict and len(source) <= MAX_FIELDS and _size(list(source)) < values.LARGE_BYTES:
        return _spill_members(source, room_bytes, put)
    return _whole(lowered, put)


def _spill_members(members: dict[str, Any], room_bytes: int, put: Put) -> dict[str, Any]:
    """The largest go first, but vectors last, since a `VectorMean` needs its own at the leader."""
    sizes, members = {name: _size(member) for name, member in members.items()}, dict(members)
    excess = _size(members) - room_bytes
    for name in sorted(sizes, key=lambda name: (_may_be_averaged(members[name], sizes[name]), -sizes[name])):
        if (excess > 0 and sizes[name] > 1024) or is_model(members[name]):
            members[name] = _spill(members[name], sizes[name] - excess, put)
            excess -= sizes[name] - _size(members[name])
    return members


def _whole(lowered: Any, put: Put) -> Ext:
    pieces = values.pieces_of(lowered)
    if _is_tensors(lowered):
        return _stored(pieces, put, summary_of({name: _array(each) for name, each in lowered.items()}), [])
    return _stored(pieces, put, b"", _references(lowered, pieces))


def _stored(pieces: Pieces, put: Put, summary: bytes, parts: list[bytes]) -> Ext:
    if any(Reference.unpack(part).job == SPOOLED for part in parts):
        raise Invalid('a "$file" cannot be inside a part of a value that is itself too large to send')
    return Ext(EXT_BLOB, Stub(put(pieces), summary, b"".join(dict.fromkeys(parts))).payload())


def _references(lowered: Any, pieces: Pieces) -> list[bytes]:
    """Large bytes and arrays hold no blob, so they are neither searched nor copied."""
    if not any(has_references(piece) for piece in pieces if type(piece) is bytes):
        return []
    outline = encode(lowered, enc_hook=lambda large: large.source if _is_pair(large) else None)
    return named_by(outline)


def _is_pair(large: Large) -> bool:
    return type(large.source) in (Scored, Weighted)


def _size(lowered: Any) -> int:
    return values.size_of(values.pieces_of(lowered))


def _is_array(lowered: Any) -> bool:
    if type(lowered) is Large:
        return isinstance(lowered.source, np.ndarray)
    return type(lowered) is Ext and lowered.code == values.EXT_ARRAY


def _is_tensors(lowered: Any) -> bool:
    return type(lowered) is dict and bool(lowered) and all(map(_is_array, lowered.values()))


def _array(lowered: Any) -> Any:
    return lowered.source if type(lowered) is Large else values.decode(values.pieces_of(lowered)[0])


def _may_be_averaged(lowered: Any, size: int) -> bool:
    if type(lowered) is Large and type(lowered.source) is Weighted:
        lowered = lowered.source.array
    is_numbers = type(lowered) is list and all(type(item) in (int, float) for item in lowered[:8])
    return size <= limits.VALUE_BYTES and (is_numbers or _is_array(lowered))
