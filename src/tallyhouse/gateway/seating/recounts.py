"""When a gateway counts each need's supply again. An old count is never taken as whole.

A few needs are counted for every report. With more, there is a rest in proportion to their cost. A wide panel
takes as long as hundreds of others, so it must not set their pace: those take turns, with rests of their own.

During a rest, the needs whose workers have grown or been given tasks are counted at once if they are few.
If not, their old counts say so: see `Supply.is_outdated` and `Supply.is_spent`.
"""

import math
from collections.abc import Collection, Container, Iterable

import numpy as np
from msgspec.structs import replace

from tallyhouse.gateway.presence import _scans
from tallyhouse.gateway.presence.leases import Leases
from tallyhouse.gateway.presence.roster import Kind, Roster, meets
from tallyhouse.gateway.seating import supply
from tallyhouse.gateway.seating.supply import Supplies, matching
from tallyhouse.model.job import Need
from tallyhouse.wire.columns import Column, true_at
from tallyhouse.wire.mesh import ANYONE, Supply, is_wide
from tallyhouse.wire.needs import id_of, size_of

FEW_NEEDS = 8  # whose supply is counted for every report; each tag of a panel is one
RECOUNT_S = 0.0004  # between counts, for each further need,
UNMET_SHARE = 0.02  # or this share of that if no worker here meets it
CLAIMS_PER_NEED = 8  # on a supply's workers, that cost a gateway and its leader as much as the supply does
NEED_BYTES = 1024  # of the tags in a report, that cost as much too
WIDE_BURST_S = 0.1  # of rest that may be saved up, since a quiet gateway counts only now and then
URGENT_TIMES = 30  # as often, that a wide panel is counted if it has open rounds, or has gained workers
AMPLE_WORKERS = 1000  # for every need, each with a free slot,
AMPLE_SLOTS = 16  # and with this many on average. No round can lack one before the next count,
AMPLE_REST_S = 0.1  # which then waits this long

_NOBODY = Supply()


