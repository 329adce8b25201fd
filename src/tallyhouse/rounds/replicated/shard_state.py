"""All that a shard's replicas hold alike, and the records that they owe history. `machine.py` changes it."""

import zlib
from collections import Counter

from tallyhouse.consensus.ballot import epoch
from tallyhouse.errors import TallyhouseError
from tallyhouse.formats.numbers import FIRST_KEPT_FORMAT
from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.replicated import _sheet, records
from tallyhouse.rounds.replicated.entry import FORMAT
from tallyhouse.rounds.replicated.job_table import JobTable
from tallyhouse.rounds.replicated.names import Names
from tallyhouse.rounds.replicated.parts.held import Sweeps
from tallyhouse.rounds.replicated.sheets import Image, new_sheet
from tallyhouse.rounds.replicated.state import Job, OpenSpecs, Round
from tallyhouse.wire.cuts import NO_CUTS
from tallyhouse.wire.history import Record, Records
from tallyhouse.wire.mesh import Survivors, job_of

Answer = int | Job | TallyhouseError | list["Answer"]


class ShardState:
    def __init__(self, jobs: JobTable) -> None:
        self.clock = 0.0
        self.stood_still = 0.0  # the sum of all outages
        self.jobs = jobs
        self.rounds: dict[int, Round] = {}
        self.open = self.jobs.open
        self.open_specs = OpenSpecs()
        self.openings = 0  # so far, each of one job's next rounds
        self.trailed: dict[int, Round] = {}  # the open rounds that keep their values
        self.just_opened: list[Round] = []  # by the last entry
        self.restored_bounds: dict[int, int] = {}  # `bounds`, until the first entry after a snapshot
        self.sheets: dict[int, _sheet.RoundResults] = {}  # one for each of `rounds`
        self.names = Names()
        self.sweeps = Sweeps()
        self.retiring: list[tuple[float, int]] = []  # a heap of round keys; number 0 stands for a deleted job
        self.retiring_runs: dict[int, list[int]] = {}  # the rounds that one of those keys stands for
        self.seq = 0
        self.key_hash = 0  # of the records' keys in their order, from format 5
        self.trace = 0  # of what its entries have done, from format 7: see agreement.py
        self.records: list[Record | Records] = []  # for the history; the owner takes them
        self.cuts = NO_CUTS
        self.term_ends: tuple[tuple[int, int], ...] = ()  # each one's last record, for longer than `cuts`
        self.settled = 0  # `seq` before the last entry, which a forced recovery alone may have committed
        self.migrated_to = 0  # the highest format that it has applied, or 0 if its snapshot does not say
        self._unkeyed: Counter[tuple[int, bytes]] = Counter()  # rounds in memory, by job and input's hash

    @property
    def format(self) -> int:
        """That is in force. A new shard takes the newest, and so does one from before formats were kept."""
        return self.migrated_to if self.migrated_to >= FIRST_KEPT_FORMAT else FORMAT

    @property
    def calendar(self) -> float:
        """Its clock, with any time for which that stood still."""
        return self.clock + self.stood_still

    @property
    def epoch(self) -> int:
        return epoch(self.cuts[-1].term)

    @property
    def numbering(self) -> tuple[int, int]:
        """Replicas copy records by number, so this must be the same on all of them after each entry."""
        return self.seq, self.key_hash

    @property
    def seats_held(self) -> int:
        return self.jobs.team_seats.total()

    def bounds(self) -> dict[int, int]:
        """For each job that opened rounds in the last entry, the round before those."""
        return self.restored_bounds or {job_of(each.key): each.number - 1 for each in self.just_opened[::-1]}

    def surely_opened(self) -> dict[int, int]:
        """By job, the last round that no history of this epoch can have opened on another input.

        The last entry may have committed only by a forced recovery, after the lost history had replaced it.
        """
        opened = {job.id: job.opened for job in self.jobs.values()}
        return opened | self.bounds() if self.migrated_to >= 10 else opened

    def survivors(self, term: int) -> Survivors:
        """For a leader of this term, whether or not its first entry has been applied."""
        survivors: Survivors = {}
        last = self.surely_opened() if epoch(term) != self.epoch else {}
        for job in self.jobs.values():
            ending = [(self.epoch, last[job.id])] if last else []
            for ended, opened in (*job.opened_by_epoch, *ending):
                survivors.setdefault(ended, {})[job.id] = opened
        return survivors

    def admit(self, round_: Round, image: Image, cells: bytes) -> None:
        """A round from a snapshot."""
        round_.version = round_.spec.version or round_.version  # which a round of format 1 lacks
        self._add(round_, new_sheet(round_, image, cells))
        job = self.jobs[job_of(round_.key)]
        self._count(job.id, round_.spec, 1, round_.sealed)
        if image.accepted_runs:
            self.jobs.held_bytes.add(job, len(image.accepted_runs))
        if round_.asked.saved:
            self.jobs.held_bytes.note_states(job, round_)

    def _add(self, round_: Round, sheet: _sheet.RoundResults) -> None:
        key = round_.key
        self.rounds[key], self.sheets[key] = round_, sheet
        if round_.asked.key is None:
            self._unkeyed[job_of(key), round_.asked.input_hash] += 1
        if not round_.sealed:
            self.open[key] = round_
            if round_.spec.keep_values:
                self.trailed[key] = round_

    def _count(self, job_id: int, spec: JobSpec, rounds: int, are_sealed: bool) -> None:
        self.jobs.team_seats[spec.team] += spec.fanout * rounds
        self.jobs.seats[job_id] += spec.fanout * rounds
        if are_sealed:
            self.jobs.unretired[job_id] += rounds
        else:
            self.open_specs.add(spec, rounds)

    def store_beside(self, job: Job, found: dict[bytes, bytes], expires: float) -> None:
        """Records, by key, that come before their rounds' seals."""
        job.has_beside |= bool(found)
        for key, body in found.items():
            self._store(key, body, expires)

    def _store_names(self, names: list[tuple[int, str, float]]) -> None:
        for worker, name, until in names:
            self._store(records.name_key(worker), name.encode(), until)

    def _store_all(self, keys: list[bytes], bodies: list[bytes], expires: float) -> None:
        """As `_store` does for each, from format 5."""
        self.records.append(Records(self.seq + 1, keys, bodies, expires))
        self.seq, self.key_hash = self.seq + len(keys), zlib.crc32(b"".join(keys), self.key_hash)

    def _store(self, key: bytes, body: bytes, expires: float) -> None:
        self.seq += 1
        if self.jobs.format > 4:
            self.key_hash = zlib.crc32(key, self.key_hash)
        self.records.append(Record(self.seq, key, body, expires))
