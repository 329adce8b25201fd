"""Adds up the figures in the gateways' censuses: pools, slots, zones and relays."""

from collections import Counter
from collections.abc import Collection, Iterable, Iterator

from tallyhouse.liveness.listing import KindRoll, Listing
from tallyhouse.liveness.rolls import Groups
from tallyhouse.model.teams import Viewer, sees_worker
from tallyhouse.wire.api import CountLive, Live, WorkerGroup
from tallyhouse.wire.census import BENCHED, LAGGING_RELAYS, LiveWorkers, TeamCensus

_Key = tuple[frozenset[str], frozenset[str]]  # handlers and tags


def count_matching(query: CountLive, groups: Groups) -> int:
    def fits(kind: KindRoll) -> bool:
        return set(query.tags) <= set(kind.tags) and any(
            query.handler in (None, name) and query.version in (None, version)
            for name, version in kind.handlers
        )

    return sum(size for kind, size in _kinds(groups, query.viewer) if fits(kind))


def count_unseen(viewer: Viewer, groups: Groups) -> int:
    return sum(size for kind, size in _kinds(groups, None) if not sees_worker(viewer, kind.team))


def add_detail(live: Live, listings: Collection[Listing], viewer: Viewer) -> None:
    """Gateways' counters and relays are not kept by team, so they are only for one who sees every worker."""
    sees_all = _sees_all(viewer, (listing.census for listing in listings))
    live.hides_relays = not sees_all
    for listing in listings:
        census, (node, _) = listing.census, listing.gateway
        unseen = [part for team, part in census.teams.items() if not sees_worker(viewer, team)]
        unseen_workers = sum(workers for part in unseen for _, _, workers in part.pools)
        live.nodes[node] = live.nodes.get(node, 0) + max(0, listing.size - unseen_workers)
        for part in _parts(census, viewer):
            for zone, (heard, suspect) in part.zones.items():
                before = live.zones.get(zone, (0, 0))
                live.zones[zone] = before[0] + heard, before[1] + suspect
            live.benched += part.benched[: BENCHED - len(live.benched)]
        for name, total in census.counters.items() if sees_all else ():
            live.counters[name] = live.counters.get(name, 0) + total
        if census.is_over_budget and node not in live.over_budget:
            live.over_budget.append(node)


def add_slots_and_relays(
    live: Live, censuses: Collection[LiveWorkers], groups: Groups, query: CountLive
) -> None:
    """A worker that has just moved is in two censuses, so sums are scaled to the workers that count."""
    if query.group_by is not None:
        live.groups = _worker_groups(censuses, groups, frozenset(query.group_by), query.viewer)
    if query.detail and _sees_all(query.viewer, censuses):
        parts = (part for census in censuses for part in census.teams.values())
        listed = sum(workers for part in parts for _, _, workers in part.pools)
        share = min(1.0, sum(size for _, size in groups) / max(1, listed))
        live.relayed = round(share * sum(census.relayed for census in censuses))
        live.relays = round(share * sum(census.relays for census in censuses))
        lagging = {name for census in censuses for name in census.lagging_relays}
        live.lagging_relays = sorted(lagging)[:LAGGING_RELAYS]


def _sees_all(viewer: Viewer, censuses: Iterable[LiveWorkers]) -> bool:
    return all(sees_worker(viewer, team) for census in censuses for team in census.teams)


def _parts(census: LiveWorkers, viewer: Viewer) -> list[TeamCensus]:
    return [part for team, part in census.teams.items() if sees_worker(viewer, team)]


def _kinds(groups: Groups, viewer: Viewer) -> Iterator[tuple[KindRoll, int]]:
    """A worker that two gateways name has the same kind at both."""
    for rolls, size in groups:
        kind = next((roll for roll in rolls if isinstance(roll, KindRoll)), None)
        if kind and sees_worker(viewer, kind.team):
            yield kind, size


def _worker_groups(
    censuses: Iterable[LiveWorkers], groups: Groups, asked_tags: frozenset[str], viewer: Viewer
) -> list[WorkerGroup]:
    """Other tags are ignored, so the reply stays small even if each worker has a tag of its own."""

    def key_of(handlers: Iterable[tuple[str, str | None]], tags: Iterable[str]) -> _Key:
        return frozenset(name for name, _ in handlers), asked_tags.intersection(tags)

    counted: Counter[_Key] = Counter()
    for kind, size in _kinds(groups, viewer):
        counted[key_of(kind.handlers, kind.tags)] += size
    listed = {key: WorkerGroup(*key) for key in counted}
    for part in (part for census in censuses for part in _parts(census, viewer)):
        for (handlers, tags, workers), (slots, free) in zip(part.pools, part.slots, strict=False):
            if group := listed.get(key_of(handlers, tags)):
                group.workers += workers
                group.slots += slots
                group.free += free
    return [_scaled(group, counted[key]) for key, group in listed.items()]


def _scaled(group: WorkerGroup, workers: int) -> WorkerGroup:
    share = workers / max(1, group.workers)
    slots, free = round(share * group.slots), round(share * group.free)
    return WorkerGroup(group.handlers, group.tags, workers, slots, free)
