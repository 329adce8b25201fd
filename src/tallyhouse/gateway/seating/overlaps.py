"""Which tag's seat a worker should take, if it has several of a panel's and there are few to spare."""

import numpy as np

from tallyhouse.gateway.presence.roster import Roster
from tallyhouse.gateway.seating.assignment import Assignment
from tallyhouse.gateway.seating.tags import are_several
from tallyhouse.model.job import Need
from tallyhouse.model.matching import match
from tallyhouse.wire.bitmaps import Bitmap, union, unpack
from tallyhouse.wire.columns import Column, true_at
from tallyhouse.wire.mesh import MOST_POOLS, by_bar


def plan(
    round_: Assignment, roster: Roster, tags: Column, available: Column
) -> list[tuple[Bitmap, Column]] | None:
    """Its waiting seats, with the workers to give them now. None if any choice will do.

    What is left can still be filled by the busy workers, if all of it could before. Or else the floors can.
    The seats' bars keep the workers that are needed elsewhere: see rounds/leading/seating/lineups.py.
    """
    assert round_.terms, "they stay while any seat waits"
    need, parts = round_.terms.need, [(need, round_.waiting & seats) for need, seats in round_.parts]
    groups = [
        (1 << need.panel.index(tag), bar, seats)
        for tag, (_, waiting) in zip(round_.panel or (), parts, strict=True)
        for bar, seats in by_bar(waiting, round_.bars or {})
    ]
    bars = union(bar for _, bar, _ in groups)
    tags = tags & np.uint64(bars | union(tag for tag, _, _ in groups))
    if not are_several(tags).any():
        return None
    is_seated = np.isin(roster.worker[: roster.top].view("i8"), round_.holds.workers)
    candidates = true_at(roster.unbenched(roster.able(), need) & ~is_seated & (tags != 0))
    free, count = candidates[available[candidates]], round_.waiting.bit_count()
    if not (bars or any(_is_contested(roster, part, count, tags, free) for part in parts if part[1])):
        return None
    kinds, sizes = np.unique(tags[candidates], return_counts=True)
    if len(kinds) > MOST_POOLS and not bars:
        return None
    turns = _take_turns(roster, need.untimed, free, count)
    queues = [turns[tags[turns] == kind] for kind in kinds]
    pools = [
        [index for index, (tag, bar, _) in enumerate(groups) if kind & tag and not kind & bar]
        for kind in kinds.tolist()
    ]
    stages = list(map(len, queues)), sizes.tolist()
    wanted, planned = [seats.bit_count() for *_, seats in groups], []
    floors = [(seats & unpack(round_.terms.floors)).bit_count() for *_, seats in groups]
    for (*_, seats), counts in zip(groups, match(wanted, pools, stages, floors), strict=True):
        workers = np.concatenate([free[:0], *(queues[pool][:count] for pool, count in counts.items())])
        for pool, count in counts.items():
            queues[pool] = queues[pool][count:]
        planned.append((seats, workers))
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
