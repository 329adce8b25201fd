"""A round's stored contributor list, as Python objects."""

import struct
from typing import Any, NamedTuple

from tallyhouse.model.seal import Detail, KeptValues
from tallyhouse.values import BLOB, FLOAT, decode


class Contributor(NamedTuple):
    worker: str
    origin: int
    seat: int


def contributors_of(detail: Detail) -> list[Contributor]:
    return [Contributor(detail.names[worker], origin, seat) for origin, seat, worker in detail.listed()]


def kept_values(kept: KeptValues) -> list[Any]:
    count = len(kept.words) // 8
    floats = struct.unpack_from(f"<{count}d", kept.words)
    if kept.kinds.count(FLOAT) == len(kept.kinds) == count:
        return list(floats)
    blobs, ints = iter(kept.blobs), struct.unpack_from(f"<{count}q", kept.words)
    return [
        decode(next(blobs)) if kind == BLOB else as_float if kind == FLOAT else as_int
        for kind, as_float, as_int in zip(kept.kinds, floats, ints, strict=True)
    ]
