"""What workers and readers saw, and when the faults were. The checkers get nothing else."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Literal, NamedTuple

FRONT = "front", 0  # the part of a node that is halted only with its whole machine


def default_patience_s(deadline_s, is_only_chance):
    patience_s = min(60, max(deadline_s / 10, min(deadline_s - 2, max(3, deadline_s / 4))))
    return max(3, patience_s) if is_only_chance else patience_s


class Work(NamedTuple):
    job: int
    origin: int
    seat: int
    worker: str


class Sent(NamedTuple):
    value: Any
    fault: str | None  # the reason for which it must be refused
    at: float


class Profile(NamedTuple):
    """What a worker said in its hello."""

    slots: int
    zone: str
    version: str | None  # of each of its handlers
    handlers: tuple[str, ...]
    tags: tuple[str, ...] = ()
    takes_several: bool = False  # seats of one round

    def places(self, spec):
        """How many seats of one of that job's rounds it may take."""
        return spec.seats_per_worker if self.takes_several else 1


@dataclass(eq=False)
class Assignment:
    """One task, from the moment that it left a gateway, whether or not it arrived."""

    work: Work
    node: str
    issued_at: float
    started: bool = False  # it arrived, and the worker took it
    second: bool = False  # it arrived, and the worker already had another seat in the round
    declined: bool = False  # it arrived, and the worker handed it back of its own accord
    recalled: bool = False  # it was cancelled after it had asked to retry
    rests: list = field(default_factory=list)  # (start, end) of each wait to retry, in which it has no slot
    finished_at: float = math.inf  # its handler returned
    dropped_at: float = math.inf  # it was declined, cancelled, or lost with its connection
    expired_at: float = math.inf  # the worker gave it up, as a result would have been too old


@dataclass
class Visit:
    """A worker's time at one gateway, from its welcome or from its relay's switch to that gateway."""

    node: str
    relay: str | None
    knocked: float  # its hello arrived
    start: float
    end: float = math.inf
    ended_by: Literal["move", "reset", "loss"] = "loss"  # "loss" is of the gateway, or of the worker itself
    closed: bool = False  # the worker's own connection closed, though its other end still ran
    gateway: object = None  # its process, for a direct worker


@dataclass
class Span:
    start: float
    end: float = math.inf
    is_cut: bool = False  # of an absence: the worker's machine is out of reach too
    told: Literal["", "drain", "exit"] = ""  # of one for good: the worker said so, or its relay could see it


@dataclass
class Trouble:
    """A fault of one node, or of all. It ends a little after the node is whole again."""

    node: str | None
    harm: Literal[
        "loss", "lag", "cut", "replica"
    ]  # its gateways may be lost, or slow, or cut off, or are well
    start: float
    end: float = math.inf
    undone_at: float = math.inf
    cut: tuple = ()  # pairs of a sending and a receiving node
    overload: bool = False  # it takes away capacity: CPU, or the speed of a disk or the network
    wait_s: float = 0.0  # the longest for which a starved process does not run
    is_silence: bool = False  # a relay's loss closed none of its links


@dataclass
class Halt:
    """A time in which one process of a node surely did not run."""

    node: str
    part: tuple[str, int]
    killed: bool  # or else frozen
    start: float
    end: float = math.inf


class Decision(NamedTuple):
    """When a leader proposed to open or seal a round, in true time and on the shard's clock."""

    at: float
    clock: float


@dataclass
class Plan:
    """A job as its driver defined it."""

    id: int
    shard: int
    kind: str  # of aggregate
    spec: Any
    fanouts: set[int]
    patience: float | None = None  # if it set one
    is_whole: bool = False  # every seal must have every worker
    is_backlog: bool = False  # its inputs wait for their floor of workers
    inputs: list = field(default_factory=list)  # standing ones
    rescheduled: bool = False  # its period was changed, or it was paused
    pauses: list[Span] = field(default_factory=list)
    accepted: dict[int, float] = field(default_factory=dict)  # by round: when its submit was answered
    stopped: dict[int, Span] = field(default_factory=dict)  # by round: from its cancel to the reply
    created_at: float = math.inf
    ended_at: float = math.inf  # when a close or a delete was first asked for
    deleted: bool = False
    rounds: int | None = None  # as the reply to its close gave it

    @property
    def sizes(self):
        """That its seals may have."""
        return self.fanouts | set(range(0, max(self.fanouts), self.spec.wave)[1:] if self.spec.wave else ())

    @property
    def patience_s(self):
        if self.patience is not None:
            return self.patience
        carries = self.spec.late == "carry"
        joins = self.spec.every and carries and self.spec.late_share and self.spec.late_window >= 3
        return default_patience_s(self.spec.deadline, is_only_chance=not joins)


_lists = partial(defaultdict, list)


