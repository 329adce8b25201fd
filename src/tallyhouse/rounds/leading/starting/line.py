"""The jobs of one shard whose inputs wait for the same workers. admission.py serves them."""

import heapq
import math
from collections import defaultdict
from dataclasses import dataclass, field

from tallyhouse.model.fairness import FairShares, Rank
from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.leading.starting.occupancy import Average
from tallyhouse.rounds.leading.starting.slots import QUEUE_S, Flow
from tallyhouse.wire.mesh import Claim

SAVE_S = 0.75  # under a second, since an input whose slots are free must start promptly


@dataclass(slots=True)
class Line:
    jobs: list[tuple[Rank, int, int]] = field(default_factory=list)  # a heap of ranks, places and jobs
    shares: FairShares = field(default_factory=FairShares)
    flows: dict[str, Flow] = field(default_factory=lambda: defaultdict(Flow))  # by tag, or under ""
    clock_offsets: dict[int, float] = field(default_factory=dict)  # by priority, from a rank to a turn
    claims: list[Claim] = field(default_factory=list)  # of its head
    claimed_since: float = math.inf
    is_contested: bool = False  # it has rivals
    saving_since: float = math.inf  # when the head first had to leave slots free
    free_since: float = math.inf  # likewise for all heads in a row, while some slot was always free
    started: float = 0.0  # a virtual time, by which lines take turns when few rounds may start
    pass_at: float = 0.0  # when next to look for jobs that can pass it
    stride: float = 0.0  # see rivals.team_stride. Unless it is 0, a turn is its offset alone.
    unseated: Average = field(default_factory=Average)  # its seats that have no worker yet
    pool: Average = field(default_factory=Average)  # the slots that its team and its rivals' share
    surplus: Average = field(default_factory=Average)  # that its team holds, over those teams' mean

    def turn(self, rank: Rank) -> float:
        return (0.0 if self.stride else rank.start) + self.clock_offsets.get(-rank.negated_priority, 0.0)

    def advance(self, rank: Rank, by: float) -> None:
        self.clock_offsets[-rank.negated_priority] = self.clock_offsets.get(-rank.negated_priority, 0.0) + by

    def catch_up(self, rank: Rank, turn: float) -> None:
        self.advance(rank, max(0.0, turn - self.turn(rank)))

    def set_stride(self, rank: Rank, stride: float) -> None:
        """The turn stays as it is."""
        turn, self.stride = self.turn(rank), stride
        self.advance(rank, turn - self.turn(rank))

    def is_saving(self, clock: float) -> bool:
        """Whether other jobs must leave the head the slots that it could use."""
        return clock < self.saving_since + SAVE_S

    def pop_head(self) -> None:
        heapq.heappop(self.jobs)
        self.saving_since = math.inf
        for flow in self.flows.values():
            flow.turn_at = flow.head_since = math.inf

    def lead(self, spec: JobSpec) -> float:
        """By how much its head's turn may be later than a rival's, of which news takes a moment to come."""
        seats = spec.fanout + sum(flow.turnover for flow in self.flows.values()) * QUEUE_S
        return seats * self.stride if self.stride else seats / spec.weight
