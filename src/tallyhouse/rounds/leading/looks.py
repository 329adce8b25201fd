"""Promise 8: the order in which open rounds are looked at, when one entry has no time for them all.

A fleet that returns, or a new leader, can make thousands of rounds due a look at once. Jobs take turns, so
that a job with one such round does not wait for all of them.
"""

import math
from collections.abc import Callable, Iterable

from tallyhouse.wire.mesh import job_of

LONGEST_STEP_S = 0.3  # that one entry adds to any wait, so that a single stall proves little


class Looks:
    def __init__(self) -> None:
        self.now = 0.0  # the clock by which waits are timed
        self._followed = -math.inf
        # By job, each with when it came. Jobs and their rounds are in order of turn.
        self._keys: dict[int, dict[int, float]] = {}
        self._turn_at: dict[int, float] = {}  # by job: when it last had one
        self._earliest: dict[int, int] = {}  # by job: none of its keys is lower

    def __bool__(self) -> bool:
        return bool(self._keys)

    @property
    def turn_wait_s(self) -> float:
        """How long the next job has waited for its turn."""
        job = next(iter(self._keys), None)
        return 0.0 if job is None else min(self.wait_s(job), self.now - self._turn_at.get(job, -math.inf))

    def wait_s(self, job: int) -> float:
        """The longest that any of the job's rounds has waited."""
        return self.now - next(iter(self._keys[job].values())) if job in self._keys else 0.0

    def follow(self, clock: float) -> None:
        self.now, self._followed = self.now + min(clock - self._followed, LONGEST_STEP_S), clock

    def add(self, keys: Iterable[int]) -> None:
        """A round that is here already keeps its place."""
        for key in keys:
            job = job_of(key)
            self._keys.setdefault(job, {}).setdefault(key, self.now)
            if key < self._earliest.get(job, 0):
                self._earliest[job] = key

    def discard(self, key: int) -> None:
        if keys := self._keys.get(job_of(key)):
            keys.pop(key, None)
            if not keys:
                del self._keys[job_of(key)]
                self._earliest.pop(job_of(key), None)
                self._turn_at.pop(job_of(key), None)

    def take(self, is_overdue: Callable[[int], bool]) -> int:
        """A job's earliest round goes ahead of its others once it is overdue, as others may wait for it."""
        job = next(iter(self._keys))
        keys = self._keys.pop(job)
        earliest = self._earliest.get(job, 0)
        if earliest not in keys:  # it is usually the next
            earliest = self._earliest[job] = earliest + 1 if earliest and earliest + 1 in keys else min(keys)
        key = earliest if is_overdue(earliest) else next(iter(keys))
        del keys[key]
        if keys:
            self._keys[job], self._turn_at[job] = keys, self.now
        else:
            del self._earliest[job]
            self._turn_at.pop(job, None)
        return key
