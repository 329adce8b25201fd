"""Bounds the time that one step of a leader spends on users' values, and shares it among their jobs.

Checking, quoting and combining values is the only work of a leader whose cost users choose. A step that ran
long would hold up every job's results and seals, and past the election timeout would lose the leadership.
What does not fit in a step is put off: a result is sent again, and the rest goes on from where it stopped.
"""

from collections.abc import Callable, Generator
from typing import TypeVar

STEP_S = 0.02  # for checks, and as much again for errors and for seals

Stopwatch = Callable[[], float]  # CPU time, so that a starved leader still gets as much done in a step

T = TypeVar("T")


class Allowance:
    """Any job may use it until STEP_S is spent. From then the nth job to ask may still have STEP_S / n.

    So every job gets at least an equal share, whoever went first, and n jobs take STEP_S x (1 + ln n) at
    most.
    """

    def __init__(self, stopwatch: Stopwatch) -> None:
        self.total_s = 0.0
        self._stopwatch = stopwatch
        self._spent_s: dict[int, float] = {}  # by job

    def has_time(self, job: int) -> bool:
        spent_s = self._spent_s.setdefault(job, 0.0)
        return self.total_s < STEP_S or spent_s < STEP_S / len(self._spent_s)

    def has_served(self, job: int) -> bool:
        return bool(self._spent_s.get(job))

    def charge(self, job: int, began: float) -> None:
        """For work that began at that reading of the stopwatch."""
        seconds = self._stopwatch() - began
        self._spent_s[job] += seconds
        self.total_s += seconds

    def advance(self, job: int, pieces: Generator[object, None, T]) -> T | None:
        """Does as many pieces as the job has time for. Returns what they come to, or None if more remain."""
        while self.has_time(job):
            began = self._stopwatch()
            try:
                next(pieces)
            except StopIteration as end:
                value: T = end.value
                return value
            finally:
                self.charge(job, began)
        return None
