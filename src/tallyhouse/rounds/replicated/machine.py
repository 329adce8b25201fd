"""A shard's replicated state. Applying the same entries gives the same state and history everywhere.

An entry carries what the leader decided: outcomes, seals, skipped starts, new rounds and clients' commands.
`apply` only records those. It reads no clock but the entry's and draws no random numbers. An entry names its
format, and one of an older format is applied by that format's rules.

    open        the round takes results, and is in `open` and `rounds`
    settled     its seal is in history, and it stays in `rounds` to answer resends and late work
    retired     it has left memory, and its ledger in history answers any later resend

A job's rounds open in order. They settle in any order that the leader chooses, and each retires at its own
time. A round is **sealed** once it and all before it have settled, which only moves `Job.sealed`.
"""

import heapq
import itertools
import math
from collections.abc import Iterable
from functools import partial
from operator import attrgetter

from msgspec.structs import replace

from tallyhouse.consensus.ballot import epoch
from tallyhouse.errors import TallyhouseError
from tallyhouse.model.explaining.timeline import Stall
from tallyhouse.model.job import JobSpec
from tallyhouse.model.outcome import Code
from tallyhouse.model.question import question_of
from tallyhouse.model.source import own_input
from tallyhouse.rounds.replicated import (
    _sheet,
    agreement,
    beside,
    cancels,
    deriving,
    feeds,
    migrations,
    notes,
    pages,
    records,
    trails,
)
from tallyhouse.rounds.replicated import times as timelines
from tallyhouse.rounds.replicated.bulk import openings, submits
from tallyhouse.rounds.replicated.entry import (
    Answered,
    CheckedSubmit,
    Command,
    Entry,
    Feed,
    NewKeys,
    Open,
    Rebind,
    Reuse,
    SealWithdrawn,
    Served,
    Skip,
    Unspool,
)
from tallyhouse.rounds.replicated.following import links
from tallyhouse.rounds.replicated.inputs import SHELF_S
from tallyhouse.rounds.replicated.jobs import Jobs
from tallyhouse.rounds.replicated.keeping import trims
from tallyhouse.rounds.replicated.legacy import openings as legacy
from tallyhouse.rounds.replicated.objects import leases
from tallyhouse.rounds.replicated.parts.held import ObjectCommand
from tallyhouse.rounds.replicated.settling import Settling, Splits
from tallyhouse.rounds.replicated.shard_state import Answer, ShardState
from tallyhouse.rounds.replicated.sheets import SEAT_OUTCOME, Image, image_of, is_filled, new_sheet, rules_of
from tallyhouse.rounds.replicated.specs import fitted
from tallyhouse.rounds.replicated.stamps import SWEEP_S
from tallyhouse.rounds.replicated.state import UNDECIDED, Job, Queued, Round, SeatLog
from tallyhouse.rounds.replicated.versions import binding, unchosen
from tallyhouse.wire.calls import ConfirmUnlisted, CreateJob, TrimJob
from tallyhouse.wire.cuts import with_cut
from tallyhouse.wire.history import Record
from tallyhouse.wire.mesh import job_of, round_key

FREED_SEATS_PER_S = 10_000_000  # of a deleted job, whose rounds must not all retire in one entry,
FREED_ROUND_SEATS = 2000  # with this many more for each round
KEPT_TERMS = 4096  # that made records: see `snapshot.terms_ahead`
KEPT_EPOCHS = 4  # that have ended, whose tickets may still stand

_NO_RUNS = memoryview(b"")
_meta_of = attrgetter("meta")


