"""A gateway's seats in all of one shard's rounds, and which of those rounds are due a report.

A round's seats (see assignment.py) do not depend on the gateway having heard of it, since a worker may bring
one from elsewhere. Only a round that is known to have sealed is passed over.

A relay that switches here brings seats in every open round, and others are about to. Their inventories
**gather** for a moment, so that each round is changed and described once. Their results go on meanwhile.
A lost node's workers may bring seats of tens of thousands of rounds, so a step adopts only some of them.
"""

import itertools
import math
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from operator import attrgetter

import numpy as np

from tallyhouse import limits
from tallyhouse.gateway.lanes import of_rounds
from tallyhouse.gateway.presence.leases import Leases, connections_of
from tallyhouse.gateway.presence.roster import Roster
from tallyhouse.gateway.seating import _dealing, descriptions
from tallyhouse.gateway.seating.assignment import EXPIRY_S, Assignment, Register
from tallyhouse.gateway.seating.holds import Holds
from tallyhouse.model.job import DAY
from tallyhouse.model.outcome import BLAMELESS, LAST_FAILURE, Code
from tallyhouse.timers import BEAT_S
from tallyhouse.wire import bitmaps
from tallyhouse.wire.bitmaps import Bitmap
from tallyhouse.wire.columns import Column
from tallyhouse.wire.mesh import Alike, FillSeats, RoundSeats, job_of
from tallyhouse.wire.worker import DECLINED

UNHEARD_OF_S = 5.0  # past its deadline, for which a round is kept that no leader has said is open
ACKNOWLEDGED_S = (
    BEAT_S + 0.15
)  # by then a live worker has acknowledged a task, so its round is reported again
GATHER_ROWS = 256  # so many at once are a crowd's
GATHER_WORKERS = 2500  # on a gateway, where a trickle of returners changes every round in every step
GATHER_S = 0.15
CROWD_GAP_S = 0.015  # after which a crowd is over. Graces stand still until its seats are adopted.
ADOPTED_ROUNDS = 1000  # in one step

_Brought = tuple[int, float, bytearray, bytes]  # see `_dealing.sort_brought`