class SupplyCounter:
    def __init__(self, roster: Roster, leases: Leases) -> None:
        self.supplies: Supplies = {}  # the oldest first, since several may count the same workers
        self._roster, self._leases = roster, leases
        self._needs: dict[Need, None] = {}
        self._has_new_needs = False
        self._unmet: set[Need] = set()  # their counts stand until such a worker joins
        self._due = self._wide_due = self._ample_until = -math.inf
        self._wide: dict[Need, float] = {}  # when each was counted
        self._outdated: dict[Need, float] = {}  # those that have gained workers, each with since when
        self._spent: set[Need] = set()
        self._masks: tuple[list[Need], Column] | None = None  # the workers of each that is met
        self._bench_reviews = 0  # that `_able` takes account of
        self._able = np.zeros(len(roster.worker), "u8")  # workers' ids, as of the last look,
        self._given = np.zeros_like(roster.given)  # and their tasks,
        self._looked_at, self._tasks = -math.inf, 0  # which was then, when all had been given so many
        self._counted_at, self._tasks_at_count = -math.inf, 0  # likewise, of the last count of all
        self._spare_tasks = -1  # that would have left every need with ample slots

    def uncounted_since(self, needs: Container[Need], panels: Container[int]) -> float:
        """Workers that have come since then are missing from one of these counts, so no grace may end.

        `panels` are the wide ones that have open rounds.
        """
        outdated = self._outdated.items()
        times = (at for need, at in outdated if (id_of(need) in panels if is_wide(need) else need in needs))
        return min(times, default=math.inf)

    def is_ample(self, is_strained: bool, now: float) -> bool:
        """`is_strained` if some round has lately had most of the workers that it could, or had to wait."""
        return now < self._ample_until and not is_strained and self._roster.last_return < self._counted_at

    def may_wait(self, tasks: int, now: float) -> bool:
        """Whether results may go ahead of the next count, since the last still shows what rounds can have."""
        is_recent = (
            tasks - self._tasks_at_count <= self._spare_tasks and now < self._counted_at + AMPLE_REST_S
        )
        return is_recent and self._roster.last_return < self._counted_at and not self._gained(is_count=False)

    def want(self, needs: Iterable[Need]) -> None:
        """Those of all shards, in place of the last."""
        self._needs, self._has_new_needs = dict.fromkeys(needs), True
        self._ample_until, self._spare_tasks = -math.inf, -1

    def count(self, rolls: Container[int], busy: Container[int], tasks: int, now: float) -> None:
        """`busy` are the panels that have open rounds. Workers have been given so many `tasks` in all."""
        new = self._take_needs() if self._has_new_needs else []
        is_turn = now >= self._due
        gained, spent = self._changes(tasks, self._wide if is_turn else self.supplies)
        if is_turn:
            turns = self._wide_turns(busy, gained, now)
            due = [need for need in self._needs if need in turns or not self._may_stand(need)]
        else:
            changed = [need for need in dict.fromkeys([*gained, *spent]) if need not in self._wide]
            due = new + (changed if _cost(changed) <= FEW_NEEDS else [])
        if due or gained or spent:
            self._renew(due, gained, spent, rolls, now)
        self._looked_at = now
        if is_turn:
            self._rest(due, bool(rolls), now)

    def _may_stand(self, need: Need) -> bool:
        return need in self._unmet or need in self._wide

    def _take_needs(self) -> list[Need]:
        """Forgets those that are no longer wanted, and returns the new ones."""
        needs, self._has_new_needs, self._masks = self._needs, False, None
        self.supplies = {need: parts for need, parts in self.supplies.items() if need in needs}
        self._wide = {need: at for need, at in self._wide.items() if need in needs}
        self._outdated = {need: at for need, at in self._outdated.items() if need in needs}
        self._unmet.intersection_update(needs)
        self._spent.intersection_update(needs)
        return [need for need in needs if need not in self.supplies]

    def _changes(self, tasks: int, needs: Collection[Need]) -> tuple[list[Need], list[Need]]:
        """Of these, the ones that have just become outdated, and spent."""
        roster, gained, top = self._roster, self._gained(is_count=True), self._roster.top
        joined, roster.joined = roster.joined, set()
        if joined:
            self._unmet.difference_update(_met_by(joined, self._unmet))
            self._masks = None
        kinds = {roster.kinds[connection] for connection in gained} if needs else set()
        whole = (need for need in needs if need not in self._outdated and need not in self._unmet)
        outdated, spent = _met_by(kinds, whole) if kinds else [], []
        if tasks != self._tasks:
            if needs:
                dealt = self._needs_of(true_at(roster.given[:top] != self._given[:top]))
                spent = [need for need in dealt if need in needs and need not in self._spent]
            self._given[:top], self._tasks = roster.given[:top], tasks
        return outdated, spent

    def _needs_of(self, connections: Column) -> list[Need]:
        """Those that any of these workers meets."""
        roster = self._roster
        if self._masks is None:
            met = [need for need in self.supplies if need not in self._unmet]
            self._masks = (
                met,
                np.array([matching(roster, need) for need in met], bool).reshape(-1, roster.top),
            )
        needs, masks = self._masks
        _, firsts = np.unique(roster.pool[connections], return_index=True)
        return [needs[place] for place in np.flatnonzero(masks[:, connections[firsts]].any(axis=1))]

    def _wide_turns(self, busy: Container[int], gained: Container[Need], now: float) -> set[Need]:
        def urgency(need: Need) -> float:
            reasons = (id_of(need) in busy) + (need in self._outdated or need in gained)
            return (now - self._wide[need]) * math.pow(URGENT_TIMES, reasons)

        turns, self._wide_due = set(), max(self._wide_due, now - WIDE_BURST_S)
        met = (need for need in self._wide if need not in self._unmet)
        for need in sorted(met, key=urgency, reverse=True) if now >= self._wide_due else ():
            turns.add(need)
            self._wide_due += _rest_s(self.supplies[need])
            if self._wide_due > now:
                break
        return turns

    def _renew(
        self, due: list[Need], gained: list[Need], spent: list[Need], rolls: Container[int], now: float
    ) -> None:
        counts = supply.count_supply(self._roster, self._leases, due, now, rolls)
        kept = {need: parts for need, parts in self.supplies.items() if need not in counts}
        for changed, flag in (gained, "is_outdated"), (spent, "is_spent"):
            for need in filter(kept.__contains__, changed):
                kept[need] = {part: _marked(each, flag) for part, each in kept[need].items()}
        self._outdated |= dict.fromkeys(gained, self._looked_at)
        self._spent.update(spent)
        self._spent.difference_update(counts)
        for need, parts in counts.items():
            self._outdated.pop(need, None)
            if is_wide(need):
                self._wide[need] = now
            if need not in self.supplies:
                self._masks = None
            if all(each == _NOBODY for each in parts.values()) and not matching(self._roster, need).any():
                self._unmet.add(need)
                if size_of(need) >= NEED_BYTES:  # its parts would only repeat it
                    counts[need] = {need: _NOBODY}
        self.supplies = kept | counts

    def _rest(self, counted: list[Need], has_rolls: bool, now: float) -> None:
        self._counted_at, self._tasks_at_count = now, self._tasks
        cost = _cost(need for need in counted if not is_wide(need)) + UNMET_SHARE * len(self._unmet)
        self._due = now + RECOUNT_S * (cost - FEW_NEEDS)
        counts = [one for need, parts in self.supplies.items() if need != ANYONE for one in parts.values()]
        has_room = not has_rolls and all(map(_has_room, counts))
        is_ample = has_room and all(one.able >= AMPLE_WORKERS for one in counts)
        self._ample_until = now + AMPLE_REST_S if is_ample else -math.inf
        self._spare_tasks = min((one.able for one in counts if one.able), default=-1) if has_room else -1
        self._roster.forget_needs_but({need for parts in self.supplies.values() for need in parts})

    def _gained(self, is_count: bool) -> list[int]:
        """Able workers, by connection, that have come or may have left the bench since the last look."""
        roster = self._roster
        if self._bench_reviews != roster.benching.reviews:
            self._able[roster.benching.changed_since(self._bench_reviews)] = 0
            self._bench_reviews = roster.benching.reviews
        return _scans.gained(roster.table, roster.top, self._able, is_count)


