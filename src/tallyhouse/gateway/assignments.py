"""Which of a gateway's workers hold which seats in one shard's rounds, and which seats wait for a worker.

A **hold** is a worker's id, its lease and a seat. No hold says whether its worker lives: that is read from
the lease whenever the round is reported, so the report is always the whole truth as this gateway knows it.

- A worker that has had a seat in a round keeps its hold until the round is forgotten, and so is never given
  another. When it lets the seat go, its hold only loses its lease. A task that may never have arrived is
  the exception.
- A hold does not depend on the gateway having heard of its round. A worker may bring one from elsewhere.
- A worker and a seat make at most one hold, however often the worker names it.
"""

import itertools
import math
from collections import defaultdict
from dataclasses import dataclass, field

import numpy as np

from tallyhouse.gateway import _holds
from tallyhouse.gateway.leases import NO_LEASE, Leases, connections_of
from tallyhouse.gateway.roster import Roster
from tallyhouse.model.fairness import Rank
from tallyhouse.model.job import DAY, Need
from tallyhouse.model.outcome import BLAMELESS
from tallyhouse.wire import bitmaps
from tallyhouse.wire.bitmaps import Bitmap
from tallyhouse.wire.columns import Column, true_at
from tallyhouse.wire.mesh import FillSeats, RoundSeats, Terms, job_of

UNHEARD_OF_S = 5.0  # past its deadline, for which a round is kept that no leader has said is open
EXPIRY_S = 0.05  # a worker's clock may bring a deadline this much early,
EXPIRY_SHARE = 0.02  # and by this share of the time until then
NO_SEAT = -1  # in the hold of a worker that answered through another gateway
NO_WORKER = 0  # in a hold whose task was taken back


def _no_rows() -> Column:
    return np.zeros(0, "i8")


@dataclass(slots=True, eq=False)
class Assignment:
    """One round's seats at this gateway."""

    shard: int
    key: int
    changed: "dict[int, Assignment]"  # its shard's rounds that are due a report
    terms: Terms | None = None
    need: Need | None = None  # from its terms, which are dropped at its seal
    zero: float = 0.0  # when the shard's clock began, on ours
    forget_at: float = 0.0  # unless it is known to be open
    due: float = math.inf  # on our clock
    expiring_at: float = math.inf  # from when a worker may give a seat up because its time has run out
    may_close_at: float = -math.inf  # going by its job's last rounds
    fills: int = 0
    rank: Rank | None = None  # while the dispatcher has it
    is_queued: bool = False  # some seats found no free worker
    waiting: Bitmap = 0
    offered: Bitmap = 0
    returned: Bitmap = 0
    withdrawn: Bitmap = 0
    zones: dict[str, Bitmap] = field(default_factory=dict)  # each seat is under that of its latest worker
    blamed: dict[int, int] = field(default_factory=dict)  # for `Benching.strike_failures`
    offered_late: bool = False  # some seat was, so no worker is to blame for missing the deadline
    gives: list[tuple[float, int]] = field(default_factory=list)  # when tasks were sent, and their first hold
    loose: list[int] = field(default_factory=list)  # connections of workers whose holds have no LIVE lease
    # Its holds.
    workers: Column = field(default_factory=_no_rows)
    leases: Column = field(default_factory=_no_rows)
    seats: Column = field(default_factory=_no_rows)

    def note_change(self) -> None:
        self.changed[self.key] = self

    def add_holds(self, workers: Column, leases: Column, seats: Column) -> None:
        self.workers = np.concatenate((self.workers, workers))
        self.leases = np.concatenate((self.leases, leases))
        self.seats = np.concatenate((self.seats, seats))

    def add_answerers(self, workers: Column) -> None:
        """Workers that have answered for seats which this gateway may not have given them."""
        if len(unknown := np.array(sorted(set(workers.tolist()).difference(self.workers.tolist())), "i8")):
            self.add_holds(unknown, np.full(len(unknown), NO_LEASE), np.full(len(unknown), NO_SEAT))
            self.note_change()

    def note_deadline(self, start: float, due: float) -> None:
        self.due = due
        self.expiring_at = min(self.expiring_at, due - EXPIRY_S - EXPIRY_SHARE * (due - start))

    def mark_offered(self, seats: Bitmap, zone: str) -> None:
        if self.offered & seats:
            self.zones = {name: rest for name, held in self.zones.items() if (rest := held & ~seats)}
        self.zones[zone] = self.zones.get(zone, 0) | seats
        self.offered |= seats
        self.waiting &= ~seats

    def return_unless_held(self, seat: int) -> None:
        if not self.leases[self.seats == seat].any():
            self.offered &= ~(1 << seat)
            self.returned |= 1 << seat

    def renew_holds(self, leases: dict[tuple[int, int], int]) -> None:
        """Put the hold of each worker and seat under this lease. Those that are new are added together."""
        known, new = set(self.workers.tolist()), []
        for (worker, seat), lease in leases.items():
            if worker in known:
                row = self.hold_of(worker, seat)
                self.leases[row] = lease
            else:
                new.append((worker, lease, seat))
        if new:
            self.add_holds(*np.array(new, "i8").T)

    def hold_of(self, worker: int, seat: int) -> int:
        """The row of this hold, which is made if there is none."""
        for row in true_at(self.workers == worker).tolist():
            if self.seats[row] == seat:
                return int(row)
        self.add_holds(np.array([worker]), np.array([NO_LEASE]), np.array([seat]))
        return len(self.workers) - 1


