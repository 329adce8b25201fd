"""Follows the replicas' reports over time, and decides when work should move. Time is handed in."""

import math
from collections.abc import Mapping
from dataclasses import dataclass

from tallyhouse.catalog import leaders
from tallyhouse.catalog.leaders import Led, Move
from tallyhouse.catalog.slowness import Slowness
from tallyhouse.limits import ROUND_SEATS
from tallyhouse.model.view import CATALOG, View
from tallyhouse.wire.calls import ReplicaStatus

Survey = dict[tuple[int, str], ReplicaStatus]  # by group and node

LIGHT = 10_000.0  # seats a second. Any machine carries a shard with fewer, so all such shards count alike.
HALF_LIFE_S = 3.0  # of a measured load
SURE_S = 2.0  # for which load must call for a hand-over before it is made
STAY_S = 10.0  # between two hand-overs of one shard
MISSED_S = 1.5  # without a report, for which a replica is still taken to be well
STEADY_S = 5.0  # for which a replica must have been well before it is given the lead,
LONGEST_STEADY_S = 320.0  # doubling up to this while it keeps failing to hold it
TENURE_S = 60.0  # for this long
SLOW_DISK_TIMES = 3  # a disk is slow if its syncs take so many times the leader's,
SLOW_DISK_S = 0.02  # plus this
IDLE = 1.0  # seats a second. A shard with fewer writes nothing, so its replicas' sync times are stale.


@dataclass
class _Shard:
    load: float = 0.0  # seats a second, counting ROUND_SEATS more for each round
    leader: str | None = None
    term: int = 0
    seats: float = 0.0  # by its leader's count,
    counted_at: float = -math.inf  # then
    heir: str | None = None  # that it was last told to pass to,
    passed_at: float = -math.inf  # and when


@dataclass
class _Replica:
    heard_at: float = -math.inf
    well_since: float = math.inf
    steady_s: float = STEADY_S
    sync_s: float = 0.0


class Balancer:
    def __init__(self) -> None:
        self._shards: dict[int, _Shard] = {}
        self._replicas: dict[tuple[int, str], _Replica] = {}
        self._slowness = Slowness()
        self._starved: set[str] = set()  # nodes. What starved one shard's leader would starve another's.
        self._wanted_since = math.inf

    @property
    def loads(self) -> dict[int, float]:
        return {group: shard.load for group, shard in self._shards.items()}

    def observe(self, view: View, replicas: Survey, now: float) -> None:
        self._replicas = {
            (group, node): self._replicas.get((group, node)) or _Replica()
            for group, nodes in enumerate(view.groups)
            for node in nodes
        }
        self._starved = {node for (_, node), status in replicas.items() if status.led_badly}
        for key, replica in self._replicas.items():
            if status := replicas.get(key):
                is_well, replica.heard_at = is_ready(status) and not status.alarm, now
                replica.well_since = min(replica.well_since, now) if is_well else math.inf
                replica.sync_s = status.member.sync_s
            elif now - replica.heard_at > MISSED_S:
                replica.well_since = math.inf
        for group, leader in enumerate(leaders_of(view, replicas)):
            if group != CATALOG:
                shard = self._shards.setdefault(group, _Shard())
                if leader:
                    _measure(shard, leader, replicas[group, leader], now)
                else:
                    shard.leader = None
                self._mind_heir(group, shard, now)

    def slowness(self, view: View, chores_s: Mapping[str, float], now: float) -> dict[str, float]:
        """Under a light load no node is slow enough to matter, and an idle machine's times mislead."""
        if all(load < LIGHT for load in self.loads.values()):
            chores_s = dict.fromkeys(chores_s, 1.0)
        verdicts = self._slowness.judge(view.slowness, chores_s, now)
        return {node: verdict for node, verdict in verdicts.items() if node in view.nodes}

    def moves(self, view: View, now: float) -> list[Move]:
        """The hand-overs to make now, in order."""
        shards = {
            group: Led(max(LIGHT, shard.load), shard.leader, self._heirs(view, group, now))
            for group, shard in self._shards.items()
            if shard.leader
        }
        moves = leaders.plan(shards, view.slowness)
        self._wanted_since = min(self._wanted_since, now) if moves else math.inf
        if now - self._wanted_since < SURE_S:
            return []
        for group, heir in moves:
            self._shards[group].heir, self._shards[group].passed_at = heir, now
        return moves

    def _heirs(self, view: View, group: int, now: float) -> list[str]:
        shard = self._shards[group]
        if now - shard.passed_at < STAY_S:
            return []
        replicas = {node: self._replicas[group, node] for node in view.groups[group]}
        steady = (node for node, each in replicas.items() if now - each.well_since >= each.steady_s)
        steady = (node for node in steady if node not in self._starved)
        most_s = math.inf
        if shard.load >= IDLE and (leader := replicas.get(shard.leader or "")):
            most_s = SLOW_DISK_TIMES * leader.sync_s + SLOW_DISK_S
        return [node for node in steady if not view.nodes[node].leaving and replicas[node].sync_s <= most_s]

    def _mind_heir(self, group: int, shard: _Shard, now: float) -> None:
        """An overloaded node follows well and leads badly, so only its record as a leader can tell."""
        replica = self._replicas.get((group, shard.heir or ""))
        if replica is None or shard.leader is None or now - shard.passed_at < SURE_S:
            return
        if shard.leader != shard.heir:
            replica.well_since, replica.steady_s = now, min(2 * replica.steady_s, LONGEST_STEADY_S)
            shard.heir = None
        elif now - shard.passed_at >= TENURE_S:
            replica.steady_s, shard.heir = STEADY_S, None


def leaders_of(view: View, replicas: Survey) -> list[str | None]:
    """By group. Of two that claim to lead, the older has not heard of the election yet."""
    claims = sorted((s.member.term, *key) for key, s in replicas.items() if s.member.role == "leader")
    found = {group: node for _, group, node in claims}
    return [found.get(group) for group in range(len(view.groups))]


def is_ready(status: ReplicaStatus) -> bool:
    return status.whole and status.member.voting and not status.member.waiting


def _measure(shard: _Shard, leader: str, status: ReplicaStatus, now: float) -> None:
    """A leader's counts go on from term to term, but not from one process to the next."""
    counts = status.counters
    rounds = sum(count for name, count in counts.items() if name.startswith("seals_"))
    seats = counts.get("results_fresh", 0) + counts.get("results_late", 0) + ROUND_SEATS * rounds
    if (leader, status.member.term) == (shard.leader, shard.term) and now > shard.counted_at:
        elapsed_s = now - shard.counted_at
        kept = 0.5 ** (elapsed_s / HALF_LIFE_S)
        shard.load = kept * shard.load + (1 - kept) * (seats - shard.seats) / elapsed_s
    shard.leader, shard.term, shard.seats, shard.counted_at = leader, status.member.term, seats, now
