"""Promise 3: a cluster that is past its capacity sheds new work, never accepted work.

The leader calls `follow` once for each entry. Before it opens a round, it asks `defers` and `sheds` if the
job is periodic, or `holds_back` if the input was submitted. Nothing here touches a round that is open.

Capacity is not known beforehand. What is measured is **lag**: how long ago most gateways last had no work
waiting, as the leader hears them, or how long jobs wait for their turn at the leader, or else how much longer
than usual its entries take to commit or its packets to cross the network.
Lag that is brief, or is a minority's, sheds nothing. Lag that lasts
builds **pressure**, which turns the control on.
Periodic starts are deferred meanwhile: they run if the lag passes, and can still be shed if it does not.

The control keeps a **start rate**, in seats a second, with each round at its `cost_of`. A cluster
that stays behind is doing all that it can, so the rate at which results then come through is its capacity,
and the start rate follows that. Otherwise it drifts so as to hold lag at a target. What is shared out
is the start rate times two factors, which are worked out afresh each time:

    start rate x climb x (1 - cut)

The **cut** is 0 at the target lag and 1 at STOP_S. The **climb** grows ever faster while lag stays calm, to
find spare capacity. The start rate then rises only as far as results show that the cluster carried the load.

A **freeze** of the gateways is lag too, but says nothing of their capacity. If that alone turned the control
on, it turns off as soon as they have caught up.

Priorities share the rate out from the highest down. Within one priority, submitted inputs and periodic jobs
each get half, and either may use what the other leaves. Inputs wait in their queues. Periodic jobs get equal
rates: one that asks for less skips nothing, and those that ask for the same skip as often.
"""

import math
import random
from collections import Counter, defaultdict, deque
from collections.abc import Iterable

import numpy as np

from tallyhouse.limits import ROUND_SEATS
from tallyhouse.model.job import JobSpec
from tallyhouse.model.outcome import Code
from tallyhouse.rounds.leading.starting.capacity import cost_of
from tallyhouse.rounds.leading.starting.turns import Turns
from tallyhouse.rounds.leading.surroundings import Surroundings

# Lags.
CALM_S = 0.05  # under this there is room to spare
RESTLESS_S = 0.1  # under this a moment counts as partly calm, since a busy host is never wholly so
TARGET_S = 0.18
ONSET_S = 0.3  # more builds pressure, and makes submitted inputs wait though the control is off
STOP_S = 0.75  # from here no round starts

SLOWEST_COMMIT_S = 0.3  # the most that the quickest commit may take before the excess counts as lag
USUAL_COMMIT_S = 3.0  # over which the quickest is taken
COMMIT_WEIGHT = 2.0  # of a slow commit, since a round waits for more entries than gateways' steps
SMOOTHING_S = 0.15  # over which lag is averaged
THROUGHPUT_S = 0.6  # over which results are counted
RATE_S = 1.0  # over which the starts of submitted inputs are counted
LONGEST_STEP_S = 0.3  # that one reading may stand for, so that a single stall proves little
SUSTAIN_S = 0.5  # of pressure, that turns the control on
RELIEF = 0.5  # of pressure, for each second without lag
LONGEST_DEFERRAL_S = 0.7  # of a periodic start meanwhile

# A round's results come a while after it starts, so a rate that moved faster would swing.
DRIFT = 0.5  # e-foldings of the rate a second, for each second by which lag is off its target
BEHIND_FOR_S = 0.5  # over ONSET_S, after which the cluster is surely doing all that it can
CLIMB_S = 1.9  # of calm, after which the climb is e-fold
CLIMB_POWER = 3.0  # so that it is only 15% after a second, since noise can look calm for that long
LONGEST_CLIMB_S = 3.2  # after which the control turns off

LEAST_SHARE = 0.1  # of the rate that is asked for, before the cut; it bounds the climb back to 2.5 s
SPARE_SHARE = 1.5  # of it, at which the control turns off
SPARE_OPENINGS = 8  # in one entry, so that a job with few rounds need not wait for others' seals
BURST_S = 0.1  # of their allowance, that submitted inputs may save up


