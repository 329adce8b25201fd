"""Sets of seats, each in doubt until some time. seat_table.py says what for."""

import math

from tallyhouse.wire import bitmaps
from tallyhouse.wire.bitmaps import Bitmap


class Doubts:
    """There are most sets when a leader is already behind, so they are gone through only if one changes."""

    __slots__ = "_all", "_seats", "_soonest"

    def __init__(self) -> None:
        self._seats: dict[float, Bitmap] = {}
        self._all, self._soonest = 0, math.inf

    def add(self, seats: Bitmap, until: float) -> None:
        if seats:
            self._seats[until] = self._seats.get(until, 0) | seats
            self._all |= seats
            self._soonest = min(self._soonest, until)

    def after(self, time: float) -> Bitmap:
        if time >= self._soonest:
            self._seats = {until: seats for until, seats in self._seats.items() if time < until}
            self._all, self._soonest = bitmaps.union(self._seats.values()), min(self._seats, default=math.inf)
        return self._all

    def discard(self, seats: Bitmap) -> None:
        if seats & self._all:
            others = ~seats
            self._seats = {until: rest for until, held in self._seats.items() if (rest := held & others)}
            self._all &= others
