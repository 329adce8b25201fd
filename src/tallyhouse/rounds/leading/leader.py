"""One term of leadership: turns gateways' reports and clients' commands into entries.

One entry is in flight at a time, and each is composed from fully applied state. So a seal is an exact cut,
and nothing that is decided here leaves the process before it is committed.
"""

import itertools
import math
import random
from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from tallyhouse import limits
from tallyhouse.errors import NotLeader, Overloaded
from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.leading import capacity, sealing
from tallyhouse.rounds.leading.gateways import Name, Session
from tallyhouse.rounds.leading.offers import REFILL_S, Deal, Offers
from tallyhouse.rounds.leading.pace import Pacer
from tallyhouse.rounds.leading.schedule import Schedule, starts
from tallyhouse.rounds.leading.seats import Seating, Seats
from tallyhouse.rounds.leading.sessions import TAKEOVER_S, Sessions
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.rounds.leading.verdicts import Routes, decide
from tallyhouse.rounds.replicated.entry import FORMAT, CheckedSubmit, Command, Entry, Open
from tallyhouse.rounds.replicated.machine import Answer, Machine
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.wire.calls import CreateJob
from tallyhouse.wire.mesh import LEAD_BEAT_S, Report, Sealed, Update

ENTRY_BYTES = 4 * limits.MIB
ENTRY_COMMANDS = 2000
WAITING_COMMANDS = 20_000

Reply = Callable[[Answer | None], None]


@dataclass(slots=True)
class _Pending:
    """What follows from the entry in flight."""

    replies: list[Reply] = field(default_factory=list)  # for its commands, then for barriers
    outcomes: list[tuple[Session, bytes]] = field(default_factory=list)
    sealed: list[Sealed] = field(default_factory=list)
    refills: list[tuple[Seating, Deal]] = field(default_factory=list)


