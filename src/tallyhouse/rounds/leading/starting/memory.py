"""Promises 3 and 8: one budget of bytes for a shard's open rounds, their saved states, and its definitions.

A round holds its values until it closes, so one hung worker can keep all of a job's in memory.

1. A round opens only if there is room for what it is expected to bring, going by its job's latest values and
   saves. That room is then **reserved**. One job may reserve half of the budget.
2. A job may bring more than anyone could have known, as its first rounds can. It may then hold three quarters
   of what the others leave. Past that a value is refused as `round_full`, and a save raises.

Jobs and teams that hold little go on in a reserve past the budget. Inputs have room of their own: see
replicated/inputs.py.
"""

import math
from collections import Counter
from collections.abc import Iterable
from operator import attrgetter

from tallyhouse import limits
from tallyhouse.errors import Overloaded
from tallyhouse.model.job import JobSpec
from tallyhouse.model.teams import RESERVE, has_little
from tallyhouse.rounds.leading.starting.arrears import ValuesDue
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.rounds.replicated.held_bytes import definition_bytes
from tallyhouse.rounds.replicated.jobs import Jobs
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.text import size

SMALL_SHARE = 5  # the part of what others leave that one job may reserve, once half of the budget is taken,
LITTLE_SHARE = 16  # or this part, counting the reserve
MOST_SHARE = 3  # times what is free, that one job may hold
SLACK = 1.125  # times what it has reserved, that a job is sure of
LITTLE_BYTES = 256 << 10  # less is not reserved, since the reserve has room for it
SMALL_DEFINITION_BYTES = 2048  # encoded. Larger ones may take a quarter of the budget, and these a half.
DEFINITION_SLACK_BYTES = 4096  # by which an update may always grow one
RECENT_STATES = 64  # about so many, whose mean size is expected


