"""Which tag's seat a worker should take, if it has several of a panel's and there are few to spare."""

from collections.abc import Sequence

import numpy as np

from tallyhouse.gateway.presence.roster import Roster
from tallyhouse.gateway.seating.assignment import Assignment
from tallyhouse.model.job import Need
from tallyhouse.model.matching import match
from tallyhouse.wire.bitmaps import Bitmap, unpack
from tallyhouse.wire.columns import Column, true_at
from tallyhouse.wire.mesh import MOST_POOLS


def tags_of(roster: Roster, needs: Sequence[Need]) -> Column:
    """A bit for each of these that a worker meets, up to the roster's top."""
    tags = np.zeros(roster.top, "u8")
    for place, need in enumerate(needs):
        tags[roster.matches(need)] |= np.uint64(1 << place)
    return tags


def are_several(tags: Column) -> Column:
    several: Column = tags & (tags - np.uint64(1)) != 0
    return several


def plan(round_: Assignment, roster: Roster, available: Column) -> list[tuple[Need, Bitmap, Column]] | None:
    """Each tag's waiting seats, with the workers to give them now. None if any choice will do.

    What is left can still be filled by the busy workers, if all of it could before. Or else the floors can.
    """
    parts = [(need, round_.waiting & seats) for need, seats in round_.parts if round_.waiting & seats]
    if len(parts) < 2:
        return None
    tags = tags_of(roster, [need for need, _ in parts])
    if not are_several(tags).any():
        return None
    is_seated = np.isin(roster.worker[: roster.top].view("i8"), round_.holds.workers)
    candidates = true_at(roster.unbenched(roster.able(), round_.need) & ~is_seated & (tags != 0))
    free, seats = candidates[available[candidates]], round_.waiting.bit_count()
    if not any(_is_contested(roster, part, seats, tags, free) for part in parts):
        return None
    kinds, sizes = np.unique(tags[candidates], return_counts=True)
    if len(kinds) > MOST_POOLS:
        return None
    assert round_.terms, "they stay while any seat waits"
    turns = _take_turns(roster, round_.terms.need.untimed, free, seats)
    queues = [turns[tags[turns] == kind] for kind in kinds]
    pools = [[place for place in range(len(parts)) if kind >> place & 1] for kind in kinds.tolist()]
    stages = list(map(len, queues)), sizes.tolist()
    wanted, planned = [waiting.bit_count() for _, waiting in parts], []
    floors = [(waiting & unpack(round_.terms.floors)).bit_count() for _, waiting in parts]
    for part, counts in zip(parts, match(wanted, pools, stages, floors), strict=True):
        workers = np.concatenate([free[:0], *(queues[pool][:count] for pool, count in counts.items())])
        for pool, count in counts.items():
            queues[pool] = queues[pool][count:]
        planned.append((*part, workers))
    return planned


def _take_turns(roster: Roster, need: Need, free: Column, seats: int) -> Column:
    """The least busy first, and then in the order of the ring, which gives each zone its share."""
    is_free = np.zeros(roster.top, bool)
    is_free[free] = True
    turns = roster.next_in_ring(need, is_free)
    if len(turns):
        roster.pass_turn(need, turns[:seats][-1])
    return turns[np.argsort(roster.busy_slots(turns), kind="stable")]


def _is_contested(roster: Roster, part: tuple[Need, Bitmap], seats: int, tags: Column, free: Column) -> bool:
    """Whether other tags could take the free workers that this one needs. The round has so many seats."""
    need, waiting = part
    theirs = tags[free[roster.matches(need)[free]]]
    return len(theirs) < seats and int(np.count_nonzero(~are_several(theirs))) < waiting.bit_count()