class Overload:
    def __init__(
        self, surroundings: Surroundings, rng: random.Random, clock: float, unled_s: float = 0.0
    ) -> None:
        """`unled_s` is the time since the last leader's last entry, in which its measurements have aged."""
        self._kept, self._looked = surroundings, clock
        is_crowded = surroundings.network_lag_s > ONSET_S  # which may be why the last leader was lost
        if unled_s > LONGEST_CLIMB_S and not is_crowded:
            surroundings.start_rate = math.inf
        if not self.is_on:
            faded = max(0.0, surroundings.pressure - RELIEF * unled_s)
            surroundings.pressure = SUSTAIN_S if is_crowded else faded
        self.lag_s = min(max(surroundings.network_lag_s, TARGET_S if self.is_on else 0.0), STOP_S)
        self._quick_commits: deque[tuple[float, float]] = deque()  # when, and how long; none beaten since
        self._commit_lag_s = 0.0
        self._calm_s = self._behind_s = 0.0  # for which lag has been calm, or over ONSET_S
        self._openings = math.inf  # of submitted rounds, that this entry has room for
        self._is_in_doubt = False  # pressure is building
        self._awake_s = 0.0  # for which gateways have spoken and still lagged, with the control on
        self._is_freeze = False  # all the pressure has come from gateways' silence
        self._unpressed_at = -math.inf  # when there last was none
        self._throughput = _Throughput(surroundings.start_rate if self.is_on else 0.0)
        self._loads: dict[int, Counter[float]] = {}  # by priority: how many periodic jobs ask for each rate
        self._periodic: dict[int, float] = {}  # the rate that they ask for together,
        self._submitted: dict[int, float] = defaultdict(float)  # and at which its inputs have been starting
        self._savings: dict[int, float] = {}  # by priority: seats that submitted inputs may start
        self._turns: dict[int, Turns] = defaultdict(lambda: Turns(rng))  # by priority
        self._held_at = clock if self.is_on else -math.inf  # when an input last had to wait

    @property
    def is_on(self) -> bool:
        return self._kept.start_rate < math.inf

    def suit(self, specs: Iterable[JobSpec]) -> None:
        """Tell it of the jobs that are running."""
        self._loads, self._periodic = defaultdict(Counter), defaultdict(float)
        for spec in specs:
            if load := _load_of(spec):
                self._loads[spec.priority][load] += 1
                self._periodic[spec.priority] += load

    def started(self, spec: JobSpec, live: int, rounds: int = 1) -> None:
        """Rounds are starting, with so many live workers. A new leader may not have heard of any yet."""
        seats = cost_of(spec) * rounds
        self._throughput.expect(cost_of(spec), min(spec.fanout, live) or spec.fanout, rounds)
        if spec.every is None:
            self._openings -= rounds
            self._submitted[spec.priority] += seats / RATE_S
            if self.is_on:
                self._savings[spec.priority] -= seats

    def decided(self, outcomes: bytes) -> None:
        """Results that must be sent again are not through yet."""
        self._throughput.count(int(np.count_nonzero(np.frombuffer(outcomes, "<u4") < Code.WAIT.value)))

    def committed(self, took_s: float) -> None:
        """The way to a majority can get longer for good, as when a near follower is lost. That is no lag."""
        recent = self._quick_commits
        while recent and recent[-1][1] >= took_s:
            recent.pop()
        recent.append((self._looked, took_s))
        while recent[0][0] < self._looked - USUAL_COMMIT_S:
            recent.popleft()
        quickest_s = recent[0][1]
        self._commit_lag_s = COMMIT_WEIGHT * (took_s - quickest_s) + max(0.0, quickest_s - SLOWEST_COMMIT_S)

    def follow(self, waited_s: float, clock: float, silent_s: float = 0.0) -> None:
        """Call it for each entry, before any round starts. Most gateways have been silent for `silent_s`."""
        elapsed_s, self._looked = clock - self._looked, clock
        step_s = min(elapsed_s, LONGEST_STEP_S)
        lag_s = min(max(waited_s, self._commit_lag_s, self._kept.network_lag_s), STOP_S)
        self._commit_lag_s = 0.0
        self.lag_s += (lag_s - self.lag_s) * min(1.0, step_s / SMOOTHING_S)
        self._throughput.follow(elapsed_s)
        for priority in self._submitted:
            self._submitted[priority] *= math.exp(-elapsed_s / RATE_S)
        if not self.is_on:
            self._build_pressure(min(lag_s, self.lag_s), silent_s, step_s)
        elif self._is_freeze and silent_s < ONSET_S and lag_s < TARGET_S:
            self.lag_s = lag_s
            self._turn_off()
        else:
            self._steer(step_s)
            self._awake_s += step_s * (silent_s < ONSET_S)
            self._is_freeze &= self._awake_s < BEHIND_FOR_S

    def tended(self, seals: int, has_more: bool) -> None:
        """A leader with more open rounds to look at than one entry has time for must not add to them."""
        self._openings = seals + SPARE_OPENINGS if has_more else math.inf

    def defers(self, spec: JobSpec, late_s: float) -> bool:
        """Whether a periodic start that is this late should wait to see if the lag lasts.

        Its tasks would only wait at gateways instead, where they could no longer be shed.
        """
        return self._is_in_doubt and late_s < min(LONGEST_DEFERRAL_S, spec.deadline / 3)

    def sheds(self, job_id: int, spec: JobSpec) -> bool:
        """Whether a periodic job should skip the start that is due. Ask once for each."""
        if not self.is_on:
            return False
        turns, share = self._turns[spec.priority], self._periodic_share(spec)
        return not turns.take(job_id, cost_of(spec), share)

    def bulk_openings(self, spec: JobSpec) -> float:
        """How many inputs may start without `holds_back` being asked for each."""
        affordable = self._savings.get(spec.priority, 0.0) / cost_of(spec) if self.is_on else math.inf
        return max(0.0, min(affordable, self._openings))

    def holds_back(self, spec: JobSpec) -> bool:
        """Whether a submitted input should stay queued."""
        is_held = self._savings.setdefault(spec.priority, 0.0) <= 0 if self.is_on else self.lag_s > ONSET_S
        if is_held:
            self._held_at = self._looked
        return is_held or self._openings <= 0

    def explain(self, spec: JobSpec) -> str:
        """What overload is doing to such a job, or ""."""
        if not self.is_on:
            return ""
        cause = f"the cluster is overloaded (it is {self.lag_s:.2f} s behind)"
        if spec.every is None:
            return f"{cause}, so inputs wait to start" if self._holds_inputs else ""
        skipped = 1 - self._periodic_share(spec)
        return f"{cause}, so about {skipped:.0%} of this job's starts are skipped" if skipped else ""

    @property
    def _asked(self) -> float:
        return max(ROUND_SEATS, sum(self._periodic.values()) + sum(self._submitted.values()))

    @property
    def _least_rate(self) -> float:
        """How much a backlog asks for is unknown, so it is given a round a second."""
        return max(LEAST_SHARE * self._asked, self._throughput.round_seats if self._holds_inputs else 0.0)

    @property
    def _capacity(self) -> float:
        """While the cluster lags. A flood of late work is no reason to start more than is asked for."""
        return min(self._throughput.seats_per_s, math.inf if self._holds_inputs else self._asked)

    @property
    def _holds_inputs(self) -> bool:
        return self._held_at > self._looked - RATE_S

    def _build_pressure(self, lag_s: float, silent_s: float, step_s: float) -> None:
        """While the control is off. Pressure is in seconds of lag, and fades half as fast as it builds."""
        kept = self._kept
        if not kept.pressure:
            self._unpressed_at = self._looked
        began_in_silence = self._looked - self._unpressed_at < silent_s
        self._is_freeze = silent_s > ONSET_S and (self._is_freeze or began_in_silence)
        kept.pressure = max(0.0, kept.pressure + (step_s if lag_s > ONSET_S else -RELIEF * step_s))
        self._is_in_doubt = lag_s > ONSET_S and kept.pressure < SUSTAIN_S
        if kept.pressure >= SUSTAIN_S:
            kept.start_rate = max(self._least_rate, self._capacity)

    def _steer(self, step_s: float) -> None:
        """While the control is on: move the start rate, and turn the control off if there is room."""
        kept, capacity = self._kept, self._capacity
        calmness = min(1.0, (RESTLESS_S - self.lag_s) / (RESTLESS_S - CALM_S))
        self._calm_s = max(0.0, self._calm_s + calmness * step_s) if self.lag_s < TARGET_S else 0.0
        self._behind_s = self._behind_s + step_s if self.lag_s > ONSET_S else 0.0
        rate = kept.start_rate
        if self._behind_s > BEHIND_FOR_S or (self._calm_s and capacity > rate):
            rate += (capacity - rate) * min(1.0, step_s / THROUGHPUT_S)
        else:
            rate *= math.exp(DRIFT * (TARGET_S - self.lag_s) * step_s)
        kept.start_rate = max(self._least_rate, rate)
        self._save_up(step_s)
        if self._has_room_to_spare:
            self._turn_off()

    def _turn_off(self) -> None:
        self._kept.start_rate, self._is_freeze = math.inf, False
        self._kept.pressure = 0.9 * SUSTAIN_S  # so that it is soon on again if that was too soon
        self._calm_s = self._behind_s = self._awake_s = 0.0
        self._turns.clear()
        self._savings.clear()

    @property
    def _has_room_to_spare(self) -> bool:
        if self._calm_s > LONGEST_CLIMB_S:
            return True
        return self._kept.start_rate > SPARE_SHARE * self._asked and not self._holds_inputs

    def _left_for(self, priority: int) -> float:
        """The rate that lag and higher priorities leave."""
        cut = (self.lag_s - TARGET_S) / (STOP_S - TARGET_S)
        rates = *self._periodic.items(), *self._submitted.items()
        taken = sum(rate for other, rate in rates if other > priority)
        climb = math.exp((self._calm_s / CLIMB_S) ** CLIMB_POWER)
        return max(0.0, self._kept.start_rate * climb * (1 - cut) - taken)

    def _periodic_share(self, spec: JobSpec) -> float:
        """The share of this job's starts that may run. `_save_up` has the other side of the even split."""
        left, loads = self._left_for(spec.priority), self._loads.get(spec.priority, Counter())
        left -= min(self._submitted.get(spec.priority, 0.0), left / 2)
        jobs = loads.total()
        for load, count in sorted(loads.items()):
            if load * jobs > left:
                return min(1.0, left / jobs / _load_of(spec))
            left, jobs = left - load * count, jobs - count
        return 1.0

    def _save_up(self, step_s: float) -> None:
        """Credit each priority's submitted inputs with half of its rate, or all that periodic jobs leave."""
        for priority, saved in self._savings.items():
            left = self._left_for(priority)
            allowance = max(left / 2, left - self._periodic.get(priority, 0.0))
            self._savings[priority] = min(saved + allowance * step_s, allowance * max(step_s, BURST_S))


def _load_of(spec: JobSpec) -> float:
    return cost_of(spec) / (spec.every or math.inf)


class _Throughput:
    """The rate of results, in the seats of the rounds that it takes to get so many."""

    def __init__(self, seats_per_s: float) -> None:
        self.seats_per_s = seats_per_s
        self.round_seats = float(ROUND_SEATS)  # of the latest round
        self._uncounted = 0.0  # seats
        self._seats = self._expected = 1.0  # of recent rounds; only their ratio matters

    def expect(self, seats: int, results: int, rounds: int = 1) -> None:
        """Of each of so many rounds."""
        self.round_seats, kept = seats, 0.99**rounds
        self._seats = self._seats * kept + seats * (1 - kept) * 100
        self._expected = self._expected * kept + results * (1 - kept) * 100

    def count(self, results: int) -> None:
        self._uncounted += results * self._seats / self._expected

    def follow(self, elapsed_s: float) -> None:
        if elapsed_s > 0:
            weight = 1 - math.exp(-elapsed_s / THROUGHPUT_S)
            self.seats_per_s += (self._uncounted / elapsed_s - self.seats_per_s) * weight
            self._uncounted = 0.0
