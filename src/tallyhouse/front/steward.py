"""Moves the cluster toward its wanted layout. It runs in a front, because a front reaches every replica."""

import contextlib
import logging

from tallyhouse.catalog import layout
from tallyhouse.catalog.commands import Reshape
from tallyhouse.cluster.tasks import next_beat
from tallyhouse.errors import Unavailable
from tallyhouse.front.live import count_live
from tallyhouse.front.router import Router
from tallyhouse.front.status import Survey, leaders, survey
from tallyhouse.model.view import CATALOG, View
from tallyhouse.wire.api import CountLive

STEP_S = 0.4

log = logging.getLogger(__name__)


async def tend(router: Router) -> None:
    """Only the front beside the catalog's leader acts. A step made from an old view is dropped."""
    mesh, rested = router.mesh, None
    while True:
        await next_beat(STEP_S)
        view, leader = mesh.view, mesh.leader(CATALOG)
        if view is rested or leader is None or leader.greeting.to != mesh.config.name:
            continue
        if layout.resting(view):
            rested = view
        else:
            with contextlib.suppress(Unavailable):
                await _step(router, view)


async def _step(router: Router, view: View) -> None:
    replicas = await survey(router)
    live = await count_live(router, CountLive(detail=True))
    if live.count is None:
        return
    up = live.nodes.keys() | {node for _, node in replicas}
    crowded = {node for node, workers in live.nodes.items() if workers}
    after = layout.step(view, up, crowded, _sound(view, replicas))
    if after != view:
        log.info("proposing view %d: groups %s, retiring %s", after.version, after.groups, after.retiring)
        await router.leader(CATALOG, Reshape(view=after))


def _sound(view: View, replicas: Survey) -> set[int]:
    def ready(group: int, node: str) -> bool:
        status = replicas.get((group, node))
        if status is None or sorted(view.groups[group]) != status.member.members:
            return False
        return status.whole and status.member.voting and not status.member.waiting

    return {
        group
        for group, leader in enumerate(leaders(view, replicas))
        if leader in view.groups[group] and all(ready(group, node) for node in view.groups[group])
    }
