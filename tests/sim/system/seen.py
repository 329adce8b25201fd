"""What workers and readers saw, and when the faults were. The checkers get nothing else."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple


class Work(NamedTuple):
    job: int
    origin: int
    seat: int
    worker: str


class Sent(NamedTuple):
    value: Any
    fault: str | None  # the reason for which it must be refused
    at: float


class Issued(NamedTuple):
    """A task as it left a gateway, whether or not it arrived."""

    seat: int
    worker: str
    node: str
    at: float


@dataclass
class Span:
    who: str | None  # a node or a worker; None for all nodes
    start: float
    end: float = math.inf
    cut: tuple = ()  # pairs of nodes, if the trouble is only that they could not talk
    replica: bool = False  # the trouble is only a replica's, and the node's gateways are well


@dataclass
class Plan:
    """A job as its driver defined it."""

    id: int
    shard: int
    kind: str  # of aggregate
    spec: Any
    fanouts: set[int]
    inputs: list = field(default_factory=list)  # standing ones
    rescheduled: bool = False  # its period was changed, or it was paused
    ended_at: float = math.inf  # when a close or a delete was first asked for
    deleted: bool = False
    rounds: int | None = None  # as the reply to its close gave it


_lists = partial(defaultdict, list)


@dataclass
class Seen:
    """All times are true ones. A round is a job's id and a number."""

    nodes: list[str]
    steady_clocks: bool
    jobs: dict[int, Plan] = field(default_factory=dict)
    submits: dict = field(default_factory=_lists)  # by job, key, request and input: its rounds
    dropped: list = field(default_factory=list)  # rounds whose repeated submit found the job ended
    offers: dict = field(default_factory=_lists)  # by round: (input, deadline)
    issued: dict = field(default_factory=_lists)  # by round: an Issued for each task
    held: dict = field(default_factory=_lists)  # by round: a seat and a Span, for each worker's task
    sent: dict[Work, Sent] = field(default_factory=dict)
    outcomes: dict = field(default_factory=_lists)  # by Work: (time, a round's number or a reason)
    seals: dict = field(default_factory=_lists)  # by round: (time, a following reader's node, seal)
    contributors: dict = field(default_factory=_lists)  # by round: a list of Work for each read
    missing: list = field(default_factory=list)  # rounds that a node denied after they had been read
    counts: list = field(default_factory=list)  # (time asked, time answered, node, count, age)
    trouble: list[Span] = field(default_factory=list)  # of nodes
    lives: list[Span] = field(default_factory=list)  # of workers
    heard: dict = field(default_factory=_lists)  # by worker: when its bytes reached a gateway's machine
    absences: list[Span] = field(default_factory=list)  # when a worker was frozen
    doubts: list[Span] = field(default_factory=list)  # when some path of a worker or a node was cut
    visits: list[tuple[str, Span]] = field(default_factory=list)  # a worker's connections, with their nodes
    tally: Counter = field(default_factory=Counter)  # of faults injected and checks made

    def troubled(self, start, end):
        spans = [span for span in self.trouble if span.start <= end and span.end >= start]
        return {node for span in spans for node in ([span.who] if span.who else self.nodes)}

    def calm(self, start, end):
        """Whether one majority of the nodes was well for all of this time."""
        return self.steady_clocks and 2 * len(self.troubled(start, end)) < len(self.nodes)