@dataclass
class Seen:
    """All times are true ones. A round is a job's id and a number."""

    nodes: list[str]
    drift: float  # the most by which a clock's rate is out
    jobs: dict[int, Plan] = field(default_factory=dict)
    workers: dict[str, Profile] = field(default_factory=dict)
    submits: dict = field(default_factory=_lists)  # by job, key, request and input: its rounds
    dropped: list = field(default_factory=list)  # rounds whose repeated submit found the job ended
    offers: dict = field(default_factory=partial(defaultdict, set))  # by round: its tasks' inputs
    deadlines: dict = field(default_factory=_lists)  # by round: as each task stated it on leaving its gateway
    assignments: dict = field(default_factory=_lists)  # by round
    sent: dict[Work, Sent] = field(default_factory=dict)
    outcomes: dict = field(default_factory=_lists)  # by Work: (time, a round's number or a reason)
    openings: dict = field(default_factory=dict)  # by job and scheduled start: a Decision
    last_opened: dict = field(default_factory=dict)  # by round: when a leader last proposed to open it
    sealings: dict = field(default_factory=dict)  # by the seal's digest: a Decision
    seals: dict = field(default_factory=_lists)  # by round: (time, a following reader's node, seal)
    answers: dict = field(default_factory=_lists)  # by round: (time, node, seal) of a reader in any order
    contributors: dict = field(default_factory=_lists)  # by round: a list of Work for each read
    missing: list = field(default_factory=list)  # rounds that a node denied after they had been read
    expired: list = field(default_factory=list)  # and those that it called expired
    overloads: list = field(default_factory=list)  # (time, job) of each call that was refused as Overloaded
    counts: list = field(default_factory=list)  # (time asked, time answered, node, count, age)
    trouble: list[Trouble] = field(default_factory=list)
    relay_trouble: list[Trouble] = field(default_factory=list)  # each names a relay in place of a node
    halts: list[Halt] = field(default_factory=list)
    blackouts: list = field(default_factory=list)  # (start, end) of times in which no node heard any worker
    elections: list = field(default_factory=list)  # when a shard had a new leader, as it may with no fault
    reboots: list = field(default_factory=list)  # (time, node)
    heard: dict = field(default_factory=_lists)  # by worker: when its bytes reached a gateway's machine
    absences: dict = field(default_factory=_lists)  # by worker: a Span for each freeze or cut, and its death
    drains: dict = field(default_factory=dict)  # by worker that finishes its tasks: when it took no more
    resets_after_death: dict = field(default_factory=_lists)  # by machine: these look as if it had hung up
    visits: dict = field(default_factory=_lists)  # by worker
    held_welcomes: dict = field(default_factory=_lists)  # by worker: when the network began to hold one
    uploads: dict = field(default_factory=_lists)  # by worker: a Span for each write that was slow to leave
    too_few_copies: dict = field(default_factory=dict)  # by shard: the first time, in words
    tally: Counter = field(default_factory=Counter)  # of faults injected and checks made

    @property
    def steady_clocks(self):
        return self.drift <= 0.01

    def troubles(self, start, end):
        return [trouble for trouble in self.trouble if trouble.start <= end and trouble.end >= start]

    def relay_troubles(self, start, end):
        return [trouble for trouble in self.relay_trouble if trouble.start <= end and trouble.end >= start]

    def nodes_of(self, trouble):
        return [trouble.node] if trouble.node else self.nodes

    def troubled(self, start, end):
        return {node for trouble in self.troubles(start, end) for node in self.nodes_of(trouble)}

    def cut_off(self, start, end):
        """The nodes at either end of a link that was cut."""
        return {node for trouble in self.troubles(start, end) for pair in trouble.cut for node in pair}

    def is_majority(self, nodes):
        return 2 * len(nodes) > len(self.nodes)

    def calm(self, start, end):
        """Whether one majority of the nodes was well for all of this time."""
        return self.steady_clocks and not self.is_majority(self.troubled(start, end))

    def may_be_overloaded(self, start, end):
        """Whether most nodes were in trouble, and some of it was a want of capacity."""
        return not self.calm(start, end) and any(trouble.overload for trouble in self.troubles(start, end))

    def seal(self, job, number):
        return self.seals[job, number][0][2]

    def sealed_at(self, seal):
        """When its leader counted its seats."""
        decision = self.sealings[seal.digest]
        return decision.at - (decision.clock - seal.started - seal.elapsed)

    def could_take_late_work(self, seal):
        """From an earlier round of its job, which it must then wait for."""
        late, asked = self.jobs[seal.job_id].spec.late, self.offers.get((seal.job_id, seal.round))
        if seal.cancelled or seal.closed_by == "cancelled" or late == "refuse":
            return False
        earlier = [self.seal(seal.job_id, number) for number in range(1, seal.round)]
        others = [self.offers.get((seal.job_id, one.round)) for one in earlier if one.key is None]
        has_twin = any(not asked or not other or other == asked for other in others)
        return late == "carry" or (
            seal.key is None and has_twin and not self.jobs[seal.job_id].spec.aggregate.votes
        )

    def held_until(self, seal):
        """When the last of the rounds closed that it may have had to wait for."""
        earlier = range(1, seal.round) if self.could_take_late_work(seal) else ()
        return max((self.sealed_at(self.seal(seal.job_id, number)) for number in earlier), default=-math.inf)

    def started_at(self, seal):
        """Its scheduled start, as the leader that opened it reckoned."""
        decision = self.openings[seal.job_id, seal.started]
        return decision.at - (decision.clock - seal.started)