class Leader:
    def __init__(
        self,
        cluster: str,
        term: int,
        machine: Machine,
        gateways: Iterable[Name],
        surroundings: Surroundings,
        clock: float,
        rng: random.Random,
    ) -> None:
        self.term = term
        self.seats = Seats()
        self.sessions = Sessions(term, self.seats, surroundings, clock)
        self.offers = Offers(self.seats, self.sessions, surroundings, rng)
        self._cluster, self._machine, self._surroundings = cluster, machine, surroundings
        self._schedule = Schedule(machine.jobs)
        self._pacer = Pacer(machine, surroundings, clock)
        self._review_jobs()
        self._reports: deque[tuple[Session, Report]] = deque()
        self._commands: deque[tuple[Command, Reply]] = deque()
        self._barriers: list[Reply] = []
        self._routes: Routes = {}
        self._pending = _Pending()
        self._next_look = 0.0
        self._supply_due = 0.0  # until then, a new job's first round waits to hear who can take it
        for round_ in machine.open.values():
            self.seats.inherit(round_, machine.sheets[round_.key].cells, clock)
        self.sessions.attach(gateways, clock)

    def report(self, name: Name, report: Report, clock: float) -> bool:
        """Returns whether its gateway had been given up, and so is now due an update."""
        session = self.sessions[name]
        if not self.sessions.hear(session, report, clock):
            return session.silent
        self._pacer.heard(session.number, clock)
        if report.results:
            self._reports.append((session, report))
        if report.results or report.claims or self.sessions.takeover_ends:
            self._next_look = 0.0
        return False

    def check_room(self, new: JobSpec, old: JobSpec | None, shards: int) -> None:
        jobs = [job.spec for job in self._machine.jobs.values() if not job.ended]
        jobs += [command.spec for command, _ in self._commands if isinstance(command, CreateJob)]
        capacity.check_room(jobs, new, old, len(self.sessions), shards)

    def command(self, command: Command | None, reply: Reply) -> None:
        """Replies once it is applied. None only waits for an entry, which proves that we still lead."""
        if len(self._commands) + len(self._barriers) >= WAITING_COMMANDS:
            reply(Overloaded("the shard has too many calls waiting"))
        elif command is None:
            self._barriers.append(reply)
        else:
            self._commands.append((command, reply))
        self._next_look = 0.0

    def resign(self) -> None:
        for reply in (*self._pending.replies, *self._barriers, *(reply for _, reply in self._commands)):
            reply(NotLeader("the shard's leader changed"))

    def updates(self, clock: float) -> list[tuple[Name, Update]]:
        ready = [(s.name, s.update) for s in self.sessions if s.update is not None]
        pace = self._pacer.pace(clock) if ready else 0.0
        for name, update in ready:
            update.clock, update.pace, update.tick = clock, pace, self._pacer.tick
            self.sessions[name].update = None
        return ready

    @property
    def wake_at(self) -> float:
        return max(self._pacer.next_entry, self._next_look)

    @property
    def refusal(self) -> str:
        """Why no round can open now, or ""."""
        return capacity.memory_refusal(self._machine.seats_held) or self._surroundings.blocked

    def propose(self, clock: float) -> Entry | None:
        if clock < self.wake_at:
            return None
        self.sessions.judge(clock)
        entry, pending = Entry(FORMAT, clock), _Pending()
        self._admit(entry, pending)
        self._next_look = min(clock + LEAD_BEAT_S, self.sessions.takeover_ends or math.inf)
        self._tend_rounds(entry, pending)
        self._open_rounds(entry)
        self._take_commands(entry, pending)
        busy = pending.outcomes or pending.replies or entry.seals or entry.opens or entry.skips or entry.mixed
        if not busy and not self._has_chores(clock):
            self._pacer.found_nothing(clock)
            return None
        self._pending, entry.offered = pending, self.seats.take_unlogged()
        behind = self._reports or self.sessions.takeover_ends
        self._pacer.proposed([] if behind else [session.number for session, _ in pending.outcomes], clock)
        return entry

    def applied(self, entry: Entry, answers: list[Answer], clock: float) -> None:
        pending, self._pending = self._pending, _Pending()
        jobs = self._machine.jobs
        for session, outcomes in pending.outcomes:
            session.next_update.outcomes.append(outcomes)
        for sealed in pending.sealed:
            self.seats.remove(sealed.key)
            self._schedule.review(jobs[sealed.key >> 32])
        new = len(self._machine.open) - len(self.seats.open)
        keys = list(itertools.islice(reversed(self._machine.open), new))[::-1]
        opened = {key >> 32 for key in keys}
        for key in keys:
            round_ = self._machine.open[key]
            seating = self.seats.add(round_, max(clock, round_.started) + REFILL_S)
            self.offers.first(jobs[key >> 32], seating)
        for seating, dealt in pending.refills:
            self.offers.ask(jobs[seating.round.key >> 32], seating, dealt, first=False)
        touched = {*opened, *(skip.job for skip in entry.skips)}
        touched.update(c.call.job if isinstance(c, CheckedSubmit) else c.job for c in entry.commands)
        for job_id in touched.union(seal.job_id for seal in entry.seals):
            self._routes.pop(job_id, None)
        for job_id in touched & jobs.keys():
            self._schedule.review(jobs[job_id])
        changed = any(not isinstance(command, CheckedSubmit) for command in entry.commands)
        needs = self.sessions.needs
        if changed:
            self._review_jobs()
        if needs != self.sessions.needs:
            self._supply_due = clock + TAKEOVER_S
        ended = [job_id for job_id in touched if changed and job_id in jobs and jobs[job_id].ended]
        for session in self.sessions:
            if session.silent:
                continue
            if pending.sealed:
                session.next_update.sealed += pending.sealed
            if opened or ended:
                session.next_update.opened += keys
                session.next_update.ended += ended
            if needs != self.sessions.needs:
                session.next_update.needs = self.sessions.needs
        self._next_look = min(
            self._next_look, self._schedule.next_at, clock + REFILL_S if opened else math.inf
        )
        if self._reports or self._commands:
            self._next_look = 0.0
        for index, reply in enumerate(pending.replies):
            reply(answers[index] if index < len(answers) else None)

    def _has_chores(self, clock: float) -> bool:
        """What any entry does, and gets one of its own only when none has come by."""
        machine = self._machine
        if self.seats.unlogged and machine.clock + LEAD_BEAT_S <= clock:
            return True
        return bool(machine.retiring) and machine.retiring[0][0] + 1 < clock

    def _review_jobs(self) -> None:
        specs = [job.spec for job in self._machine.jobs.values() if not job.ended]
        specs += [round_.spec for round_ in self._machine.open.values()]
        self.sessions.needs = list(dict.fromkeys(spec.need for spec in specs))
        self._pacer.suit(specs)

    def _admit(self, entry: Entry, pending: _Pending) -> None:
        taken, size = [], 0
        while self._reports and size < ENTRY_BYTES:
            session, report = self._reports.popleft()
            if not session.silent:
                taken.append((session, report))
                size += len(report.results) * 8 + len(report.blobs)
                entry.names |= report.names
        if not taken:
            return
        verdicts = decide(self._machine, [report for _, report in taken], self._routes, entry.clock)
        entry.runs, entry.errors = verdicts.runs, verdicts.errors
        self.seats.settle(verdicts.runs, verdicts.spares)
        pending.outcomes = list(zip([session for session, _ in taken], verdicts.outcomes, strict=True))

    def _tend_rounds(self, entry: Entry, pending: _Pending) -> None:
        """Rounds are in the order of opening, so a job's next round comes up after its last one closed."""
        clock, closed, size = entry.clock, set(), 0
        keys, next_at = self.seats.pressing(clock)
        self._next_look = min(self._next_look, next_at)
        for key in keys:
            seating, job = self.seats.open[key], self._machine.jobs[key >> 32]
            may_refill = clock >= seating.refill_at and not self.sessions.lacks_claims(seating)
            if may_refill and (dealt := self.offers.refill(job, seating, clock)):
                entry.mixed.append(key)
                pending.refills.append((seating, dealt))
                continue
            if key - 1 in self.seats.open and key - 1 not in closed:
                continue
            if self.sessions.expects_claims(seating, clock):
                continue
            cause = sealing.why_close(self._machine, seating, entry)
            if cause is None or size > ENTRY_BYTES:
                self._next_look = min(self._next_look, clock if cause else sealing.closes_by(seating, clock))
                continue
            seal = sealing.add_seal(self._cluster, self._machine, self.seats, seating, entry, cause)
            closed.add(key)
            size += len(seal.result or b"")
            last = job.ended and seal.round == job.opened
            pending.sealed.append(sealing.tell_gateways(seating, seal, last))

    def _open_rounds(self, entry: Entry) -> None:
        clock = entry.clock
        for job in list(self._schedule.due(clock)):
            if self._awaits_gateways(job, clock):
                self._schedule.review(job, not_before=clock + REFILL_S / 4)
                continue
            skip, times = starts(job, clock, bool(self.refusal))
            entry.skips += [skip] if skip else []
            entry.opens += [Open(job.id, started, self.offers.eligible(job.spec)) for started in times]
            if not skip and not times and self.refusal:
                self._schedule.review(job, not_before=clock + 0.5)
        self._next_look = min(self._next_look, self._schedule.next_at)

    def _awaits_gateways(self, job: Job, clock: float) -> bool:
        if self.sessions.expects_gateways(job.next_start if job.spec.every else math.inf, clock):
            return True
        return clock < self._supply_due and self.offers.awaits_supply(job.spec)

    def _opening(self, job: Job | None, clock: float) -> Open | None:
        """For a round that may open in the entry that submits it."""
        if job is None or job.spec.every is not None or job.state != "running":
            return None
        if self.refusal or self._awaits_gateways(job, clock):
            return None
        return Open(job.id, clock, self.offers.eligible(job.spec))

    def _take_commands(self, entry: Entry, pending: _Pending) -> None:
        size, changed = 0, set()
        while self._commands and size < ENTRY_BYTES and len(entry.commands) < ENTRY_COMMANDS:
            command, reply = self._commands.popleft()
            if not isinstance(command, CheckedSubmit):
                changed.add(command.job)
            elif command.call.job not in changed:
                command.opening = self._opening(self._machine.jobs.get(command.call.job), entry.clock)
            entry.commands.append(command)
            pending.replies.append(reply)
            size += len((command.call if isinstance(command, CheckedSubmit) else command).input or b"")
        pending.replies += self._barriers
        self._barriers = []
