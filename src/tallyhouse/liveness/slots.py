"""Adds up the figures in the gateways' censuses: pools, slots, zones and relays."""

from collections import Counter
from collections.abc import Collection, Iterable, Iterator

from tallyhouse.liveness.listing import KindRoll, Listing
from tallyhouse.liveness.rolls import Groups
from tallyhouse.wire.api import CountLive, Live, WorkerGroup
from tallyhouse.wire.census import BENCHED, LAGGING_RELAYS, LiveWorkers

_Key = tuple[frozenset[str], frozenset[str]]  # handlers and tags


def count_matching(query: CountLive, groups: Groups) -> int:
    def fits(kind: KindRoll) -> bool:
        return set(query.tags) <= set(kind.tags) and any(
            query.handler in (None, name) and query.version in (None, version)
            for name, version in kind.handlers
        )

    return sum(size for kind, size in _kinds(groups) if fits(kind))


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
    live: Live, censuses: Collection[LiveWorkers], groups: Groups, query: CountLive
) -> None:
    """A worker that has just moved is in two censuses, so sums are scaled to the workers that count."""
    if query.group_by is not None:
        live.groups = _worker_groups(censuses, groups, frozenset(query.group_by))
    if query.detail:
        listed = sum(workers for census in censuses for _, _, workers in census.pools)
        share = min(1.0, sum(size for _, size in groups) / max(1, listed))
        live.relayed = round(share * sum(census.relayed for census in censuses))
        live.relays = round(share * sum(census.relays for census in censuses))
        lagging = {name for census in censuses for name in census.lagging_relays}
        live.lagging_relays = sorted(lagging)[:LAGGING_RELAYS]


def _kinds(groups: Groups) -> Iterator[tuple[KindRoll, int]]:
    """A worker that two gateways name has the same kind at both."""
    for rolls, size in groups:
        if kind := next((roll for roll in rolls if isinstance(roll, KindRoll)), None):
            yield kind, size


def _worker_groups(
    censuses: Iterable[LiveWorkers], groups: Groups, asked_tags: frozenset[str]
) -> list[WorkerGroup]:
    """Other tags are ignored, so the reply stays small even if each worker has a tag of its own."""

    def key_of(handlers: Iterable[tuple[str, str | None]], tags: Iterable[str]) -> _Key:
        return frozenset(name for name, _ in handlers), asked_tags.intersection(tags)

    counted: Counter[_Key] = Counter()
    for kind, size in _kinds(groups):
        counted[key_of(kind.handlers, kind.tags)] += size
    listed = {key: WorkerGroup(*key) for key in counted}
    for census in censuses:
        for (handlers, tags, workers), (slots, free) in zip(census.pools, census.slots, strict=False):
            if group := listed.get(key_of(handlers, tags)):
                group.workers += workers
                group.slots += slots
                group.free += free
    return [_scaled(group, counted[key]) for key, group in listed.items()]


def _scaled(group: WorkerGroup, workers: int) -> WorkerGroup:
    share = workers / max(1, group.workers)
    slots, free = round(share * group.slots), round(share * group.free)
    return WorkerGroup(group.handlers, group.tags, workers, slots, free)
