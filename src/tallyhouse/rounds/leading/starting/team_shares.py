"""Corrects what claims say of teams' holdings, before rivals.py puts the teams in order by them.

A claim is a moment old. By that alone, a team with long tasks would keep whatever it took while another
seemed to hold more, and a team with many lines would have them all start on the same news. So:

- Seats that the team's lines on this shard have started since their claims are **untold**, and count.
- No rival holds more than the team leaves of the **pool**: all that these teams hold, and the free slots.
  Within its half of that, a team waits for no rival whose rounds are narrow, or both might wait.
- A team that has lately held a **surplus** over the others counts as holding more, until that has gone.
"""

from collections import Counter
from collections.abc import Mapping
from statistics import fmean

from msgspec.structs import replace

from tallyhouse.model.job import Need
from tallyhouse.rounds.leading.quiet_rounds import Demand
from tallyhouse.rounds.leading.starting import rivals
from tallyhouse.rounds.leading.starting.line import Line
from tallyhouse.rounds.leading.starting.occupancy import Average, Occupancy
from tallyhouse.rounds.leading.starting.rivals import Rival
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.wire.mesh import Claim

SURPLUS_TIMES = 3  # that it counts,
SURPLUS_SHARE = 1 / 8  # up to this part of the pool


class TeamShares:
    def __init__(self, machine: Machine, lines: Mapping[Need, Line]) -> None:
        self.occupancy = Occupancy(machine)
        self._jobs, self._lines = machine.jobs, lines
        self._opening, self._clock = Counter[int](), 0.0

    def begin(self, opening: Counter[int], clock: float) -> None:
        """An entry. `opening` will count each job's rounds in it."""
        self._opening, self._clock = opening, clock
        self.occupancy.note_entry(clock)

    def held(self, job: Job) -> float:
        """By its line. Seats count as soon as they start, but for as many as usually have no worker yet."""
        line = self._lines.get(job.spec.need.untimed)
        seats = self.occupancy.slots(job.spec, self._opening, self._clock)
        return max(0.0, seats - (line.unseated.value if line else 0.0))

    def measure(self, head: Job, others: list[Rival], demands: list[Demand], free: int) -> None:
        spec, line = head.spec, self._lines[head.spec.need.untimed]
        if not line.stride:
            line.unseated, line.pool, line.surplus = Average(), Average(), Average()
            return
        line.unseated.add(sum(each.untried + each.blocked for each in demands), self._clock)
        held = rivals.holdings(Claim(spec.need, spec.priority, head.id, held=self.held(head)), others)
        line.pool.add(free + sum(held.values()), self._clock)
        line.surplus.add(held[spec.team] - fmean(held.values()), self._clock)

    def in_order(self, job: Job, own: Claim, others: list[Rival]) -> list[Rival]:
        mates = [claim for claim, _ in others if claim.need.team == job.spec.team]
        if len(mates) == len(others):
            return others
        told = {each.job: each.held for each in mates if each.priority == own.priority}
        untold = sum(self.held(self._jobs[mate]) - held for mate, held in told.items() if mate in self._jobs)
        line = self._lines.get(job.spec.need.untimed) or Line()
        pool = line.pool.value
        surplus = min(max(0.0, SURPLUS_TIMES * line.surplus.value), SURPLUS_SHARE * pool)
        return rivals.by_holdings(replace(own, held=self.held(job)), others, untold, pool, surplus)
