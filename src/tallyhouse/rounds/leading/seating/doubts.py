"""Sets of seats, each in doubt until some time. waits.py says what for."""

import math
from collections.abc import ItemsView

from tallyhouse.wire import bitmaps
from tallyhouse.wire.bitmaps import Bitmap


class Doubts:
    """There are most sets when a leader is already behind, so they are gone through only if one changes."""

    __slots__ = "_seats", "all", "soonest"

    def __init__(self) -> None:
        self._seats: dict[float, Bitmap] = {}
        self.all, self.soonest = 0, math.inf

    def add(self, seats: Bitmap, until: float) -> None:
        if seats:
            self._seats[until] = self._seats.get(until, 0) | seats
            self.all |= seats
            self.soonest = min(self.soonest, until)

    def items(self) -> ItemsView[float, Bitmap]:
        return self._seats.items()

    def after(self, time: float) -> Bitmap:
        if time >= self.soonest:
            self._seats = {until: seats for until, seats in self._seats.items() if time < until}
            self.all, self.soonest = bitmaps.union(self._seats.values()), min(self._seats, default=math.inf)
        return self.all

    def discard(self, seats: Bitmap) -> None:
        if seats & self.all:
            others = ~seats
            self._seats = {until: rest for until, held in self._seats.items() if (rest := held & others)}
            self.all &= others
