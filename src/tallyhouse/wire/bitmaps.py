"""Sets of one round's seats. A set is a Python integer whose bit `s` stands for seat `s`.

A union is `a | b`, a difference `a & ~b` and a size `a.bit_count()`. For 2,000 seats each takes a tenth of
a microsecond, which is why the rules about seats can be plain Python.
"""

import functools
import operator
from bisect import bisect_left
from collections.abc import Iterable

import numpy as np

from tallyhouse.wire.columns import Column, true_at

Bitmap = int


def every(count: int) -> Bitmap:
    return (1 << count) - 1


def union(sets: Iterable[Bitmap]) -> Bitmap:
    return functools.reduce(operator.or_, sets, 0)


def pack(seats: Bitmap) -> bytes:
    return seats.to_bytes((seats.bit_length() + 7) // 8, "little")


def unpack(data: bytes) -> Bitmap:
    return int.from_bytes(data, "little")


def of_mask(mask: Column) -> Bitmap:
    return unpack(np.packbits(mask, bitorder="little").tobytes())


def of_numbers(seats: Column) -> Bitmap:
    return of_mask(np.bincount(seats) != 0) if len(seats) else 0


def numbers(seats: Bitmap) -> Column:
    """In rising order."""
    return true_at(np.unpackbits(np.frombuffer(pack(seats), "u1"), bitorder="little").view(bool))


def contains(seats: Bitmap, wanted: Column) -> Column:
    """Which of these numbers are among the seats. A negative one never is."""
    bits = np.unpackbits(np.frombuffer(b"\0" + pack(seats) + b"\0", "u1"), bitorder="little")
    found: Column = bits.view(bool).take(wanted + 8, mode="clip")
    return found


def lowest(seats: Bitmap, count: int) -> Bitmap:
    """The first `count` of these seats, or all of them if they are fewer."""
    if count <= 0 or not seats:
        return 0
    if seats.bit_count() <= count:
        return seats
    first = (seats & -seats).bit_length() - 1
    run = every(count) << first
    if seats & run == run:  # as when a new round's seats are dealt
        return run
    end = bisect_left(range(seats.bit_length()), count, key=lambda end: (seats & every(end)).bit_count())
    return seats & every(end)
