"""Records an entry's seals: writes each to history, and leaves its round in memory until it may retire.

A job can seal thousands of rounds a second, so what its consecutive seals have in common is worked out once.
"""

import heapq
import math
from bisect import bisect_right
from collections.abc import Callable, Sequence
from itertools import count, groupby
from typing import NamedTuple

from msgspec.msgpack import encode
from msgspec.structs import astuple, replace

from tallyhouse.model.seal import VALUES_APART, Detail, KeptValues, SealRecord, encoded
from tallyhouse.rounds.replicated import pages, records, trails
from tallyhouse.rounds.replicated._sheet import RoundResults
from tallyhouse.rounds.replicated.bulk import seals as bulk
from tallyhouse.rounds.replicated.entry import Alike, Entry
from tallyhouse.rounds.replicated.keeping import stretches
from tallyhouse.rounds.replicated.parts.failing import failing_after
from tallyhouse.rounds.replicated.shard_state import ShardState
from tallyhouse.rounds.replicated.sheets import contributions
from tallyhouse.rounds.replicated.state import RECENT_ROUNDS, Job, Queued, Round
from tallyhouse.rounds.replicated.versions import binding, unchosen
from tallyhouse.wire.mesh import RETELL_S, round_key

RESEND_S = 3.0  # after a seal, by when nearly all of its results have had their outcomes
MANY_ROUNDS = 4000  # sealed and in memory: more than any period gives with the default late_window
REVIEW_S = 30.0  # after the seal of a round of such a job, by when its stragglers have answered
LONG_RUN = 4  # of a job's seals in one entry

Sealing = tuple[Round, SealRecord, bytes]  # the last is its contributors


class Splits(NamedTuple):
    """Which rounds' definitions count as one."""

    by_value: bool  # or else only those that are one object, as before format 7: see rounds/regrouping.py
    starts: tuple[int, ...] = ()  # round keys, in order, each of which begins another all the same

    def group_of(self, round_: Round) -> tuple[object, ...]:
        spec = round_.spec if self.by_value else id(round_.spec)
        return round_.key >> 32, bisect_right(self.starts, round_.key), spec