class Machine(ShardState):
    jobs: Jobs

    def __init__(self) -> None:
        super().__init__(Jobs(self._store))
        self._settling = Settling(self, self._store, self._store_all, self._store_names)

    def apply(self, entry: Entry, splits: Splits | None = None) -> list[Answer]:
        """Returns the answer to each command. `splits` are for an entry from before format 7."""
        stored_before = len(self.records)
        if entry.clock // SWEEP_S != self.clock // SWEEP_S:
            for job in self.jobs.values():
                job.stamps.sweep()
                notes.sweep(job, entry)
        self.clock = entry.clock
        self.jobs.follow_format(entry.format)
        if entry.term and epoch(entry.term) != self.epoch:
            last = self.surely_opened()
            for job in self.jobs.values():
                job.opened_by_epoch = (*job.opened_by_epoch, (self.epoch, last[job.id]))[-KEPT_EPOCHS:]
        self.settled, self.jobs.stopped, self.just_opened, self.restored_bounds = self.seq, [], [], {}
        if entry.term:
            if entry.format >= 10 and (cut := self.cuts[-1]).term and self.seq > cut.seq:
                self.term_ends = (*self.term_ends, (cut.term, self.seq))[-KEPT_TERMS:]
            self.cuts = with_cut(self.cuts, entry.term, self.seq, entry.origin)
        migrations.migrate(self.jobs, self.migrated_to, entry.format)
        self.migrated_to = max(self.migrated_to, entry.format)
        for record in entry.reinstated:
            self._reinstate(record)
        self._store_names(self.names.tell(entry.names, self.clock))
        if self.jobs.originals:
            sealing = entry.sealed_keys()
            given = [*_sheet.origins(entry.runs), *_sheet.spans_by_target(entry.runs)]
            self.jobs.originals.keep(
                [*given, *entry.errors, *entry.seats, *entry.trails, *entry.widened, *sealing]
            )
        for job_id, size in _sheet.record(self.sheets, entry.runs).items():
            self.jobs.held_bytes.add(self.jobs[job_id], size)
        if self.jobs.storing:
            leases.pin_results(self, entry.runs)
        for key in _sheet.rounds_given_blobs(entry.runs) if entry.format > 1 else ():
            if self.sheets[key].blob_bytes > pages.MANY_BYTES:
                for page in pages.take_filled(self.open[key], self.sheets[key]):
                    self._store(*page)
        for key, errors in entry.errors.items():
            self.open[key].errors = tuple(self.open[key].errors_with(errors))
        for key, seats in entry.seats.items():
            self._log_seats(self.open[key], seats)
        if entry.notes:
            notes.record(self, entry)
        if self.trailed and entry.format > 4:
            trails.record(self.trailed, entry)
        for key in entry.widened:
            self._widen(self.open[key])
        if entry.seals:
            deriving.derive(entry, self.open, self.sheets)
            self._settling.record(entry, splits)
        if self.jobs.stops:
            cancels.go_on(self.jobs, self.jobs.stops.pop(0))
        for skip in entry.skips:
            self._skip(skip)
        for opening, alike in itertools.groupby(entry.opens):
            self._open(opening, len(list(alike)))
        answers = [self._command(command) for command in entry.commands]
        self.jobs.spools.finish_entry(self.jobs)
        if entry.stalls:
            self._store_stalls(entry.stalls)
        if entry.outage:
            self._pass_outage(entry.outage)
        if entry.shelved:
            self._shelve(entry.shelved)
        for job_id in filter(self.jobs.__contains__, entry.slowdowns):
            self.jobs[job_id].slowdown = entry.slowdowns[job_id]
        for job_id in filter(self.jobs.__contains__, entry.past_budget):
            self.jobs[job_id].past_budget = entry.past_budget[job_id]
        self._retire_due()
        if self.names.owed:
            self._store_names(self.names.next_page(self.clock))
        self.names.age(self.clock, next((r.started for r in self.open.values()), math.inf))
        if entry.format > 6:
            self.trace = agreement.traced(self, answers, self.records[stored_before:])
        return answers

    def close(self) -> None:
        """Once another state has replaced it. A large heap is seldom searched, so it must be in no cycle."""
        del self._settling, self.jobs.store

    def _widen(self, round_: Round) -> None:
        old, sheet, job_id = round_.spec, self.sheets[round_.key], job_of(round_.key)
        round_.spec = old.with_seats(round_.next_fanout)
        cells = sheet.cells.ljust(round_.spec.fanout * SEAT_OUTCOME.itemsize, b"\0")
        self.sheets[round_.key] = new_sheet(round_, image_of(sheet), cells)
        self._count(job_id, old, -1, are_sealed=False)
        self._count(job_id, round_.spec, 1, are_sealed=False)

    def is_orphan(self, record: Record) -> bool:
        """Whether its job has been deleted and forgotten. A stray or a newer record proves nothing.

        Another thread may ask, so the record's age is checked before its job.
        """
        job = records.job_of(record.key)
        return job is not None and 0 < record.seq <= self.seq and job not in self.jobs

    def _reinstate(self, record: Record) -> None:
        self._store(record.key, record.body, record.expires)
        job = self.jobs.get(records.job_of(record.key) or 0)
        if job and (label := records.label_in(record.key)):
            job.note_stored(label)

    def _log_seats(self, round_: Round, seats: SeatLog | bytes) -> None:
        round_.seats = seats
        if round_.version == UNDECIDED and isinstance(seats, SeatLog):
            round_.version = seats.version
            round_.question = question_of(round_.asked.input_hash, round_.asked.key, seats.version)

    def _shelve(self, keys: list[int]) -> None:
        """A round seals by the latest deadline of its job's open rounds."""
        self.jobs.originals.keep(keys)
        dues = {job: max(self.clock, self.jobs[job].latest_due) for job in map(job_of, keys)}
        if self.jobs.format < 5:
            legacy.extend_dues(dues, self.open.values())
        for key in keys:
            round_, job_id = self.open[key], job_of(key)
            data = round_.asked.input
            self._store(
                records.input_key(job_id, round_.number), data, max(dues[job_id], round_.due) + SHELF_S
            )
            self.jobs.held.add(job_id, 0 if round_.asked.is_excused else -len(data))
            round_.asked, round_.shelved_bytes = replace(round_.asked, input=b""), len(data)

    def _pass_outage(self, seconds: float) -> None:
        """Each schedule keeps its phase, and the leader then skips the starts that it finds in the past."""
        if self.jobs.format > 9:
            self._store_stalls([Stall(self.calendar, self.calendar + seconds, "down")])
        self.stood_still += seconds
        for job in self.jobs.values():
            if job.spec.every:
                job.next_start -= seconds

    def _store_stalls(self, stalls: list[Stall]) -> None:
        for job in self.jobs.values():
            found = timelines.stalls(job, stalls, self.stood_still, self.calendar)
            self.store_beside(job, found, beside.kept_until(job, self.clock))

    def _skip(self, skip: Skip) -> None:
        job = self.jobs[skip.job]
        job.next_start += skip.starts * (job.spec.every or 0.0)
        job.has_chosen_start = False
        job.skipped, job.unreported_skips = job.skipped + skip.starts, job.unreported_skips + skip.starts

    def _open(self, opening: Open, count: int = 1) -> None:
        """The job's next rounds."""
        job, version = self.jobs[opening.job], self.jobs.format
        spec, rules, started = job.spec, rules_of(job.spec), opening.started
        times = started, spec.deadline, started + spec.deadline + spec.late_window
        if not opening.is_unscheduled:
            job.next_start, job.has_chosen_start = started + (spec.every or 0.0), False
        if version > 6:
            job.latest_due = max(job.latest_due, started + spec.deadline)
        cells, alike = bytes(spec.fanout * SEAT_OUTCOME.itemsize), 0
        if version > 9:
            binding.bind_at_opening(job, opening.version)
            if job.arrivals and (waits := timelines.waits(job, count, started + self.stood_still)):
                self.store_beside(job, waits, beside.kept_until(job, self.clock))
        inputs, before = self.jobs.next_inputs(job, count), len(self.just_opened)
        if job.followed and job.needed_from < math.inf:
            self._hand_over(job, inputs)
        elif version > 9 and any(map(_meta_of, inputs)):
            metas = beside.metas(job, enumerate(inputs, job.opened + 1))
            self.store_beside(job, metas, beside.kept_until(job, self.clock))
        if version < 10:
            unchosen.bind(job, inputs, opening.version)
        if version > 4 and openings.are_plain(job, inputs):
            new = {each.key: each for each in openings.plain_rounds(job, inputs, opening, self.stood_still)}
            self.rounds |= new
            self.open.update(new)
            self.sheets |= {
                key: _sheet.RoundResults((cells, {}, _NO_RUNS), False, times, rules) for key in new
            }
            self.just_opened += new.values()
            job.opened, job.awaits_workers, alike, inputs = job.opened + count, False, count, []
        terms_of = _terms_of if version > 3 else partial(legacy.terms_before_4, version)
        for asked in inputs:
            job.opened += 1
            if job.early and job.has_settled(job.opened):  # before a backup, or as it was withdrawn
                cancels.pass_settled(self.jobs, job, asked, self.clock)
                continue
            judges, question, own = terms_of(spec, asked, opening)
            key = round_key(job.id, job.opened)
            round_ = Round(key, own, asked, question, started, opening.eligible, job.unreported_skips)
            round_.version, round_.stood_still, job.unreported_skips = judges, self.stood_still, 0
            if version > 4:
                round_.has_twin = asked.key is None and (job.id, asked.input_hash) in self._unkeyed
            if spec.wave:
                round_.most_seats, own = own.fanout, spec.with_seats(min(spec.wave, own.fanout))
                round_.spec = own
            if spec.keep_inputs and not asked.is_withdrawn:
                self._keep_input(job, round_)
            job.awaits_workers &= version > 3 and asked.is_withdrawn  # which needs no workers
            self.just_opened.append(round_)
            if own is spec:
                self._add(round_, _sheet.RoundResults((cells, {}, _NO_RUNS), False, times, rules))
                alike += 1
            else:
                self.admit(round_, Image(), bytes(own.fanout * SEAT_OUTCOME.itemsize))
        self.openings += 1
        for round_ in self.just_opened[before:]:
            round_.opening = self.openings
            if round_.asked.saved:  # by a restore
                self.jobs.held_bytes.note_states(job, round_)
        self._count(job.id, spec, alike, are_sealed=False)
        if version in (5, 6):
            job.latest_due = max(job.latest_due, started + spec.deadline)

    def _keep_input(self, job: Job, round_: Round) -> None:
        """Now, since it may be shelved by the seal. A seal is kept from the job's latest deadline then."""
        spec = round_.spec
        until = max(job.latest_due, round_.due + spec.deadline) + SHELF_S + (spec.keep or math.inf)
        self._store(records.kept_input_key(job.id, round_.number), own_input(spec, round_.asked.input), until)
        job.has_kept_inputs = True

    def _hand_over(self, job: Job, inputs: list[Queued]) -> None:
        """The inputs of the rounds that a followed job is opening."""
        for found, until in links.handovers(job, list(enumerate(inputs, job.opened + 1)), self.clock):
            self.store_beside(job, found, until)

    def _note_arrival(self, job_id: int) -> None:
        if self.jobs.format > 9 and (job := self.jobs.get(job_id)):
            timelines.note_arrival(job, self.calendar)

    def _submit(self, command: CheckedSubmit) -> int:
        self._note_arrival(command.call.job)
        number = self.jobs.submit(command, self.clock)
        if command.opening:
            job = self.jobs[command.call.job]
            if number == job.opened + 1 and self._has_room(job):
                self._open(command.opening)
        return number

    def _feed(self, command: Feed) -> int:
        self._note_arrival(command.job)
        count, job = feeds.feed(self.jobs, command, self.clock), self.jobs[command.job]
        if command.opening and count == len(job.queue) == 1 and self._has_room(job):
            self._open(command.opening)
        return count

    def _submit_all(self, batch: NewKeys) -> list[Answer]:
        self._note_arrival(batch.job)
        labels = records.key_labels(batch.keys)
        if submits.all_fit(self.jobs, batch, labels):
            return list(submits.queue_all(self.jobs, self.jobs[batch.job], batch, labels))
        return list(map(self._command, submits.one_by_one(batch)))

    def _has_room(self, job: Job) -> bool:
        return job.room > 0 if self.jobs.format > 4 else legacy.has_room(self.jobs.format, job)

    def _command(self, command: Command) -> Answer:
        try:
            if isinstance(command, CheckedSubmit):
                return self._submit(command)
            if isinstance(command, NewKeys):
                return self._submit_all(command)
            if isinstance(command, Reuse):
                return self.jobs.reuse(command, self.clock)
            if isinstance(command, Unspool):
                return self.jobs.spools.take(self.jobs, command, self.clock)
            if isinstance(command, Feed):
                return self._feed(command)
            if isinstance(command, SealWithdrawn):
                return cancels.seal_withdrawn(self.jobs, command, self.clock)
            if isinstance(command, Rebind):
                return self.jobs.rebind(command)
            if isinstance(command, Served):
                return binding.note_served(self.jobs, command)
            if isinstance(command, TrimJob):
                return trims.apply(self.jobs, command, self.clock, self.seq)
            if isinstance(command, ObjectCommand):
                return leases.apply(self, command)
            if isinstance(command, Answered):
                return self.jobs.answered(command)
            if isinstance(command, ConfirmUnlisted):
                self.jobs.still_listed.pop(command.job, None)
                return command.job
            if isinstance(command, CreateJob):
                job = self.jobs.create(command, self.clock)
            else:
                job = self.jobs.change(command, self.clock, self.rounds)
        except TallyhouseError as error:
            return error
        spec = job.spec
        keep = spec.deadline + min(spec.contributors_kept_s, spec.keep or math.inf)
        self._store_names(self.names.keep_for(keep, self.clock, self.jobs.format))
        if job.state == "deleted":
            heapq.heappush(self.retiring, (self.clock + records.OUTCOME_MEMORY_S, round_key(job.id, 0)))
            if self.jobs.format > 3 and self.jobs.unretired[job.id]:
                self._free(job)
        return job

    def _free(self, job: Job) -> None:
        """No late work can count in a deleted job, so its sealed rounds give up their seats."""
        at = self.clock
        for place, (due, key) in enumerate(self.retiring):
            if job_of(key) == job.id and key in self.rounds:
                self.retiring[place] = min(due, at), key
                count = len(self.retiring_runs.get(key, [key]))
                at += count * (self.rounds[key].spec.fanout + FREED_ROUND_SEATS) / FREED_SEATS_PER_S
        heapq.heapify(self.retiring)

    def _retire_due(self) -> None:
        retiring, clock, keys = self.retiring, self.clock, []
        while retiring and retiring[0][0] < clock:
            key = heapq.heappop(retiring)[1]
            if (run := self.retiring_runs.pop(key, [key])) == [key] or not self._retire_whole(run):
                keys += run
        self.jobs.originals.keep(keys)
        for job_id, theirs in itertools.groupby(keys, job_of):
            self._retire(self.jobs[job_id], theirs)

    def _retire_whole(self, keys: list[int]) -> bool:
        """What `_retire` comes to for a run of plain seals, unless any of them needs a ledger."""
        job, rounds = self.jobs[job_of(keys[0])], list(map(self.rounds.__getitem__, keys))
        is_old = self.clock >= min(rounds, key=attrgetter("started")).expires
        if is_old or job.state == "deleted" or any(self.sheets[key].others for key in keys):
            return False
        self.jobs.originals.keep(keys)
        labels = job.labels
        for key, round_ in zip(keys, rounds, strict=True):
            del self.rounds[key], self.sheets[key]
            if (latest := labels.get(round_.asked.label)) and latest[0] == key & 0xFFFFFFFF:
                del labels[round_.asked.label]
        self._count(job.id, rounds[0].spec, 1 - len(keys), are_sealed=True)
        self._count_retired(job, rounds[-1:])  # which has the highest number and place
        return True

    def _retire(self, job: Job, keys: Iterable[int]) -> None:
        clock, labels, is_deleted = self.clock, job.labels, job.state == "deleted"
        gone: list[Round] = []
        for key in keys:
            if (round_ := self.rounds.get(key)) is None:
                self._count_retired(job, gone)
                self._forget(job)
                continue
            if (
                round_.is_reviewed
                and clock <= round_.expires
                and not (is_deleted or is_filled(self.sheets[key]))
            ):
                heapq.heappush(self.retiring, (round_.expires, key))
                continue
            del self.rounds[key]
            sheet, asked = self.sheets.pop(key), round_.asked
            if not round_.is_whole or sheet.others or is_deleted or clock >= round_.expires:
                self._store_ledger(job, round_, sheet)
            if (latest := labels.get(asked.label)) and latest[0] == key & 0xFFFFFFFF:
                del labels[asked.label]
            if asked.key is None:
                self._unkeyed[job.id, asked.input_hash] -= 1
                if not self._unkeyed[job.id, asked.input_hash]:
                    del self._unkeyed[job.id, asked.input_hash]
            gone.append(round_)
        self._count_retired(job, gone)

    def _count_retired(self, job: Job, rounds: list[Round]) -> None:
        """Empties the list. No lookup can have missed a round that has no label."""
        if rounds:
            seats = sum([each.spec.fanout for each in rounds])
            self.jobs.team_seats[job.spec.team] -= seats
            self.jobs.seats[job.id] -= seats
            self.jobs.unretired[job.id] -= len(rounds)
            job.retired = max(job.retired, max([each.key for each in rounds]) & 0xFFFFFFFF)
            job.retired_place = max([job.retired_place, *(each.place for each in rounds if each.asked.label)])
            rounds.clear()

    def _store_ledger(self, job: Job, round_: Round, sheet: _sheet.RoundResults) -> None:
        """Unless it would say no more than the round's detail."""
        refusal = round_.late_refusal if self.clock < round_.expires else Code.TOO_OLD
        if refusal == Code.SEAT_TAKEN and self.jobs.format > 3 and job.state == "deleted":
            refusal = Code.JOB_CLOSED
        if not round_.is_whole or sheet.others or refusal != round_.late_refusal:
            number, expires = round_.number, max(self.clock, round_.expires) + records.OUTCOME_MEMORY_S
            self._store(
                records.ledger_key(job.id, number), records.ledger_of(number, sheet, refusal), expires
            )

    def _forget(self, job: Job) -> None:
        """A deleted job stays a while, so that a delayed create cannot bring it back."""
        if self.jobs.seats[job.id]:
            heapq.heappush(self.retiring, (self.clock + records.OUTCOME_MEMORY_S, round_key(job.id, 0)))
        else:
            remembered = max(job.retire_at, job.late_until) + records.OUTCOME_MEMORY_S
            self._store(records.drop_key(job.id), b"", remembered)
            del self.jobs[job.id], self.jobs.seats[job.id], self.jobs.unretired[job.id]
            self.jobs.held.teams.pop(job.id, None)
            self.jobs.held_bytes.redefine(job.spec, None)


def _terms_of(spec: JobSpec, asked: Queued, opening: Open) -> tuple[str | None, bytes, JobSpec]:
    """A round's version, question and definition."""
    bound = asked.bound_version
    judges = spec.version or (opening.version if bound == UNDECIDED else bound)
    return judges, question_of(asked.input_hash, asked.key, judges), fitted(spec, asked.input)
