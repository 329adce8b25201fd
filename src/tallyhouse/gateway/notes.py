"""Carries tasks' saves and spend to one shard's leader, and tells their workers once those are synced.

Only a seat's latest save, and a worker's latest totals for a job, wait here. They wait through a failover,
and outlive their worker. A bounded part is on its way at a time, so that no flood of them delays a result.
A lone note goes at once. A stream of them goes in batches, or it would keep an entry in flight at all times.

A save that comes just after its worker's silence is **doubted**: it may have been held up, from a worker that
has died since. It cannot undo a later attempt's save until its worker shows that it still runs.
"""

import math
from collections import defaultdict, deque
from contextlib import suppress
from itertools import chain
from typing import NamedTuple

from msgspec.msgpack import Decoder, encode
from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.errors import Invalid, ProtocolError
from tallyhouse.gateway.epochs import Epochs
from tallyhouse.gateway.outbox import Outbox
from tallyhouse.gateway.permits import Permits
from tallyhouse.gateway.presence.leases import NO_LEASE, Leases
from tallyhouse.gateway.presence.roster import Roster
from tallyhouse.gateway.seating.assignments import SeatAssignments
from tallyhouse.model.clock import ShardClock
from tallyhouse.model.notes import SUPERSEDED, checked_amounts
from tallyhouse.wire.columns import Column
from tallyhouse.wire.frames import BUDGET_PROTOCOL, decode, frame
from tallyhouse.wire.mesh import SeatNote, job_of, round_key
from tallyhouse.wire.worker import ACCOUNT_S, NOTE_CHARGES, NOTED, Note, Noted

WINDOW_BYTES = 2 * limits.MIB  # that the leader has yet to answer
BATCH_BYTES = 128 << 10
WAITING_BYTES = 128 * limits.MIB  # past which more are dropped, to be resent. Half holds a job's states.
GATHER_S = 0.05  # between batches, unless a whole one waits, or a result of the same job goes
NOTE_BYTES = 256  # that each counts as, besides its blob
SPEND_S = ACCOUNT_S - 120  # after which the shard might have counted a copy of it, and forgotten that

_note = Decoder(Note)

Subject = tuple[int, int, int]  # a worker, and its round and seat, or else its job and -1


class Kept(NamedTuple):
    note: SeatNote
    tag: int  # of its epoch
    size: int
    came: float
    is_doubted: bool