class Settling:
    def __init__(
        self,
        machine: ShardState,
        store: Callable[[bytes, bytes, float], None],
        store_all: Callable[[list[bytes], list[bytes], float], None],
        store_names: Callable[[list[tuple[int, str, float]]], None],
    ) -> None:
        self._machine, self._store_names = machine, store_names
        self._store, self._store_all = store, store_all

    def record(self, entry: Entry, splits: Splits | None) -> None:
        machine = self._machine
        rounds = [machine.open.pop(seal.job_id << 32 | seal.round) for seal in entry.seals]
        sealing = list(zip(rounds, entry.seals, entry.contributors, strict=True))
        long_runs = [self._with_alike(sealing[place], alike) for place, alike in entry.alike.items()]
        others = (each for place, each in enumerate(sealing) if place not in entry.alike)
        group_of = (splits or Splits(by_value=entry.format > 6)).group_of
        runs = [list(run) for _, run in groupby(others, lambda each: group_of(each[0]))]
        if entry.format > 3:
            for long_run in long_runs:
                self._keep_names(long_run.rounds)
                rounds += long_run.rounds
            for run in runs:
                self._keep_names([round_ for round_, _, _ in run])
            if min([round_.started + round_.spec.deadline for round_ in rounds]) + RETELL_S < entry.clock:
                self._store_names(machine.names.retell(entry.clock, entry.format))
        machine.jobs.held_bytes.drop_states(machine.jobs, rounds)
        for long_run, alike in zip(long_runs, entry.alike.values(), strict=True):
            job, like = machine.jobs[long_run.like.job_id], long_run.like
            if entry.format < 10:
                unchosen.note_grades(job, long_run.rounds, like.version)
            self._seal_alike(job, long_run, entry)
            machine.open_specs.add(long_run.rounds[0].spec, -len(long_run.rounds))
            latest = [replace(like, elapsed=elapsed) for elapsed in alike.elapsed[-RECENT_ROUNDS:]]
            _tally(job, [like, *latest], entry)
        for run in runs:
            job, spec = machine.jobs[run[0][1].job_id], run[0][0].spec
            for round_, seal, _ in run if job.unchosen and entry.format < 10 else ():
                if seal.status != "short":
                    unchosen.note_grades(job, [round_], seal.version)
            if len(run) >= LONG_RUN and entry.format > 5 and _are_alike(run):
                theirs, seals, people = zip(*run, strict=True)
                self._seal_alike(job, bulk.Run(seals[0], theirs, list(map(encoded, seals)), people), entry)
            else:
                self._seal(job, run, entry)
            machine.open_specs.add(spec, -len(run))
            _tally(job, [seal for _, seal, _ in run], entry)

    def _with_alike(self, first: Sealing, alike: Alike) -> bulk.Run:
        round_, seal, contributors = first
        rounds = map(self._machine.open.pop, map(round_key(seal.job_id, 0).__add__, alike.rounds))
        return bulk.Run(
            seal, [round_, *rounds], [encoded(seal), *alike.seals], [contributors, *alike.contributors]
        )

    def _keep_names(self, rounds: Sequence[Round]) -> None:
        """For as long as these rounds' contributor lists, whose time counts from the seal, however late."""
        machine, spec = self._machine, rounds[0].spec
        job, for_outcomes = machine.jobs[rounds[0].key >> 32], spec.late_window + records.OUTCOME_MEMORY_S
        kept_s = max(for_outcomes, min(spec.contributors_kept_s, spec.keep or math.inf))
        is_long = len(rounds) >= LONG_RUN and machine.jobs.format > 5  # and may be recorded in another order
        if (early_s := job.latest_due - machine.clock) > 0 and (is_long or not _are_next(job, rounds)):
            kept_s += 2 ** math.ceil(math.log2(early_s))  # so that it seldom has to rise again
        for held_s in dict.fromkeys([round_.held_s for round_ in rounds]):
            seconds = max(spec.deadline, held_s) + kept_s
            self._store_names(machine.names.keep_for(seconds, machine.clock, machine.jobs.format))

    def _seal(self, job: Job, run: list[Sealing], entry: Entry) -> None:
        """Rounds of one definition. Their records are kept from when a reader in order can have them."""
        machine, store, clock, version = self._machine, self._store, entry.clock, entry.format
        spec, unretired = run[0][0].spec, machine.jobs.unretired[job.id]
        keep_s, contributors_s = spec.keep or math.inf, spec.contributors_kept_s
        latest_due, held, freed = stretches.guess_for(job, spec, clock, version), machine.jobs.held, 0
        value_bytes = 0
        for round_, seal, contributors in run:
            sheet, asked, number, late_until = (
                machine.sheets[round_.key],
                round_.asked,
                seal.round,
                round_.expires,
            )
            sealed_by = latest_due if number > job.sealed + 1 else clock
            detail = Detail(contributors)
            if spec.keep_values or round_.pages or seal.is_stored_apart:
                detail.values = self._store_values(round_, sheet, seal, sealed_by)
            if spec.keep_values:
                detail.trail = trails.at_seal(machine.trailed.pop(round_.key), sheet)
            has_many = unretired >= MANY_ROUNDS
            retire_at = max(clock, self._needed_until(job, round_, seal, has_many))
            job.retire_at = max(job.retire_at, retire_at)
            if version < 4:  # rounds retired in order
                retire_at = job.retire_at
            job.late_until = max(job.late_until, late_until)
            if entry.reviews and has_many and spec.every and retire_at > clock + REVIEW_S:
                round_.is_reviewed = True
            heapq.heappush(
                machine.retiring, (clock + REVIEW_S if round_.is_reviewed else retire_at, round_.key)
            )
            unretired += 1
            expires, remembered = sealed_by + keep_s, max(retire_at, late_until) + records.OUTCOME_MEMORY_S
            job.kept_until = max(job.kept_until, expires)
            if version > 4 and seal.fresh == seal.fanout:
                round_.is_whole, detail.refusal = True, (round_.late_refusal.value, remembered)
            store(records.seal_key(job.id, number), encoded(seal), expires)
            store(
                records.detail_key(job.id, number),
                encode(detail if version > 4 else astuple(detail)[:3]),
                max(remembered, min(expires, sealed_by + contributors_s)),
            )
            if asked.label and (not (asked.earlier or job.early_labels) or _leads_its_key(job, round_)):
                until = sealed_by + records.REQUEST_MEMORY_S if seal.key is None else max(expires, remembered)
                if version > 3 and asked.earlier:  # whose seals may be kept for longer
                    until = max(until, job.kept_until)
                store(records.label_key(job.id, asked.label), self._label(job, round_, seal, expires), until)
                job.note_stored(asked.label)
            freed += held.cost_of_asked(asked)
            value_bytes += sheet.seal()
            round_.sealed, round_.errors, round_.seats = True, (), b""
            round_.asked = Queued(b"", seal.key, asked.label, b"", asked.input_hash)
            if version > 6 and number == job.sealed + 1:
                stretches.note_sealing(job, round_, clock, version)
            job.settle(number)
            if job.sealed >= number:
                self._follow(job, seal)
            round_.place = job.settled if version > 4 else 0
        held.add(job.id, -freed)
        machine.jobs.held_bytes.add(job, -value_bytes)
        machine.jobs.unretired[job.id] = unretired

    def _seal_alike(self, job: Job, run: bulk.Run, entry: Entry) -> None:
        """The plain ones go first, since any other may be a later round of one of their keys."""
        spec, keys = run.rounds[0].spec, [round_.key for round_ in run.rounds]
        may_be_plain = job.state != "deleted" and not (spec.every or spec.keep_values)
        if plain := bulk.plain_places(job, run.rounds) if may_be_plain else []:
            self._seal_plain(job, run.part(sorted(plain, key=keys.__getitem__)))
        if len(plain) < len(keys):
            rest = run.part(sorted(set(range(len(keys))).difference(plain), key=keys.__getitem__))
            seals = map(records.seal_decoder.decode, rest.seals)
            self._seal(job, list(zip(rest.rounds, seals, rest.contributors, strict=True)), entry)

    def _seal_plain(self, job: Job, run: bulk.Run) -> None:
        """As `_seal` does, but each is kept for as long as the longest would be, and they retire together."""
        machine, clock, rounds = self._machine, self._machine.clock, run.rounds
        spec, numbers = rounds[0].spec, [round_.key & 0xFFFFFFFF for round_ in rounds]
        are_next = numbers[-1] == job.sealed + len(numbers)
        sealed_by = clock if are_next else stretches.guess_for(job, spec, clock, machine.jobs.format)
        late_until = max([round_.started for round_ in rounds]) + spec.deadline + spec.late_window
        retire_at = max(clock, min(late_until, clock + RESEND_S))
        remembered = max(retire_at, late_until) + records.OUTCOME_MEMORY_S
        for column in (columns := bulk.columns(run, numbers, sealed_by, remembered)):
            self._store_all(*column)
        job.retire_at, job.late_until = max(job.retire_at, retire_at), max(job.late_until, late_until)
        job.kept_until = max(job.kept_until, columns[0].expires)
        inputs, keys = [round_.asked for round_ in rounds], [round_.key for round_ in rounds]
        job.note_stored(max([(len(asked.label), asked.label) for asked in inputs])[1])
        machine.jobs.held.add(job.id, -sum(map(machine.jobs.held.cost_of_asked, inputs)))
        for place, round_, asked in zip(count(job.settled + 1), rounds, inputs):
            round_.sealed, round_.is_whole, round_.errors, round_.seats = True, True, (), b""
            round_.asked, round_.place = Queued(b"", asked.key, asked.label, b"", asked.input_hash), place
        machine.jobs.held_bytes.add(job, -sum([machine.sheets[key].seal() for key in keys]))
        heapq.heappush(machine.retiring, (retire_at, keys[0]))
        machine.retiring_runs[keys[0]] = keys
        machine.jobs.unretired[job.id] += len(rounds)
        if machine.jobs.format > 6 and numbers[0] == job.sealed + 1:
            stretches.note_sealing(job, rounds[0], clock, machine.jobs.format)
        job.settle_all(numbers)
        if job.sealed >= numbers[0]:
            self._follow(job, records.seal_decoder.decode(run.seals[0]))

    def _store_values(
        self, round_: Round, sheet: RoundResults, seal: SealRecord, sealed_by: float
    ) -> KeptValues | None:
        """Stores or drops its pages, and returns what its detail is to hold."""
        spec, version = round_.spec, self._machine.jobs.format
        kept_apart = version > 1 and pages.keeps_values_apart(round_, sheet)
        for page in pages.at_seal(round_, sheet, kept_apart or seal.is_stored_apart, sealed_by):
            self._store(*page)
        if version > 3 and kept_apart and not seal.is_stored_apart and spec.aggregate.grows:
            self._store(*pages.drop_order(round_, sealed_by + spec.contributors_kept_s))
        if kept_apart:
            return VALUES_APART
        return contributions(round_.key, sheet.accepted_runs).kept_values() if spec.keep_values else None

    def _needed_until(self, job: Job, round_: Round, seal: SealRecord, has_many: bool) -> float:
        """Rounds that can have no late work leave early."""
        clock, version = self._machine.clock, self._machine.jobs.format
        if version > 3 and (seal.cancelled or job.state == "deleted"):
            return clock
        had_no_worker = version > 8 and seal.unoffered == seal.fanout
        is_spent = seal.fresh == seal.fanout or had_no_worker or not round_.may_carry
        if version > 1 and is_spent and (round_.spec.every is None or (has_many and version > 3)):
            return min(round_.expires, clock + RESEND_S)
        return round_.expires

    def _label(self, job: Job, round_: Round, seal: SealRecord, expires: float) -> bytes:
        """A `records.Asked`. By now `job.labels` may name the key's next round instead."""
        asked, version = round_.asked, self._machine.jobs.format
        if version == 1:
            return encode(job.labels[asked.label])
        if seal.key is None:
            return encode((seal.round, asked.input_hash))
        if version == 2:
            return encode((seal.round, asked.input_hash, asked.request, round_.spec.version, seal.status))
        record = records.asked_by(seal, asked.input_hash, round_.spec)
        record.request, record.earlier, record.expires = asked.request, asked.earlier, expires
        if version > 9 and records.was_cut(seal, round_.spec, is_followed=True):  # as it may yet be
            record.needs = None
        return encode(astuple(record)[:-1] if version == 3 else record)

    def _follow(self, job: Job, seal: SealRecord) -> None:
        """For one that has moved the job's last seal on."""
        machine = self._machine
        if job.sealed > seal.round and job.early_labels:
            job.early_labels = {label: n for label, n in job.early_labels.items() if n > job.sealed}
        following = machine.rounds.get(round_key(job.id, job.sealed + 1))
        if following is None or seal.deadline <= following.spec.deadline:
            return
        if machine.jobs.format == 4 or (machine.jobs.format > 4 and following.may_take_late_work):
            machine.jobs.originals.keep([following.key])
            following.held_s = following.held_by(seal, machine.clock)


