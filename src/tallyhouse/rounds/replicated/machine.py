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
import math
import zlib
from collections import Counter

from msgspec.msgpack import encode
from msgspec.structs import astuple, replace

from tallyhouse import limits
from tallyhouse.consensus.ballot import epoch
from tallyhouse.errors import TallyhouseError
from tallyhouse.model.outcome import Code
from tallyhouse.model.question import question_in_format_1, question_of
from tallyhouse.model.seal import VALUES_APART, Detail, SealRecord
from tallyhouse.rounds.replicated import _sheet, pages, records
from tallyhouse.rounds.replicated.entry import Answered, CheckedSubmit, Command, Entry, Open, Reuse, Skip
from tallyhouse.rounds.replicated.inputs import SHELF_S
from tallyhouse.rounds.replicated.jobs import Jobs, fitted
from tallyhouse.rounds.replicated.names import Names
from tallyhouse.rounds.replicated.sheets import SEAT_OUTCOME, Image, contributions, is_filled, new_sheet
from tallyhouse.rounds.replicated.stamps import SWEEP_S
from tallyhouse.rounds.replicated.state import RECENT_ROUNDS, UNDECIDED, Job, Queued, Round, SeatLog
from tallyhouse.wire.calls import ConfirmUnlisted, CreateJob
from tallyhouse.wire.cuts import NO_CUTS, with_cut
from tallyhouse.wire.history import Record
from tallyhouse.wire.mesh import RETELL_S, Survivors, job_of, round_key

RESEND_S = 3.0  # after a seal, by when nearly all of its results have had their outcomes
MANY_ROUNDS = 4000  # sealed and in memory: more than any period gives with the default late_window
REVIEW_S = 30.0  # after the seal of a round of such a job, by when its stragglers have answered
FREED_SEATS_PER_S = 10_000_000  # of a deleted job, whose rounds must not all retire in one entry,
FREED_ROUND_SEATS = 2000  # with this many more for each round
KEPT_EPOCHS = 4  # that have ended, whose tickets may still stand

Answer = int | Job | TallyhouseError


