"""Lets a snapshot's thread read the rounds as they were, while the loop goes on changing them.

Whoever is about to change or retire a round says so, and a copy is then kept for each unfinished snapshot.
Nothing is copied at the start, not even a list of the rounds: the jobs say which were open.
"""

from collections.abc import Iterable, Iterator, Mapping
from typing import Protocol
from weakref import WeakSet

from msgspec.structs import replace

from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.replicated._sheet import RoundResults
from tallyhouse.rounds.replicated.sheets import Image, image_of
from tallyhouse.rounds.replicated.state import Job, Round
from tallyhouse.wire.mesh import round_key

Original = tuple[Round, Image, bytes]  # the last is its sheet's cells


class Live(Protocol):
    """What a snapshot reads of the shard's state while that goes on changing."""

    rounds: dict[int, Round]
    sheets: dict[int, RoundResults]
    openings: int
    retiring: list[tuple[float, int]]
    retiring_runs: dict[int, list[int]]

    @property
    def jobs(self) -> Mapping[int, Job]: ...


class Frozen:
    """The rounds of one moment, which are read in the order of their keys."""

    def __init__(self, machine: Live) -> None:
        self._rounds, self._sheets, self._count = machine.rounds, machine.sheets, len(machine.rounds)
        self._openings = machine.openings
        jobs = (job for job in machine.jobs.values() if job.opened > job.sealed)
        self._unsealed = [(job.id, job.sealed + 1, job.opened + 1, bytes(job.early)) for job in jobs]
        self._retiring, self._runs = machine.retiring.copy(), machine.retiring_runs.copy()
        self._kept: dict[int, Original] = {}
        self._read_to = 0

    def keep(self, keys: Iterable[int]) -> None:
        for key in keys:
            is_wanted = key > self._read_to and key not in self._kept and key in self._rounds
            if is_wanted and self._rounds[key].opening <= self._openings and (found := self._copy(key)):
                self._kept[key] = found

    def keys(self) -> list[int]:
        keys = [
            key for _, first in self._retiring if first & 0xFFFFFFFF for key in self._runs.get(first, [first])
        ]
        for job, first, stop, early in self._unsealed:
            unsealed = range(round_key(job, first), round_key(job, stop))
            marks = zip(unsealed, early.ljust(len(unsealed), b"\0"), strict=False)
            keys += [key for key, has_settled in marks if not has_settled]
        assert len(keys) == self._count
        return sorted(keys)

    def spec_of(self, key: int) -> JobSpec:
        """Before `read`."""
        spec = round_.spec if (round_ := self._rounds.get(key)) else None
        return self._kept[key][0].spec if spec is None or key in self._kept else spec

    def read(self, keys: list[int]) -> Iterator[Original]:
        """One that has no copy after it was read had not begun to change. Each is the caller's own."""
        assert not self._read_to
        for key in keys:
            found = self._copy(key)
            self._read_to = key
            yield self._kept.pop(key, found) if found else self._kept.pop(key)

    def _copy(self, key: int) -> Original | None:
        round_, sheet = self._rounds.get(key), self._sheets.get(key)
        return None if round_ is None or sheet is None else (replace(round_), image_of(sheet), sheet.cells)


class Originals:
    def __init__(self) -> None:
        self._frozen: WeakSet[Frozen] = WeakSet()

    def __bool__(self) -> bool:
        return bool(self._frozen)

    def freeze(self, machine: Live) -> Frozen:
        self._frozen.add(frozen := Frozen(machine))
        return frozen

    def keep(self, keys: list[int]) -> None:
        """These rounds are about to change."""
        for frozen in self._frozen if keys else ():
            frozen.keep(keys)