def _are_alike(run: list[Sealing]) -> bool:
    """As those of an `Alike` are."""
    kinds = {
        (seal.fresh == seal.fanout, seal.is_stored_apart, seal.version, seal.status) for _, seal, _ in run
    }
    may_be_thin = any(seal.most_seats and seal.closed_by != "decided" for _, seal, _ in run)
    return kinds == {(True, False, run[0][1].version, run[0][1].status)} and not may_be_thin


def _are_next(job: Job, rounds: Sequence[Round]) -> bool:
    return all(round_.number == number for number, round_ in enumerate(rounds, job.sealed + 1))


def _leads_its_key(job: Job, round_: Round) -> bool:
    """History describes a key's latest settled round, not one that settles after a later one."""
    label, earlier = round_.asked.label, round_.asked.earlier
    if job.early_labels.get(label, 0) > round_.number:
        return False
    if label in job.early_labels or not all(job.has_settled(number) for number, _ in earlier):
        job.early_labels[label] = round_.number
    return True


def _tally(job: Job, seals: list[SealRecord], entry: Entry) -> None:
    ran, version = [seal for seal in seals if not seal.cancelled], entry.format
    statuses = [seal.status for seal in ran]
    if job.following:  # a round that asked no worker says nothing of them
        ran = [seal for seal in ran if not (seal.source and seal.source.withheld)]
    latest = ran[-RECENT_ROUNDS:]
    job.short += statuses.count("short")
    job.partial += statuses.count("partial")
    job.recent = (job.recent + [(seal.status, seal.elapsed) for seal in latest])[-RECENT_ROUNDS:]
    if version > 9:
        binding.note_graders(job, ran)
    if version > 2:
        job.last_version = next((s.version for s in reversed(ran) if s.status != "short"), job.last_version)
    if version > 3:
        job.withdrawn += len(seals) - len(statuses)
        job.recent_deadlines = (job.recent_deadlines + [seal.deadline for seal in latest])[-RECENT_ROUNDS:]
    if version > 8 and job.spec.version is None:
        job.failing = failing_after(job.failing, ran, job.submitted, entry.clock)
