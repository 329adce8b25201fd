"""A time for each of some of a round's seats, such as when its worker was last heard.

When many machines are lost, each has a time of its own. So times are kept and sent as columns, and each
operation is one native pass, however many of them differ.
"""

import math

import numpy as np

from tallyhouse.wire import _seat_times
from tallyhouse.wire.bitmaps import Bitmap, pack, unpack
from tallyhouse.wire.mesh import Dates

DATED = np.dtype([("seat", "<u2"), ("time", "<f8")])


def seats_of(dates: Dates) -> Bitmap:
    return unpack(_seat_times.seats_of(dates.rows))


When = float | Dates  # the same for all the seats in question, or each one's own


class SeatTimes:
    """Each seat keeps the latest time that it has been given, until that passes or the seat is discarded."""

    __slots__ = "_times", "all", "soonest"

    def __init__(self) -> None:
        self._times: bytearray | None = None
        self.all = 0
        self.soonest = math.inf  # no seat's time is sooner

    def add(self, seats: Bitmap, when: When) -> None:
        if not seats:
            return
        if self._times is None:
            self._times = bytearray()
        if isinstance(when, Dates):
            soonest = _seat_times.put_each(self._times, pack(self.all), pack(seats), when.rows, when.offset)
        else:
            _seat_times.put(self._times, pack(self.all), pack(seats), when)
            soonest = when
        self.all |= seats
        self.soonest = min(self.soonest, soonest)

    def after(self, time: float) -> Bitmap:
        """The seats whose times are later. It forgets the rest."""
        if time >= self.soonest and self._times:
            later, self.soonest = _seat_times.after(self._times, pack(self.all), time)
            self.all = unpack(later)
            if not later:
                self._times = None
        return self.all

    def discard(self, seats: Bitmap) -> None:
        if seats & self.all:
            self.all &= ~seats

    def take_latest(self, within_s: float) -> tuple[float, Bitmap]:
        """The latest time, and the seats whose times are as close to it as that. It forgets them."""
        assert self.all and self._times
        latest, packed = _seat_times.latest(self._times, pack(self.all), within_s)
        self.discard(seats := unpack(packed))
        return latest, seats

    @property
    def dates(self) -> Dates:
        return Dates(_seat_times.rows_of(self._times, pack(self.all)) if self._times else b"")

    def copy(self) -> "SeatTimes":
        new = SeatTimes()
        new.add(self.all, self.dates)
        return new
