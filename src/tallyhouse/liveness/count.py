"""The live count: the union of the sets of workers that the gateways hear. Time is handed in.

A gateway that is dead or on a silent node is left out once its census is old, since its workers are on their
way to others. One that is only **behind** keeps its workers, so while it holds any that no other gateway
counts, the count is unknown. The same goes for a relay that is behind, whose gateway lists its workers as
**unjudged**. A count that falls while most gateways are starved of CPU is unknown too, since workers that
move between those are counted by neither for a while. So is one that lacks workers which were sent away,
while any gateway is slow.
"""

import math
from collections import Counter, deque
from collections.abc import Collection, Iterable
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from tallyhouse.liveness.detector import CAP_S, PROMPT_S
from tallyhouse.liveness.slots import add_slots_and_relays
from tallyhouse.timers import GATEWAY_SILENT_S, RECONNECT_S
from tallyhouse.wire.api import CountLive, Live
from tallyhouse.wire.columns import Column, among
from tallyhouse.wire.mesh import BENCHED, CENSUS_S, LiveWorkers

UNHEARD_S = 1.75  # no worker is counted longer after its last frame, which leaves 0.25 s of the promised two
FRESH_S = UNHEARD_S - CAP_S  # the age up to which all of a census counts,
KEPT_S = UNHEARD_S - PROMPT_S  # and its prompt workers do
CONTACT_S = 0.7  # this long without a majority, the count is unknown
STALL_S = 0.35  # a longer gap between ticks means that what is read next may have waited in a socket
SETTLE_S = 0.5  # for gateways to redial and be heard, after a start, a stall or a cut
DESERTED_S = GATEWAY_SILENT_S + RECONNECT_S  # a gateway that has been silent this long has no workers left
SLOW_S = 0.5  # a gateway whose census is this old may have taken workers that nobody counts any longer
MISSING_SHARE = 0.01  # of the count; an old census may list so many that have died since
PEAK_S = 10.0  # for which a fall in the count is put down to starvation, while most gateways are starved
DRIFT = 0.05  # how much faster than a gateway's this clock may run

Gateway = tuple[str, int]  # its node and index


class Count(Struct, array_like=True):
    """One replica's answer. A front that is told of a missing node asks other replicas too."""

    live: Live
    counted: set[Gateway] = set()  # whose workers are in it
    heard: set[Gateway] = set()  # those with workers that a count must include: fresh, or behind
    whole: bool = False  # it has a fresh census from every gateway of every node


def best(counts: list[Count]) -> Count | None:
    """Replicas can only miss workers, so the highest is right, unless it lacks a gateway that one hears."""
    heard = {gateway for count in counts for gateway in count.heard}
    full = [count for count in counts if count.live.count is not None and heard <= count.counted]
    return max(full, key=lambda count: count.live.count or 0, default=None)


class _Heard(NamedTuple):
    census: LiveWorkers
    judged: float


class _Latest(NamedTuple):
    workers: bytes
    arrived: float
    deserted_until: float = -math.inf  # after a long stall it lists workers that it knows from old frames


class _Held(NamedTuple):
    """What a gateway listed while it was behind. Those that leave it take a moment to show elsewhere."""

    workers: Column
    until: float


class _Merged(NamedTuple):
    censuses: dict[Gateway, LiveWorkers]
    fresh: dict[Gateway, LiveWorkers]
    ids: Column  # sorted
    distinct: int
    surplus: int  # listed workers that moved and so are listed twice, or that no longer count
    judged: float  # the oldest
    until: float


