"""Logs tasks' saves and spend, a bounded part in each entry, and gives saved states to next workers."""

import math
from collections import deque

from tallyhouse import limits
from tallyhouse.model.notes import SUPERSEDED
from tallyhouse.rounds.leading.open_rounds import OpenRounds
from tallyhouse.rounds.leading.presence.gateways import SMALL_INPUT_BYTES, Session
from tallyhouse.rounds.leading.starting.memory import Memory
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.rounds.replicated.held_bytes import STATE_RECORD_BYTES
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.notes import is_outdated, saved_by, states_of, supersedes
from tallyhouse.rounds.replicated.objects import pins
from tallyhouse.rounds.replicated.state import Round, Saved
from tallyhouse.wire import bitmaps
from tallyhouse.wire.bitmaps import Bitmap
from tallyhouse.wire.mesh import FillSeats, RoundSeats, SeatNote, job_of

ENTRY_BYTES = 512 << 10
NOTE_BYTES = 256  # that each counts as, besides its state
CHARGE_BYTES = 128  # of states, that take as long to apply as one charge
DEALT_BYTES = 4 * limits.MIB  # of saved states, with one entry
PASSED_ON = "its seat has passed to another worker, which may have begun from an earlier state"

Answers = list[tuple[Session, SeatNote, str]]  # in order, each with why it was refused, or ""


class Notes:
    def __init__(self, machine: Machine, rounds: OpenRounds, memory: Memory) -> None:
        self.waiting: deque[tuple[Session, SeatNote]] = deque()  # each gateway's window bounds it
        self._machine, self._rounds, self._memory = machine, rounds, memory
        self._taken: dict[tuple[int, int], Saved] = {}  # for the entry being made, by round and seat

    def take(self, entry: Entry) -> tuple[Answers, int]:
        """With their bytes."""
        answers, size = [], 0
        while self.waiting and size < ENTRY_BYTES:
            session, each = self.waiting.popleft()
            if not session.lost:
                answers.append((session, each, self._take(each, entry)))
                size += len(each.note.save or b"") + NOTE_BYTES
                size += CHARGE_BYTES * sum(map(len, each.note.charges.values()))
        self._taken = {}
        return answers, size

    def answer(self, answers: Answers) -> None:
        """Once their entry is applied."""
        for session, each, refusal in answers:
            job = self._machine.jobs.get(job_of(each.key)) if each.note.save is None else None
            session.next_update.noted.append((refusal, not (job and job.over_budget)))

    def _take(self, each: SeatNote, entry: Entry) -> str:
        job, round_ = self._machine.jobs.get(job_of(each.key)), self._machine.open.get(each.key)
        if each.note.save is None and job:
            if each.note.spent:
                entry.notes.append(each)
            if len(job.spent.keys() | each.note.spent.keys()) > max(limits.NOTE_NAMES, len(job.spent)):
                return f"job {job.name!r} counts {limits.NOTE_NAMES} names already, and no others"
        elif each.note.save is not None and job and round_:
            old = self._taken.get((each.key, each.seat)) or (round_.asked.saved or {}).get(each.seat)
            each.at = min(each.at or 0.0, entry.clock)
            if old and is_outdated(each, old):
                return ""
            if not supersedes(each, old):
                return SUPERSEDED
            if lacking := pins.unusable(job, each.note.save):
                return str(pins.refusal(self._machine.jobs, job, lacking))
            size = len(each.note.save) + STATE_RECORD_BYTES
            more = len(each.note.save) - len(old.state) if old else size
            self._memory.note_state(job, size)
            if more > 0 and not self._memory.take(job, more):
                return self._memory.why_full(job)
            entry.notes.append(each)
            self._taken[each.key, each.seat] = saved_by(each, old, entry.format)
            if self._has_passed_on(each):
                return PASSED_ON
        return ""

    def _has_passed_on(self, each: SeatNote) -> bool:
        """Such a save is kept, in case it is in time. But it is not confirmed, since it may not be."""
        open_round = self._rounds.awake.get(each.key)
        return bool(
            open_round and not each.is_held and open_round.seats.attempts.past(each.attempt, 1 << each.seat)
        )


class Resumes:
    """Bounds the saved states that go out with one entry. The other seats wait for the next look."""

    def __init__(self) -> None:
        self._room, self._clock = DEALT_BYTES, -math.inf

    def affordable(self, states: dict[int, Saved], seats: Bitmap, clock: float) -> Bitmap:
        if clock != self._clock:
            self._room, self._clock = DEALT_BYTES, clock
        for seat, saved in states.items():
            if seats >> seat & 1 and self._room <= 0:
                seats &= ~(1 << seat)
            elif seats >> seat & 1:
                self._room -= len(saved.state)
        return seats


class Copies:
    """Keeps current the states of seats that wait at gateways, since an earlier worker may go on saving."""

    def __init__(self, machine: Machine, rounds: OpenRounds) -> None:
        self._machine, self._rounds = machine, rounds
        self._stale: dict[int, dict[tuple[int, int], None]] = {}  # rounds and seats, by session

    def note_saves(self, notes: list[SeatNote]) -> None:
        for each in notes:
            if each.note.save is not None and (open_round := self._rounds.awake.get(each.key)):
                for number, share in open_round.seats.shares.items():
                    if share.queued >> each.seat & 1:
                        self._stale.setdefault(number, {})[each.key, each.seat] = None

    def note_inherited(self, session: Session, reports: list[RoundSeats]) -> None:
        """A session's first reports. The seats that wait there may have missed any save."""
        for report in reports:
            for key in (report.key, *report.alike) if report.waiting else ():
                round_, waiting = self._machine.open.get(key), bitmaps.unpack(report.waiting)
                for seat in round_.asked.saved or () if round_ else ():
                    if waiting >> seat & 1:
                        self._stale.setdefault(session.number, {})[key, seat] = None

    def send(self, sessions: list[Session]) -> None:
        """As many as each gateway has room for."""
        stale, self._stale = self._stale, {}
        for session in sessions if stale else ():
            seats = stale.get(session.number)
            while seats and session.can_take_input(limits.STATE_BYTES):
                key, seat = next(iter(seats))
                del seats[key, seat]
                round_ = self._machine.open.get(key)
                if round_ and (saved := states_of(round_).get(seat)):
                    session.next_update.states.append((key, seat, saved.state))
                    session.count_input(max(len(saved.state), SMALL_INPUT_BYTES))
                    session.updated_at = -math.inf
            if seats:
                self._stale[session.number] = seats


def attach_states(round_: Round, session: Session, order: FillSeats) -> None:
    """Once its entry is applied, which may have brought a later save."""
    seats, states = bitmaps.numbers(bitmaps.unpack(order.add)).tolist(), states_of(round_)
    order.saved = [(seat, states[seat].state) for seat in seats if seat in states]
    session.count_input(sum(len(state) for _, state in order.saved))