class Memory:
    def __init__(self, jobs: Jobs, values: ValuesDue, surroundings: Surroundings) -> None:
        self._jobs, self._values, self._surroundings = jobs, values, surroundings
        self._state_bytes: dict[int, float] = {}  # the mean, by job
        self._seats: dict[int, int] = {}  # by job: that its last round was expected to fill
        self._reserved: dict[int, float] = {}  # by job, for each of its open rounds
        self._unfilled: dict[int, float] = {}  # by job: reserved, and yet to come
        self._all_unfilled = 0.0
        self._taken: Counter[int] = Counter()  # by job, for the entry being made
        self._teams_taken: Counter[str] = Counter()
        self._all_taken = 0
        self._budget = self._excused = 0
        self._inherit()

    def _inherit(self) -> None:
        """Reserves for the last leader's rounds, as far as the budget goes and their sizes can be told."""
        budget, wanted = self._surroundings.memory_bytes, dict[int, float]()
        for job in filter(attrgetter("open_count"), self._jobs.values()):
            expected = job.open_count * self._round_bytes(job, job.spec.fanout, job.open_count)
            if expected > LITTLE_BYTES and self._held(job) <= budget / 2:
                wanted[job.id] = max(0.0, min(expected, budget / 2) - self._held(job))
        share = min(1.0, max(0, budget - self._jobs.held_bytes.total) / (sum(wanted.values()) or 1.0))
        for job in map(self._jobs.__getitem__, wanted):
            self._reserved[job.id] = (self._held(job) + share * wanted[job.id]) / job.open_count

    def begin(self) -> None:
        """Call it for each entry."""
        jobs, held = self._jobs, self._jobs.held_bytes.by_job
        self._excuse_excess()
        if max(len(self._state_bytes), len(self._seats)) > len(jobs):
            self._seats = {id: seats for id, seats in self._seats.items() if id in jobs}
            self._state_bytes = {id: mean for id, mean in self._state_bytes.items() if id in jobs}
        self._reserved = {
            id: each for id, each in self._reserved.items() if id in jobs and jobs[id].open_count
        }
        self._unfilled = {
            id: max(0.0, each * jobs[id].open_count - held.get(id, 0)) for id, each in self._reserved.items()
        }
        self._all_unfilled, self._all_taken = sum(self._unfilled.values()), 0
        self._taken.clear()
        self._teams_taken.clear()

    def rounds_left(self, job: Job, opening: int = 0) -> float:
        """How many more rounds it may open, after so many in this entry."""
        count, held = job.open_count + opening, self._held(job)
        each = self._round_bytes(job, self._seats.get(job.id, job.spec.fanout), count)
        if not each:
            return math.inf
        budget, own = self._surroundings.memory_bytes, held + self._unfilled.get(job.id, 0.0)
        others = self._total - own
        little = (budget * (1 + RESERVE / 2) - others) / LITTLE_SHARE
        most = max(budget / 2 - others, (budget - others) / SMALL_SHARE, little)
        return max(0, math.floor(most / each) - count, not count and others + each <= budget)

    def refusal(self, job: Job, opening: int = 0) -> str:
        """Why it may open no round, or ""."""
        if self.rounds_left(job, opening):
            return ""
        own = self._held(job) + self._unfilled.get(job.id, 0.0)
        return (
            f"job {job.name!r} holds or expects {size(own)} of values and saved states, and "
            f"{self._shards_use}; stop any worker that hangs, set task_timeout, or add nodes or memory"
        )

    def started(self, job: Job, seats: int, opening: int) -> None:
        """So many of its rounds open in this entry, the last with workers for so many seats.

        More workers may come, so one that has any is expected to fill them all.
        """
        seats = job.spec.fanout if seats else 0
        count, self._seats[job.id] = job.open_count + opening, seats
        each = self._round_bytes(job, seats, count)
        if each * count > LITTLE_BYTES or job.id in self._reserved:
            unfilled = max(0.0, each * count - self._held(job))
            self._all_unfilled += unfilled - self._unfilled.get(job.id, 0.0)
            self._reserved[job.id], self._unfilled[job.id] = each, unfilled

    def take(self, job: Job, more: int) -> bool:
        """Whether there is room for a value, or for a state to grow. If so, it is taken."""
        if not (self._has_room(job, more) or self._is_reserved(job, more)):
            return False
        if filled := min(more, self._unfilled.get(job.id, 0.0)):
            self._unfilled[job.id] -= filled
            self._all_unfilled -= filled
        self._taken[job.id] += more
        self._teams_taken[job.spec.team] += more
        self._all_taken += more
        return True

    def note_state(self, job: Job, state_bytes: int) -> None:
        mean = self._state_bytes.get(job.id, state_bytes)
        self._state_bytes[job.id] = mean + (state_bytes - mean) / RECENT_STATES

    def why_full(self, job: Job) -> str:
        held = size(self._held(job))
        return f"job {job.name!r} holds {held} of values and saved states, and {self._shards_use}"

    def check_definition(self, new: JobSpec, old: JobSpec | None, coming: Iterable[JobSpec]) -> None:
        """`coming` are on their way to the log."""
        more = definition_bytes(new) - (definition_bytes(old) if old else 0)
        held = self._jobs.held_bytes.of_definitions + sum(map(definition_bytes, coming))
        most = self._surroundings.memory_bytes // (2 if new.size_bytes <= SMALL_DEFINITION_BYTES else 4)
        if more > (DEFINITION_SLACK_BYTES if old else 0) and held + more > most:
            raise Overloaded(
                f"the shard's definitions take {size(held)} of memory and this one {size(more)} more; the "
                f"limit is {size(most)}. Use a smaller one, add nodes or memory, or delete some jobs and "
                "wait two minutes"
            )

    def _excuse_excess(self) -> None:
        """A shard may be found past even its reserve. Jobs that hold little then go on all the same."""
        budget = self._surroundings.memory_bytes
        excess = max(0, self._jobs.held_bytes.total - budget)
        is_found = budget != self._budget and excess > budget * RESERVE
        self._budget, self._excused = budget, excess if is_found else min(self._excused, excess)

    @property
    def _total(self) -> float:
        return self._jobs.held_bytes.total - self._excused + self._all_taken + self._all_unfilled

    @property
    def _shards_use(self) -> str:
        return f"its shard {size(self._total + self._excused)} of {size(self._surroundings.memory_bytes)}"

    def _held(self, job: Job) -> int:
        return self._jobs.held_bytes.by_job.get(job.id, 0) + self._taken.get(job.id, 0)

    def _round_bytes(self, job: Job, seats: int, count: int) -> float:
        """The last value closes a round, unless that must wait for earlier ones."""
        spec = job.spec
        waiting = max(0, seats - (spec.every is None and spec.late != "carry"))
        values = min(waiting * self._values.value_bytes(job), limits.ROUND_BYTES)
        expected = values + seats * self._state_bytes.get(job.id, 0.0)
        return max(expected, self._held(job) / count) if count else expected

    def _is_reserved(self, job: Job, more: int) -> bool:
        """One entry may bring as much again, since rounds' last values have no room of their own."""
        if (reserved := self._reserved.get(job.id)) is None:
            return False
        most = SLACK * reserved * job.open_count
        return self._jobs.held_bytes.by_job.get(job.id, 0) <= most and self._held(job) + more <= 2 * most

    def _has_room(self, job: Job, more: int) -> bool:
        budget, team = self._surroundings.memory_bytes, job.spec.team
        held, total = self._held(job) + more, self._total + more
        return (
            held <= MOST_SHARE * (budget - total)
            or has_little(held, total, budget, RESERVE / 2)
            or has_little(self._jobs.held_bytes.by_team[team] + self._teams_taken[team] + more, total, budget)
        )
