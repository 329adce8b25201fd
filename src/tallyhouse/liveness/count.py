"""The live count: the union of the sets of workers that the gateways hear. Time is handed in."""

from collections import Counter
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from tallyhouse.wire.api import CountLive, Live
from tallyhouse.wire.mesh import BENCHED, CENSUS_S, Census

MAX_AGE_S = 0.75  # of a census; with 1 s to detect a silence, this leaves 0.25 s of the promised two
CONTACT_S = 0.7  # this long without a majority, the count is unknown
STALL_S = 0.35  # a longer gap between ticks means that what is read next may have waited in a socket
SETTLE_S = 0.5  # for gateways to redial and be heard, after a start, a stall or a cut
DRIFT = 0.05  # how much faster than a gateway's this clock may run

Gateway = tuple[str, int]  # its node and index


class Count(Struct, array_like=True):
    """One replica's answer. A front that is told of a missing node asks other replicas too."""

    live: Live
    gateways: int = 0  # that it hears
    whole: bool = False  # it hears every gateway of every node


class _Heard(NamedTuple):
    census: Census
    judged: float


class _Merged(NamedTuple):
    censuses: dict[Gateway, Census]
    distinct: int
    doubles: int  # workers that moved, and that their old gateway still lists
    judged: float  # the oldest
    at: float


class LiveCount:
    """A census is dropped only by age. A dead gateway's workers are alive, and most are back by then."""

    def __init__(self, now: float) -> None:
        self._heard: dict[Gateway, _Heard] = {}
        self._sent: dict[Gateway, tuple[float, float]] = {}  # its last census, by its clock and by ours
        self._merged: _Merged | None = None
        self._ticked = now
        self._trusted_from = now + SETTLE_S
        self._lost_at = -np.inf  # when a census last expired

    def connected(self, gateway: Gateway) -> None:
        """It may have rebooted, and so have another clock."""
        self._sent.pop(gateway, None)

    def hear(self, gateway: Gateway, census: Census, now: float) -> None:
        """A partition's end lets through censuses that are seconds old, so their own stamps date them."""
        stamp, sent = self._sent.get(gateway, (census.stamp, now))
        sent = min(now, sent + (census.stamp - stamp) * (1 + DRIFT))
        self._sent[gateway] = census.stamp, sent
        self._heard[gateway] = _Heard(census, sent - census.age)

    def tick(self, now: float, contact_age: float) -> None:
        """Call more often than STALL_S, and before each read, with the time since a majority was heard."""
        for gateway in [key for key, heard in self._heard.items() if now - heard.judged > MAX_AGE_S]:
            del self._heard[gateway]
            self._lost_at = now
        if now - self._ticked > STALL_S or contact_age > CONTACT_S:
            self._trusted_from = now + SETTLE_S
        elif contact_age > CENSUS_S and now - contact_age < self._lost_at:
            # The silent gateway may be well, and this replica the one that is cut off.
            self._trusted_from = max(self._trusted_from, now + CENSUS_S / 4)
        self._ticked = now

    def read(self, query: CountLive, nodes: set[str], now: float) -> Count:
        if now < self._trusted_from:
            return Count(Live(count=None, age=0.0))
        merged = self._merge(now)
        censuses = merged.censuses
        live = Live(count=merged.distinct, age=now - merged.judged)
        if query.handler is not None or query.version is not None or query.tags:
            # Pools come as numbers, so take the most that is sure to hold no worker twice.
            counts = [_matching(census, query) for census in censuses.values()]
            live.count = max(sum(counts) - merged.doubles, *counts, 0)
        if query.detail:
            _add_detail(live, censuses)
        heard = Counter(node for node, _ in censuses)
        whole = {node for (node, _), census in censuses.items() if heard[node] >= census.siblings}
        return Count(live, len(censuses), nodes <= whole)

    def by_node(self, now: float) -> dict[str, int]:
        """Workers on each node that is heard. Empty while the count is unknown."""
        if now < self._trusted_from:
            return {}
        return _by_node({gateway: heard.census for gateway, heard in self._heard.items()})

    def _merge(self, now: float) -> _Merged:
        last = self._merged
        if last and now - last.at < CENSUS_S and now - last.judged <= MAX_AGE_S:
            return last
        censuses = {gateway: heard.census for gateway, heard in self._heard.items()}
        ids = np.frombuffer(bytearray().join(census.workers for census in censuses.values()), "<u8")
        ids.sort()
        doubles = int(np.count_nonzero(ids[1:] == ids[:-1]))
        judged = min((heard.judged for heard in self._heard.values()), default=now)
        self._merged = _Merged(censuses, len(ids) - doubles, doubles, judged, now)
        return self._merged


def _matching(census: Census, query: CountLive) -> int:
    def fits(handlers: list[tuple[str, str | None]]) -> bool:
        return any(
            query.handler in (None, name) and query.version in (None, version) for name, version in handlers
        )

    return sum(
        count for handlers, tags, count in census.pools if fits(handlers) and set(query.tags) <= set(tags)
    )


def _by_node(censuses: dict[Gateway, Census]) -> dict[str, int]:
    nodes: Counter[str] = Counter()
    for (node, _), census in censuses.items():
        nodes[node] += len(census.workers) // 8
    return dict(nodes)


def _add_detail(live: Live, censuses: dict[Gateway, Census]) -> None:
    live.nodes = _by_node(censuses)
    for census in censuses.values():
        for zone, (heard, suspect) in census.zones.items():
            before = live.zones.get(zone, (0, 0))
            live.zones[zone] = before[0] + heard, before[1] + suspect
        for name, total in census.counters.items():
            live.counters[name] = live.counters.get(name, 0) + total
        live.benched += census.benched[: BENCHED - len(live.benched)]
