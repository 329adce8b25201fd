"""Reads and writes encoded values in steps whose cost does not depend on what the values hold."""

from collections.abc import Iterator, Sequence
from typing import Any

import msgspec
from msgspec.msgpack import Ext

from tallyhouse.aggregates._encoded import as_json, pick
from tallyhouse.limits import MIB
from tallyhouse.values import EXT_BIG_INT, decode, to_json

BATCH_ROWS = 256
BATCH_BYTES = MIB // 4  # unless the batch is one row

_unpack_scalar = msgspec.msgpack.Decoder(int | float | str | Ext).decode
_unpack_pair = msgspec.msgpack.Decoder(tuple[msgspec.Raw, msgspec.Raw]).decode
_pack = msgspec.msgpack.encode


def scalar(blob: bytes) -> int | float | str | Ext | None:
    """A valid value's number or string, or its extension still packed. None for any other."""
    try:
        value: int | float | str | Ext = _unpack_scalar(blob)
    except msgspec.ValidationError:
        return None
    return decode(blob) if isinstance(value, Ext) and value.code == EXT_BIG_INT else value


def pair(blob: bytes, code: int, names: tuple[str, str]) -> tuple[bytes, bytes] | None:
    """The halves of a Scored or a Weighted, or of the dict with those names that a JSON worker sends."""
    value = scalar(blob)
    if isinstance(value, Ext) and value.code == code:
        first, second = _unpack_pair(value.data)
        return bytes(first), bytes(second)
    members: Any = pick(blob, dict.fromkeys(names)) if value is None else None
    return (members[names[0]], members[names[1]]) if isinstance(members, dict) else None


def json_of(blob: bytes) -> msgspec.Raw:
    """A valid value as `to_json` shows it."""
    return msgspec.Raw(as_json(blob, msgspec.json.encode, _json_by_objects))


def _json_by_objects(blob: bytes) -> bytes:
    return msgspec.json.encode(to_json(decode(blob)))


def batches(blobs: Sequence[bytes | str]) -> Iterator[slice]:
    """Cuts rows into stretches that each take a few milliseconds at most."""
    start = 0
    while start < len(blobs):
        count = min(BATCH_ROWS, len(blobs) - start)
        while count > 1 and sum(map(len, blobs[start : start + count])) > BATCH_BYTES:
            count //= 2
        yield slice(start, start + count)
        start += count


def list_head(count: int) -> bytes:
    if count < 16:
        return bytes([0x90 + count])
    return b"\xdc" + count.to_bytes(2) if count < 1 << 16 else b"\xdd" + count.to_bytes(4)


def map_head(count: int) -> bytes:
    if count < 16:
        return bytes([0x80 + count])
    return b"\xde" + count.to_bytes(2) if count < 1 << 16 else b"\xdf" + count.to_bytes(4)


def end_to_end(items: Sequence[object]) -> bytes:
    """Each item in MessagePack, to follow the head of a list or a map."""
    return _pack(items)[len(list_head(len(items))) :]