class LiveCount:
    """A census is dropped only by age. A dead or stalled gateway's workers live, and are soon heard."""

    def __init__(self, now: float) -> None:
        self._heard: dict[Gateway, _Heard] = {}
        self._sent: dict[Gateway, tuple[float, float]] = {}  # its last census, by its clock and by ours
        self._latest: dict[Gateway, _Latest] = {}  # from each whose link is open
        self._held: dict[Gateway, _Held] = {}
        self._listed: deque[tuple[float, int]] = deque()  # times, and how many workers the censuses listed
        self._starved_at = -math.inf
        self._merged: _Merged | None = None
        self._ticked = now
        self._trusted_from = now + SETTLE_S

    def connected(self, gateway: Gateway) -> None:
        """It may have rebooted, and so have another clock."""
        self._sent.pop(gateway, None)

    def disconnected(self, gateway: Gateway) -> None:
        self._latest.pop(gateway, None)
        self._held.pop(gateway, None)

    def hear(self, gateway: Gateway, census: LiveWorkers, now: float) -> None:
        """A partition's end lets through censuses that are seconds old, so their own stamps date them."""
        stamp, sent = self._sent.get(gateway, (census.stamp, now))
        sent = min(now, sent + (census.stamp - stamp) * (1 + DRIFT))
        self._sent[gateway] = census.stamp, sent
        if gateway not in self._heard or census.unjudged != self._heard[gateway].census.unjudged:
            self._merged = None
        self._heard[gateway] = _Heard(census, sent - census.age)
        before = self._latest.get(gateway)
        self._latest[gateway] = _Latest(census.workers + census.unjudged, now)
        if census.stamp - stamp >= DESERTED_S:
            self._latest[gateway] = _Latest(b"", now, deserted_until=now + SETTLE_S)
        elif before and census.age > FRESH_S and now < before.deserted_until:
            self._latest[gateway] = before._replace(arrived=now)
        elif before and census.age > FRESH_S:
            held = self._held[gateway].workers.tobytes() if gateway in self._held else b""
            workers = np.unique(np.frombuffer(held + before.workers, "<u8"))
            self._held[gateway] = _Held(workers, now + RECONNECT_S)

    def tick(self, now: float, contact_age: float) -> None:
        """Call more often than STALL_S, and before each read, with the time since a majority was heard."""
        for gateway in [key for key, heard in self._heard.items() if now - heard.judged > KEPT_S]:
            del self._heard[gateway]
        self._held = {gateway: held for gateway, held in self._held.items() if now < held.until}
        self._note_starvation(now)
        if now - self._ticked > STALL_S or contact_age > CONTACT_S:
            self._trusted_from = now + SETTLE_S
        self._ticked = now

    def read(self, query: CountLive, nodes: set[str], running: Collection[str], now: float) -> Count:
        """`running` are the nodes from which any process has just been heard."""
        merged = self._merge(now)
        censuses, fresh = merged.censuses, merged.fresh
        heard = {gateway for gateway, census in fresh.items() if census.workers}
        if now < self._trusted_from:  # it can still bear out another replica's count, or belie it
            return Count(Live(count=None, age=0.0), set(censuses), heard)
        if self._has_fallen(merged.distinct, now):
            return Count(Live(count=None, age=0.0), set(censuses), heard)
        slow = self._may_have_strays(merged, now)  # another replica may hear their nodes, if this does not
        behind = self._behind(merged, running, now) | _unjudged(merged)
        if behind := behind | {gateway for gateway in slow if gateway[0] in running}:
            return Count(Live(count=None, age=0.0), set(censuses), heard | behind)
        live = Live(count=merged.distinct, age=now - merged.judged)
        if query.handler is not None or query.version is not None or query.tags:
            # Pools come as numbers, so take the most that is sure to hold no worker twice.
            counts = {gateway: _matching(census, query) for gateway, census in censuses.items()}
            live.count = max(sum(counts.values()) - merged.surplus, *(counts[g] for g in fresh), 0)
        if query.detail:
            _add_detail(live, fresh)
        add_slots_and_relays(live, censuses.values(), merged.distinct, query)
        siblings = Counter(node for node, _ in fresh)
        whole = {node for (node, _), census in fresh.items() if siblings[node] >= census.siblings}
        return Count(live, set(censuses) - slow, heard - slow, nodes <= whole and not slow)

    def by_node(self, now: float) -> dict[str, list[int]]:
        """Workers on each gateway, for the nodes that workers may be sent to or from.

        A node with a slow or shut gateway is left out. It would look empty, and be sent workers.
        """
        fresh = self._fresh(now)
        slow = {node for node, index in self._latest if (node, index) not in fresh}
        slow |= {node for (node, _), census in fresh.items() if census.is_starved or census.is_shut}
        nodes = {node: counts for node, counts in _by_node(fresh).items() if node not in slow}
        return {} if now < self._trusted_from else nodes

    def _note_starvation(self, now: float) -> None:
        censuses = [heard.census for heard in self._heard.values()]
        if 2 * sum(census.is_starved and census.calm_s < RECONNECT_S for census in censuses) > len(censuses):
            self._starved_at = now
        if not self._listed or now - self._listed[-1][0] >= CENSUS_S:
            self._listed.append((now, _distinct(_sorted_ids(census.workers for census in censuses))))
        while now - self._listed[0][0] > PEAK_S:
            self._listed.popleft()

    def _has_fallen(self, count: int, now: float) -> bool:
        if now - self._starved_at > RECONNECT_S:
            return False
        return count < (1 - MISSING_SHARE) * max(listed for _, listed in self._listed)

    def _behind(self, merged: _Merged, running: Collection[str], now: float) -> set[Gateway]:
        uncounted = {
            gateway: np.frombuffer(latest.workers, "<u8")
            for gateway, latest in self._latest.items()
            if gateway not in merged.fresh and latest.workers
            if gateway[0] in running and now - latest.arrived < DESERTED_S
        }
        for gateway, held in self._held.items():
            uncounted[gateway] = np.union1d(uncounted.get(gateway, held.workers), held.workers)
        missing = sum(len(ids) - int(among(ids, merged.ids).sum()) for ids in uncounted.values())
        return set(uncounted) if missing > MISSING_SHARE * merged.distinct else set()

    def _may_have_strays(self, merged: _Merged, now: float) -> set[Gateway]:
        """The slow gateways, if workers that were sent away are counted nowhere."""
        strayed = _sorted_ids(heard.census.strayed for heard in self._heard.values())
        if len(strayed) - int(among(strayed, merged.ids).sum()) <= MISSING_SHARE * merged.distinct:
            return set()
        prompt = {gateway for gateway, heard in self._heard.items() if now - heard.judged <= SLOW_S}
        return {key for key, latest in self._latest.items() if now - latest.arrived < DESERTED_S} - prompt

    def _fresh(self, now: float) -> dict[Gateway, LiveWorkers]:
        return {key: heard.census for key, heard in self._heard.items() if now - heard.judged <= FRESH_S}

    def _merge(self, now: float) -> _Merged:
        if self._merged and now < self._merged.until:
            return self._merged
        censuses, fresh = {gateway: heard.census for gateway, heard in self._heard.items()}, self._fresh(now)
        lists = (c.workers if key in fresh else c.workers[: 8 * c.prompt] for key, c in censuses.items())
        ids = _sorted_ids(lists)
        distinct = _distinct(ids)
        surplus = sum(map(sum, _by_node(censuses).values())) - distinct
        judged = min((heard.judged for heard in self._heard.values()), default=now)
        ends = (heard.judged + (FRESH_S if key in fresh else KEPT_S) for key, heard in self._heard.items())
        self._merged = _Merged(censuses, fresh, ids, distinct, surplus, judged, min([now + CENSUS_S, *ends]))
        return self._merged


