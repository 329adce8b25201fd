"""The cluster's health, put together from whichever replicas answer quickly."""

import asyncio
import shutil

from msgspec.structs import replace

from tallyhouse.catalog.balancer import Survey, leaders_of
from tallyhouse.catalog.layout import ONE_COPY, has_one_copy
from tallyhouse.consensus.ballot import FORCE_COMMAND
from tallyhouse.formats.numbers import OWN_RELEASE, Release, newest_of
from tallyhouse.front.capacity import list_pools, needed_tags, read_waiting
from tallyhouse.front.live import count_live
from tallyhouse.front.router import Router
from tallyhouse.model.seal_totals import COUNTERS
from tallyhouse.model.teams import Viewer, sees_job
from tallyhouse.model.view import CATALOG, View
from tallyhouse.model.zones import majority_zone
from tallyhouse.wire.api import CountLive, Live, NodeStatus, Status
from tallyhouse.wire.calls import ReplicaState, ReplicaStatus

WAIT_S = 0.25
FULL_BYTES = 1 << 20  # free, under which a disk counts as full


async def survey(router: Router, wait_s: float = WAIT_S, viewer: Viewer = None) -> Survey:
    links = dict(router.mesh.links)
    polls = (router.poll(link, ReplicaState(viewer=viewer), ReplicaStatus, wait_s) for link in links.values())
    return {key: status for key, status in zip(links, await asyncio.gather(*polls), strict=True) if status}


async def read_status(router: Router, viewer: Viewer) -> Status:
    replicas, waiting = await asyncio.gather(survey(router, viewer=viewer), read_waiting(router, viewer))
    if viewer is not None:
        for status in replicas.values():
            _confine(status, viewer)
    live = await count_live(router, CountLive(detail=True, group_by=needed_tags(waiting), viewer=viewer))
    pools, live.groups = list_pools(live, waiting), []
    view, config = router.mesh.view, router.mesh.config
    led = leaders_of(view, replicas)
    if router.mesh.obstacles:
        _withhold_advice(view, replicas, router.mesh.obstacles)
    nodes = [_node(name, view, replicas, led, live) for name in view.nodes]
    releases = _releases(router, replicas)
    for node in nodes:
        node.release = releases.get(node.name)
        node.address = router.mesh.address_of(node.name)
        if obstacle := router.mesh.obstacles.get(node.name):
            node.alarms.append(obstacle)
        if has_one_copy(view) and node.replicas and sum(info.replicas for info in view.nodes.values()) > 1:
            node.alarms.append(ONE_COPY)
        if node.name == config.name and node.state == "unreachable":
            node.state = "recovering"
        is_spare = node.name == config.name and not node.replicas  # so no write of its own would fail
        if is_spare and config.data.exists() and shutil.disk_usage(config.data).free < FULL_BYTES:
            node.state, node.waiting = "recovering", [*node.waiting, "its disk is full"]
    catalogs = (status.formats for (group, _), status in replicas.items() if group == CATALOG)
    return Status(
        cluster=config.cluster,
        node=config.name,
        nodes=nodes,
        leaders=led,
        live=live,
        pools=pools,
        formats=newest_of(view.formats, *catalogs),
        zone_majorities=_zone_majorities(view, replicas, led),
        replace_after=view.replace_after,
        team_max_bytes=view.team_max_bytes,
        full_teams=[team for team in view.full_teams if sees_job(viewer, team)],
        store=config.store(view),
        store_alarm=config.read_store_alarm(),
    )


def _zone_majorities(view: View, replicas: Survey, led: list[str | None]) -> dict[str, list[int]]:
    """A move counts only once the group has made it."""
    zones = view.zones
    majorities: dict[str, list[int]] = {}
    for group, leader in enumerate(led):
        members = replicas[group, leader].member.members if leader else view.groups[group]
        if zone := majority_zone(members, zones):
            majorities.setdefault(zone, []).append(group)
    return majorities


def _releases(router: Router, replicas: Survey) -> dict[str, Release]:
    """The catalog tells of the nodes that hold no replicas."""
    told = {node: release for status in replicas.values() for node, release in status.releases.items()}
    linked = {node: link.peer for (_, node), link in router.mesh.links.items()}
    return told | linked | {router.mesh.config.name: OWN_RELEASE}


def _confine(status: ReplicaStatus, team: str) -> None:
    """Leaves the replica's health, and only this team's rounds."""
    own = status.seals.get(team)
    status.still_listed, status.seals = {}, {team: own} if own else {}
    status.counters = {name: count for name, count in status.counters.items() if name not in COUNTERS}
    status.counters |= own.counters if own else {}


def _withhold_advice(view: View, replicas: Survey, obstacles: dict[str, str]) -> None:
    """A peer that answers and refuses the link is not gone, and may be confirming results without us."""
    for (group, _), status in replicas.items():
        barred = (
            [node for node in view.holders(group) if node in obstacles] if group < len(view.groups) else []
        )
        if barred and FORCE_COMMAND in status.member.waiting:
            waiting = f"waiting for {', '.join(sorted(barred))}: {obstacles[barred[0]]}"
            status.member = replace(status.member, waiting=waiting)


def _node(name: str, view: View, replicas: Survey, led: list[str | None], live: Live) -> NodeStatus:
    held = {group: replicas.get((group, name)) for group in range(len(led)) if name in view.holders(group)}
    heard = {group: status for group, status in held.items() if status}
    waiting = [
        f"{_title(group)}: {why}"
        for group, status in held.items()
        if name in view.groups[group]
        and (why := _obstacle(status, group in view.founding))
        and not (status and _lacks_a_founder(view, group, replicas))
    ]
    if _lacks_gateways(name, replicas, live):
        waiting.append("its gateways are not heard")
    is_new = all(name in view.joining.get(group, ()) or group in view.founding for group in held)
    reached = bool(heard) or (is_new and name in live.nodes)
    return NodeStatus(
        name=name,
        address="",
        state="unreachable" if not reached else "recovering" if waiting else "serving",
        jobs_led=sum(
            status.jobs for group, status in heard.items() if group != CATALOG and led[group] == name
        ),
        workers=live.nodes.get(name),
        leaving=view.nodes[name].leaving,
        zone=view.nodes[name].zone,
        waiting=waiting if reached else [],
        alarms=[
            f"{_title(group)}: {alarm}"
            for group, status in heard.items()
            for alarm in dict.fromkeys((status.member.alarm, status.alarm))
            if alarm
        ],
        replicas=list(heard.values()),
    )


def _lacks_a_founder(view: View, group: int, replicas: Survey) -> bool:
    """Such a shard has no jobs, so it is not held against the nodes that do answer."""
    statuses = (replicas.get((group, node)) for node in view.groups[group])
    founders = sorted(view.groups[group])
    return group in view.founding and not all(each and each.member.members == founders for each in statuses)


def _lacks_gateways(name: str, replicas: Survey, live: Live) -> bool:
    """With every gateway dead there is no live count, so the catalog's replicas say whom they hear."""
    if live.count is not None:
        return name not in live.nodes
    catalogs = [status for (group, _), status in replicas.items() if group == CATALOG]
    return bool(catalogs) and not any(name in status.gateway_nodes for status in catalogs)


def _obstacle(status: ReplicaStatus | None, founding: bool) -> str:
    if status is None:
        return "its replica does not answer"
    if status.member.waiting or not status.member.voting:
        return status.member.waiting or "it does not vote yet"
    if founding:
        return "being founded, and takes no jobs yet"
    return "" if status.whole else "copying history from its peers"


def _title(group: int) -> str:
    return "catalog" if group == CATALOG else f"shard {group}"
