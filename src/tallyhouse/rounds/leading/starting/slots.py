"""Whether the workers of one need have the slots for a round to start. admission.py gives the rules."""

import bisect
import math
from collections.abc import Sequence
from dataclasses import dataclass

from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.leading.quiet_rounds import Demand
from tallyhouse.rounds.leading.starting import rivals
from tallyhouse.rounds.leading.starting.rivals import Crowd, Rival
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.wire.mesh import HELD_S, ROOM_DEPTHS, Supply

QUEUE_S = 0.1  # of the fleet's turnover, that may wait at gateways
SPARE_TIME_SHARE = 1 / 3  # of the deadline; a job whose rounds take less can wait for one more task
TURNOVER_S = 0.25  # over which turnover is measured
HELD_NEWS_S = 0.2  # by which `Supply.held` may be behind


@dataclass(slots=True)
class Flow:
    """How the slots of one need are being taken."""

    given: float = math.inf  # the last reading of Supply.given, which falls when workers leave
    taken: float = 0.0  # the sum of its rises
    turn_at: float = math.inf  # of `taken`, at which the head has waited its turn
    head_since: float = math.inf  # when the head began to wait for these slots
    sample: tuple[float, float] = (-math.inf, 0.0)  # a time, and `taken` then
    turnover: float = 0.0  # slots a second

    def measure(self, supply: Supply, clock: float) -> None:
        self.taken, self.given = self.taken + max(0.0, supply.given - self.given), supply.given
        then, taken_then = self.sample
        if clock - then >= TURNOVER_S:
            self.turnover, self.sample = (self.taken - taken_then) / (clock - then), (clock, self.taken)


def needed_of(spec: JobSpec, supply: Supply) -> int:
    seats = min(spec.fanout, supply.seats_at_once)
    return min(seats, spec.quorum_count(seats))


def _takes_turns(spec: JobSpec, supply: Supply) -> bool:
    """Whether a round's workers have fewer slots than seats of it, as can be with `seats_per_worker`."""
    return min(spec.fanout, supply.seats) > supply.seats_at_once


def are_waves_crowded(spec: JobSpec, supply: Supply, open_count: int) -> bool:
    """Whether one more round's waves would wait for slots. Those look free between two waves."""
    if spec.wave is None or not _takes_turns(spec, supply):
        return False
    return (open_count + 1) * spec.wave > supply.seats_at_once


def _workers_to_spare(spec: JobSpec, supply: Supply) -> int:
    return supply.able - math.ceil(needed_of(spec, supply) * supply.able / max(1, supply.seats_at_once))


def seats_lacking(spec: JobSpec, supply: Supply, demand: Demand, room: Sequence[int]) -> float:
    """A stalled worker's slot is room for one round, and not for each of a backlog in turn.

    But a round that cannot do without overdue workers would be waiting for them, and so has their slots.

    Where a round's seats must take turns, each slot that comes free is for a blocked one. Taking it as room
    would start a whole round for every turn.
    """
    needed = needed_of(spec, supply)
    indispensable = max(0, needed - (supply.seats_at_once - supply.overdue))
    spoken_for = demand.blocked
    if not _takes_turns(spec, supply):
        spoken_for = min(spoken_for, supply.stalled - indispensable)
    return demand.untried + spoken_for + needed - _room_at(demand.rounds + 1, room)


def _held(supply: Supply, seconds: float) -> int:
    """The workers whose slots have all been held for so long, and some that have for half as long."""
    place = math.floor(math.log2(seconds / HELD_S)) if seconds >= HELD_S else math.inf
    return supply.held[int(place)] if place < len(supply.held) else 0


def _room_at(depth: int, room: Sequence[int]) -> float:
    """The seats that so many new rounds could have, on a straight line between two of ROOM_DEPTHS."""
    at = bisect.bisect_right(ROOM_DEPTHS, depth) - 1
    if at == len(ROOM_DEPTHS) - 1:
        return room[at]
    slope = (room[at + 1] - room[at]) / (ROOM_DEPTHS[at + 1] - ROOM_DEPTHS[at])
    return room[at] + slope * (depth - ROOM_DEPTHS[at])


