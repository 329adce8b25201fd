"""Promise 3: a cluster that is past its capacity sheds new work, never accepted work.

While lag lasts (see lag.py), the shard has a **window** of open seats, with each round at its `cost_of`. A
round starts only in the room that seals have made, so starts follow what the cluster carries, and stop by
themselves when it stalls. They are paced, so that a burst of seals does not come back as a burst of starts.

The window shrinks while lag is over its target, and grows while it is under, quickly to what the shard
carried before, and beyond that ever faster. It moves by shares of the rate of seals, not of its own size,
since slow rounds fill it at no cost.

Room goes to the highest priority. Within one, submitted inputs and periodic jobs take turns, and of the
periodic jobs that which has lately had least goes first. Inputs wait in their queues. A periodic start waits
for a moment, and is then skipped.
"""

import math
from collections import defaultdict, deque
from dataclasses import dataclass, field

from tallyhouse.limits import ROUND_SEATS
from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.leading.looks import LONGEST_STEP_S
from tallyhouse.rounds.leading.starting.capacity import cost_of
from tallyhouse.rounds.leading.starting.lag import ONSET_S, STOP_S, TARGET_S, Lag
from tallyhouse.rounds.leading.starting.schedule import AHEAD_S
from tallyhouse.rounds.leading.surroundings import Surroundings

RECENT_S = 1.5  # over which rates are measured
GAIN = 0.5  # of the rate of seals, by which the window moves for each second of lag. More would swing.
PACE = 1.6  # times that rate, at which rounds may start with no lag
CALM_S = 3.2  # without lag, in which the window grows to all that is asked for, and is lifted
LEAST_SHARE = 0.1  # of the rate that is asked for, at which seals are taken to come
SPARE_OPENINGS = 8  # in one entry, so that a job with few rounds need not wait for others' seals
SURGE = 50_000  # seats a second. So much more than that pace is a load that the shard has yet to prove.


@dataclass(slots=True)
class _Starts:
    """Of one periodic job, in this overload."""

    skips: deque[bool] = field(default_factory=lambda: deque(maxlen=10))  # whether each recent one was
    level: float = 0.0  # the seats that it has had, but never far fewer than the others


