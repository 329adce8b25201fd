"""Counts a gateway's workers and free slots for each need that shards have asked about."""

import math
from collections.abc import Container, Iterable
from itertools import chain

import numpy as np
from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.gateway.presence import _scans
from tallyhouse.gateway.presence.leases import Cause, Leases
from tallyhouse.gateway.presence.roster import Roster, meets
from tallyhouse.gateway.seating.tags import are_several, tags_of
from tallyhouse.model.job import ANY_VERSION, Need
from tallyhouse.model.teams import SHARED
from tallyhouse.wire.columns import Column, true_at
from tallyhouse.wire.mesh import (
    AWAY,
    MOST_POOLS,
    ROOM_DEPTHS,
    UNHEARD_SPANS_S,
    Claim,
    SeatSupply,
    Supply,
)
from tallyhouse.wire.needs import id_of

NAMED_WORKERS = 256  # of one need, at most, whose ids leaders are told without asking
DEEPEST = ROOM_DEPTHS[-1]
# A worker takes one seat a round, so one with `free` slots has min(free, depth) for `depth` rounds.
_SEATS_BY_FREE_SLOTS = np.minimum.outer(np.arange(DEEPEST + 1), ROOM_DEPTHS)

# For each need: its own supply, and that of each version and each panel's tag that it allows.
Supplies = dict[Need, dict[Need, Supply]]


def count_supply(
    roster: Roster, leases: Leases, needs: Iterable[Need], now: float, rolls: Container[int] = ()
) -> Supplies:
    leavers, is_any_benched = leases.leavers, roster.benching.needs_review
    claims = roster.claims.strongest(now, roster.matches)
    soonest = now + min((claim.need.deadline for claim in claims), default=0.0)
    if claims:
        claimed = np.array([roster.unbenched(roster.matches(claim.need), claim.need) for claim in claims])
        room = _free_slots(roster, now)

    def away_of(need: Need, matches: Column, most: float) -> tuple[bytes | None, int]:
        """`Supply.away`, unless they are too many, and `Supply.still_connected`."""
        if most < 0:
            return None, 0
        here, leaver_count = _scans.out_of_reach(roster.table, matches), leavers.count(need)
        connected = len(here) // AWAY.size
        if connected + leaver_count > most:
            return None, 0
        if not leaver_count:
            return here, connected
        gone = (each for each in leavers.named(need) if each[0] not in roster.connection_of)
        return here + b"".join(AWAY.pack(*each) for each in gone), connected

    def pools_of(need: Need, workers: Column) -> tuple[tuple[int, int, int], ...]:
        tags = tags_of(roster, need)[workers]
        if not are_several(tags).any():
            return ()
        kinds, pools, sizes = np.unique(tags, return_inverse=True, return_counts=True)
        free = np.bincount(pools, roster.free(true_at(workers))).astype(int)
        if need.seats_each > 1:
            places, slots = roster.places(need.seats_each)[workers], _free_slots(roster, now)[workers]
            sizes, free = (np.bincount(pools, each).astype(int) for each in (places, slots.clip(max=places)))
        counted = tuple(zip(kinds.tolist(), sizes.tolist(), free.tolist(), strict=True))
        return counted[: MOST_POOLS + 1]  # one more tells the leader that there are too many

    def claims_on(need: Need, workers: Column) -> tuple[tuple[Claim, tuple[int, ...]], ...]:
        """For all claims at once, since a panel has many and each of its tags asks."""
        shared = claimed[:, workers]
        rooms = (shared @ _seats_by_depth(roster, need, room, workers).astype("f4")).astype(int).tolist()
        found = zip(claims, rooms, np.count_nonzero(shared, axis=1).tolist(), strict=True)
        return tuple((claim, tuple(seats)) for claim, seats, is_shared in found if is_shared)

    def count(need: Need) -> Supply:
        if not is_any_benched:
            return count_within(need)
        deadlines = roster.benching.deadlines(need)
        by_deadline = tuple((deadline, count_within(need.within(deadline))) for deadline in deadlines)
        timeouts = () if need.timeout else roster.benching.timeouts(need)
        by_timeout = tuple((timeout, count(replace(need, timeout=timeout))) for timeout in timeouts)
        return replace(count_within(need), by_deadline=by_deadline, by_timeout=by_timeout)

    def count_within(need: Need) -> Supply:
        matches = matching(roster, need)
        unbenched = roster.unbenched(matches, need)
        tally = _scans.tally(roster.table, matches, unbenched, now, soonest, UNHEARD_SPANS_S[:-1])
        live, able, free, moving, unsure, stalled, overdue, given, seats, zones, silent, held, slots = tally
        absent = {
            cause: sum(workers for kind, workers in kinds.items() if meets(kind, need)) if kinds else 0
            for cause, kinds in leases.absent.items()
        }
        is_called = bool(rolls) and id_of(need.untimed.at(ANY_VERSION)) in rolls
        away, still_connected = away_of(need, matches, math.inf if is_called else NAMED_WORKERS - able)
        has_roll, unheard = is_called or away is not None, (silent[0] + absent[Cause.SILENCE], *silent[1:])
        matching_able = unbenched & roster.able() if claims or need.panel else unbenched
        benched = 0 if unbenched is matches else int(np.count_nonzero(matches & ~unbenched & roster.able()))
        seating = None
        if need.seats_each > 1:
            seats, seating = _count_places(roster, need, matches & roster.able(), has_roll, now)
        return Supply(
            live=live,
            able=able,
            free=free,
            unsure=moving + absent[Cause.OWN],
            room=seats,
            given=given,
            excused=unsure + absent[Cause.EXCUSED],
            claims=claims_on(need, matching_able) if claims else (),
            roll=_scans.able_ids(roster.table, unbenched) if has_roll else b"",
            zones=zones if len(roster.zones) > 1 else b"",
            unheard=unheard if any(unheard) else (),
            stalled=stalled,
            overdue=overdue,
            held=held,
            pools=pools_of(need, matching_able) if need.panel else (),
            away=away or b"",
            is_unnamed=away is None,
            slots=slots,
            benched=benched,
            seating=seating,
            still_connected=still_connected,
        )

    def count_by_version(need: Need) -> dict[Need, Supply]:
        whole = count(need)
        supply = {need: whole}
        versions = _versions(roster, leases, need) if need.version == ANY_VERSION else []
        for version in versions:
            is_whole = len(versions) == 1 and not is_any_benched
            supply[need.at(version)] = whole if is_whole else count(need.at(version))
        return supply

    supplies = {need: count_by_version(need) for need in needs}
    for need, supply in supplies.items():
        for tag in need.panel:
            supply |= count_by_version(need.of(tag))
    return supplies