def _lacking_beside(others: float, spec: JobSpec, supply: Supply, demand: Demand) -> float:
    """Once others have had so many of the free slots."""
    lacking = seats_lacking(spec, supply, demand, supply.room)
    return max(lacking, others + demand.untried + needed_of(spec, supply) - supply.room[-1])


def _fits_any_dealing(job: Job, spec: JobSpec, supply: Supply, demand: Demand, crowd: Crowd) -> bool:
    """Whether enough different workers keep a slot, wherever the seats that are on their way go.

    Room shows only that an even dealing would fit, which will do for a round with time to wait for a task.
    To leave it one worker short, those seats would have to fill all the others, with one from each round.
    """
    short, others = needed_of(spec, supply) - 1, crowd.taking
    if not (demand.untried or others) or has_spare_time(job):
        return True
    rounds = demand.rounds + others / crowd.narrowest
    seats = min(demand.untried + others, rounds * (supply.room[0] - short))
    return any(room - short * depth > seats for depth, room in zip(ROOM_DEPTHS, supply.room, strict=True))


def has_slots_to_spare(
    job: Job, spec: JobSpec, supply: Supply, demand: Demand, crowd: Crowd, ahead: list[Rival]
) -> bool:
    """Whether it can start without taking a slot from the rivals that are ahead of it."""
    needed = needed_of(spec, supply)
    left_free = supply.room[-1] - demand.untried - needed
    leaves_enough = left_free >= max(rival.claim.saves for rival in ahead)
    room = supply.room if leaves_enough else rivals.room_elsewhere(supply, ahead)
    fits = left_free >= crowd.taking and seats_lacking(spec, supply, demand, room) <= 0
    return not needed or (fits and _fits_any_dealing(job, spec, supply, demand, crowd))


def has_room(
    job: Job, spec: JobSpec, supply: Supply, demand: Demand, crowd: Crowd, flow: Flow | None
) -> bool:
    """In free slots, or in the short queue at gateways, which all lines share.

    A slot that has just come free is reported as room, though a blocked seat is about to take it.
    """
    seats, queue = min(spec.fanout, supply.seats_at_once), flow.turnover * QUEUE_S if flow else 0.0
    taken = crowd.taking + min(crowd.blocked, queue + supply.stalled)
    if not seats or _lacking_beside(taken, spec, supply, demand) <= 0:
        return not seats or _fits_any_dealing(job, spec, supply, demand, crowd)
    waiting = demand.blocked + crowd.blocked + _lacking_beside(crowd.wanting, spec, supply, demand)
    most = supply.seats_at_once if crowd.is_periodic else min(supply.seats_at_once, queue)
    if flow is None or waiting > max(seats, most):
        return False
    spare = _workers_to_spare(spec, supply)
    return has_spare_time(job) and _held(supply, 2 * SPARE_TIME_SHARE * spec.deadline) <= spare


def has_waited_enough(
    spec: JobSpec, supply: Supply, demand: Demand, crowd: Crowd, flow: Flow, clock: float
) -> bool:
    """For a head with no room: whether others have taken the slots that it would have had to queue for."""
    if crowd.is_before:
        flow.turn_at = flow.head_since = math.inf
        return False
    needed = needed_of(spec, supply)
    spare = _workers_to_spare(spec, supply)
    queued = demand.blocked + demand.untried + crowd.blocked + crowd.wanting
    queued += supply.slots * supply.is_spent  # which `given` may have yet to show as taken
    flow.turn_at = min(flow.turn_at, flow.taken + queued + needed)
    flow.head_since = min(flow.head_since, clock)
    return flow.taken >= flow.turn_at and _held(supply, clock - flow.head_since - HELD_NEWS_S) <= spare


def has_spare_time(job: Job) -> bool:
    return bool(job.recent) and max(took for _, took in job.recent) <= SPARE_TIME_SHARE * job.spec.deadline
