"""Promise 4's patience: which of one round's seats await a worker that is no longer heard.

    how the worker was lost              its seat is awaited for       and is dealt to no other for
    it fell silent                       the round's patience          -
    its relay fell silent                the round's patience          a grace
    its gateway or relay's link is lost  that, and every way back      a grace
    its own connection closed            a grace                       the time to dial again
    it drained, or was seen to end       -                             -

An awaited seat stays in the base. That wait is counted on the clock in hearing.py, which may stand still
for long. So the same wait is also counted in plain time, after which another worker may be offered the seat.
That time, like the last column, is cut short where it would leave the other worker no time to answer.

A stranded seat is also dealt to no other while its worker is due back in time: see `SeatTable._due_back`.

A wait does not end when its worker is back, since a running seat is labelled so anyway. It ends early only
when that worker's fate is known. But a worker that is back is no longer stranded (see timers.py).

The log has the start of each wait, and a new leader goes on with it: see presence/succession.py.
"""

import math
from dataclasses import dataclass

from tallyhouse.rounds.leading.presence.outlook import Outlook
from tallyhouse.timers import BEAT_S, LONGEST_GRACE_S, RECONNECT_S, affordable_s, grace_s
from tallyhouse.wire.bitmaps import Bitmap, union
from tallyhouse.wire.seat_times import SeatTimes, When

LOGGED_STARTS = 32  # in one patience. Waits that began close together are logged as the last of them.

Wait = tuple[float, bool, Bitmap]  # as in `SeatLog.awaited`


@dataclass(slots=True)
class _Inherited:
    """Seats whose workers may have been at a gateway that was lost with an earlier leader."""

    since: float
    seats: Bitmap  # are awaited for a grace, as a worker may just have come back,
    orphans: Bitmap  # and these for the patience, as the log shows them with workers
    waits: list[Wait]  # from the log. Their seats count as orphans too, until the leader is briefed.
    reserved: SeatTimes
    led_at: float
    given_up: Bitmap | None = None  # by the last leader, once its verdicts are known to stand

    @property
    def unheard(self) -> Bitmap:
        return self.seats & (self.orphans | union(seats for _, closed, seats in self.waits if not closed))

    def starts(self, is_closed: bool) -> list[tuple[float, Bitmap]]:
        waits = [*self.waits, (self.since, False, self.orphans)]
        return [(since, seats & self.seats) for since, closed, seats in waits if closed == is_closed]


