"""Promise 4's patience: which of one round's seats await a worker that is no longer heard.

    how the worker was lost              its seat is awaited for       and is dealt to no other for
    it fell silent                       the round's patience          -
    its gateway or relay was in trouble  the round's patience          a grace
    its own connection closed            that, but a grace at most     the time to dial again
    it drained, or was seen to end       -                             -

An awaited seat stays in the base. That wait is counted on the clock in hearing.py, which may stand still
for long. So the same wait is also counted in plain time, after which another worker may be offered the seat.

A wait does not end when its worker is back, since a running seat is labelled so anyway. It ends early only
when that worker's fate is known.
"""

from tallyhouse.rounds.leading.presence.outlook import Outlook
from tallyhouse.rounds.leading.seating.doubts import Doubts
from tallyhouse.timers import RECONNECT_S, grace_s
from tallyhouse.wire.bitmaps import Bitmap


class Waits:
    __slots__ = "_closed", "_plain", "_reserved", "_shared", "_unheard", "grace_s", "patience"

    def __init__(self, patience: float) -> None:
        self.patience, self.grace_s = patience, grace_s(patience)
        self._unheard, self._closed = Doubts(), Doubts()  # by when each wait began
        self._plain, self._reserved = Doubts(), Doubts()  # by when each ends
        self._shared = 0

    def await_silent(self, seats: Bitmap, heard_at: float) -> None:
        self._unheard.add(seats, heard_at)
        self._plain.add(seats, heard_at + self.patience)

    def await_lost(self, seats: Bitmap, since: float) -> None:
        """Their gateway or relay was lost, lags or sent them away."""
        self.await_silent(seats, since)
        self.reserve(seats, since + self.grace_s)

    def await_closed(self, seats: Bitmap, since: float) -> None:
        self._closed.add(seats, since)
        self._plain.add(seats, since + self.grace_s)
        self.reserve(seats, since + min(self.grace_s, RECONNECT_S))

    def reserve(self, seats: Bitmap, until: float) -> None:
        self._reserved.add(seats, until)

    def cut_short(self, seats: Bitmap) -> None:
        """Their workers have been heard from since, if only to hang up."""
        self._plain.discard(seats)
        self._unheard.discard(seats & ~self._shared)

    def end(self, seats: Bitmap) -> None:
        """Their workers have let them go."""
        self.cut_short(seats)
        for doubts in self._closed, self._reserved:
            doubts.discard(seats & ~self._shared)

    def share(self, seats: Bitmap) -> None:
        """Two workers may have each of them, so one's fate says nothing of the other's."""
        self._shared |= seats

    @property
    def begun(self) -> Bitmap:
        """Those that were awaited when last asked for, or have been since."""
        return self._unheard.all | self._closed.all

    @property
    def unheard(self) -> Bitmap:
        """Likewise, for the whole patience."""
        return self._unheard.all

    def awaited(self, outlook: Outlook) -> Bitmap:
        hearing, greeted = outlook.hearing, outlook.greeted
        seats = self._unheard.all and self._unheard.after(hearing.ran_out(self.patience, greeted))
        if self._closed.all:  # no loss of packets closes a connection
            seats |= self._closed.after(hearing.ran_out(self.grace_s, greeted, minds_loss=False))
        return seats

    def reserved(self, outlook: Outlook) -> Bitmap:
        return self._reserved.after(outlook.greeted)

    def worth_waiting_for(self, outlook: Outlook) -> Bitmap:
        return self._plain.after(outlook.greeted)

    @property
    def next_end(self) -> float:
        """Of the waits in plain time."""
        return min(self._plain.soonest, self._reserved.soonest)