def _sorted_ids(lists: Iterable[bytes]) -> Column:
    ids = np.frombuffer(bytearray().join(lists), "<u8")
    ids.sort()
    return ids


def _distinct(ordered: Column) -> int:
    return len(ordered) - int(np.count_nonzero(ordered[1:] == ordered[:-1]))


def _unjudged(merged: _Merged) -> set[Gateway]:
    """The gateways that cannot judge some worker which no other counts."""
    return {
        gateway
        for gateway, census in merged.fresh.items()
        if census.unjudged and not among(np.frombuffer(census.unjudged, "<u8"), merged.ids).all()
    }


def _matching(census: LiveWorkers, query: CountLive) -> int:
    def fits(handlers: list[tuple[str, str | None]]) -> bool:
        return any(
            query.handler in (None, name) and query.version in (None, version) for name, version in handlers
        )

    return sum(
        count for handlers, tags, count in census.pools if fits(handlers) and set(query.tags) <= set(tags)
    )


def _by_node(censuses: dict[Gateway, LiveWorkers]) -> dict[str, list[int]]:
    nodes: dict[str, list[int]] = {}
    for (node, _), census in censuses.items():
        nodes.setdefault(node, []).append(len(census.workers) // 8)
    return nodes


def _add_detail(live: Live, censuses: dict[Gateway, LiveWorkers]) -> None:
    live.nodes = {node: sum(counts) for node, counts in _by_node(censuses).items()}
    for census in censuses.values():
        for zone, (heard, suspect) in census.zones.items():
            before = live.zones.get(zone, (0, 0))
            live.zones[zone] = before[0] + heard, before[1] + suspect
        for name, total in census.counters.items():
            live.counters[name] = live.counters.get(name, 0) + total
        live.benched += census.benched[: BENCHED - len(live.benched)]
