"""The workers that were sent one round's tasks, and were lost before they acknowledged them.

A partition leaves hundreds in each round that is dealt before it is noticed, so they are kept as a column.
"""

import numpy as np

from tallyhouse.rounds.leading.seating import _unacknowledged
from tallyhouse.wire import bitmaps
from tallyhouse.wire.bitmaps import Bitmap, pack, unpack
from tallyhouse.wire.columns import Column
from tallyhouse.wire.mesh import Progress

RECIPIENT = np.dtype([("worker", "<u8"), ("missed_at", "<f8")])


class Unacknowledged:
    __slots__ = "_recipients", "_silent_at", "_twice", "seats"

    def __init__(self) -> None:
        self.seats = 0
        self._recipients = bytearray()  # by seat: its worker, and when that was told
        self._twice = 0  # by two workers in one attempt, of which that names the first
        self._silent_at: dict[int, Bitmap] = {}  # by the session that still had their workers' connections

    def note(self, progress: Progress, unsure: Bitmap, session: int, clock: float) -> None:
        """Only the rows of the unsure seats count."""
        holders = progress.unacknowledged
        named, twice = _unacknowledged.name(self._recipients, pack(self.seats), pack(unsure), holders, clock)
        self._twice |= unpack(twice)
        if new := unpack(named):
            self.seats |= new
            self._silent_at = {each: seats & ~new for each, seats in self._silent_at.items()}
            self._silent_at[session] = self._silent_at.get(session, 0) | new & unpack(progress.unheard)

    def forget(self, seats: Bitmap) -> None:
        if self.seats:
            self.seats &= ~seats

    def lost(
        self, moved: Bitmap, returns: dict[int, tuple[float, float]], began: float, slack_s: float
    ) -> tuple[Bitmap, Bitmap]:
        """The seats whose tasks may never have arrived, and those of them whose tasks surely did not."""
        lost, surely = _unacknowledged.find_lost(
            self._recipients, pack(self.seats), pack(moved), returns, began, slack_s
        )
        return unpack(lost), unpack(surely)

    def on_last_connections(
        self, seats: Bitmap, returns: dict[int, tuple[float, float]], came_to: dict[int, int]
    ) -> Bitmap:
        """Those of these returners' seats whose workers fell silent where they had last come, and after it.

        A gateway keeps one connection of a worker, so the task was not sent down an earlier one.
        """
        found = 0
        for session, silent in self._silent_at.items():
            numbers = bitmaps.numbers(seats & silent)
            recipients = np.frombuffer(self._recipients, RECIPIENT)[numbers].tolist()
            for seat, (worker, missed_at) in zip(numbers.tolist(), recipients, strict=True):
                if came_to[worker] == session and returns[worker][0] < missed_at:
                    found |= 1 << seat
        return found

    def sent_to_others_than(self, workers: Column) -> Bitmap:
        """Seats whose tasks surely went to none of these."""
        seats = bitmaps.numbers(self.seats & ~self._twice)
        theirs = np.frombuffer(self._recipients, RECIPIENT)["worker"][seats]
        return bitmaps.of_numbers(seats[~np.isin(theirs, workers)])
