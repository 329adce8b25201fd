"""Moves the cluster toward its wanted layout, and work toward the nodes that have room for it.

It runs in a front, because a front reaches every replica.
"""

import asyncio
import contextlib
import logging
from math import inf
from time import monotonic
from typing import NamedTuple

from msgspec.structs import replace

from tallyhouse.catalog import layout
from tallyhouse.catalog.balancer import LIGHT, Balancer, Survey, is_ready, leaders_of
from tallyhouse.catalog.commands import Measured, Reshape
from tallyhouse.catalog.leaders import Move
from tallyhouse.catalog.silences import Silences
from tallyhouse.cluster.tasks import next_beat
from tallyhouse.errors import TallyhouseError, Unavailable
from tallyhouse.front.disk_usage import TeamSizes
from tallyhouse.front.introducing import Introducer
from tallyhouse.front.jobs import Jobs
from tallyhouse.front.live import count_live
from tallyhouse.front.relisting import Relister
from tallyhouse.front.router import Router
from tallyhouse.front.status import WAIT_S, survey
from tallyhouse.model.view import CATALOG, View
from tallyhouse.wire.api import CountLive
from tallyhouse.wire.calls import PassLead
from tallyhouse.wire.disks import RESERVE_BYTES

STEP_S = 0.4  # while the layout changes
LOOK_S = 1.0  # otherwise
HAND_OVER_S = 0.4  # for one to end before the next begins
DRIFT = 0.25  # of a shard's load, before the catalog is told again
FOUNDING_S = 10.0  # for a new shard to find a leader, before it is laid out afresh,
LONGEST_FOUNDING_S = 80.0  # doubling each time up to this
JOINING_S = (
    15.0  # for which a node may fail to run the replicas that it was to get, before another takes them
)
UNFIT_S = 600.0  # for which it is then passed over, unless it restarts

log = logging.getLogger(__name__)


async def tend(router: Router) -> None:
    """Only the front beside the catalog's leader acts. A step made from an old view is dropped."""
    mesh, steward, introducer = router.mesh, None, Introducer(router.mesh)
    while True:
        await next_beat(LOOK_S if steward is None or layout.resting(mesh.view) else STEP_S)
        leader = mesh.leader(CATALOG)
        if leader is None:  # it may need the vote of a node that has lost its view
            introducer.tell(mesh.view, set(mesh.view.holders(CATALOG)) - {mesh.config.name})
        elif leader.greeting.to == mesh.config.name and mesh.config.requires_checksum:
            steward = steward or _Steward(router, introducer)
            with contextlib.suppress(Unavailable):
                await steward.look(mesh.view)
        else:
            steward = None


class _Founding(NamedTuple):
    born: int
    since: float  # it has had no leader
    patience_s: float


