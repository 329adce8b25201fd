"""Promise 8: the order in which open rounds are looked at, when one entry has no time for them all.

A fleet that returns, or a new leader, can make thousands of rounds due a look at once. Jobs take turns, so
that a job with one such round does not wait for all of them. Rounds that may close can go out of turn.

Looks that wait are a sign of overload. But a fault calls for one at every open round, and would even if none
started. So a wait counts only from the last look that a fault called for. That excuses at most a quarter of
the shard's shortest deadline, and none of an overdue round's wait.
"""

import heapq
import math
from collections import OrderedDict, deque
from collections.abc import Callable, Iterable, Iterator
from itertools import islice

from tallyhouse.wire.mesh import job_of

LONGEST_STEP_S = 0.3  # that one entry adds to any wait, so that a single stall proves little
EXCUSED_SHARE = 0.25
STALE_DEADLINES = 4096


class Looks:
    def __init__(self) -> None:
        self.now = 0.0  # the clock by which waits are timed
        self.is_after_fault = False  # the leader keeps it current,
        self.deadline_s = math.inf  # and the shortest of these
        self._followed = -math.inf
        self._fault_at = -math.inf  # looks that came by then are a fault's,
        self._counted_from = -math.inf  # and this is when one of them was last made
        self._idle_at = 0.0  # when an entry last found none left over
        # By job, each with when it came. Jobs and their rounds are in order of turn.
        self._keys: OrderedDict[int, OrderedDict[int, float]] = OrderedDict()
        self._turn_at: dict[int, float] = {}  # by job: when it last had one
        self._urgent: dict[int, OrderedDict[int, float]] = {}  # by job: keys that go first, and since when
        self._owed: dict[int, int] = {}  # by job: see `owe`
        self._deadlines: list[tuple[float, int]] = []  # a heap, of rounds that came here before theirs

    def __bool__(self) -> bool:
        return bool(self._keys)

    def __contains__(self, key: int) -> bool:
        return key in self._keys.get(job_of(key), ())

    @property
    def turn_wait_s(self) -> float:
        """How long the next job has waited for its turn."""
        job = next(iter(self._keys), None)
        return 0.0 if job is None else min(self.wait_s(job), self.now - self._turn_at.get(job, -math.inf))

    @property
    def next_wait_s(self) -> float:
        """The longest that any round of the next job has waited."""
        return self.now - next(iter(next(iter(self._keys.values())).values())) if self._keys else 0.0

    @property
    def behind_s(self) -> float:
        """For how long every entry has left some."""
        return self.now - self._idle_at

    def upcoming(self, most: int) -> list[int]:
        """The next round of each job, in order of turn."""
        return list(map(self._next_of, islice(self._keys, most)))

    def put_first(self, keys: list[int]) -> None:
        """Some of the `upcoming`."""
        for key in reversed(keys):
            self._keys.move_to_end(job_of(key), last=False)

    def wait_s(self, job: int) -> float:
        """The longest wait that counts, of any of the job's rounds."""
        if job not in self._keys:
            return 0.0
        came = next(iter(self._keys[job].values()))
        urgent_from = next(iter(self._urgent.get(job, {}).values()), math.inf)
        counted_from = min(max(came, self._counted_from), came + EXCUSED_SHARE * self.deadline_s)
        return self.now - min(counted_from, urgent_from)

    def follow(self, clock: float) -> None:
        self.now, self._followed = self.now + min(clock - self._followed, LONGEST_STEP_S), clock
        if self.is_after_fault:
            self._fault_at = self._counted_from = self.now
        if not self._keys:
            self._idle_at, self._deadlines = self.now, []
        owed, self._owed = list(self._owed.values()), {}
        self.add(owed)
        self.put_first(owed)

    def owe(self, key: int) -> None:
        """Other jobs' seals left no room for this round's, so its job goes first in the next entry."""
        self._owed.setdefault(job_of(key), key)

    def add(self, keys: Iterable[int]) -> None:
        """A round that is here already keeps its place."""
        for key in keys:
            job = job_of(key)
            (self._keys.get(job) or self._keys.setdefault(job, OrderedDict())).setdefault(key, self.now)

    def hasten_overdue(self, dues: list[tuple[float, int]], clock: float) -> None:
        """Takes the deadlines and keys of new rounds. One whose deadline passes here has no other timer."""
        for due in dues:
            heapq.heappush(self._deadlines, due)
        if len(self._deadlines) > STALE_DEADLINES + 2 * sum(map(len, self._keys.values())):
            self._deadlines = sorted({due for due in self._deadlines if due[1] in self})
        overdue = []
        while self._deadlines and self._deadlines[0][0] <= clock:
            overdue.append(heapq.heappop(self._deadlines)[1])
        for key in sorted(filter(self.__contains__, overdue)):
            self.hasten(key)

    def hasten(self, key: int) -> None:
        """It goes ahead of its job's other rounds, since it is overdue or later ones wait for it."""
        self.add([key])
        self._urgent.setdefault(job_of(key), OrderedDict()).setdefault(key, self.now)

    def discard(self, key: int) -> None:
        job = job_of(key)
        if self._owed.get(job) == key:
            del self._owed[job]
        if (keys := self._keys.get(job)) and (came := keys.pop(key, None)) is not None:
            if came <= self._fault_at:
                self._counted_from = self.now
            if job in self._urgent:
                self._urgent[job].pop(key, None)
            if not keys:
                del self._keys[job]
                self._urgent.pop(job, None)
                self._turn_at.pop(job, None)

    def take(self) -> int:
        job = next(iter(self._keys))
        self._keys.move_to_end(job)
        self._turn_at[job] = self.now
        key = self._next_of(job)
        self.discard(key)
        return key

    def take_overdue(self, is_overdue: Callable[[int], bool]) -> Iterator[int]:
        """Only the jobs that have such rounds take turns, and they keep their places for `take`."""
        jobs = deque(self._urgent)
        while jobs:
            if (keys := self._urgent.get(job := jobs.popleft())) and is_overdue(key := next(iter(keys))):
                self._urgent[job] = self._urgent.pop(job)  # it goes last in the next entry
                self.discard(key)
                jobs.append(job)
                yield key

    def _next_of(self, job: int) -> int:
        return next(iter(self._urgent.get(job) or self._keys[job]))
