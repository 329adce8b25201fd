"""Adds up the shards' histories: for `du`, and to find the teams that have filled their shares."""

import asyncio
from collections import Counter

from tallyhouse.catalog.balancer import Survey, leaders_of
from tallyhouse.front.router import Router
from tallyhouse.front.status import survey
from tallyhouse.model.disk_usage import DiskUsage, NodeDisk
from tallyhouse.model.teams import Viewer, name_for
from tallyhouse.model.view import CATALOG, View
from tallyhouse.wire.calls import JobSize, ReadSizes, ShardSizes
from tallyhouse.wire.disks import RESERVE_BYTES


async def read_disk_usage(router: Router, viewer: Viewer) -> DiskUsage:
    view = router.mesh.view
    numbers = [shard for shard in range(1, len(view.groups)) if shard not in view.founding]
    replies = await asyncio.gather(*(router.leader(n, ReadSizes(viewer=viewer), ShardSizes) for n in numbers))
    shards: dict[int, ShardSizes] = dict(zip(numbers, replies, strict=True))
    jobs, teams, growth = Counter[str](), Counter[str](), Counter[str]()
    for job in (job for shard in replies for job in shard.jobs):
        name = name_for(viewer, job.team, job.name)
        jobs[name] += job.size_bytes
        teams[job.team] += job.size_bytes
        if job.growth is not None:
            growth[name] += job.growth
    free = {
        node: int(status.counters["disk_free_bytes"])
        for (group, node), status in (await survey(router, viewer=viewer)).items()
        if group != CATALOG
    }
    nodes = {
        node: _node(free[node], [job for n in shards if node in view.holders(n) for job in shards[n].jobs])
        for node in sorted(free)
    }
    return DiskUsage(
        jobs=dict(jobs.most_common()),
        teams=dict(teams.most_common()),
        growth=dict(growth),
        nodes=nodes,
        days_left=min(
            (each.days_left for each in nodes.values() if each.days_left is not None), default=None
        ),
        team_max_bytes=view.team_max_bytes,
        is_partial=any(shard.is_partial for shard in replies),
    )


def _node(free_bytes: int, jobs: list[JobSize]) -> NodeDisk:
    rates = [job.growth for job in jobs if job.growth is not None]
    growth, room_bytes = sum(rates) if len(rates) == len(jobs) else None, free_bytes - RESERVE_BYTES
    return NodeDisk(
        free_bytes=free_bytes,
        history_bytes=sum(job.size_bytes for job in jobs),
        growth=growth,
        days_left=0.0 if room_bytes <= 0 else room_bytes / growth if growth and growth > 0 else None,
    )


class TeamSizes:
    """The steward's. A shard with no leader in reach counts as it last did."""

    def __init__(self) -> None:
        self._by_shard: dict[int, dict[str, int]] = {}

    def full_teams(self, view: View, replicas: Survey) -> list[str]:
        if view.team_max_bytes is None:
            self._by_shard = {}
            return []
        totals = Counter[str]()
        for shard, leader in enumerate(leaders_of(view, replicas)):
            if leader and shard != CATALOG:
                sizes = replicas[shard, leader].team_bytes
                if sizes is not None:
                    self._by_shard[shard] = sizes
            totals.update(self._by_shard.get(shard, {}))
        full = {team for team, size_bytes in totals.items() if size_bytes >= view.team_max_bytes}
        are_all_known = all(n in self._by_shard or n in view.founding for n in range(1, len(view.groups)))
        return sorted(full if are_all_known else full.union(view.full_teams))
