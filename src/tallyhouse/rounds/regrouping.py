"""Finds out how a log of format 5 or 6 was first applied, so that its replay can do the same.

Those formats grouped an entry's seals by which definitions were one object in memory, and no snapshot keeps
that. But a grouping decides which records are stored and in what order, and the next entry says how its
leader had numbered them. So an entry that comes out otherwise is tried again with other groupings.
"""

import gc
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import chain, combinations, islice, pairwise

from tallyhouse.model.question import short_hash
from tallyhouse.rounds.replicated import snapshot
from tallyhouse.rounds.replicated.entry import Entry, decode_entry
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.settling import Splits
from tallyhouse.wire.mesh import round_key

LAST_FORMAT = 6
MOST_SPLITS = 3
MOST_TRIALS = 2048  # of one entry
MOST_WORK_BYTES = 512 << 20  # of snapshots and entries, that all trials may read
TRIAL_BYTES = 16 << 10  # that each counts as besides


@dataclass
class Review:
    splits: dict[bytes, Splits] = field(default_factory=dict)  # by entry's hash, unless as in memory
    is_doubtful: bool = False  # some leader had numbered its records otherwise all the same
    last_format: int = 0  # of its entries, if it has any

    def splits_of(self, data: bytes) -> Splits | None:
        return self.splits.get(short_hash(data)) if self.splits else None


def review(state: bytes | None, entries: list[bytes]) -> Review:
    """Of a snapshot, if there is one, and the entries after it."""
    rehearsal = _Rehearsal(state)
    rehearsal.found.last_format = decode_entry(entries[-1]).format if entries else 0
    if entries and decode_entry(entries[0]).format <= LAST_FORMAT:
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
        self._work_bytes = 0

    def run(self, entries: list[bytes]) -> None:
        machine = self._rewound()
        for (data, entry), (_, following) in pairwise(zip(entries, map(decode_entry, entries), strict=True)):
            if entry.format > LAST_FORMAT:
                return
            self.found.is_doubtful |= entry.numbering not in (None, machine.numbering)
            _apply(machine, data, None)
            if following.numbering not in (None, machine.numbering) and _places(entry):
                machine = self._regrouped(data, entry, following) or machine
            self.found.is_doubtful |= following.numbering not in (None, machine.numbering)
            self._since.append(data)

    def _regrouped(self, data: bytes, entry: Entry, following: Entry) -> Machine | None:
        if self._work_bytes < MOST_WORK_BYTES:
            self._state, self._since = bytes(snapshot.capture(self._rewound())()), []
        for splits in islice(self._candidates(entry), MOST_TRIALS):
            self._work_bytes += len(self._state or b"") + len(data) + TRIAL_BYTES
            if self._work_bytes >= MOST_WORK_BYTES:
                break
            machine = self._rewound()
            _apply(machine, data, splits)
            if machine.numbering == following.numbering:
                self.found.splits[short_hash(data)] = splits
                return machine
            machine.close()
        return None

    def _candidates(self, entry: Entry) -> Iterator[Splits]:
        """The likeliest first. A definition's rounds have numbers in a row, so few places part them."""
        latest = islice(reversed(self.found.splits.values()), 1)
        return chain(latest, *(combinations(_places(entry), count) for count in range(MOST_SPLITS + 1)))

    def _rewound(self) -> Machine:
        machine = Machine() if self._state is None else snapshot.restore(self._state)
        for data in self._since:
            _apply(machine, data, self.found.splits_of(data))
        return machine


def _apply(machine: Machine, data: bytes, splits: Splits | None) -> None:
    """From its leader's numbering, so that each entry is judged alone."""
    entry = decode_entry(data)
    machine.seq, machine.key_hash = entry.numbering or machine.numbering
    machine.apply(entry, splits)
    machine.records = []


def _places(entry: Entry) -> list[int]:
    """The rounds at which one of its groups could have begun."""
    counts = Counter(seal.job_id for seal in entry.seals)
    return sorted(round_key(seal.job_id, seal.round) for seal in entry.seals if counts[seal.job_id] > 1)