def _free_slots(roster: Roster, now: float) -> Column:
    """As `Supply.room` counts them."""
    return np.frombuffer(_scans.room(roster.table, roster.top, now), "u2")


def _seats_by_depth(roster: Roster, need: Need, free: Column, workers: Column) -> Column:
    """Each one's part of `Supply.room`."""
    if need.seats_each == 1:
        return _SEATS_BY_FREE_SLOTS[free[workers]]
    wanted = np.outer(roster.places(need.seats_each)[workers], ROOM_DEPTHS)
    return wanted.clip(max=free[workers, None])


def _count_places(
    roster: Roster, need: Need, staying: Column, has_roll: bool, now: float
) -> tuple[tuple[int, ...], SeatSupply]:
    """`Supply.room` and `Supply.seating`. Busy slots are not awaited if overdue tasks may hold them."""
    top, able = slice(roster.top), roster.unbenched(staying, need)
    places, free = roster.places(need.seats_each), _free_slots(roster, now)
    straggling_until = roster.straggling_until[top]
    is_overdue = (roster.busy_until[top] < now) | (straggling_until > 0) & (straggling_until < now)
    slots = np.where(is_overdue, free.clip(min=1), roster.capacity[top].clip(max=DEEPEST))
    seating = SeatSupply(
        able=int(places[able].sum()),
        benched=int(places[staying & ~able].sum()),
        at_once=int(np.minimum(places, slots)[able].sum()),
        singles=roster.worker[top][able & (places == 1)].tobytes() if has_roll else b"",
    )
    return tuple(_seats_by_depth(roster, need, free, able).sum(axis=0).tolist()), seating


def matching(roster: Roster, need: Need) -> Column:
    """As `Roster.matches`, and with any of a panel's tags."""
    if not need.panel:
        return roster.matches(need)
    with_any_tag: Column = np.logical_or.reduce([roster.matches(need.of(tag)) for tag in need.panel])
    return with_any_tag


def _versions(roster: Roster, leases: Leases, need: Need) -> list[str | None]:
    """The commonest among the workers here, and then those of workers that are reconnecting."""
    handler, teams = need.handler, (need.team, SHARED)
    here: dict[str | None, int] = {}
    for team in teams:
        for version, workers in roster.versions.get((team, handler), {}).items():
            here[version] = here.get(version, 0) + workers
    versions = dict.fromkeys(sorted(here, key=here.__getitem__, reverse=True))
    for kind in chain(*leases.absent.values(), leases.leavers.by_kind):
        if kind.team in teams:
            versions |= {version: None for name, version in kind.handlers if name == handler}
    return list(versions)[: limits.VERSIONS]
