"""Times checking one value, and combining a round, for the costliest rounds that the limits allow.

python tools/time_aggregates.py
"""

import time

import numpy as np

from tallyhouse.aggregates import Collect, Stats, Sum, TopK, Values, VectorMean, Vote, coerce
from tallyhouse.limits import FANOUT
from tallyhouse.values import BLOB, Scored, Weighted, encode

EMPTY_LISTS = [[]] * 1_000_000
KEYS = {f"{n * 7919 % 170_000:x}": 0 for n in range(145_000)}
NAMES = list(map(str, range(64)))


def nested(levels, inner, other):
    return {"a": nested(levels - 1, inner, other), "z": other} if levels else inner


ROUNDS = {
    "VectorMean, 100 lists of 200,000": (VectorMean(200_000), [encode([1] * 200_000)] * 100),
    "VectorMean, 65,000 weighted": (VectorMean(200), [encode(Weighted(np.ones(200, "f4"), 2))] * FANOUT),
    "Vote, 65,000 different": (Vote(), [encode(str(n)) for n in range(FANOUT)]),
    "Collect, 64 of a million items": (Collect(), [encode(EMPTY_LISTS)] * 64),
    "The same, 31 dicts deep": (
        coerce(nested(31, Collect(), Sum())),
        [encode(nested(31, EMPTY_LISTS, 1))] * 64,
    ),
    "TopK, 65,000 tied": (TopK(1000), [encode(Scored(1, "x"))] * FANOUT),
    "TopK, 64 tied of a million items": (TopK(2), [encode(Scored(1, EMPTY_LISTS))] * 64),
    "TopK, 64 tied of 145,000 keys": (TopK(2), [encode(Scored(1, KEYS))] * 64),
    "64 Stats, 65,000 seats": (
        coerce(dict.fromkeys(NAMES, Stats())),
        [encode(dict.fromkeys(NAMES, 0.5))] * FANOUT,
    ),
}

for name, (aggregate, blobs) in ROUNDS.items():
    seats = np.arange(len(blobs), dtype=np.uint64)
    values = Values(np.full(len(blobs), BLOB, np.uint8), seats, seats, seats, seats, blobs)
    assert aggregate.check(blobs[0]) is None
    began = time.perf_counter()
    aggregate.check(blobs[0])
    times = [time.perf_counter()]
    times += [time.perf_counter() for _ in aggregate.pieces(values, 0)]
    check_ms, pieces_ms = (times[0] - began) * 1000, np.diff(times) * 1000
    costs = f"check {check_ms:6.3f}, combine {pieces_ms.sum():6,.0f}, longest piece {pieces_ms.max():3.0f}"
    head_start = aggregate.head_start()
    list(head_start.add(blobs))
    began = time.perf_counter()
    list(head_start.pieces(values, 0))
    costs += f", after a head start {(time.perf_counter() - began) * 1000:5,.0f}"
    print(f"{name:<34} {costs} ms")
