"""One round's seats at a gateway: which wait for a worker, and which workers hold the others.

A **hold** is a worker's id, its lease, a seat, the attempt, and the task's number on its connection.
No hold says whether its worker lives or has the task. Both are read from the lease whenever the round is
described, so a description is the whole truth as this gateway knows it, but for what news.py puts off.

- A worker that has had a seat keeps its hold until the round is forgotten, and so is never given another.
  When it lets the seat go, or its connection closes, the hold only loses its lease.
- But one whose seat another worker answered first has counted for nothing. It is **unseated**, and may have
  another. So may one whose seat was recalled, once the leader **readmits** it. Both hold at any gateway
  where it has had that seat, unless a result of its own was refused there.
- A hold whose connection closed before the task was acknowledged is dropped. If the task did
  arrive, the worker says so when it connects again.
- With `seats_per_worker`, each of those holds uses only one of its worker's places: see places.py.
- A lease and a seat make at most one hold, however often the worker names it.

Small rounds that are dealt together, and go to the same workers in one frame, share one `Assignment` as a
**bundle**. Whoever changes only some of its rounds must first `part` them from the rest.
"""

import math
from array import array
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from tallyhouse.gateway.presence.leases import (
    GRACED,
    KEPT_S,
    NO_LEASE,
    Cause,
    Closing,
    Leases,
)
from tallyhouse.gateway.presence.roster import Roster
from tallyhouse.gateway.seating import _dealing, _holds
from tallyhouse.gateway.seating.holders import Holders
from tallyhouse.gateway.seating.holds import HOLD_BYTES, NO_SEAT, Holds
from tallyhouse.gateway.seating.places import Places
from tallyhouse.gateway.seating.tags import tags_of
from tallyhouse.model.fairness import Rank
from tallyhouse.model.job import Need
from tallyhouse.model.outcome import LAST_FAILURE, Code
from tallyhouse.wire import bitmaps
from tallyhouse.wire.bitmaps import Bitmap, pack, unpack
from tallyhouse.wire.columns import Column, among, true_at
from tallyhouse.wire.mesh import HOLDER, Absence, Alike, Dates, FillSeats, Progress, RoundSeats, Terms
from tallyhouse.wire.seat_times import SeatTimes, seats_of

EXPIRY_S = 0.05  # a worker's clock may bring a deadline this much early,
EXPIRY_SHARE = 0.02  # and by this share of the time until then
ALL_SEATS = -1  # as a bitmap
EARLY_OFFERS = 3  # that an unseated worker may hand back, as they can overtake the end of its last task


class _Offers(Struct, gc=False):
    """Of one attempt: see rounds/leading/seating/attempts.py."""

    sent: Bitmap = 0
    reached: Bitmap = 0
    dropped: Bitmap = 0
    handed_back: Bitmap = 0
    declined: Bitmap = 0
    drained: Bitmap = 0
    # Their workers are silent now. It is not kept, since a gateway that is cut off misjudges them.
    unheard: Bitmap = 0
    droppers: bytes = b""  # HOLDER rows,
    interrupted: bytes = b""  # as are these: see `Progress`

    def progress(self, attempt: int, round_: "Assignment") -> Progress:
        unheard, self.unheard = self.unheard & ~self.reached, 0
        stages = self.sent, self.reached | unheard, self.dropped, self.handed_back, self.declined, unheard
        progress = Progress(attempt, *[pack(seats) if seats else b"" for seats in (*stages, self.drained)])
        progress.unacknowledged, progress.interrupted = self.droppers, self.interrupted
        if unheard:
            progress.unacknowledged += _holds.name(round_.rows, attempt, progress.unheard)
        return progress


@dataclass(slots=True)
class Register:
    """One shard's assignments."""

    by_key: "dict[int, Assignment]" = field(default_factory=dict)
    # Those that are due a report, each with whether it may have changed since its last.
    unreported: "dict[Assignment, bool]" = field(default_factory=dict)
    report_again: "dict[Assignment, float]" = field(default_factory=dict)  # when; the soonest first
    holders: Holders = field(default_factory=Holders)
    parted: "list[Assignment]" = field(default_factory=list)  # with waiting seats, for the dispatcher
    answered: dict[int, bytearray] = field(
        default_factory=dict
    )  # by wide round: seats known to have receipts


