"""A round's stored contributor list, as Python objects."""

from typing import Any, NamedTuple

import numpy as np

from tallyhouse.model.seal import Detail, KeptValues
from tallyhouse.values import BLOB, FLOAT, decode


class Contributor(NamedTuple):
    worker: str
    origin: int
    seat: int


def contributors_of(detail: Detail) -> list[Contributor]:
    rows = detail.rows()
    workers = map(detail.names.__getitem__, rows["worker"].tolist())
    return list(map(Contributor, workers, rows["origin"].tolist(), rows["seat"].tolist()))


def kept_values(kept: KeptValues) -> list[Any]:
    blobs = iter(kept.blobs)
    floats, ints = np.frombuffer(kept.words, "<f8").tolist(), np.frombuffer(kept.words, "<i8").tolist()
    return [
        decode(next(blobs)) if kind == BLOB else as_float if kind == FLOAT else as_int
        for kind, as_float, as_int in zip(kept.kinds, floats, ints, strict=True)
    ]
