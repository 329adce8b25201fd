"""Moves the cluster toward its wanted layout, and work toward the nodes that have room for it.

It runs in a front, because a front reaches every replica.
"""

import asyncio
import contextlib
import logging
from time import monotonic

from msgspec.structs import replace

from tallyhouse.catalog import layout
from tallyhouse.catalog.balancer import LIGHT, Balancer, Survey, is_ready, leaders_of
from tallyhouse.catalog.commands import Measured, Reshape
from tallyhouse.catalog.leaders import Move
from tallyhouse.cluster.tasks import next_beat
from tallyhouse.errors import Unavailable
from tallyhouse.front.live import count_live
from tallyhouse.front.router import Router
from tallyhouse.front.status import WAIT_S, survey
from tallyhouse.model.view import CATALOG, View
from tallyhouse.wire.api import CountLive
from tallyhouse.wire.calls import PassLead

STEP_S = 0.4  # while the layout changes
LOOK_S = 1.0  # otherwise
HAND_OVER_S = 0.4  # for one to end before the next begins
DRIFT = 0.25  # of a shard's load, before the catalog is told again

log = logging.getLogger(__name__)


async def tend(router: Router) -> None:
    """Only the front beside the catalog's leader acts. A step made from an old view is dropped."""
    mesh, steward = router.mesh, None
    while True:
        await next_beat(LOOK_S if steward is None or layout.resting(mesh.view) else STEP_S)
        leader = mesh.leader(CATALOG)
        if leader and leader.greeting.to == mesh.config.name:
            steward = steward or _Steward(router)
            with contextlib.suppress(Unavailable):
                await steward.look(mesh.view)
        elif leader:
            steward = None


class _Steward:
    def __init__(self, router: Router) -> None:
        self._router = router
        self._balancer = Balancer()
        self._told: dict[int, float] | None = None  # the loads that the catalog has

    async def look(self, view: View) -> None:
        replicas = await survey(self._router)
        self._balancer.observe(view, replicas, monotonic())
        after = view if layout.resting(view) else await self._next_layout(view, replicas)
        if catalog := replicas.get((CATALOG, self._router.mesh.config.name)):
            after = replace(after, slowness=self._balancer.slowness(after, catalog.chores_s, monotonic()))
        if after != view:
            await self._propose(replace(after, version=view.version + 1))
            return
        for move in self._balancer.moves(view, monotonic()):
            await self._hand_over(move)
        await self._tell_loads()

    async def _next_layout(self, view: View, replicas: Survey) -> View:
        live = await count_live(self._router, CountLive(detail=True))
        if live.count is None:
            return view
        up = live.nodes.keys() | {node for _, node in replicas}
        crowded = {node for node, workers in live.nodes.items() if workers}
        return layout.step(view, up, crowded, _sound(view, replicas), self._balancer.loads)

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
