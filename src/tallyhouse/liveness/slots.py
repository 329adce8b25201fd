"""Adds up the figures in the gateways' censuses: pools, slots, zones and relays."""

from collections.abc import Collection, Iterable

from tallyhouse.liveness.listing import Listing
from tallyhouse.wire.api import CountLive, Live, WorkerGroup
from tallyhouse.wire.census import BENCHED, LAGGING_RELAYS, LiveWorkers


def count_matching(query: CountLive, listings: Collection[Listing], distinct: int, now: float) -> int:
    """Pools come as numbers, so this is the most that is sure to hold no worker twice, and none too old."""
    counts = [_matching(listing.census, query) for listing in listings]
    surplus = max(0, sum(listing.size for listing in listings) - distinct)
    alone = (count for count, listing in zip(counts, listings, strict=True) if listing.is_current(now))
    return max(sum(counts) - surplus, *alone, 0)


def add_detail(live: Live, listings: Iterable[Listing]) -> None:
    for listing in listings:
        census, (node, _) = listing.census, listing.gateway
        live.nodes[node] = live.nodes.get(node, 0) + listing.size
        for zone, (heard, suspect) in census.zones.items():
            before = live.zones.get(zone, (0, 0))
            live.zones[zone] = before[0] + heard, before[1] + suspect
        for name, total in census.counters.items():
            live.counters[name] = live.counters.get(name, 0) + total
        live.benched += census.benched[: BENCHED - len(live.benched)]


def add_slots_and_relays(
    live: Live, censuses: Collection[LiveWorkers], distinct: int, query: CountLive
) -> None:
    """A worker that has just moved is in two censuses, so sums are scaled to the `distinct` workers."""
    listed = sum(workers for census in censuses for _, _, workers in census.pools)
    share = min(1.0, distinct / max(1, listed))
    if query.group_by is not None:
        live.groups = [_scaled(group, share) for group in _groups(censuses, frozenset(query.group_by))]
    if query.detail:
        live.relayed = round(share * sum(census.relayed for census in censuses))
        live.relays = round(share * sum(census.relays for census in censuses))
        lagging = {name for census in censuses for name in census.lagging_relays}
        live.lagging_relays = sorted(lagging)[:LAGGING_RELAYS]


def _matching(census: LiveWorkers, query: CountLive) -> int:
    def fits(handlers: list[tuple[str, str | None]]) -> bool:
        return any(
            query.handler in (None, name) and query.version in (None, version) for name, version in handlers
        )

    return sum(
        count for handlers, tags, count in census.pools if fits(handlers) and set(query.tags) <= set(tags)
    )


def _scaled(group: WorkerGroup, share: float) -> WorkerGroup:
    figures = (round(share * figure) for figure in (group.workers, group.slots, group.free))
    return WorkerGroup(group.handlers, group.tags, *figures)


def _groups(censuses: Iterable[LiveWorkers], asked_tags: frozenset[str]) -> list[WorkerGroup]:
    """Other tags are ignored, so the reply stays small even if each worker has a tag of its own."""
    groups: dict[tuple[frozenset[str], frozenset[str]], WorkerGroup] = {}
    for census in censuses:
        for (handlers, tags, workers), (slots, free) in zip(census.pools, census.slots, strict=False):
            key = frozenset(name for name, _ in handlers), asked_tags.intersection(tags)
            if key not in groups:
                groups[key] = WorkerGroup(*key)
            group = groups[key]
            group.workers += workers
            group.slots += slots
            group.free += free
    return list(groups.values())