class NoteQueue:
    def __init__(
        self, roster: Roster, leases: Leases, outbox: Outbox, epochs: Epochs, assignments: SeatAssignments
    ) -> None:
        self.busy = False  # it has some to send now
        self._roster, self._outbox, self._epochs, self._assignments = roster, outbox, epochs, assignments
        self._leases, self.permits = leases, Permits(roster, outbox, assignments)
        self._waiting: dict[int, dict[Subject, Kept]] = {}  # by job, in turn
        self._sent: deque[Kept] = deque()
        self._doubted: list[Kept] = []  # that the leader has refused
        self._waiting_bytes: dict[int, int] = defaultdict(int)  # by job
        self._sent_bytes = 0
        self._gather_until = -math.inf
        self._has_told_of_some = self._has_news = False  # see `last_saves`

    def add(self, rows: Column, blobs: list[bytes], attempt: int, tag: int, now: float) -> None:
        """RESULT rows of kind NOTE."""
        refused = []
        for key, worker, index, seat in rows[["key", "worker", "word", "seat"]].tolist():
            try:
                note = _decode(blobs[index])
            except ProtocolError:
                continue  # it has no serial to answer
            try:
                _check(note)
            except Invalid as error:
                refused.append((worker, Noted(note.serial, str(error))))
            else:
                size = len(blobs[index]) + NOTE_BYTES
                if self._has_room(job_of(key), size):
                    new, came = (
                        SeatNote(key, seat, attempt, worker, note),
                        self._roster.backlog.date(worker, now),
                    )
                    if note.charges and (connection := self._roster.connection_of.get(worker)):
                        new.name = self._roster.names[connection]
                    self._keep(self._vouched(Kept(new, tag, size, came, is_doubted=True)))
        _tell(self._roster, self._outbox, refused, now)
        self._review()

    def upkeep(self, now: float) -> None:
        if self._doubted:
            self._review_doubts()
        if -math.inf < self._gather_until <= now:
            self._stop_gathering()

    def go_with(self, results: Column) -> None:
        """So that a seal's reader finds its spend counted."""
        if self._waiting and not self._waiting.keys().isdisjoint(map(job_of, results["key"].tolist())):
            self._stop_gathering()

    def take(self, clock: ShardClock, now: float) -> list[SeatNote]:
        """For a report."""
        taken, self._gather_until = [], now + GATHER_S
        while self._waiting and self._sent_bytes < WINDOW_BYTES:
            job = next(iter(self._waiting))
            theirs = self._waiting.pop(job)
            note, tag, size, came, _ = kept = self._vouched(theirs.pop(next(iter(theirs))))
            self._waiting_bytes[job] -= size
            if theirs:
                self._waiting[job] = theirs
            else:
                del self._waiting_bytes[job]
            if note.note.spent and came < now - SPEND_S:
                continue
            note.at = clock.read(came)
            self._sent.append(kept)
            self._sent_bytes += size
            is_lost = tag != self._epochs.tag and self._epochs.is_lost(tag, note.key)
            taken.append(replace(note, key=round_key(job, 0)) if is_lost else note)  # its spend was real
        self._review()
        return taken

    def last_saves(self) -> dict[int, list[int]]:
        """For each report: by round, the seats with unlogged saves from workers that are leaving or gone."""
        if not (self._sent or self._waiting or self._has_told_of_some):
            return {}
        roster, seats = self._roster, defaultdict(list)
        for each, *_ in chain(self._sent, *map(dict.values, self._waiting.values())):
            if each.note.save is not None:
                connection = roster.connection_of.get(each.worker)
                if not connection or roster.leaving[connection]:
                    seats[each.key].append(each.seat)
        self._has_told_of_some, self._has_news = bool(seats), False
        self._review()
        return dict(seats)

    def settle(self, noted: list[tuple[str, bool]], now: float) -> None:
        """The leader's answers to the oldest that were sent."""
        answers = []
        for why, has_budget in noted:
            kept = self._sent.popleft()
            self._sent_bytes -= kept.size
            if kept.note.note.spent:
                self.permits.note_spend(kept.note.worker, job_of(kept.note.key), has_budget, kept.came)
            if kept.is_doubted and why == SUPERSEDED:
                self._doubted.append(kept)
            else:
                answers.append((kept.note.worker, Noted(kept.note.note.serial, why, has_budget)))
        self._has_news = self._has_told_of_some
        _tell(self._roster, self._outbox, answers, now)
        self._review()

    def restart(self) -> None:
        """A new session is sent all that the last left unanswered."""
        while self._sent:
            self._keep(self._sent.popleft())
        self._sent_bytes = 0
        self._stop_gathering()

    def _review_doubts(self) -> None:
        """A worker that has left sends its save again elsewhere, if it lives."""
        doubted, self._doubted = self._doubted, []
        for kept in map(self._vouched, doubted):
            if not kept.is_doubted:
                self._keep(kept)
            elif kept.note.worker in self._roster.connection_of:
                self._doubted.append(kept)
        self._review()

    def _vouched(self, kept: Kept) -> Kept:
        """Both as it comes and as it goes, since it may be read just ahead of its worker's inventory."""
        if kept.is_doubted:
            connection = self._roster.connection_of.get(kept.note.worker)
            if not connection or self._leases.may_be_held_up(connection):
                return kept
        self._note_hold(kept.note)
        return kept._replace(is_doubted=False)

    def _note_hold(self, each: SeatNote) -> None:
        if each.note.save is None or each.is_held:
            return
        if self._assignments.joining_since < math.inf:
            each.is_held = True
        elif round_ := self._assignments.get(each.key):
            holds = round_.holds
            are_its = (holds.workers.view("u8") == each.worker) & (holds.seats == each.seat)
            each.is_held = bool((holds.leases[are_its] != NO_LEASE).any())

    def _has_room(self, job: int, size: int) -> bool:
        """A job may have half of what the others leave."""
        own = self._waiting_bytes.get(job, 0)
        return sum(self._waiting_bytes.values()) + own + 2 * size <= WAITING_BYTES

    def _keep(self, kept: Kept) -> None:
        new, job = kept.note, job_of(kept.note.key)
        subject = (new.worker, job, -1) if new.note.save is None else (new.worker, new.key, new.seat)
        theirs = self._waiting.setdefault(job, {})
        old = theirs.get(subject)
        if old is None or old.note.note.serial < new.note.serial:
            theirs[subject] = kept
            self._waiting_bytes[job] += kept.size - (old.size if old else 0)

    def _stop_gathering(self) -> None:
        self._gather_until = -math.inf
        self._review()

    def _review(self) -> None:
        is_due = self._gather_until == -math.inf or sum(self._waiting_bytes.values()) >= BATCH_BYTES
        self.busy = self._has_news or (bool(self._waiting) and is_due and self._sent_bytes < WINDOW_BYTES)


def refuse_notes(roster: Roster, outbox: Outbox, rows: Column, blobs: list[bytes], now: float) -> None:
    """Rows whose tickets are not their workers'."""
    refused = []
    for worker, index in rows[["worker", "word"]].tolist():
        with suppress(ProtocolError):
            serial = _decode(blobs[index]).serial
            refused.append((worker, Noted(serial, "this worker was not offered that task")))
    _tell(roster, outbox, refused, now)


def _tell(roster: Roster, outbox: Outbox, answers: list[tuple[int, Noted]], now: float) -> None:
    """Each answer is for a worker."""
    by_connection = defaultdict(list)
    for worker, noted in answers:
        if connection := roster.connection_of.get(worker):
            knows_budgets = roster.hellos[connection].up_to >= BUDGET_PROTOCOL
            by_connection[connection].append(noted if knows_budgets else (noted.serial, noted.refusal))
    if by_connection:
        outbox.send({each: frame(NOTED, encode(told)) for each, told in by_connection.items()}, now)


def _decode(blob: bytes) -> Note:
    if len(blob) > 2 * limits.STATE_BYTES:
        raise ProtocolError("a note is too long to read")
    return decode(_note, blob)


def _check(note: Note) -> None:
    if note.save is not None and note.spent:
        raise Invalid("a note is either a save or spend")
    limits.check_size("the encoded state", len(note.save or b""), limits.STATE_BYTES)
    note.spent = checked_amounts("the spend", note.spent)
    limits.check_size("the note", sum(map(len, note.charges.values())), NOTE_CHARGES, "charges")
    for name, charges in note.charges.items():
        if name not in note.spent or not all(0 <= charge[-1] < 1e100 for charge in charges):
            raise Invalid(f"the charges for {name!r:.80} must be from 0 to 1e100, and have a total")
