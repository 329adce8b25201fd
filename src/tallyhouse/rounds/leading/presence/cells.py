"""How shards that all wait for the same workers divide the gateways among them, in a large cluster.

If each watched every gateway, they would all start rounds for the same free slot, and messages would grow
with the square of the cluster. So each takes a **cell**: an arc of the circle of those workers, as long as
its share of the waiting jobs' weights. It claims, counts and deals slots only there.

Nobody hands the arcs out. Each claim names its shard, and bystanders' reports carry the claims, so every
leader works out the same division. While two differ on it, they share a gateway as rivals, or leave one
idle. An idle gateway is in every cell, so no input waits for long beside free slots.
"""

import math
from dataclasses import dataclass, field

from msgspec.structs import replace

from tallyhouse.model.job import JobSpec, Need
from tallyhouse.rounds.leading.presence.gateways import Session
from tallyhouse.rounds.leading.presence.sessions import Sessions
from tallyhouse.rounds.leading.seating.homes import is_behind_relays
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.rounds.replicated.jobs import Jobs
from tallyhouse.wire.mesh import LONGEST_POLL_S, Claim, Claimant, Supply
from tallyhouse.wire.needs import page_of

DIVIDE_S = 0.1  # between two divisions
KEPT_S = 2 * LONGEST_POLL_S  # after a shard's last claim, so that one that is changing gateways is not missed
LEAST_WORKERS = 32  # in a cell,
LEAST_NODES = 3  # and its nodes, unless they are behind relays: see seating/homes.py
SLIVER = 0.25  # of a gateway or an arc, whichever is less. A smaller overlap is left to the neighbour.
IDLE_SHARE = 0.9  # of its workers with a free slot, if a gateway is claimed. If not, a tenth will do.
REWEIGH = 1.3  # times, that a line's weight must change by before the arcs do


@dataclass(slots=True)
class _Cell:
    own: Claimant
    gateways: list[Session] = field(default_factory=list)  # none if it has no peer, and so has them all
    peers: dict[int, tuple[Claimant, float]] = field(default_factory=dict)  # by shard, with when last seen
    divided_at: float = -math.inf


class Cells:
    def __init__(self, sessions: Sessions, jobs: Jobs, surroundings: Surroundings) -> None:
        self._sessions, self._jobs, self._surroundings = sessions, jobs, surroundings
        self._cells: dict[tuple[Need, int], _Cell] = {}  # by untimed need and priority

    @property
    def are_allowed(self) -> bool:
        return self._sessions.bystanders.are_allowed

    def of(self, spec: JobSpec, need: Need) -> list[Session]:
        """The gateways that such a round keeps to. None if it may use all."""
        cell = self._cells.get((need.untimed, spec.priority)) if self._cells else None
        if not cell or spec.every or spec.panel or self._sessions.judged_at > cell.divided_at + KEPT_S:
            return []
        gateways = [each for each in cell.gateways if not each.lost]
        return gateways if sum(each.offers(need).able for each in gateways) >= _least_workers(spec) else []

    def follow(self, claims: list[Claim], clock: float) -> bool:
        """Recalls the gateways whose slots these claims wait for. Returns whether any cell has changed."""
        bystanders, has_changed = self._sessions.bystanders, False
        if not bystanders.are_allowed:
            has_changed, self._cells = bool(self._cells), {}
            return has_changed
        self._cells = {key: cell for key, cell in self._cells.items() if clock <= cell.divided_at + KEPT_S}
        for claim in claims:
            own = Claimant(self._surroundings.node, self._surroundings.place[0], claim.weight)
            cell = self._cells.setdefault((claim.need.untimed, claim.priority), _Cell(own))
            if clock >= cell.divided_at + DIVIDE_S:
                if not 1 / REWEIGH < own.weight / cell.own.weight < REWEIGH:
                    cell.own = own
                before, cell.gateways, cell.divided_at = (
                    cell.gateways,
                    self._divide(cell, claim, clock),
                    clock,
                )
                has_changed |= cell.gateways != before
                for session in cell.gateways:
                    session.has_stake_until = max(session.has_stake_until, clock + KEPT_S)
                    session.recall()
            if not cell.gateways:
                bystanders.recall(clock)
        return has_changed

    def tell(self, claims: list[Claim]) -> None:
        """Each goes to its cell's gateways, in place of the last. The strongest do, if they are too large."""
        claims = sorted(claims, key=lambda claim: -claim.priority)
        cells = [self._cells.get((claim.need.untimed, claim.priority)) for claim in claims]
        placed = [
            (replace(claim, by=cell.own), cell.gateways) if cell else (claim, [])
            for claim, cell in zip(claims, cells, strict=True)
        ]
        for session in self._sessions:
            theirs = page_of(claim for claim, gateways in placed if not gateways or session in gateways)
            if theirs or session.has_claims:
                session.next_update.claims, session.has_claims = theirs, bool(theirs)

    def _divide(self, cell: _Cell, claim: Claim, clock: float) -> list[Session]:
        need, peers = claim.need, cell.peers
        circle = {each: supply for each in self._sessions if (supply := each.offers(need)).able}
        for other, _ in (each for supply in circle.values() for each in supply.claims):
            if other.by and other.priority == claim.priority and other.need.untimed == need.untimed:
                peers[other.by.shard] = other.by, clock
        peers[cell.own.shard] = cell.own, clock
        cell.peers = {shard: peer for shard, peer in peers.items() if clock <= peer[1] + KEPT_S}
        job = self._jobs.get(claim.job)
        if len(cell.peers) == 1 or job is None or job.spec.panel:
            return []
        is_relayed = is_behind_relays(list(circle))
        order = sorted(circle, key=lambda each: each.name[1]) if is_relayed else list(circle)
        workers = [circle[each].able for each in order]
        first, count = arc(workers, sorted(peer for peer, _ in cell.peers.values()), cell.own)
        order, workers = order[first:] + order[:first], workers[first:] + workers[:first]
        while count < len(order) and not _is_enough(order[:count], sum(workers[:count]), job.spec):
            count += 1
        idle = [each for each in order[count:] if _is_idle(circle[each])]
        return order[:count] + idle


def arc(workers: list[int], claimants: list[Claimant], own: Claimant) -> tuple[int, int]:
    """Where its gateways begin, of those that have so many workers each, and how many they are."""
    each = sum(workers) / sum(claimant.weight for claimant in claimants)
    start = each * sum(claimant.weight for claimant in claimants[: claimants.index(own)])
    end, at, within = start + each * own.weight, 0, []
    for place, size in enumerate(workers):
        if min(end, at + size) - max(start, at) >= SLIVER * min(size, end - start):
            within.append(place)
        at += size
    return (within[0], len(within)) if within else (0, 0)


def _is_idle(supply: Supply) -> bool:
    is_claimed = any(claim.by for claim, _ in supply.claims)
    return supply.free > supply.able * (IDLE_SHARE if is_claimed else 1 - IDLE_SHARE)


def _least_workers(spec: JobSpec) -> int:
    """So that each attempt at each seat can have another."""
    return max(LEAST_WORKERS, spec.fanout * (spec.attempts + 1))


def _is_enough(gateways: list[Session], workers: int, spec: JobSpec) -> bool:
    is_safe = is_behind_relays(gateways) or len({each.name[1] for each in gateways}) >= LEAST_NODES
    return is_safe and workers >= _least_workers(spec)
