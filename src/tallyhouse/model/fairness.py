"""The order in which jobs get busy workers: by priority, and within one by start-time fair queueing.

Each priority has a virtual clock, which stands at the rank of the work that was served last. New work is
ranked at that clock, or after its job's earlier work if that is later, and takes `seats / weight` of virtual
time. So jobs that all have work waiting get seats in proportion to their weights, and an idle job saves up
no claim on the future.
"""

from typing import NamedTuple

FORGET_AFTER = 4096  # jobs remembered before the idle ones are first forgotten


class Rank(NamedTuple):
    """The lowest is served first."""

    negated_priority: int
    start: float


class FairShares:
    def __init__(self) -> None:
        self._clocks: dict[int, float] = {}  # by priority
        self._finishes: dict[tuple[int, int], float] = {}  # of each job's latest work, by priority and job
        self._forget_at = FORGET_AFTER

    def rank(self, job: int, priority: int, weight: float, seats: int) -> Rank:
        """Ranks more work for a job, and charges the job for it."""
        if len(self._finishes) > self._forget_at:
            self._forget_idle_jobs()
        start = max(self._clocks.get(priority, 0.0), self._finishes.get((priority, job), 0.0))
        self._finishes[priority, job] = start + seats / weight
        return Rank(-priority, start)

    def charge(self, job: int, priority: int, weight: float, seats: int) -> None:
        """For more of the work that was last ranked, or with fewer than 0 seats for some that never ran."""
        if (priority, job) in self._finishes:
            self._finishes[priority, job] += seats / weight

    def served(self, rank: Rank) -> None:
        priority = -rank.negated_priority
        self._clocks[priority] = max(self._clocks.get(priority, 0.0), rank.start)

    def idle(self) -> None:
        """Nothing is waiting, so the work that jobs have had cost no other job anything."""
        self._clocks.clear()
        self._finishes.clear()

    def _forget_idle_jobs(self) -> None:
        clocks = self._clocks
        self._finishes = {key: at for key, at in self._finishes.items() if at > clocks.get(key[0], 0.0)}
        self._forget_at = max(FORGET_AFTER, 2 * len(self._finishes))