class Waits:
    __slots__ = (
        "_closed",
        "_inherited",
        "_led_at",
        "_plain",
        "_plain_s",
        "_reserved",
        "_stranded",
        "_unaccounted",
        "_unheard",
        "changed",
        "grace_s",
        "patience",
        "reserve_s",
        "shared",
    )

    def __init__(self, patience: float, deadline: float = math.inf) -> None:
        self.patience, self.grace_s = patience, grace_s(patience)
        self._plain_s = affordable_s(patience, deadline)
        self.reserve_s = grace_s(self._plain_s)
        self._unheard, self._closed = SeatTimes(), SeatTimes()  # by when each wait began
        self._plain, self._reserved = SeatTimes(), SeatTimes()  # by when each ends
        self._stranded = SeatTimes()  # by when each began, unless the patience covers every way back
        self._unaccounted = 0  # likewise, seats whose gateways may have been lost with an earlier leader,
        self._led_at = -math.inf  # before then
        self.shared = 0
        self._inherited: _Inherited | None = None
        self.changed = 0  # seats whose waits have begun or ended; the owner clears it

    def inherit(
        self, orphans: Bitmap, gone: Bitmap, waits: list[Wait], reserved: SeatTimes, clock: float
    ) -> None:
        logged = gone | union(seats for *_, seats in waits)
        self._inherited = _Inherited(clock, orphans | logged, orphans, waits, reserved, clock)
        self._plain.add(orphans, clock + self._plain_s)
        if self.patience < LONGEST_GRACE_S:
            self._unaccounted, self._led_at = self._inherited.unheard, clock
        for since, is_closed, seats in waits:
            self._plain.add(seats, since + (self.reserve_s if is_closed else self._plain_s))
            self.reserve(seats, since + (min(self.reserve_s, RECONNECT_S) if is_closed else self.reserve_s))

    def await_silent(self, seats: Bitmap, heard_at: When) -> None:
        self.prolong(seats, heard_at)
        self._plain.add(seats, heard_at + self._plain_s)

    def prolong(self, seats: Bitmap, heard_at: When) -> None:
        """Their workers are awaited already, but may have been heard as late as this."""
        self._unheard.add(seats, heard_at)
        self.changed |= seats

    def await_lost(self, seats: Bitmap, since: When, is_stranded: bool = True) -> None:
        """Their gateway or relay was lost or sent them away. Or else it only lags, or heard them badly."""
        self.await_silent(seats, since)
        self.reserve(seats, since + self.reserve_s)
        if is_stranded:
            self.strand(seats, since)

    def strand(self, seats: Bitmap, since: When) -> None:
        if self.patience < LONGEST_GRACE_S:
            self._stranded.add(seats, since)

    @property
    def stranded(self) -> Bitmap:
        return self._stranded.all | self._unaccounted

    @property
    def may_outlast(self) -> bool:
        """Whether a seat may stay in the base after another worker could be offered it."""
        return self._plain_s < max(self.patience, LONGEST_GRACE_S)

    @property
    def outlasting(self) -> Bitmap:
        """Those that do."""
        return self.begun | self.stranded if self._plain_s < self.patience else self.stranded

    def account_for(self, returned: Bitmap, known: Bitmap) -> None:
        """Some seats' workers are back. A gateway that outlived the last leader knows of the others'."""
        self._stranded.discard(returned & ~self.shared)
        self._unaccounted &= ~(returned | known) | self.shared

    def await_closed(self, seats: Bitmap, since: When) -> None:
        self._closed.add(seats, since)
        self.changed |= seats
        self._plain.add(seats, since + self.reserve_s)
        self.reserve(seats, since + min(self.reserve_s, RECONNECT_S))

    def reserve(self, seats: Bitmap, until: When) -> None:
        self._reserved.add(seats, until)

    def cut_short(self, seats: Bitmap) -> None:
        """Their workers have been heard from since, if only to hang up."""
        self._plain.discard(seats)
        self._unheard.discard(seats & ~self.shared)
        self.changed |= seats
        if self._inherited:
            self._inherited.seats &= ~seats | self.shared

    def end(self, seats: Bitmap) -> None:
        """Their workers have let them go."""
        self.cut_short(seats)
        self.account_for(seats, 0)
        for times in self._closed, self._reserved, *([self._inherited.reserved] if self._inherited else ()):
            times.discard(seats & ~self.shared)

    def share(self, seats: Bitmap) -> None:
        """Two workers may have each of them, so one's fate says nothing of the other's."""
        self.shared |= seats

    @property
    def begun(self) -> Bitmap:
        """Those that were awaited when last asked for, or have been since."""
        inherited = self._inherited.seats if self._inherited else 0
        return self._unheard.all | self._closed.all | self._stranded.all | inherited

    @property
    def unheard(self) -> Bitmap:
        """Likewise, for the whole patience."""
        return self._unheard.all | self._inherited.unheard if self._inherited else self._unheard.all

    def awaited(self, outlook: Outlook) -> Bitmap:
        hearing, greeted = outlook.hearing, outlook.greeted
        seats = self._still_inherited(self._inherited, outlook) if self._inherited else 0
        if self._unheard.all:
            seats |= self._unheard.after(hearing.ran_out(self.patience, greeted))
        if self._closed.all:  # no loss of packets closes a connection
            seats |= self._closed.after(hearing.ran_out(self.grace_s, greeted, minds_loss=False))
        if self.stranded:
            all_back = hearing.all_back(greeted)
            if min(self._led_at, outlook.orphaned_at) <= all_back:
                self._unaccounted = 0
            seats |= self._stranded.after(all_back) | self._unaccounted
        return seats

    def reserved(self, outlook: Outlook) -> Bitmap:
        seats = self._reserved.after(outlook.greeted)
        if self._inherited and outlook.greeted < outlook.orphaned_at + self.reserve_s:
            seats |= self._inherited.reserved.after(outlook.greeted)
        return seats & ~self._far_off(outlook)

    def worth_waiting_for(self, outlook: Outlook) -> Bitmap:
        return self._plain.after(outlook.greeted) & ~self._far_off(outlook)

    def _far_off(self, outlook: Outlook) -> Bitmap:
        """Those whose workers cannot be back within so brief a wait, which would only delay another."""
        return self.stranded if outlook.way_back.is_slow and self._plain_s <= BEAT_S else 0

    @property
    def next_end(self) -> float:
        """Of the waits in plain time."""
        inherited = self._inherited.reserved.soonest if self._inherited else math.inf
        return min(self._plain.soonest, self._reserved.soonest, inherited)

    def to_log(self, seats: Bitmap) -> list[Wait]:
        """The latest wait of each kind, for these seats."""
        step_s, waits = max(BEAT_S, self.patience / LOGGED_STARTS), list[Wait]()
        for is_closed, times in (False, self._unheard), (True, self._closed):
            starts = SeatTimes()
            starts.add(times.all & seats, times.dates)
            for since, some in self._inherited.starts(is_closed) if self._inherited else ():
                starts.add(some & seats, since)
            if not is_closed:
                starts.add(self._stranded.all & seats, self._stranded.dates)
                starts.add(self._unaccounted & ~self.begun & seats, self._led_at)
            while starts.all:
                start, some = starts.take_latest(step_s)
                waits.append((start, is_closed, some))
        return waits

    @property
    def orphans(self) -> Bitmap:
        """Those that are awaited only because the leader is new."""
        if not (inherited := self._inherited):
            return 0
        return inherited.orphans & inherited.seats & ~(self._unheard.all | self._closed.all)

    @property
    def given_up(self) -> Bitmap:
        """Those that no takeover puts in doubt, as of the last call of `awaited`."""
        return self._inherited.given_up or 0 if self._inherited else 0

    def _still_inherited(self, inherited: _Inherited, outlook: Outlook) -> Bitmap:
        if outlook.is_briefed and inherited.waits:
            for since, is_closed, seats in inherited.waits:
                (self._closed if is_closed else self._unheard).add(seats & inherited.seats, since)
            inherited.waits = []
        if outlook.orphaned_at < inherited.since:
            inherited.since = outlook.orphaned_at
            self.changed |= inherited.orphans
        hearing, greeted, since = outlook.hearing, outlook.greeted, inherited.since
        if outlook.is_seamless and inherited.given_up is None:
            then = min(greeted, inherited.led_at)
            awaited = inherited.orphans | self._unheard.after(hearing.ran_out(self.patience, then))
            awaited |= self._closed.after(hearing.ran_out(self.grace_s, then, minds_loss=False))
            inherited.given_up, inherited.seats = inherited.seats & ~awaited, inherited.seats & awaited
        if since > hearing.ran_out(self.grace_s, greeted, minds_loss=False):
            return inherited.seats
        inherited.seats, inherited.reserved = inherited.unheard, SeatTimes()
        if inherited.seats and since > hearing.ran_out(self.patience, greeted):
            return inherited.seats
        inherited.seats = 0
        self._inherited = inherited if outlook.taking_over else None
        return 0
