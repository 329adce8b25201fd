"""A shard's replicated state. Applying the same entries gives the same state and history everywhere."""

import heapq
import math

import numpy as np
from msgspec.msgpack import encode

from tallyhouse.errors import TallyhouseError
from tallyhouse.model.outcome import FIRST_CODE
from tallyhouse.model.seal import CONTRIBUTOR, Detail, KeptValues, SealRecord, pack_rows, unpack_rows
from tallyhouse.rounds import records
from tallyhouse.rounds.entry import DECIDED, CheckedSubmit, Command, Entry, Haul, Open, Skip
from tallyhouse.rounds.jobs import Jobs
from tallyhouse.rounds.names import Names
from tallyhouse.rounds.pool import Pool
from tallyhouse.rounds.state import RECENT_ROUNDS, Job, Queued, Round, short_hash
from tallyhouse.wire.calls import CreateJob
from tallyhouse.wire.history import Record
from tallyhouse.wire.mesh import round_key

Answer = int | Job | TallyhouseError


class Machine:
    def __init__(self, cells: int) -> None:
        self.clock = 0.0
        self.jobs = Jobs()
        self.rounds: dict[int, Round] = {}
        self.open: dict[int, Round] = {}  # in the order of opening
        self.names = Names()
        # Each seat's contribution: the counted one if any, else the first refused. Outcome 0 is none.
        self.pool = Pool(cells, worker="u8", outcome="u4")
        self.seats_held = 0
        self.retiring: list[tuple[float, int]] = []  # a heap of round keys; number 0 stands for a deleted job
        self.seq = 0
        self.records: list[Record] = []  # for the history; the owner takes them

    def apply(self, entry: Entry) -> list[Answer]:
        """Returns the answer to each command."""
        self.clock = entry.clock
        self._store_names(self.names.tell(entry.names, self.clock))
        self._record_outcomes([entry.refused])
        for key in entry.mixed:
            self.rounds[key].mixed = True
        for seal, contributors in zip(entry.seals, entry.contributors, strict=True):
            self._seal(seal, contributors)
        for skip in entry.skips:
            self._skip(skip)
        for opening in entry.opens:
            self._open(opening)
        answers = [self._command(command) for command in entry.commands]
        while self.retiring and self.retiring[0][0] < self.clock:
            self._retire(heapq.heappop(self.retiring)[1])
        self.names.age(self.clock, next((r.started for r in self.open.values()), math.inf))
        return answers

    def keep(self, hauls: dict[int, Haul], clock: float) -> None:
        """The leader's own note of contributions, which no log holds."""
        self._record_outcomes([chunk for haul in hauls.values() for chunk in haul.rows])
        for key, haul in hauls.items():
            round_ = self.open[key]
            round_.haul.add(haul)
            round_.arrivals[round_.arrival_bin(clock)] += haul.fresh

    def forget_kept(self) -> None:
        """For a deposed leader, and for a snapshot that a leader made."""
        for round_ in self.open.values():
            rows = np.frombuffer(b"".join(round_.haul.rows), DECIDED)
            for key in np.unique(rows["key"]).tolist():
                self.pool.write(self.rounds[key].base + rows["seat"][rows["key"] == key].astype(int), 0, 0)
            round_.haul, round_.arrivals = Haul(), [0] * len(round_.arrivals)

    def admit(self, round_: Round) -> None:
        self.seats_held += round_.spec.fanout
        self.rounds[round_.key] = round_
        if not round_.sealed:
            self.open[round_.key] = round_

    def is_orphan(self, record: Record) -> bool:
        """Whether its job has been deleted and forgotten. A record newer than this state proves nothing."""
        job = records.job_of(record.key)
        return job is not None and job not in self.jobs and record.seq <= self.seq

    def _record_outcomes(self, chunks: list[bytes]) -> None:
        rows = np.frombuffer(b"".join(chunks), DECIDED)
        if not len(rows):
            return
        keys = rows["key"]
        starts = np.flatnonzero(np.concatenate(([True], keys[1:] != keys[:-1], [True])))
        bases = [self.rounds[key].base for key in keys[starts[:-1]].tolist()]
        cells = np.repeat(bases, starts[1:] - starts[:-1]) + rows["seat"]
        workers, outcomes = self.pool["worker"], self.pool["outcome"]
        worker, outcome = rows["worker"].copy(), rows["outcome"].copy()
        if len(used := np.flatnonzero(outcomes[cells])):
            others = rows.take(used)
            ousts = others["outcome"] < FIRST_CODE
            for name, new, column in ("worker", worker, workers), ("outcome", outcome, outcomes):
                old = column[cells[used]]
                others[name], new[used] = np.where(ousts, old, new[used]), np.where(ousts, new[used], old)
            for key, who, seat, told in others[["key", "worker", "seat", "outcome"]].tolist():
                self.rounds[key].others[seat, who] = told
        self.pool.write(cells, worker, outcome)

    def _seal(self, seal: SealRecord, contributors: bytes) -> None:
        round_ = self.open.pop(round_key(seal.job_id, seal.round))
        job, spec = self.jobs[seal.job_id], round_.spec
        if not round_.haul.rows:
            people = unpack_rows(contributors, CONTRIBUTOR)
            rows = np.zeros(len(people), DECIDED)
            rows["key"] = people["origin"].astype("u8") | np.uint64(job.id << 32)
            rows["worker"], rows["seat"], rows["outcome"] = people["worker"], people["seat"], seal.round
            self._record_outcomes([rows.tobytes()])
        kept = None
        if spec.keep_values:
            _, values = records.values_of(round_.haul)
            kept = KeptValues(values.kind.tobytes(), values.word.tobytes(), values.blobs)
        # An origin must outlast the seal of any round that took its late work.
        job.retire_at = max(job.retire_at, self.clock, round_.due + spec.late_window + spec.deadline + 1)
        heapq.heappush(self.retiring, (job.retire_at, round_.key))
        expires = self.clock + (spec.keep or math.inf)
        remembered = job.retire_at + records.OUTCOME_MEMORY_S
        self._store(records.seal_key(job.id, seal.round), encode(seal), expires)
        self._store(
            records.detail_key(job.id, seal.round),
            encode(Detail(contributors, kept)),
            max(remembered, min(expires, self.clock + spec.keep_contributors)),
        )
        if label := round_.asked.label:
            until = self.clock + records.REQUEST_MEMORY_S if seal.key is None else max(expires, remembered)
            self._store(records.label_key(job.id, label), encode(job.labels[label]), until)
        round_.sealed, round_.haul, round_.arrivals = True, Haul(), []
        round_.asked = Queued(b"", seal.key, label)
        job.sealed = seal.round
        job.short += seal.status == "short"
        job.partial += seal.status == "partial"
        job.recent = [*job.recent[1 - RECENT_ROUNDS :], (seal.status, seal.elapsed)]

    def _skip(self, skip: Skip) -> None:
        job = self.jobs[skip.job]
        job.next_start += skip.starts * (job.spec.every or 0.0)
        job.skipped += skip.starts
        job.unreported_skips += skip.starts

    def _open(self, opening: Open) -> None:
        job = self.jobs[opening.job]
        if job.queue:
            asked = job.queue.pop(0)
            self.jobs.input_bytes -= len(asked.input)
        else:
            asked = Queued(job.input or b"", None, b"")
        job.opened += 1
        job.next_start = opening.started + (job.spec.every or 0.0)
        question = short_hash(asked.input, asked.key, job.spec.version)
        key, skipped = round_key(job.id, job.opened), job.unreported_skips
        base, planned = self.pool.take(job.spec.fanout), opening.planned
        self.admit(
            Round(key, job.spec, asked, question, opening.started, planned, opening.eligible, skipped, base)
        )
        job.unreported_skips = 0

    def _command(self, command: Command) -> Answer:
        try:
            if isinstance(command, CheckedSubmit):
                return self.jobs.submit(command, self.clock)
            if isinstance(command, CreateJob):
                job = self.jobs.create(command, self.clock)
            else:
                job = self.jobs.change(command, self.clock)
        except TallyhouseError as error:
            return error
        spec = job.spec
        keep = spec.deadline + min(spec.keep_contributors, spec.keep or math.inf)
        self._store_names(self.names.keep_for(keep, self.clock))
        if job.state == "deleted":
            heapq.heappush(self.retiring, (self.clock + records.OUTCOME_MEMORY_S, round_key(job.id, 0)))
        return job

    def _retire(self, key: int) -> None:
        job = self.jobs[key >> 32]
        if key not in self.rounds:
            self._forget(job)
            return
        round_ = self.rounds.pop(key)
        outcome = self.pool["outcome"][round_.seats]
        seats = np.flatnonzero((outcome != 0) & (outcome != round_.number))
        ledger = np.empty(len(seats) + len(round_.others), records.LEDGER)
        head = ledger[: len(seats)]
        head["outcome"], head["seat"] = outcome[seats], seats
        head["worker"] = self.pool["worker"][round_.seats][seats]
        ledger[len(seats) :] = [(told, seat, worker) for (seat, worker), told in round_.others.items()]
        expires = self.clock + records.OUTCOME_MEMORY_S
        self._store(records.ledger_key(job.id, round_.number), pack_rows(ledger), expires)
        self.pool.give_back(round_.base, round_.spec.fanout)
        self.seats_held -= round_.spec.fanout
        job.labels.pop(round_.asked.label, None)
        job.retired = round_.number

    def _forget(self, job: Job) -> None:
        """A deleted job stays a while, so that a delayed create cannot bring it back."""
        if job.retired < job.opened:
            heapq.heappush(self.retiring, (self.clock + records.OUTCOME_MEMORY_S, round_key(job.id, 0)))
        else:
            self._store(records.drop_key(job.id), b"", job.retire_at + records.OUTCOME_MEMORY_S)
            del self.jobs[job.id]

    def _store_names(self, names: list[tuple[int, str, float]]) -> None:
        for worker, name, until in names:
            self._store(records.name_key(worker), name.encode(), until)

    def _store(self, key: bytes, body: bytes, expires: float) -> None:
        self.seq += 1
        self.records.append(Record(self.seq, key, body, expires))