def _met_by(kinds: Collection[Kind], needs: Iterable[Need]) -> list[Need]:
    def counts_for(kind: Kind, need: Need) -> bool:
        return meets(kind, need) and not (need.panel and set(kind.tags).isdisjoint(need.panel))

    return [need for need in needs if any(counts_for(kind, need) for kind in kinds)]


def _marked(count: Supply, flag: str) -> Supply:
    by_deadline = tuple((limit, _marked(each, flag)) for limit, each in count.by_deadline)
    by_timeout = tuple((limit, _marked(each, flag)) for limit, each in count.by_timeout)
    return replace(count, by_deadline=by_deadline, by_timeout=by_timeout, **{flag: True})


def _has_room(count: Supply) -> bool:
    return count.able == count.free and count.room[-1] >= AMPLE_SLOTS * count.able and not count.is_spent


def _cost(needs: Iterable[Need]) -> int:
    return sum((1 + len(need.panel)) * (1 + size_of(need) // NEED_BYTES) for need in needs)


def _rest_s(counts: dict[Need, Supply]) -> float:
    claimed = [claim.need for each in counts.values() for claim, _ in each.claims]
    bulk = sum(size_of(need) // NEED_BYTES for need in (*counts, *claimed))
    return RECOUNT_S * (len(counts) + len(claimed) / CLAIMS_PER_NEED + bulk)