class SeatAssignments:
    def __init__(self, shard: int, roster: Roster, leases: Leases) -> None:
        self.open: set[int] = set()  # the rounds that the shard's leader has said are open
        self.changed: dict[int, Assignment] = {}
        self._shard, self._roster, self._leases = shard, roster, leases
        self._rounds: dict[int, Assignment] = {}
        self._grace_ends: dict[int, float] = {}  # the soonest among each round's seats, as last reported

    def restart(self, open_rounds: list[int]) -> None:
        """A new session is told of every round."""
        self.open = set(open_rounds)
        for key, round_ in self._rounds.items():
            round_.fills = round_.withdrawn = 0
            if key not in self.open:
                round_.waiting = 0
            round_.note_change()

    def fill(self, order: FillSeats, zero: float) -> Assignment:
        round_ = self._round(order.key)
        round_.fills += 1
        round_.terms, round_.zero = order.terms or round_.terms, zero
        added, withdrawn = bitmaps.unpack(order.add), bitmaps.unpack(order.withdraw) & round_.waiting
        round_.waiting = round_.waiting & ~withdrawn | added
        round_.withdrawn = (round_.withdrawn | withdrawn) & ~added
        if order.void:
            round_.offered &= ~bitmaps.unpack(order.void)
            round_.note_change()
        if terms := order.terms:
            round_.need, round_.may_close_at = terms.need, zero + terms.hold
            self._roster.benching.note_job(job_of(order.key), terms.need, zero + terms.expires)
            round_.note_deadline(zero + terms.start, zero + terms.due)
        if order.answered:
            round_.add_answerers(np.frombuffer(order.answered, "<i8"))
        return round_

    def note_answers(self, rows: Column) -> None:
        """Results that workers have brought from earlier connections."""
        for key in sorted(self.open.intersection(rows["key"].tolist())):
            self._round(key).add_answerers(rows["worker"][rows["key"] == key].view("i8"))

    def adopt(self, rows: Column, now: float) -> None:
        """Seats that workers say they still hold. Each RESULT row's word is the milliseconds that it has."""
        roster, connections = self._roster, rows["connection"]
        dues = now + np.minimum(rows["word"] / 1000, DAY)
        np.maximum.at(roster.busy_until, connections, dues)
        columns = rows["key"], rows["worker"], rows["seat"], self._leases.of_connection[connections]
        leases: dict[int, dict[tuple[int, int], int]] = defaultdict(dict)  # by round, then worker and seat
        zones: dict[tuple[int, int], Bitmap] = defaultdict(int)  # seats, by round and zone
        for key, worker, seat, lease, zone in zip(
            *(column.tolist() for column in (*columns, roster.zone[connections])), strict=True
        ):
            leases[key][worker, seat] = lease
            zones[key, zone] |= 1 << seat
        for key, due in dict(zip(rows["key"].tolist(), dues.tolist(), strict=True)).items():
            round_ = self._round(key)
            round_.renew_holds(leases[key])
            round_.note_deadline(now, due)
            round_.forget_at = max(round_.forget_at, due + UNHEARD_OF_S)
            round_.note_change()
        for (key, zone), seats in zones.items():
            self._rounds[key].mark_offered(seats, roster.zones[zone])

    def release(self, rows: Column, now: float) -> None:
        """Seats that workers give up. One that is not draining does so because it has another.

        A task that is given up as too old was running at the deadline, and so stays owed until the seal.
        """
        rounds = map(self._rounds.get, rows["key"].tolist())
        rows = rows[[round_ is not None and now < round_.expiring_at for round_ in rounds]]
        draining = self._roster.leaving[rows["connection"]] & ~self._roster.moving[rows["connection"]]
        self._end_holds(rows[draining])
        self.give_back(rows[~draining])

    def give_back(self, rows: Column) -> None:
        """Seats that their workers could not take, which is no news of any worker's death."""
        for round_, _, seat in self._end_holds(rows):
            round_.return_unless_held(seat)

    def take_back(self, leases: Column, since: float) -> None:
        """Tasks sent under these leases after that time may be lost, so their seats are dealt again.

        Their workers may be given seats too. One whose task did arrive says so when it connects again.
        """
        for round_ in self._rounds.values():
            if round_.gives and round_.gives[-1][0] > since:
                first = next(row for sent, row in round_.gives if sent > since)
                rows = first + true_at(np.isin(round_.leases[first:], leases))
                round_.leases[rows], round_.workers[rows] = NO_LEASE, NO_WORKER
                for seat in round_.seats[rows].tolist():
                    round_.return_unless_held(seat)
                round_.note_change()

    def fail(self, rows: Column, outcomes: Column) -> None:
        """Results that failed their seats. Another worker may be given each of them."""
        named = zip(rows[["key", "worker"]].tolist(), outcomes.tolist(), strict=True)
        blameless = {who for who, outcome in named if outcome in BLAMELESS}
        for round_, worker, _ in self._end_holds(rows):
            connection = self._roster.connection_of.get(worker)
            if connection and round_.need and (round_.key, worker) not in blameless:
                round_.blamed[connection] = self._roster.benching.note_failure(round_.need, connection)

    def note_leases(self, leases: set[int], closing_by: float = math.inf) -> None:
        """These leases' workers have changed. Rounds that should not close by then are passed over."""
        if not leases:
            return
        rounds = [round_ for round_ in self._rounds.values() if round_.may_close_at <= closing_by]
        for index in _holds.find_any([round_.leases for round_ in rounds], np.array(sorted(leases), "i8")):
            rounds[index].note_change()

    def note_unseated(self, leases: set[int]) -> None:
        """Likewise, for the rounds that count such workers though they hold no seat under those leases."""
        connections = {connections_of(lease) for lease in leases}
        for round_ in self._rounds.values():
            if round_.is_queued or not connections.isdisjoint(round_.loose):
                round_.note_change()

    def note_time(self, now: float) -> None:
        """The end of a grace changes a round, though no lease has changed."""
        for key in [key for key, ends in self._grace_ends.items() if ends <= now]:
            del self._grace_ends[key]
            if round_ := self._rounds.get(key):
                round_.note_change()

    def take_changes(self, most: int, now: float) -> list[RoundSeats]:
        keys = list(itertools.islice(self.changed, most))
        return [self._describe(self.changed.pop(key), now) for key in keys]

    def holders(self, round_: Assignment, seats: Bitmap) -> tuple[Column, Column]:
        """The open connections that hold any of these seats, and the seat of each."""
        rows = true_at(bitmaps.contains(seats, round_.seats))
        rows = rows[self._leases.is_open(round_.leases.take(rows))]
        return connections_of(round_.leases[rows]), round_.seats[rows]

    def stop_awaiting_slots(self, round_: Assignment, seats: Bitmap, now: float) -> None:
        """It has sealed, so no input need wait for these seats' workers, unless they have a later task."""
        connections, _ = self.holders(round_, seats)
        busy_until = self._roster.busy_until
        busy_until[connections[busy_until.take(connections) < round_.due + EXPIRY_S]] = now

    def get(self, key: int) -> Assignment | None:
        return self._rounds.get(key)

    def forget(self, key: int) -> Assignment | None:
        self.open.discard(key)
        self.changed.pop(key, None)
        if round_ := self._rounds.pop(key, None):
            round_.waiting, round_.terms = 0, None
        return round_

    def tidy(self, now: float) -> None:
        for key in self._rounds.keys() - self.open:
            if self._rounds[key].forget_at < now:
                self.forget(key)

    def _round(self, key: int) -> Assignment:
        if key not in self._rounds:
            self._rounds[key] = Assignment(self._shard, key, self.changed)
        return self._rounds[key]

    def _end_holds(self, rows: Column) -> list[tuple[Assignment, int, int]]:
        ended = []
        for key, worker, seat in dict.fromkeys(rows[["key", "worker", "seat"]].tolist()):
            if round_ := self._rounds.get(key):
                row = round_.hold_of(worker, seat)
                round_.leases[row] = NO_LEASE
                round_.note_change()
                ended.append((round_, worker, seat))
        return ended

    def _describe(self, round_: Assignment, now: float) -> RoundSeats:
        leases, roster = self._leases, self._roster
        running, rows = _holds.sort_out(
            round_.leases, round_.seats, leases.live, leases.of_connection, roster.unsure
        )
        # A worker that has let its seat go, or has a new connection, still counts as seated.
        connections = map(roster.connection_of.get, round_.workers[rows].tolist()) if rows else ()
        round_.loose = [connection for connection in connections if connection]
        able = roster.unbenched(leases.able, round_.need)
        return RoundSeats(
            key=round_.key,
            fills=round_.fills,
            waiting=bitmaps.pack(round_.waiting),
            running=running,
            unsure=bitmaps.pack(self._unsure_seats(round_, rows, now)) if rows else b"",
            offered=bitmaps.pack(round_.offered),
            returned=bitmaps.pack(round_.returned),
            withdrawn=bitmaps.pack(round_.withdrawn),
            seated=_holds.count_able(round_.leases, round_.loose, leases.live, able),
            zones={zone: bitmaps.pack(seats) for zone, seats in round_.zones.items()},
        )

    def _unsure_seats(self, round_: Assignment, rows: list[int], now: float) -> Bitmap:
        """The seats of those among these holds whose leases are UNSURE, or are in a grace."""
        unsure, others = 0, []
        for row, lease, seat in zip(
            rows, round_.leases[rows].tolist(), round_.seats[rows].tolist(), strict=True
        ):
            if self._leases.is_unsure(lease):
                unsure |= 1 << seat
            elif lease != NO_LEASE:
                others.append(row)
        if others and self._leases.graces:
            unsure |= self._in_grace(round_, np.array(others), now)
        return unsure

    def _in_grace(self, round_: Assignment, rows: Column, now: float) -> Bitmap:
        deadline = round_.terms.due - round_.terms.start if round_.terms else math.inf
        ends = self._leases.graces.ends(round_.leases.take(rows), deadline)
        in_grace = true_at(ends > now)
        if not len(in_grace):
            return 0
        self._grace_ends[round_.key] = float(ends[in_grace].min())
        return bitmaps.of_numbers(round_.seats[rows[in_grace]])
