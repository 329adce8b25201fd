"""Adds up the slots and the relays that the gateways' censuses list."""

from collections.abc import Collection, Iterable

from tallyhouse.wire.api import CountLive, Live, WorkerGroup
from tallyhouse.wire.mesh import LAGGING_RELAYS, LiveWorkers


def add_slots_and_relays(
    live: Live, censuses: Collection[LiveWorkers], distinct: int, query: CountLive
) -> None:
    """A worker that has just moved is in two censuses, so sums are scaled to the `distinct` workers."""
    if query.group_by is None and not query.detail:
        return
    listed = sum(workers for census in censuses for _, _, workers in census.pools)
    share = min(1.0, distinct / max(1, listed))
    if query.group_by is not None:
        live.groups = [_scaled(group, share) for group in _groups(censuses, frozenset(query.group_by))]
    if query.detail:
        live.relayed = round(share * sum(census.relayed for census in censuses))
        live.relays = round(share * sum(census.relays for census in censuses))
        lagging = {name for census in censuses for name in census.lagging_relays}
        live.lagging_relays = sorted(lagging)[:LAGGING_RELAYS]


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
