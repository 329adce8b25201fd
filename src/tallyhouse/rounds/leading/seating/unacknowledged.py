"""The workers that were sent one round's tasks, and were lost before they acknowledged them.

A partition leaves hundreds in each round that is dealt before it is noticed, so they are kept as a column.
"""

import math
from typing import NamedTuple

import numpy as np

from tallyhouse.rounds.leading.seating import _unacknowledged
from tallyhouse.wire import bitmaps
from tallyhouse.wire.bitmaps import Bitmap, pack, unpack
from tallyhouse.wire.columns import Column
from tallyhouse.wire.mesh import Progress

RECIPIENT = np.dtype([("worker", "<u8"), ("missed_at", "<f8"), ("silent_at", "<i8")])


class Return(NamedTuple):
    """A worker's latest, from an earlier connection."""

    came: float
    reported: float
    session: int
    told_after: float  # whatever that session has said since then was said of this connection
    elsewhere: float = -math.inf  # when it last came to any other session

    def after(self, earlier: "Return") -> "Return":
        """Both in one. The worker may have gone elsewhere before this was reported."""
        other, last = (self, earlier) if earlier.came > self.came else (earlier, self)
        elsewhere = max(earlier.elsewhere, other.came if other.session != last.session else -math.inf)
        return last._replace(reported=self.reported, elsewhere=elsewhere)


class Lost(NamedTuple):
    """Seats whose workers have connected again.

    A gateway keeps one connection of a worker. So if that fell silent where it had last come, and after it,
    its task was not sent down an earlier one.
    """

    maybe: Bitmap  # their tasks may never have arrived
    surely: Bitmap  # of those, the tasks that went down an earlier connection
    stayed: Bitmap  # and those that went down the latest, of the seat's only worker, who came nowhere else


class Unacknowledged:
    __slots__ = "_recipients", "_twice", "seats"

    def __init__(self) -> None:
        self.seats = 0
        self._recipients = bytearray()  # by seat: its worker, when that was told, and where it is silent
        self._twice = 0  # by two workers in one attempt, of which that names the first

    def note(self, progress: Progress, unsure: Bitmap, session: int, clock: float) -> None:
        """Only the rows of the unsure seats count."""
        named, twice = _unacknowledged.name(
            self._recipients, pack(self.seats), pack(unsure), progress.unacknowledged, progress.unheard,
            session, clock,
        )  # fmt: skip
        self.seats |= unpack(named)
        self._twice |= unpack(twice)

    def forget(self, seats: Bitmap) -> None:
        if self.seats:
            self.seats &= ~seats

    def lost(self, moved: Bitmap, returns: dict[int, Return], began: float, slack_s: float) -> Lost:
        found = _unacknowledged.find_lost(
            self._recipients, pack(self.seats), pack(moved), returns, began, slack_s
        )
        maybe, surely, stayed = map(unpack, found)
        return Lost(maybe, surely, stayed & ~(self._twice | moved))

    def sent_to_others_than(self, workers: Column) -> Bitmap:
        """Seats whose tasks surely went to none of these."""
        seats = bitmaps.numbers(self.seats & ~self._twice)
        theirs = np.frombuffer(self._recipients, RECIPIENT)["worker"][seats]
        return bitmaps.of_numbers(seats[~np.isin(theirs, workers)])