class Overload:
    """For each entry, call `follow`, then `tended`. Then ask of periodic jobs, by `turn`, and of inputs."""

    def __init__(
        self, surroundings: Surroundings, clock: float, unled_s: float = 0.0, seats: int = 0
    ) -> None:
        """A new leader's window is the `seats` that are open. `unled_s` is the time since the last entry.

        That time was no rest if this process is starved, since the overload itself then made it so long.
        """
        self._kept, self._looked = surroundings, clock
        unled_s = 0.0 if surroundings.is_starved() else unled_s
        if unled_s > CALM_S:
            surroundings.start_rate = math.inf
        self.lag = Lag(surroundings, self.is_on, unled_s)
        self._sealed = self._asked = surroundings.start_rate if self.is_on else 0.0  # seats a second
        self._scheduled = -seats / RECENT_S  # the rate of periodic starts. What it inherits is no surge.
        self._carried = 0.0  # the rate of seals before this overload
        self._round_seats = ROUND_SEATS  # of the latest round
        self._room = self._paced = 0.0  # seats that the window has free, and that the pace allows
        self._calm_s = 0.0
        self._openings = math.inf  # of submitted rounds, that this entry has room for
        self._starts: dict[int, _Starts] = defaultdict(_Starts)  # by job
        # By priority:
        self._levels: dict[int, float] = defaultdict(float)  # the highest at which a job has started
        self._inputs_lead: dict[int, float] = defaultdict(float)  # in seats, over periodic jobs
        self._inputs_held_at: dict[int, float] = {}
        self._started_at: dict[int, float] = {}
        self._held_at = clock  # when anything last had to wait
        self._waiting: float = -math.inf  # the highest priority of a periodic start that waits in this entry

    @property
    def is_on(self) -> bool:
        return self._kept.is_overloaded

    @property
    def is_strained(self) -> bool:
        """Whether it is overloaded, or may be, since far more periodic work has begun than it has carried."""
        return self.is_on or self._scheduled > PACE * self._sealed + SURGE

    @property
    def lag_s(self) -> float:
        return self.lag.seconds

    def follow(self, waited_s: float, clock: float, silent_s: float = 0.0, turn_s: float = 0.0) -> None:
        """Work has waited in most gateways, they have been silent, and a job has waited its turn, so long."""
        held = self._inputs_held_at.items()
        self._inputs_held_at = {priority: at for priority, at in held if at == self._looked}
        is_wanted = bool(self._inputs_held_at) or self._waiting > -math.inf or self._held_at == self._looked
        elapsed_s, self._looked, self._waiting = clock - self._looked, clock, -math.inf
        self.lag.follow(waited_s, turn_s, silent_s, elapsed_s)
        fading = math.exp(-elapsed_s / RECENT_S)
        self._sealed, self._asked = self._sealed * fading, self._asked * fading
        self._scheduled *= fading
        if self.is_on and (self.lag.was_a_freeze or self._has_room_to_spare):
            self._turn_off()
        elif self.is_on or self.lag.has_lasted:
            self._steer(min(elapsed_s, LONGEST_STEP_S), is_wanted)
        elif not self._kept.pressure:
            self._carried = self._sealed

    def tended(self, seals: int, seats: int, has_more: bool) -> None:
        """A leader with more open rounds to look at than one entry has time for must not add to them."""
        self._openings = seals + SPARE_OPENINGS if has_more else math.inf
        self._sealed += seats / RECENT_S
        self._room += seats * self.is_on

    def turn(self, job_id: int, spec: JobSpec) -> tuple[int, float]:
        return -spec.priority, self._starts[job_id].level

    def deferral_s(self, spec: JobSpec, late_s: float) -> float | None:
        """For how long at least a periodic start that is this late should wait, if at all.

        Its tasks would only wait at gateways instead, where they could no longer be shed.
        """
        if late_s < -AHEAD_S and self.is_strained:
            return -AHEAD_S - late_s
        if not self.is_on:
            most_s = min(STOP_S * self.lag.urgency, spec.deadline / 3)
            return 0.0 if self.lag.is_pressing and late_s < most_s else None
        if self._fits(spec) or late_s >= 0:
            return None
        self._waiting = max(self._waiting, spec.priority)
        return 0.0

    def sheds(self, job_id: int, spec: JobSpec) -> bool:
        """Whether a periodic job should skip the start that is due. Ask once for each."""
        if not self.is_on:
            return False
        starts, seats = self._starts[job_id], cost_of(spec)
        starts.skips.append(not self._fits(spec))
        if starts.skips[-1]:
            self._held_at, self._asked = self._looked, self._asked + seats / RECENT_S
        else:
            level = self._levels[spec.priority] = max(self._levels[spec.priority], starts.level)
            starts.level = max(starts.level + seats, level - 2 * seats)
        return starts.skips[-1]

    def holds_back(self, spec: JobSpec) -> bool:
        """Whether a submitted input should stay queued."""
        if is_held := not self._fits(spec) if self.is_on else self.lag_s > ONSET_S:
            self._held_at = self._inputs_held_at[spec.priority] = self._looked
        return is_held or self._openings <= 0

    def bulk_openings(self, spec: JobSpec) -> float:
        """How many inputs may start without `holds_back` being asked for each."""
        affordable = min(self._room, self._paced) / cost_of(spec) if self.is_on else math.inf
        return max(0.0, min(affordable, self._openings))

    def started(self, spec: JobSpec, rounds: int = 1) -> None:
        self._round_seats = cost_of(spec)
        seats = self._round_seats * rounds
        self._asked += seats / RECENT_S
        self._started_at[spec.priority] = self._looked
        if spec.every:
            self._scheduled += seats / RECENT_S
        else:
            self._openings -= rounds
        if self.is_on:
            self._room, self._paced = self._room - seats, self._paced - seats
            most = self._kept.start_rate
            lead = self._inputs_lead[spec.priority] + (-seats if spec.every else seats)
            self._inputs_lead[spec.priority] = min(max(lead, -most), most)

    def explain(self, job_id: int, spec: JobSpec) -> str:
        """What overload is doing to the job, or ""."""
        cause = f"the cluster is overloaded (it is {self.lag_s:.2f} s behind)"
        if spec.every is None:
            return f"{cause}, so inputs wait to start" if self.is_on and self._inputs_held_at else ""
        if not (starts := self._starts.get(job_id)) or not any(starts.skips):
            return ""
        skipped = sum(starts.skips) / len(starts.skips)
        return f"{cause}, so about {skipped:.0%} of this job's starts are skipped"

    def _fits(self, spec: JobSpec) -> bool:
        """A priority need not wait for seals while lower ones are starting, which then make up for it."""
        priority, rate, recently = spec.priority, self._kept.start_rate, self._looked - RECENT_S
        may_borrow = any(other < priority and at > recently for other, at in self._started_at.items())
        if (free := min(self._room, self._paced)) <= -rate * STOP_S * may_borrow:
            return False
        if spec.every is None:  # they come second in each entry
            return priority >= self._waiting
        rival = max(self._inputs_held_at, default=-math.inf)
        return priority > rival or (priority == rival and self._inputs_lead[priority] > -free)

    def _steer(self, step_s: float, is_wanted: bool) -> None:
        """While nothing wants room it is saved up, for jobs that all start at one moment."""
        lag_s = self.lag_s
        rate = self._kept.start_rate = max(self._sealed, LEAST_SHARE * self._asked, self._round_seats)
        calmness = min(1.0, 2 - 4 * lag_s / TARGET_S)  # a busy host is never wholly calm
        self._calm_s = max(0.0, self._calm_s + calmness * step_s) if lag_s < TARGET_S else 0.0
        growth = GAIN * (TARGET_S - lag_s) * rate
        climb = (self._calm_s / CALM_S) ** 3 * max(rate, self._asked)
        regained = min(1.0, self._calm_s / STOP_S) * max(0.0, self._carried - rate)
        climb, self._carried = climb + regained, self._carried - regained * step_s / CALM_S
        most = rate * (STOP_S if is_wanted else RECENT_S)
        self._room = min(max(self._room + (growth + climb) * step_s, -most), most + climb)
        pace = PACE * rate * (1 - lag_s / STOP_S) + climb
        self._paced = min(self._paced + pace * step_s, pace * (max(step_s, AHEAD_S) if is_wanted else 1.0))
        if self._sealed < rate and self.lag.latest_s < STOP_S:  # less than so little would cure no lag
            self._room = max(self._room, self._paced)

    @property
    def _has_room_to_spare(self) -> bool:
        return self._calm_s > CALM_S or (self._looked > self._held_at + CALM_S and self.lag_s < TARGET_S)

    def _turn_off(self) -> None:
        self._kept.start_rate = math.inf
        self.lag.relieve()
        self._calm_s = self._room = self._paced = 0.0
        self._starts.clear()
        self._levels.clear()