class Machine:
    def __init__(self) -> None:
        self.clock = 0.0
        self.stood_still = 0.0  # the sum of all outages
        self.jobs = Jobs(self._store)
        self.rounds: dict[int, Round] = {}
        self.open = self.jobs.open
        self.sheets: dict[int, _sheet.RoundResults] = {}  # one for each of `rounds`
        self.names = Names()
        self.retiring: list[tuple[float, int]] = []  # a heap of round keys; number 0 stands for a deleted job
        self.seq = 0
        self.key_hash = 0  # of the records' keys in their order, from format 5
        self.is_astray = False  # its records have other numbers than those of the last entry's leader
        self.records: list[Record] = []  # for the history; the owner takes them
        self.cuts = NO_CUTS
        self.settled = 0  # `seq` before the last entry, which a forced recovery alone may have committed
        self._has_whole_labels = self._has_new_defaults = False
        self._unkeyed: Counter[tuple[int, bytes]] = Counter()  # rounds in memory, by job and input's hash

    @property
    def epoch(self) -> int:
        return epoch(self.cuts[-1].term)

    @property
    def numbering(self) -> tuple[int, int]:
        """Replicas copy records by number, so this must be the same on all of them after each entry."""
        return self.seq, self.key_hash

    @property
    def seats_held(self) -> int:
        return self.jobs.seats_held

    def survivors(self, term: int) -> Survivors:
        """For a leader of this term, whether or not its first entry has been applied."""
        survivors: Survivors = {}
        for job in self.jobs.values():
            ending = [(self.epoch, job.opened)] if epoch(term) != self.epoch else []
            for ended, opened in (*job.opened_by_epoch, *ending):
                survivors.setdefault(ended, {})[job.id] = opened
        return survivors

    def apply(self, entry: Entry) -> list[Answer]:
        """Returns the answer to each command."""
        if entry.clock // SWEEP_S != self.clock // SWEEP_S:
            for job in self.jobs.values():
                job.stamps.sweep()
        self.clock, self.jobs.format = entry.clock, entry.format
        self.settled, self.jobs.stopped = self.seq, []
        if entry.numbering:
            self.is_astray = entry.numbering != self.numbering
        if entry.term:
            for job in self.jobs.values() if epoch(entry.term) != self.epoch else ():
                job.opened_by_epoch = (*job.opened_by_epoch, (self.epoch, job.opened))[-KEPT_EPOCHS:]
            self.cuts = with_cut(self.cuts, entry.term, self.seq, entry.origin)
        if entry.format > 3 and not self._has_whole_labels:
            self._mend_labels()
        if entry.format > 4 and not self._has_new_defaults:
            self.jobs.renew_defaults()
            self._has_new_defaults = True
        self._store_names(self.names.tell(entry.names, self.clock))
        _sheet.record(self.sheets, entry.runs)
        has_pages = entry.format > 1
        for key in _sheet.rounds_given_blobs(entry.runs) if has_pages else ():
            for page in pages.take_filled(self.open[key], self.sheets[key]):
                self._store(*page)
        for key, errors in entry.errors.items():
            self.open[key].errors = self.open[key].errors_with(errors)
        for key, seats in entry.seats.items():
            self._log_seats(self.open[key], seats)
        if entry.format > 3:
            self._keep_names([self.open[round_key(seal.job_id, seal.round)] for seal in entry.seals])
        for seal, contributors in zip(entry.seals, entry.contributors, strict=True):
            self._seal(seal, contributors, has_pages, entry.reviews)
        for skip in entry.skips:
            self._skip(skip)
        for opening in entry.opens:
            self._open(opening)
        answers = [self._command(command) for command in entry.commands]
        if entry.outage:
            self._pass_outage(entry.outage)
        if entry.shelved:
            self._shelve(entry.shelved)
        while self.retiring and self.retiring[0][0] < self.clock:
            self._retire(heapq.heappop(self.retiring)[1])
        self.names.age(self.clock, next((r.started for r in self.open.values()), math.inf))
        return answers

    def admit(self, round_: Round, image: Image, cells: bytes) -> None:
        self.sheets[round_.key] = new_sheet(round_, image, cells)
        self.jobs.seats_held += round_.spec.fanout
        self.jobs.seats[job_of(round_.key)] += round_.spec.fanout
        self.rounds[round_.key] = round_
        round_.version = round_.spec.version or round_.version  # which a round of format 1 lacks
        if round_.asked.key is None:
            self._unkeyed[job_of(round_.key), round_.asked.input_hash] += 1
        if round_.sealed:
            self.jobs.unretired[job_of(round_.key)] += 1
        else:
            self.open[round_.key] = round_

    def is_orphan(self, record: Record) -> bool:
        """Whether its job has been deleted and forgotten. A record newer than this state proves nothing.

        Another thread may ask, so the record's age is checked before its job.
        """
        job = records.job_of(record.key)
        return job is not None and record.seq <= self.seq and job not in self.jobs

    def _mend_labels(self) -> None:
        """Before format 4, a close or a restore could drop an unsealed round's label. It changes no other."""
        for job in self.jobs.values():
            opened = ((round_.number, round_.asked) for round_ in self.jobs.open_rounds(job))
            job.labels = job.labels_for([*opened, *enumerate(job.queue, job.opened + 1)]) | job.labels
        self._has_whole_labels = True

    def _keep_names(self, sealing: list[Round]) -> None:
        """For as long as these rounds' contributor lists, whose time counts from the seal, however late."""
        for round_ in sealing:
            spec = round_.spec
            for_outcomes = spec.late_window + records.OUTCOME_MEMORY_S
            keep = max(spec.deadline, round_.held_s) + max(
                for_outcomes, min(spec.contributors_kept_s, spec.keep or math.inf)
            )
            if (early_s := self._sealed_by(round_) - self.clock) > 0:
                keep += 2 ** math.ceil(math.log2(early_s))  # so that it seldom has to rise again
            self._store_names(self.names.keep_for(keep, self.clock))
        if any(round_.due + RETELL_S < self.clock for round_ in sealing):
            self._store_names(self.names.retell(self.clock))

    def _sealed_by(self, round_: Round) -> float:
        """For one that settles now. Its records are kept from then, so a reader in order finds them."""
        job = self.jobs[job_of(round_.key)]
        return max(self.clock, job.latest_due) if round_.number > job.sealed + 1 else self.clock

    def _log_seats(self, round_: Round, seats: SeatLog | bytes) -> None:
        round_.seats = seats
        if round_.version == UNDECIDED and isinstance(seats, SeatLog):
            round_.version = seats.version
            round_.question = question_of(round_.asked.input_hash, round_.asked.key, seats.version)

    def _seal(self, seal: SealRecord, contributors: bytes, has_pages: bool, reviews: bool) -> None:
        round_ = self.open.pop(round_key(seal.job_id, seal.round))
        job, spec, sheet = self.jobs[seal.job_id], round_.spec, self.sheets[round_.key]
        sealed_by, kept = self._sealed_by(round_), None
        kept_apart = has_pages and pages.keeps_values_apart(round_, sheet)
        if kept_apart:
            kept = VALUES_APART
        elif spec.keep_values:
            kept = contributions(round_.key, sheet.accepted_runs).kept_values()
        for page in pages.at_seal(round_, sheet, kept_apart or seal.is_stored_apart, sealed_by):
            self._store(*page)
        if self.jobs.format > 3 and kept_apart and not seal.is_stored_apart and spec.aggregate.grows:
            self._store(*pages.drop_order(round_, sealed_by + spec.contributors_kept_s))
        retire_at = max(self.clock, self._needed_until(round_, seal))
        job.retire_at = max(job.retire_at, retire_at)
        if self.jobs.format < 4:  # rounds retired in order
            retire_at = job.retire_at
        job.late_until = max(job.late_until, round_.expires)
        has_many = bool(spec.every) and self.jobs.unretired[job.id] >= MANY_ROUNDS
        round_.is_reviewed = reviews and has_many and retire_at > self.clock + REVIEW_S
        heapq.heappush(
            self.retiring, (self.clock + REVIEW_S if round_.is_reviewed else retire_at, round_.key)
        )
        self.jobs.unretired[job.id] += 1
        expires = sealed_by + (spec.keep or math.inf)
        job.kept_until = max(job.kept_until, expires)
        remembered = max(retire_at, round_.expires) + records.OUTCOME_MEMORY_S
        self._store(records.seal_key(job.id, seal.round), encode(seal), expires)
        self._store(
            records.detail_key(job.id, seal.round),
            encode(Detail(contributors, kept)),
            max(remembered, min(expires, sealed_by + spec.contributors_kept_s)),
        )
        label = round_.asked.label
        if label and self._leads_its_key(job, round_):
            until = sealed_by + records.REQUEST_MEMORY_S if seal.key is None else max(expires, remembered)
            if self.jobs.format > 3 and round_.asked.earlier:  # whose seals may be kept for longer
                until = max(until, job.kept_until)
            body = self._label_record(job, round_, seal, expires)
            self._store(records.label_key(job.id, label), body, until)
            job.note_stored(label)
        self.jobs.release(job.id, round_.asked)
        round_.sealed = True
        sheet.seal()
        round_.errors.clear()
        round_.asked, round_.seats = Queued(b"", seal.key, label, input_hash=round_.asked.input_hash), b""
        self._settle(job, seal)
        round_.place = job.settled * (self.jobs.format > 4)
        if seal.cancelled:
            job.withdrawn += self.jobs.format > 3
            return
        job.short += seal.status == "short"
        if self.jobs.format > 2 and seal.status != "short":
            job.last_version = seal.version
        job.partial += seal.status == "partial"
        job.recent = [*job.recent[1 - RECENT_ROUNDS :], (seal.status, seal.elapsed)]
        if self.jobs.format > 3:
            job.recent_deadlines = [*job.recent_deadlines[1 - RECENT_ROUNDS :], seal.deadline]

    def _leads_its_key(self, job: Job, round_: Round) -> bool:
        """History describes a key's latest settled round, not one that settles after a later one."""
        label, earlier = round_.asked.label, round_.asked.earlier
        if job.early_labels.get(label, 0) > round_.number:
            return False
        if label in job.early_labels or not all(job.has_settled(number) for number, _ in earlier):
            job.early_labels[label] = round_.number
        return True

    def _settle(self, job: Job, seal: SealRecord) -> None:
        job.settle(seal.round)
        if job.sealed < seal.round:
            return
        if job.sealed > seal.round and job.early_labels:
            job.early_labels = {label: n for label, n in job.early_labels.items() if n > job.sealed}
        following = self.open.get(round_key(job.id, job.sealed + 1))
        if following and (self.jobs.format == 4 or (self.jobs.format > 4 and not following.may_settle)):
            following.held_s = following.held_by(seal, self.clock)

    def _shelve(self, keys: list[int]) -> None:
        """A round seals by the latest deadline of its job's open rounds."""
        dues = dict.fromkeys(map(job_of, keys), self.clock)
        for key, round_ in self.open.items():
            if job_of(key) in dues:
                dues[job_of(key)] = max(dues[job_of(key)], round_.due)
        for key in keys:
            round_, job_id = self.open[key], job_of(key)
            data = round_.asked.input
            self._store(records.input_key(job_id, round_.number), data, dues[job_id] + SHELF_S)
            self.jobs.held.add(job_id, 0 if round_.asked.is_excused else -len(data))
            round_.asked, round_.shelved_bytes = replace(round_.asked, input=b""), len(data)

    def _pass_outage(self, seconds: float) -> None:
        """Each schedule keeps its phase, and the leader then skips the starts that it finds in the past."""
        self.stood_still += seconds
        for job in self.jobs.values():
            if job.spec.every:
                job.next_start -= seconds

    def _needed_until(self, round_: Round, seal: SealRecord) -> float:
        """A job can seal thousands of rounds a second, so those that can have no late work leave early."""
        if self.jobs.format > 3 and (seal.cancelled or self.jobs[seal.job_id].state == "deleted"):
            return self.clock
        is_spent = not round_.carries or seal.fresh == seal.fanout
        has_many = self.jobs.format > 3 and self.jobs.unretired[seal.job_id] >= MANY_ROUNDS
        if self.jobs.format > 1 and is_spent and (round_.spec.every is None or has_many):
            return min(round_.expires, self.clock + RESEND_S)
        return round_.expires

    def _label_record(self, job: Job, round_: Round, seal: SealRecord, expires: float) -> bytes:
        """A `records.Asked`. By now `job.labels` may name the key's next round instead."""
        asked = round_.asked
        if self.jobs.format == 1:
            return encode(job.labels[asked.label])
        if seal.key is None:
            return encode((seal.round, asked.input_hash))
        if self.jobs.format == 2:
            return encode((seal.round, asked.input_hash, asked.request, round_.spec.version, seal.status))
        record = records.asked_by(seal, asked.input_hash, round_.spec)
        record.request, record.earlier, record.expires = asked.request, asked.earlier, expires
        return encode(astuple(record)[:-1] if self.jobs.format == 3 else record)

    def _skip(self, skip: Skip) -> None:
        job = self.jobs[skip.job]
        job.next_start += skip.starts * (job.spec.every or 0.0)
        job.has_chosen_start = False
        job.skipped += skip.starts
        job.unreported_skips += skip.starts

    def _open(self, opening: Open) -> None:
        job = self.jobs[opening.job]
        asked = self.jobs.next_input(job)
        job.opened += 1
        job.next_start, job.has_chosen_start = opening.started + (job.spec.every or 0.0), False
        if job.has_settled(job.opened):  # before the backup that the job was restored from
            self.jobs.release(job.id, asked)
            job.settle(job.opened)
            return
        bound = asked.bound_version if self.jobs.format > 3 else asked.version
        version = job.spec.version or (opening.version if bound == UNDECIDED else bound)
        if self.jobs.format == 1:
            question = question_in_format_1(asked.input, asked.key, job.spec.version)
        else:
            question = question_of(asked.input_hash, asked.key, version)
        key, skipped = round_key(job.id, job.opened), job.unreported_skips
        spec = fitted(job.spec, asked.input) if self.jobs.format > 3 else job.spec
        round_ = Round(key, spec, asked, question, opening.started, opening.eligible, skipped)
        round_.version, round_.stood_still = version, self.stood_still
        if self.jobs.format > 4:
            round_.has_twin = (job.id, asked.input_hash) in self._unkeyed
            job.latest_due = max(job.latest_due, round_.due)
        job.awaits_workers &= self.jobs.format > 3 and asked.is_withdrawn  # which needs no workers
        self.admit(round_, Image(), bytes(spec.fanout * SEAT_OUTCOME.itemsize))
        job.unreported_skips = 0

    def _submit(self, command: CheckedSubmit) -> int:
        number = self.jobs.submit(command, self.clock)
        job = self.jobs[command.call.job]
        has_room = job.opened - job.sealed <= limits.OPEN_ROUNDS if self.jobs.format == 1 else job.room > 0
        if command.opening and number == job.opened + 1 and has_room:
            self._open(command.opening)
        return number

    def _command(self, command: Command) -> Answer:
        try:
            if isinstance(command, CheckedSubmit):
                return self._submit(command)
            if isinstance(command, Reuse):
                return self.jobs.reuse(command, self.clock)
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
        self._store_names(self.names.keep_for(keep, self.clock))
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
                at += (self.rounds[key].spec.fanout + FREED_ROUND_SEATS) / FREED_SEATS_PER_S
        heapq.heapify(self.retiring)

    def _retire(self, key: int) -> None:
        job = self.jobs[job_of(key)]
        if key not in self.rounds:
            self._forget(job)
            return
        round_ = self.rounds[key]
        is_early = round_.is_reviewed and self.clock <= round_.expires and job.state != "deleted"
        if is_early and not is_filled(self.sheets[key]):
            heapq.heappush(self.retiring, (round_.expires, key))
            return
        del self.rounds[key]
        refusal = round_.late_refusal if self.clock < round_.expires else Code.TOO_OLD
        if refusal == Code.SEAT_TAKEN and self.jobs.format > 3 and job.state == "deleted":
            refusal = Code.JOB_CLOSED
        ledger = records.ledger_of(round_.number, self.sheets.pop(key), refusal)
        expires = max(self.clock, round_.expires) + records.OUTCOME_MEMORY_S
        self._store(records.ledger_key(job.id, round_.number), ledger, expires)
        self.jobs.seats_held -= round_.spec.fanout
        self.jobs.seats[job.id] -= round_.spec.fanout
        self.jobs.unretired[job.id] -= 1
        latest, _ = job.labels.get(round_.asked.label, (0, b""))
        if latest == round_.number:
            del job.labels[round_.asked.label]
        if round_.asked.key is None:
            self._unkeyed[job.id, round_.asked.input_hash] -= 1
            if not self._unkeyed[job.id, round_.asked.input_hash]:
                del self._unkeyed[job.id, round_.asked.input_hash]
        job.retired, job.retired_place = max(job.retired, round_.number), max(job.retired_place, round_.place)

    def _forget(self, job: Job) -> None:
        """A deleted job stays a while, so that a delayed create cannot bring it back."""
        if self.jobs.seats[job.id]:
            heapq.heappush(self.retiring, (self.clock + records.OUTCOME_MEMORY_S, round_key(job.id, 0)))
        else:
            remembered = max(job.retire_at, job.late_until) + records.OUTCOME_MEMORY_S
            self._store(records.drop_key(job.id), b"", remembered)
            del self.jobs[job.id], self.jobs.seats[job.id], self.jobs.unretired[job.id]

    def _store_names(self, names: list[tuple[int, str, float]]) -> None:
        for worker, name, until in names:
            self._store(records.name_key(worker), name.encode(), until)

    def _store(self, key: bytes, body: bytes, expires: float) -> None:
        self.seq += 1
        if self.jobs.format > 4:
            self.key_hash = zlib.crc32(key, self.key_hash)
        self.records.append(Record(self.seq, key, body, expires))
