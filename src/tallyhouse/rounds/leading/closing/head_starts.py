"""Promise 3: combines what it can of a large round's values while the round is open, so its seal is on time.

It has the time that each entry's seals leave. Nothing is logged, so a new leader begins again.
"""

from collections.abc import Container, Generator

from tallyhouse.aggregates.base import HeadStart
from tallyhouse.limits import MIB
from tallyhouse.rounds.leading.closing.allowance import STEP_S, Allowance
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.sheets import gathering
from tallyhouse.wire.mesh import job_of

WORTH_BYTES = MIB  # of results, which take about 40 ms at worst


class Begun:
    """One round's."""

    def __init__(self, key: int, head_start: HeadStart) -> None:
        self._key, self._head_start = key, head_start
        self._taken_bytes = 0  # of the accepted runs, with those that `_adding` has
        self._adding: Generator[bytes, None, bool] | None = None

    def advance(self, runs: memoryview, allowance: Allowance) -> bool:
        """Returns whether it has caught up with the round's accepted runs."""
        while self._adding or (self._head_start.helps and len(runs) >= self._taken_bytes + WORTH_BYTES):
            if self._adding is None:
                self._adding = _add(self._key, self._head_start, runs[self._taken_bytes :], b"")
                self._taken_bytes = len(runs)
            if not allowance.advance(job_of(self._key), self._adding):
                return False
            self._adding = None
        return True

    def finish(self, runs: memoryview, new_runs: bytes) -> Generator[bytes, None, HeadStart]:
        yield from self._adding or ()
        if self._head_start.helps:
            yield from _add(self._key, self._head_start, runs[self._taken_bytes :], new_runs)
        return self._head_start


def _add(key: int, head_start: HeadStart, runs: memoryview, new_runs: bytes) -> Generator[bytes, None, bool]:
    """Not a method, since a `Begun` that held it would then be in a cycle, and outlive its leader."""
    found = yield from gathering(key, runs, new_runs)
    yield from head_start.add(found.values.blobs)
    return True


class HeadStarts:
    def __init__(self, machine: Machine) -> None:
        self._machine = machine
        self._begun: dict[int, Begun] = {}  # by round
        self._due: dict[int, None] = {}  # rounds, in order of turn

    def advance(self, grown: dict[int, None], closed: Container[int], allowance: Allowance) -> None:
        """`grown` are the rounds with results in the entry being made, which the next will find recorded."""
        for key in list(self._due):
            if allowance.total_s >= STEP_S:
                break
            del self._due[key]
            if key in closed or key not in self._machine.open:
                continue
            if len(runs := self._machine.sheets[key].accepted_runs) >= WORTH_BYTES:
                if key not in self._begun:
                    self._begun[key] = Begun(key, self._machine.open[key].spec.aggregate.head_start())
                if not self._begun[key].advance(runs, allowance):
                    self._due[key] = None
        self._due |= grown

    def take(self, key: int) -> Begun | None:
        """For a round that is closing."""
        self._due.pop(key, None)
        return self._begun.pop(key, None)
