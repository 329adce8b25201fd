"""Finds out how a log of format 5 or 6 was first applied, so that its replay can do the same.

Those formats grouped an entry's seals by which definitions were one object in memory, and no snapshot keeps
that. But a grouping decides which records are stored and in what order, and the next entry says how its
leader had numbered them. So an entry that comes out otherwise is tried again with other groupings.
"""

import gc
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import chain, combinations, groupby, islice, pairwise, product

from tallyhouse.model.job import JobSpec
from tallyhouse.model.question import short_hash
from tallyhouse.rounds.replicated import snapshot
from tallyhouse.rounds.replicated.entry import Entry, decode_entry
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.settling import LONG_RUN, Splits
from tallyhouse.rounds.replicated.state import Round
from tallyhouse.wire.mesh import job_of, round_key

LAST_FORMAT = 6
AS_IN_MEMORY = Splits(by_value=False)
MOST_SPLITS = 3  # more than the last entry needed
MOST_ADDITIONS = 5000  # sets of those, that are tried on one entry
MOST_WORK_BYTES = 4 << 30  # of snapshots and entries, that all trials may read: a minute or two of work
TRIAL_BYTES = 16 << 10  # that each counts as besides
ROUND_BYTES = 64  # that grouping a round counts as


@dataclass
class Review:
    splits: dict[bytes, Splits] = field(default_factory=dict)  # by entry's hash, unless as in memory
    is_doubtful: bool = False  # some leader had numbered its records otherwise all the same
    last_format: int = 0  # of its entries, if it has any

    def splits_of(self, data: bytes) -> Splits | None:
        return self.splits.get(short_hash(data)) if self.splits else None


def is_due(entries: list[bytes]) -> bool:
    return bool(entries) and decode_entry(entries[0]).format <= LAST_FORMAT


def review(state: bytes | None, entries: list[bytes]) -> Review:
    """Of a snapshot, if there is one, and the entries after it."""
    rehearsal = _Rehearsal(state)
    rehearsal.found.last_format = decode_entry(entries[-1]).format if entries else 0
    if is_due(entries):
        try:
            rehearsal.run(entries)
        except Exception:  # the replay itself will fail there, and say why
            rehearsal.found.is_doubtful = True
        gc.collect()  # its machines, which a running replica would seldom look for
    return rehearsal.found


class _Rehearsal:
    def __init__(self, state: bytes | None) -> None:
        self.found = Review()
        self._state, self._since = state, list[bytes]()  # a snapshot, and the entries applied after it
        self._objects: dict[int, JobSpec] = {}  # that a snapshot of its own merged, by round or job's round 0
        self._latest, self._work_bytes = AS_IN_MEMORY, 0

    def run(self, entries: list[bytes]) -> None:
        machine = self._rewound()
        for (data, entry), (_, following) in pairwise(zip(entries, map(decode_entry, entries), strict=True)):
            if entry.format > LAST_FORMAT:
                return
            self.found.is_doubtful |= entry.numbering not in (None, machine.numbering)
            self._guess(data)
            _apply(machine, data, self._latest)
            may_regroup = len(entry.seals) > 1 and self._work_bytes < MOST_WORK_BYTES
            if following.numbering not in (None, machine.numbering) and may_regroup:
                machine = self._regrouped(data, entry, following) or machine
            self.found.is_doubtful |= following.numbering not in (None, machine.numbering)
            self._since.append(data)

    def _guess(self, data: bytes) -> None:
        if self._latest != AS_IN_MEMORY:
            self.found.splits[short_hash(data)] = self._latest

    def _regrouped(self, data: bytes, entry: Entry, following: Entry) -> Machine | None:
        machine = self._rewound()
        self._state, self._since = bytes(snapshot.capture(machine)()), []
        seals = [seal for place, seal in enumerate(entry.seals) if place not in entry.alike]
        self._objects = {key: round_.spec for key, round_ in machine.open.items()}
        self._objects |= {round_key(job.id, 0): job.spec for job in machine.jobs.values()}
        for splits in self._candidates([machine.open[round_key(seal.job_id, seal.round)] for seal in seals]):
            self._work_bytes += len(self._state) + len(data) + TRIAL_BYTES
            machine = self._rewound()
            _apply(machine, data, splits)
            if machine.numbering == following.numbering:
                self._latest = self.found.splits[short_hash(data)] = splits
                return machine
            machine.close()
        return None

    def _candidates(self, rounds: list[Round]) -> Iterator[Splits]:
        """One for each way to group them, the likeliest first. A definition's rounds are in a row."""
        runs = _runs(rounds, Splits(True), LONG_RUN)
        least = LONG_RUN if runs else 2  # shorter runs differ only in the names that they keep
        places, tried = sorted(chain(*_runs(rounds, Splits(True), least))), set()
        known = self._latest.starts
        bases = dict.fromkeys([known, *combinations(known, max(0, len(known) - 1)), ()])
        additions = chain(*(combinations(places, count) for count in range(MOST_SPLITS + 1)))
        for more in islice(additions, MOST_ADDITIONS):
            for base, by_value in product(bases, (False, True)):
                self._work_bytes += ROUND_BYTES * len(rounds)
                if self._work_bytes >= MOST_WORK_BYTES:
                    return
                splits = Splits(by_value, tuple(sorted({*base, *more})))
                if (runs := _runs(rounds, splits, least)) not in tried:
                    tried.add(runs)
                    yield splits

    def _rewound(self) -> Machine:
        machine = Machine() if self._state is None else snapshot.restore(self._state)
        for key, spec in self._objects.items():
            (machine.open.get(key) or machine.jobs[job_of(key)]).spec = spec
        for data in self._since:
            _apply(machine, data, self.found.splits_of(data))
        return machine


def _apply(machine: Machine, data: bytes, splits: Splits | None) -> None:
    """From its leader's numbering, so that each entry is judged alone."""
    entry = decode_entry(data)
    machine.seq, machine.key_hash = entry.numbering or machine.numbering
    machine.apply(entry, splits)
    machine.records = []


def _runs(rounds: list[Round], splits: Splits, least: int) -> tuple[tuple[int, ...], ...]:
    """The keys of each group that has at least so many."""
    groups = (tuple(round_.key for round_ in group) for _, group in groupby(rounds, splits.group_of))
    return tuple(group for group in groups if len(group) >= least)