class _Steward:
    def __init__(self, router: Router, introducer: Introducer) -> None:
        self._router = router
        self._balancer = Balancer()
        self._silences, self._team_sizes = Silences(), TeamSizes()
        self._told: dict[int, float] | None = None  # the loads that the catalog has
        self._relister, self._introducer = Relister(router), introducer
        self._foundings: dict[int, _Founding] = {}
        self._down_since: dict[str, float] = {}
        self._failed_at: dict[str, float] = {}  # to join, while they ran

    async def look(self, view: View) -> None:
        with contextlib.suppress(TallyhouseError):
            await self._relister.look()
        await Jobs(self._router).settle()
        replicas = await survey(self._router)
        await self._unlist_deleted(view, replicas)
        self._balancer.observe(view, replicas, monotonic())
        self._silences.observe(view, {node for _, node in replicas}, monotonic())
        is_at_rest = layout.resting(view) and not self._silences.overdue(view)
        after = view if is_at_rest else await self._next_layout(view, replicas)
        if catalog := replicas.get((CATALOG, self._router.mesh.config.name)):
            self._introducer.tell(view, view.nodes.keys() - set(catalog.gateway_nodes))
            after = replace(after, slowness=self._balancer.slowness(after, catalog.chores_s, monotonic()))
        after = replace(after, full_teams=self._team_sizes.full_teams(view, replicas))
        if after != view:
            await self._propose(replace(after, version=view.version + 1))
            return
        for move in self._balancer.moves(view, monotonic()):
            await self._hand_over(move)
        await self._tell_loads()

    async def _unlist_deleted(self, view: View, replicas: Survey) -> None:
        jobs = Jobs(self._router)
        for shard, leader in enumerate(leaders_of(view, replicas)):
            deleted = replicas[shard, leader].still_listed if leader else {}
            with contextlib.suppress(TallyhouseError):
                await asyncio.gather(*(jobs.unlist(shard, id, name) for id, name in deleted.items()))

    async def _next_layout(self, view: View, replicas: Survey) -> View:
        live = await count_live(self._router, CountLive(detail=True, in_reach=True))
        if live.count is None:
            return view
        jammed = {node for (_, node), status in replicas.items() if status.member.is_jammed}
        running = live.nodes.keys() | {node for _, node in replicas}
        up = running - jammed
        crowded = {node for node, workers in live.nodes.items() if workers}
        leaving = {name for name, info in view.nodes.items() if info.leaving}
        sound, steady = _sound(view, replicas), _steady(view, replicas, up - leaving)
        unlinked = {node for _, node in _newcomers(view) - self._router.mesh.links.keys()}
        stalled, absent = self._stalled(view, replicas), self._absent(view, up - unlinked)
        unfit = self._lately_absent(view, absent, running) | _short_of_disk(replicas)
        loads, dead = self._balancer.loads, self._silences.overdue(view) - running
        after = layout.step(view, up, crowded, sound, loads, steady, stalled, absent, unfit, dead)
        for node in sorted(dead & _retirees(after) - _retirees(view)):
            log.warning("node %s has been silent for %g s, so its replicas move", node, view.replace_after)
        return after

    def _absent(self, view: View, up: set[str]) -> set[str]:
        now, down = monotonic(), {node for _, node in _newcomers(view)} - up
        self._down_since = {node: self._down_since.get(node, now) for node in down}
        return {node for node, since in self._down_since.items() if now - since > JOINING_S}

    def _lately_absent(self, view: View, absent: set[str], running: set[str]) -> set[str]:
        """Once its new replicas are taken away, nothing shows that a node could not run them."""
        for node in absent & running - self._failed_at.keys():
            log.warning("node %s cannot run the replicas that it was given; see its log and its disk", node)
        now, joining = monotonic(), {node for _, node in _newcomers(view)}
        earlier = {node: at for node, at in self._failed_at.items() if node not in joining}
        failures = earlier | dict.fromkeys(absent, now)
        self._failed_at = {
            node: at for node, at in failures.items() if node in running and now < at + UNFIT_S
        }
        return set(self._failed_at)

    def _stalled(self, view: View, replicas: Survey) -> set[int]:
        now, leaders, before = monotonic(), leaders_of(view, replicas), self._foundings
        self._foundings = {}
        for group in view.founding:
            born = view.born.get(group, 0)
            founding = before.get(group) or _Founding(born, now, FOUNDING_S)
            if founding.born != born:
                founding = _Founding(born, now, min(2 * founding.patience_s, LONGEST_FOUNDING_S))
            elif leaders[group]:
                founding = founding._replace(since=now)
            self._foundings[group] = founding
        return {group for group, each in self._foundings.items() if now - each.since > each.patience_s}

    async def _propose(self, view: View) -> None:
        text = "proposing view %d: groups %s, retiring %s, slow nodes %s"
        log.info(text, view.version, view.groups, view.retiring, view.slowness)
        await self._router.leader(CATALOG, Reshape(view=view))

    async def _hand_over(self, move: Move) -> None:
        if link := self._router.mesh.leader(move.shard):
            text = "passing shard %d, with %.0f seats a second, from node %s to node %s"
            log.info(text, move.shard, self._balancer.loads[move.shard], link.greeting.to, move.heir)
            await self._router.poll(link, PassLead(heir=move.heir), None, WAIT_S)
            await asyncio.sleep(HAND_OVER_S)

    async def _tell_loads(self) -> None:
        loads = {shard: load for shard, load in self._balancer.loads.items() if load >= LIGHT}
        if self._told is None or _have_drifted(self._told, loads):
            hourly = {shard: round(3600 * load) for shard, load in loads.items()}
            await self._router.leader(CATALOG, Measured(loads=hourly))
            self._told = loads


def _newcomers(view: View) -> set[tuple[int, str]]:
    """The replicas that are joining or founding their groups."""
    groups = view.joining | {group: view.groups[group] for group in view.founding}
    return {(group, node) for group, nodes in groups.items() for node in nodes}


def _retirees(view: View) -> set[str]:
    return {node for nodes in view.retiring.values() for node in nodes}


def _short_of_disk(replicas: Survey) -> set[str]:
    frees = ((node, status.counters.get("disk_free_bytes", inf)) for (_, node), status in replicas.items())
    return {node for node, free_bytes in frees if free_bytes < RESERVE_BYTES}


def _have_drifted(told: dict[int, float], loads: dict[int, float]) -> bool:
    return told.keys() != loads.keys() or any(abs(loads[s] - told[s]) > DRIFT * told[s] for s in told)


def _sound(view: View, replicas: Survey) -> set[int]:
    def ready(group: int, node: str) -> bool:
        status = replicas.get((group, node))
        return status is not None and sorted(view.groups[group]) == status.member.members and is_ready(status)

    return {
        group
        for group, leader in enumerate(leaders_of(view, replicas))
        if leader in view.groups[group] and all(ready(group, node) for node in view.groups[group])
    }


def _steady(view: View, replicas: Survey, up: set[str]) -> set[int]:
    """The groups that would be sound but for a minority that is not `up`, and has no move to finish."""

    def is_steady(group: int, leader: str) -> bool:
        listed, members = set(view.groups[group]), replicas[group, leader].member.members
        statuses = {node: status for node in listed if (status := replicas.get((group, node)))}
        ready = {node for node, s in statuses.items() if is_ready(s) and s.member.members == members}
        joining = view.joining.get(group, listed if group in view.retiring else ())
        return (
            ready >= {leader, *joining, *(listed & up)}
            and listed >= set(members)
            and 2 * len(ready) > len(listed)
        )

    leaders = enumerate(leaders_of(view, replicas))
    return {group for group, leader in leaders if leader and is_steady(group, leader)}