class SeatAssignments:
    def __init__(self, shard: int, roster: Roster, leases: Leases) -> None:
        self.open: set[int] = set()  # the rounds that the shard's leader has said are open
        self.has_unseated = False  # some worker, which the dispatcher may have passed over
        self._gathering_since = self._came = math.inf  # the second is of the first worker among them
        self._crowded_at = math.inf  # when the latest crowd among them came
        self._shard, self._roster, self._leases = shard, roster, leases
        self._register = Register()
        self._rounds, self.answered = self._register.by_key, self._register.answered
        self._unlisted: set[int] = set()  # those that were not open when they came
        self._last_sealed: dict[int, int] = {}  # by job: any round up to this key that is not open has closed
        self._holds: dict[int, float] = {}  # see `note_holds`
        self._gathered: dict[int, list[bytes]] = {}  # by attempt: see `adopt`
        self._adopting: deque[tuple[list[_Brought], float]] = deque()  # the same in steps, with `came`
        self._after_gathering: list[Callable[[], None]] = []  # what must not overtake them

    @property
    def is_empty(self) -> bool:
        return not (self._rounds or self._gathered or self._adopting)

    @property
    def joining_since(self) -> float:
        """When the first worker came whose seats have yet to be adopted."""
        return min(self._came, *(came for _, came in self._adopting)) if self._adopting else self._came

    @property
    def has_unreported(self) -> bool:
        return bool(self._register.unreported)

    def __iter__(self) -> Iterator[Assignment]:
        return iter(dict.fromkeys(self._rounds.values()))

    def restart(self, open_rounds: set[int]) -> None:
        """A new session is told of every round."""
        self.drop(sorted(self.open - open_rounds))
        self.open, self._unlisted = open_rounds, set(self._rounds) - open_rounds
        keys = np.sort(np.fromiter(open_rounds, "u8", len(open_rounds)))
        latest = [*keys[:-1][np.diff(keys >> 32) != 0].tolist(), *keys[-1:].tolist()]
        self._last_sealed |= {job_of(key): key for key in latest}
        for key in sorted(self._unlisted):
            if self._rounds[key].waiting:
                round_ = self._round(key)
                round_.waiting, round_.told = 0, b""
        self._register.unreported = dict.fromkeys(self._rounds.values(), False) | self._register.unreported
        for round_ in self._register.unreported:
            round_.fills = round_.withdrawn = 0
            round_.spares_silent = False
        self.answered.clear()  # a recovery may have undone some

    def note_holds(self, holds: dict[int, float]) -> list[Assignment]:
        """When rounds that workers may bring can close, by key. Returns those that they have brought."""
        self._holds = holds
        here = [each for each in map(self._rounds.get, holds) if each and not (each.terms or each.alike)]
        for round_ in here:
            round_.may_close_at = holds[round_.key]
        return here

    def end_epoch(self, is_lost: Callable[[int], bool], now: float) -> list[Assignment]:
        """Forget the rounds that a recovery lost, and return them. It may have undone any seal too."""
        self._adopt_gathered(now)
        while self._adopting:
            self._adopt_some(now)
        lost = [self.forget(key) for key in sorted(self.open | self._rounds.keys()) if is_lost(key)]
        self.open, self._last_sealed = set(), {}
        return list(filter(None, lost))

    def fill(self, order: FillSeats, zero: float) -> list[Assignment]:
        """Returns those that it has changed. Rounds that are known already cannot join a bundle."""
        alike: dict[int, Alike | None] = {each[0]: each for each in order.alike}
        if alike and (order.key in self._rounds or not self._rounds.keys().isdisjoint(alike)):
            return [self._fill(self._round(each.key), each, zero) for each in order.one_by_one()]
        round_ = self._round(order.key)
        if alike:
            self._bundle(round_, alike)
        return [self._fill(round_, order, zero)]

    def _fill(self, round_: Assignment, order: FillSeats, zero: float) -> Assignment:
        round_.terms, round_.zero = order.terms or round_.terms, zero
        round_.fill(order)
        self.has_unseated |= bool(order.readmits)
        if terms := order.terms:
            round_.take_terms(terms)
            round_.may_close_at = zero + terms.hold
            self._roster.benching.note_job(job_of(order.key), terms.need, zero + terms.expires)
            round_.note_deadline(zero + terms.start, zero + terms.due)
        return round_

    def adopt(self, rows: Column, attempt: int, came: float, now: float) -> None:
        """RESULT rows from workers' inventories. The word of a HELD is the milliseconds that its task has.

        Those workers came no earlier than `came`. A grace that ends after that must wait for these seats.
        """
        roster, is_wanted = self._roster, of_rounds(rows, self._may_be_open)
        if not (count := np.count_nonzero(is_wanted)):
            return
        self._came = min(self._came, came)
        if count >= GATHER_ROWS:
            self._crowded_at = now
        if count >= GATHER_ROWS or len(roster.hellos) >= GATHER_WORKERS:
            self._gathering_since = min(self._gathering_since, now)
        brought = _dealing.note_brought(roster.table, rows, is_wanted, roster.brought, now, DAY)
        self._gathered.setdefault(attempt, []).append(brought)
        if self._gathering_since == math.inf:
            self._adopt_gathered(now)

    def _may_be_open(self, key: int) -> bool:
        return key in self.open or key > self._last_sealed.get(job_of(key), 0)

    def _adopt_gathered(self, now: float) -> None:
        gathered, self._gathered, came = self._gathered, {}, self._came
        self._gathering_since = self._came = self._crowded_at = math.inf
        for attempt, parts in gathered.items():
            rounds = sorted(_dealing.sort_brought(b"".join(parts), attempt))
            for first in range(0, len(rounds), ADOPTED_ROUNDS):
                self._adopting.append((rounds[first : first + ADOPTED_ROUNDS], came))
        self._adopt_some(now)

    def _adopt_some(self, now: float) -> None:
        count = 0
        while self._adopting and count < ADOPTED_ROUNDS:
            rounds, _ = self._adopting.popleft()
            self._add_holds(rounds, now)
            count += len(rounds)
        if not (self._adopting or self._gathered):
            later, self._after_gathering = self._after_gathering, []
            for action in later:
                action()

    def _add_holds(self, rounds: list[_Brought], now: float) -> None:
        """Rounds that gain the same holds stay alike."""
        alike: dict[tuple[Assignment | None, int, float, bytes], tuple[bytearray, bytes, list[int]]] = {}
        for key, due, rows, zones in rounds:
            if self._may_be_open(key):
                kind = self._rounds.get(key), job_of(key), due, bytes(rows)
                alike.setdefault(kind, (rows, zones, []))[2].append(key)
        for (known, _, due, _), (rows, zones, theirs) in alike.items():
            round_ = known.part(theirs) if known else self._round(theirs[0])
            if not known and len(theirs) > 1:
                self._bundle(round_, dict.fromkeys(theirs[1:]))
            if not (known or round_.alike):
                round_.may_close_at = self._holds.get(round_.key, -math.inf)
            round_.adopt(rows, zones, self._roster.zones)
            round_.forget_at = max(round_.forget_at, max(due, now) + UNHEARD_OF_S)
            if round_.terms is None and due:
                round_.note_deadline(min(now, due), due)

    def release(self, rows: Column, attempt: int, now: float) -> None:
        """A task that is given up as too old was running at the deadline, and so stays owed."""
        if self._gathered or self._adopting:
            self._after_gathering.append(partial(self.release, rows, attempt, now))
            return
        roster = self._roster
        is_leaving = roster.leaving[rows["connection"]] & ~roster.moving[rows["connection"]]
        named = zip(rows[["key", "worker", "seat", "word"]].tolist(), is_leaving.tolist(), strict=True)
        for (key, worker, seat, word), leaves in dict(named).items():
            if (round_ := self.apart(key)) and now < round_.expiring_at:
                round_.release(worker, seat, attempt, leaves, is_declined=word == DECLINED)
                self.has_unseated |= bool(round_.waiting)

    def refuse(self, outcomes: dict[tuple[int, int, int], int]) -> None:
        """By key, worker and seat: results that did not take their seats, which others may be given."""
        if self._gathered or self._adopting:
            self._after_gathering.append(partial(self.refuse, outcomes))
            return
        beaten: dict[Assignment, list[tuple[int, int]]] = {}
        for (key, worker, seat), outcome in outcomes.items():
            round_ = self.apart(key)
            if round_ and outcome == Code.SEAT_TAKEN:
                beaten.setdefault(round_, []).append((worker, seat))
            elif round_:
                round_.refuse(worker, seat, outcome)
                connection = self._roster.connection_of.get(worker)
                if connection and round_.need and outcome <= LAST_FAILURE and outcome not in BLAMELESS:
                    round_.blamed[connection] = self._roster.benching.note_failure(round_.need, connection)
        for round_, holds in beaten.items():
            round_.unseat(*np.array(holds, "i8").T)
            self.has_unseated = True

    def take_back(self, round_: Assignment, taken: list[tuple[int, int]]) -> tuple[Column, Column]:
        """Unseats the other workers that hold seats which have their results, each with its answerer.

        Returns those workers' connections, and the seat of each.
        """
        others = round_.beaten(taken)
        round_.unseat(others.workers, others.seats)
        round_.waiting &= ~bitmaps.union(1 << seat for seat, _ in taken)
        self.has_unseated = True
        others = others.take(self._leases.is_open(others.leases))
        return connections_of(others.leases), others.seats

    def suspect(self, round_: Assignment, attempt: int, seats: Bitmap) -> None:
        """That attempt's workers get strikes if others answer for them."""
        for connection in connections_of(self._open_holds(round_, attempt, seats).leases).tolist():
            if round_.need:
                round_.blamed[connection] = self._roster.benching.note_failure(round_.need, connection)

    def recall(self, round_: Assignment, attempt: int, seats: Bitmap) -> tuple[Column, Column]:
        """Takes these seats from that attempt's workers. Returns their connections, and the seats.

        The leader cannot tell which of a seat's two workers is live, if both are here.
        """
        later = round_.holds.take(round_.holds.attempts > attempt)
        is_live = self._leases.live[connections_of(later.leases)] == later.leases
        seats &= ~bitmaps.of_numbers(later.seats) | bitmaps.of_numbers(later.seats[is_live])
        held = self._open_holds(round_, attempt, seats)
        for worker, seat in zip(held.workers.tolist(), held.seats.tolist(), strict=True):
            round_.recall(worker, seat)
        return connections_of(held.leases), held.seats

    def _open_holds(self, round_: Assignment, attempt: int, seats: Bitmap) -> Holds:
        holds = round_.holds
        is_theirs = bitmaps.contains(seats, holds.seats) & (holds.attempts == attempt)
        return holds.take(is_theirs & self._leases.is_open(holds.leases))

    def note_time(self, now: float) -> None:
        """A leader that loses this gateway must know which tasks had arrived."""
        if now >= min(self._gathering_since + GATHER_S, self._crowded_at + CROWD_GAP_S):
            self._adopt_gathered(now)
        elif self._adopting:
            self._adopt_some(now)
        if not (again := self._register.report_again):
            return
        for round_, _ in list(itertools.takewhile(lambda item: item[1] <= now, again.items())):
            del again[round_]
            round_.note_change()

    def take_changes(self, budget: float, zero: float, now: float) -> tuple[list[RoundSeats], float]:
        """With what is left of the budget, which is in rounds."""

        def describe(round_: Assignment) -> RoundSeats:
            if now < round_.offered_at + BEAT_S:
                self._register.report_again.setdefault(round_, now + ACKNOWLEDGED_S)
            report = round_.describe(self._roster, self._leases, zero, now)
            self._register.holders.file(round_)
            return report

        return descriptions.take(self._register.unreported, describe, budget)

    def concerning(self, leases: set[int]) -> list[Assignment]:
        """The narrow rounds that a change under these leases may make due a report, and some others."""
        narrow = itertools.filterfalse(attrgetter("is_wide"), self._register.holders.find(leases))
        return sorted(narrow, key=attrgetter("due", "key"))

    def take_parted(self) -> list[Assignment]:
        """Those that left a bundle whose seats were waiting, and that the dispatcher has yet to be given."""
        parted, self._register.parted = self._register.parted, []
        return [round_ for round_ in parted if round_.waiting and round_.rank is None]

    def holders(self, round_: Assignment, seats: Bitmap) -> tuple[Column, Column]:
        return round_.holders(seats, self._roster)

    def stop_awaiting_slots(self, round_: Assignment, seats: bytes, now: float) -> None:
        """It has sealed, so no input need wait for these seats' workers, unless they have a later task."""
        round_.note_stragglers(seats, round_.due + EXPIRY_S, self._roster, now)

    def get(self, key: int) -> Assignment | None:
        """It may stand for other rounds too."""
        return self._rounds.get(key)

    def apart(self, key: int) -> Assignment | None:
        """One for this round alone, which may be changed."""
        round_ = self._rounds.get(key)
        return round_.part([key]) if round_ and round_.alike else round_

    def forget(self, key: int) -> Assignment | None:
        round_ = self.apart(key)
        self.drop([key])
        return round_

    def drop(self, keys: Iterable[int]) -> None:
        """Forgets rounds of which nothing more need be known."""
        open_rounds, last_sealed, register = self.open, self._last_sealed, self._register
        for key in keys:
            if key in open_rounds:
                open_rounds.remove(key)
                if key > last_sealed.get(job := job_of(key), 0):
                    last_sealed[job] = key
            if (round_ := self._rounds.pop(key, None)) is None:
                continue
            if round_.alike:
                round_.leave(key)
            else:
                register.holders.remove(round_)
                register.unreported.pop(round_, None)
                register.report_again.pop(round_, None)
                register.answered.pop(key, None)
                round_.waiting, round_.terms, round_.is_wide = 0, None, False

    def tidy(self, now: float) -> None:
        self._unlisted = {key for key in self._unlisted if key not in self.open and key in self._rounds}
        self.drop([key for key in self._unlisted if self._rounds[key].forget_at < now])
        if len(self._last_sealed) > 2 * limits.JOBS:  # most have ended
            self._last_sealed.clear()

    def _round(self, key: int) -> Assignment:
        if (round_ := self.apart(key)) is None:
            round_ = self._rounds[key] = Assignment(self._shard, key, self._register)
            if key not in self.open:
                self._unlisted.add(key)
        return round_

    def _bundle(self, round_: Assignment, alike: dict[int, Alike | None]) -> None:
        """All of them are new."""
        round_.alike = alike
        self._rounds.update(dict.fromkeys(alike, round_))
        self._unlisted |= set(alike) - self.open