class Assignment(Struct, eq=False, gc=False):
    shard: int
    key: int
    register: Register
    alike: dict[int, Alike | None] = {}  # the other rounds of its bundle, with their part of the terms
    told: bytes = b""  # its last description, if that was plain: see descriptions.py
    terms: Terms | None = None
    tag: int = 0  # of the epoch in which it was last dealt seats
    need: Need | None = None  # from its terms, which are dropped at its seal
    # Likewise: its seats under the need that each has, and by tag if it has a panel.
    parts: tuple[tuple[Need, Bitmap], ...] = ()
    panel: dict[str, Need] | None = None
    seats_each: int = 1  # from its need, or its leader's word
    zero: float = 0.0  # when the shard's clock began, on ours
    forget_at: float = 0.0  # unless it is known to be open
    started: float = -math.inf  # on our clock,
    due: float = math.inf  # as is this
    expiring_at: float = math.inf  # from when a worker may give a seat up because its time has run out
    may_close_at: float = -math.inf  # going by its job's last rounds
    offered_at: float = -math.inf  # when a worker was last given a seat
    is_wide: bool = False  # as of its last description: see news.py, as for the next six
    running: bytes = b""
    awaited: bytes = b""  # the open leases whose unanswered seats were left out of that
    spares_silent: bool = False  # its next description will not say that a running seat's worker is silent
    described_at: float = -math.inf  # without that
    changes_told: int = 0
    has_untold_failure: bool = False
    fills: int = 0
    names_holders: bool = False  # see `FillSeats`
    rank: Rank | None = None  # while the dispatcher has it
    is_queued: bool = False  # some seats found no free worker
    waiting: Bitmap = 0
    added: Bitmap = 0  # to those, by the last FillSeats
    withdrawn: Bitmap = 0
    bars: dict[int, Bitmap] | None = None  # see `FillSeats`
    zones: dict[str, Bitmap] = {}  # each seat is under that of its latest worker
    blamed: dict[int, int] = {}  # for `Benching.strike_failures`
    offered_late: bool = False  # some seat was, so no worker is to blame for missing the deadline
    loose: tuple[int, ...] = ()  # connections of workers whose holds have no live lease
    rows: bytearray = bytearray()  # its holds' columns, end to end
    saved: dict[int, bytes] | None = None  # the states of waiting seats
    _early_offers: dict[int, int] = {}  # those left, by unseated worker
    _recalled: tuple[tuple[int, int], ...] = ()  # workers, each with the seat that it had
    _declined: tuple[tuple[int, int], ...] = ()  # likewise, that it handed back as it had another
    _refused: frozenset[int] = frozenset()  # workers whose results failed, or were their second
    _later_attempts: dict[int, Bitmap] = {}  # the dealt seats past attempt 0
    _offers: dict[int, _Offers] = {}  # by attempt
    _absences: dict[Cause, SeatTimes] = {}  # of leases that have closed: when they did, on our clock
    _ended: Bitmap = 0  # see `RoundSeats`
    _has_undated: bool = False  # a silent worker of it has been sent away, and its last frame forgotten
    _may_repeat: bool = False  # some worker may have several holds
    _packed_zones: dict[str, bytes] | None = None

    @property
    def holds(self) -> Holds:
        return Holds(*np.frombuffer(self.rows, "i8").reshape(len(Holds._fields), -1))

    @property
    def size(self) -> int:
        return len(self.rows) // HOLD_BYTES

    @property
    def answered(self) -> bytes | bytearray:
        return self.register.answered.get(self.key, b"")

    @property
    def held(self) -> Bitmap:
        return bitmaps.of_numbers(self.holds.seats[self.holds.leases != NO_LEASE])

    @property
    def is_new(self) -> bool:
        """No seat of it has had a worker here, or an attempt elsewhere."""
        return not (self.rows or self._offers or self._later_attempts)

    @property
    def keys(self) -> list[int]:
        return [self.key, *self.alike]

    def note_change(self) -> None:
        self.register.unreported[self] = True

    def part(self, keys: Sequence[int]) -> "Assignment":
        """One that stands for just these of its rounds. If it is new, the dispatcher does not have it."""
        if len(keys) > len(self.alike):
            return self
        new = replace(
            self,
            alike={},
            rank=None,
            zones=self.zones.copy(),
            blamed=self.blamed.copy(),
            rows=self.rows.copy(),
            _early_offers=self._early_offers.copy(),
            _later_attempts=self._later_attempts.copy(),
            _offers={attempt: replace(offers) for attempt, offers in self._offers.items()},
            _absences={cause: times.copy() for cause, times in self._absences.items()},
        )
        new.alike = {key: self.leave(key) for key in keys}
        new._lead_with(keys[0])
        register = self.register
        register.by_key.update(dict.fromkeys(keys, new))
        register.holders.file(new)
        if self in register.unreported:
            register.unreported[new] = register.unreported[self]
        if self in register.report_again:
            register.report_again[new] = register.report_again[self]
        if new.waiting:
            register.parted.append(new)
        return new

    def leave(self, key: int) -> Alike | None:
        """Takes a round out of a bundle."""
        if key != self.key:
            return self.alike.pop(key)
        own = (key, self.terms.key, self.terms.input) if self.terms else None
        self._lead_with(next(reversed(self.alike)))  # which is likely to stay longest
        return own

    def _lead_with(self, key: int) -> None:
        self.key, own = key, self.alike.pop(key)
        if self.terms and own:
            self.terms = replace(self.terms, key=own[1], input=own[2])

    def note_deadline(self, start: float, due: float) -> None:
        self.started, self.due = start, due
        self.expiring_at = min(self.expiring_at, due - EXPIRY_S - EXPIRY_SHARE * (due - start))

    def take_terms(self, terms: Terms) -> None:
        self.need, self.seats_each = terms.need, terms.need.seats_each
        if terms.panel is None:
            self.parts = ((terms.need, ALL_SEATS),)
        else:
            self.panel = {tag: terms.need.of(tag) for tag, _ in terms.panel}
            self.parts = tuple((self.panel[tag], unpack(seats)) for tag, seats in terms.panel)

    def fill(self, order: FillSeats) -> None:
        self.fills += 1
        self.names_holders |= order.names_holders
        added, withdrawn = unpack(order.add), unpack(order.withdraw) & self.waiting
        self.waiting, self.added = self.waiting & ~withdrawn | added, added
        self.withdrawn = (self.withdrawn | withdrawn) & ~added
        if order.bar or self.bars:
            self.bars = order.bars_after(self.bars or {})
        for attempt, seats in order.attempts:
            self._later_attempts[attempt] = self._later_attempts.get(attempt, 0) | unpack(seats)
        if order.saved:
            self.saved = (self.saved or {}) | dict(order.saved)
        if order.answered:
            self._add_answerers(memoryview(order.answered).cast("q"))
        if order.seats_each > 1:
            self.seats_each = order.seats_each
            self._add_answers(np.frombuffer(order.answers, HOLDER).astype("i8,i8").tolist())
        if order.readmits:
            self._readmit(np.frombuffer(order.readmits, HOLDER))

    def _readmit(self, holders: Column) -> None:
        pairs = set(zip(holders["worker"].astype("i8").tolist(), holders["seat"].tolist(), strict=True))
        self._recalled = tuple(pair for pair in self._recalled if pair not in pairs)
        holds = self.holds.take(self.holds.leases != NO_LEASE)
        pairs -= set(zip(holds.workers.tolist(), holds.seats.tolist(), strict=True))
        if free := [pair for pair in sorted(pairs) if pair[0] not in self._refused]:
            self.unseat(*np.array(free, "i8").T)

    def seat(self, connections: Column, seats: Bitmap, offer: int, roster: Roster) -> bytes:
        """Gives these workers, whose tasks have been counted, the first of the seats. Returns GIVEN rows."""
        attempts = self._attempts_of(seats)[: len(connections)] if self._later_attempts else b""
        rows, zones, given = _dealing.make(roster.table, connections, pack(seats), attempts, offer)
        self._add(rows, zones, roster.zones)
        return given

    def adopt(self, rows: bytearray, zones: bytes, zone_names: list[str]) -> None:
        """Holds that it may have already. `zones` has the number of each worker's zone."""
        self._may_repeat = True
        self._add(*_dealing.find_new(rows, zones, self.rows) if self.rows else (rows, zones), zone_names)

    def end_hold(self, worker: int, seat: int, has_failed: bool = False) -> None:
        """The worker no longer owes the seat, and will be given no other."""
        had_lease = _holds.end(self.rows, worker, seat)
        if had_lease is None and self.seats_each > 1:
            self._add_answers([(seat, worker)])
        elif had_lease is None:
            self._add_answerers([worker])
        elif had_lease:
            self._ended |= 1 << seat
        if has_failed and self.is_wide:  # the leader knows of that already
            self.has_untold_failure = True
        else:
            self.note_change()

    def refuse(self, worker: int, seat: int, outcome: int) -> None:
        """The leader hears of a second seat only the first time that this worker answers it."""
        if outcome == Code.SECOND_SEAT:
            holds = self.holds
            for attempt in holds.attempts[(holds.workers == worker) & (holds.seats == seat)].tolist():
                self._offers_of(attempt).handed_back |= 1 << seat
        self._refused |= {worker}
        self._recalled = tuple(pair for pair in self._recalled if pair[0] != worker)
        self.end_hold(worker, seat, has_failed=outcome <= LAST_FAILURE)

    def beaten(self, taken: list[tuple[int, int]]) -> Holds:
        """The holds of other workers than these seats' answerers, that have counted for nothing."""
        holds, (seats, answerers) = self.holds, np.array(sorted(taken), "i8").T
        places = np.searchsorted(seats, holds.seats).clip(max=len(seats) - 1)
        is_other = (seats[places] == holds.seats) & (answerers[places] != holds.workers)
        return holds.take(is_other & ((holds.leases != NO_LEASE) | ~np.isin(holds.workers, [*self._refused])))

    def unseat(self, workers: Column, seats: Column) -> None:
        """Each of these workers, from the seat beside it."""
        pairs, holds = set(zip(workers.tolist(), seats.tolist(), strict=True)), self.holds
        pairs.update(pair for pair in self._declined if pair[0] in workers)
        is_theirs = among(holds.workers, np.sort(workers))
        found = zip(holds.workers[is_theirs].tolist(), holds.seats[is_theirs].tolist(), strict=True)
        is_theirs[true_at(is_theirs)] = [pair in pairs for pair in found]
        self._ended |= bitmaps.of_numbers(holds.seats[is_theirs & (holds.leases != NO_LEASE)])
        self.rows = holds.take(~is_theirs).packed()
        self._declined = tuple(pair for pair in self._declined if pair not in pairs)
        for worker, _ in pairs:
            self._early_offers.setdefault(worker, EARLY_OFFERS)
        self.note_change()

    def release(self, worker: int, seat: int, attempt: int, is_leaving: bool, is_declined: bool) -> None:
        """A worker that is not leaving gives a seat up only because it has another."""
        if is_declined and self._early_offers.get(worker):
            self._early_offers[worker] -= 1
            self.unseat(np.array([worker]), np.array([seat]))
        else:
            self.end_hold(worker, seat)
            if is_declined and worker not in self._early_offers:
                self._declined += ((worker, seat),)
        offers = self._offers_of(attempt)
        if is_leaving:
            offers.drained |= 1 << seat
        else:
            offers.handed_back |= 1 << seat
            offers.declined |= is_declined << seat

    def recall(self, worker: int, seat: int) -> None:
        self.end_hold(worker, seat)
        self._recalled += ((worker, seat),)

    def note_stragglers(self, seats: bytes, awaited_from: float, roster: Roster, now: float) -> None:
        """These seats' tasks outlast the round. Their slots are not awaited unless a task is due so late."""
        _holds.outlast(roster.table, self.rows, seats, self.due, awaited_from, now)

    def holders(self, seats: Bitmap, roster: Roster) -> tuple[Column, Column]:
        """The open connections that hold any of these seats, and the seat of each."""
        connections, theirs = _holds.holders(roster.table, self.rows, pack(seats))
        return np.frombuffer(connections, "i8"), np.frombuffer(theirs, "i8")

    def describe(self, roster: Roster, leases: Leases, zero: float, now: float) -> RoundSeats:
        """`zero` is when the shard's clock began, on ours."""
        arrived = pack(self._offers[0].reached) if 0 in self._offers and len(self._offers) == 1 else b""
        running, reached, unheard, missed, self.awaited, has_unleased = _holds.sort_out(
            roster.table, self.rows, arrived, self.running if self.spares_silent else b"", self.answered
        )
        for attempt, seats in reached.items():
            self._offers_of(attempt).reached |= unpack(seats)
        for attempt, seats in unheard.items():
            self._offers_of(attempt).unheard = unpack(seats)
        self.loose, self.has_untold_failure = (), False
        finished = self._follow_closings(roster, leases, now) if has_unleased else b""
        holders = self.holds.named(self.holds.seats != NO_SEAT) if self.names_holders else b""
        if self._recalled:  # they are spare
            recalled, holds = [worker for worker, _ in self._recalled], self.holds
            finished = np.setdiff1d(np.frombuffer(finished, "i8"), recalled).tobytes()
            holders = holders and holds.named((holds.seats != NO_SEAT) & ~np.isin(holds.workers, recalled))
        if self._absences or self._ended:
            self._forget_absences(unpack(running), now)
        absences = self._tell_absences(Dates(missed), zero) if missed or self._absences else []
        if self._packed_zones is None:
            self._packed_zones = {zone: pack(seats) for zone, seats in self.zones.items() if seats}
        able, also_silent = roster.unbenched(leases.able, self.need), b""
        if unheard and self._may_repeat:
            others = self._ended | bitmaps.union(unpack(each.seats) for each in absences)
            also_silent = pack(others & bitmaps.union(map(unpack, unheard.values())))
        silent_since = math.inf
        if self.is_wide and self.awaited and not self._has_undated:  # its losses may be old news
            silent_since = max(leases.stalled_until, _holds.last_frame(roster.table, self.awaited)) - zero
        seated = _holds.count_able(roster.table, self.rows, self.loose, able)
        by_tag = self._seated_by_tag(self.panel, roster, able) if self.panel else None
        report = RoundSeats(
            key=self.key,
            fills=self.fills,
            waiting=pack(self.waiting),
            running=running,
            withdrawn=pack(self.withdrawn),
            seated=seated,
            zones=self._packed_zones,
            progress=[offers.progress(attempt, self) for attempt, offers in self._offers.items()],
            absences=absences,
            seated_by_tag=by_tag,
            seated_pools=self._seated_pools(roster, able) if by_tag and sum(by_tag.values()) > seated else (),
            finished=finished,
            holders=holders,
            recalled=array("q", [each for pair in self._recalled for each in pair[::-1]]).tobytes(),
            ended=pack(self._ended),
            also_silent=also_silent,
            silent_since=silent_since,
        )
        if self.seats_each > 1:
            self._count_places(report, roster, able)
        return report

    def _count_places(self, report: RoundSeats, roster: Roster, able: Column) -> None:
        """In place of workers."""
        holds, places = self.holds, Places(self.holds, self.seats_each, roster)
        is_held = holds.leases != NO_LEASE
        is_let_go = ~is_held & (holds.seats != NO_SEAT)
        if is_let_go.any():
            is_held &= np.isin(holds.seats, holds.seats[is_let_go])
            held = zip(holds.workers[is_held].tolist(), holds.seats[is_held].tolist(), strict=True)
            kept = {*self._recalled, *held}
            rows = true_at(is_let_go & np.isin(holds.seats, [seat for _, seat in kept]))
            pairs = zip(holds.workers[rows].tolist(), holds.seats[rows].tolist(), strict=True)
            is_let_go[rows] = [pair not in kept for pair in pairs]
        report.finished, report.let_go = b"", holds.named(is_let_go)
        report.seated = int(places.used[able].sum())
        if not self.need:
            return
        by_need = {need: able & roster.matches(need) for need, _ in self.parts}
        if barred := bitmaps.union(places.barred(by_need[need]) & seats for need, seats in self.parts):
            report.barred = pack(barred)
            report.barred_among = int(np.logical_or.reduce(list(by_need.values())).sum())
        if self.panel:
            used = {tag: int(places.used[by_need[need]].sum()) for tag, need in self.panel.items()}
            report.seated_by_tag, report.seated_pools = used, ()
            if sum(used.values()) > report.seated:
                tags = tags_of(roster, self.need).repeat(places.used * able)
                report.seated_pools = tuple(sorted(Counter(tags.tolist()).items()))

    def _tell_absences(self, missed: Dates, zero: float) -> list[Absence]:
        """One for each cause. The excused come last, so that no closing cuts their waits short."""
        absences = [Absence(missed + -zero, True, pack(seats_of(missed)), True)] if missed.rows else []
        for cause, times in sorted(self._absences.items()):
            is_excused, was_silent = cause is Cause.EXCUSED, cause is Cause.SILENCE
            absences.append(Absence(times.dates + -zero, is_excused, pack(times.all), False, was_silent))
        return absences

    def _forget_absences(self, running: Bitmap, now: float) -> None:
        """The old ones, and those whose workers are back. A seat may be running with another worker."""
        self._ended &= ~running
        if back := running & bitmaps.union(times.all for times in self._absences.values()):
            holds = self.holds
            back &= ~bitmaps.of_numbers(holds.seats[(holds.leases == NO_LEASE) & (holds.seats != NO_SEAT)])
        for cause, times in list(self._absences.items()):
            times.discard(back)
            if not times.after(now - KEPT_S):
                del self._absences[cause]

    def _attempts_of(self, seats: Bitmap) -> Column:
        """The attempt under which each of these seats was last dealt here."""
        numbers = bitmaps.numbers(seats)
        attempts = np.zeros(len(numbers), "i8")
        for attempt in sorted(self._later_attempts):
            attempts[bitmaps.contains(self._later_attempts[attempt], numbers)] = attempt
        return attempts

    def _add(self, rows: bytearray, zones: bytes, zone_names: list[str]) -> None:
        by_attempt, by_zone = _holds.group(rows, zones)
        for attempt, packed in by_attempt:
            self._offers_of(attempt).sent |= (seats := unpack(packed))
            self.waiting &= ~seats
            self._ended &= ~seats
            self.zones = {name: held & ~seats for name, held in self.zones.items()}
        for zone, packed in by_zone:
            self.zones[zone_names[zone]] = self.zones.get(zone_names[zone], 0) | unpack(packed)
        self._append(rows)

    def _seated_by_tag(self, panel: dict[str, Need], roster: Roster, able: Column) -> dict[str, int]:
        """A worker with several of the tags counts under each, whichever seat it has had."""
        return {
            tag: _holds.count_able(roster.table, self.rows, self.loose, able & roster.matches(need))
            for tag, need in panel.items()
        }

    def _seated_pools(self, roster: Roster, able: Column) -> tuple[tuple[int, int], ...]:
        assert self.need
        here = map(roster.connection_of.get, set(self.holds.workers.view("u8").tolist()))
        seated = [connection for connection in here if connection is not None and able[connection]]
        return tuple(sorted(Counter(tags_of(roster, self.need)[seated].tolist()).items()))

    def _follow_closings(self, roster: Roster, leases: Leases, now: float) -> bytes:
        """Returns the ids of the workers here that still count as seated, though they hold nothing."""
        forgotten = -1, now, Closing(Cause.EXCUSED)
        before = self.rows
        self.rows, closed, self.loose, finished = _holds.close(
            roster.table, self.rows, leases.closings, forgotten, roster.connection_of, self._may_repeat,
            self.seats_each > 1,
        )  # fmt: skip
        for (attempt, had_seat, closing), rows in closed.items():
            since = Dates(bytes(rows))
            self._close_holds(since, attempt, had_seat, closing)
            if closing.cause is Cause.OWN and not had_seat:
                self._offers_of(attempt).droppers += _holds.name(before, attempt, pack(seats_of(since)))
            elif closing.cause is Cause.EXCUSED and not had_seat:
                self._offers_of(attempt).interrupted += _holds.name(before, attempt, pack(seats_of(since)))
        return finished

    def _close_holds(self, since: Dates, attempt: int, had_seat: bool, closing: Closing) -> None:
        cause, seats, offers = closing.cause, seats_of(since), self._offers_of(attempt)
        if cause is Cause.DEATH:
            self._ended |= seats
        elif cause in GRACED or closing.is_own:
            self._absences.setdefault(cause, SeatTimes()).add(seats, since)
        else:
            self._has_undated = True
        if closing.is_draining:
            offers.drained |= seats
        if had_seat:
            offers.reached |= seats
        elif cause is Cause.OWN:  # it costs an attempt, as the task may be what ended the worker
            offers.dropped |= seats

    def _add_answerers(self, workers: Iterable[int]) -> None:
        """Workers that have answered for seats which this gateway may not have given them."""
        if unknown := _dealing.find_strangers(self.rows, array("q", sorted(workers))):
            rest = (array("q", [value]) * (len(unknown) // 8) for value in (NO_LEASE, NO_SEAT, 0, 0))
            self._append(bytearray().join([unknown, *rest]))

    def _add_answers(self, pairs: list[tuple[int, int]]) -> None:
        """The same where a worker may have several. Each is a seat and a worker."""
        holds = self.holds
        if new := sorted(set(pairs) - set(zip(holds.seats.tolist(), holds.workers.tolist(), strict=True))):
            seats, workers = np.array(new, "i8").T
            zeros = np.zeros_like(seats)
            self._append(Holds(workers, zeros + NO_LEASE, seats, zeros, zeros).packed())

    def _append(self, rows: bytearray) -> None:
        self._may_repeat |= bool(self.rows)
        self.rows, self._packed_zones = _holds.join(self.rows, rows) if self.rows else rows, None
        self.note_change()

    def _offers_of(self, attempt: int) -> _Offers:
        if attempt not in self._offers:
            self._offers[attempt] = _Offers()
        return self._offers[attempt]
