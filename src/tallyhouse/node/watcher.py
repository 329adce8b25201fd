"""Follows the catalog's view for the supervisor: founds new shards, saves the view, and signals."""

import asyncio
import logging
import os
import secrets
import signal
from contextlib import suppress

from tallyhouse.catalog.commands import ClaimFounding
from tallyhouse.cluster.mesh import Mesh
from tallyhouse.cluster.tasks import running
from tallyhouse.config.node import NodeConfig
from tallyhouse.errors import TallyhouseError, Unavailable
from tallyhouse.model.view import View
from tallyhouse.node.speed import keep_timing
from tallyhouse.node.sweep import keep_sweeping

VIEW_SAVED = signal.SIGUSR1
RETRY_S = 0.5
ANSWER_S = 1.0

log = logging.getLogger(__name__)


async def main(config: NodeConfig, stop: asyncio.Event) -> None:
    mesh = Mesh(config, "watcher")
    async with running(mesh.run(), _follow(config, mesh), keep_sweeping(config), keep_timing(mesh)):
        await stop.wait()


async def _follow(config: NodeConfig, mesh: Mesh) -> None:
    changed = asyncio.Event()
    mesh.on_view = lambda view: changed.set()
    saved, nonce, trouble = config.view(), secrets.token_bytes(16), ""
    supervisor = os.getppid()
    while True:
        os.kill(supervisor, VIEW_SAVED)
        if mesh.view == saved:
            changed.clear()
            await changed.wait()
        view = mesh.view
        try:
            await found_new_shards(config, mesh, saved, view, nonce)
            config.save_view(view)
            saved, trouble = view, ""
        except (TallyhouseError, OSError) as error:
            if str(error) != trouble:
                log.warning("cannot take up view %d yet: %s", view.version, error)
            trouble = str(error)
            await asyncio.sleep(RETRY_S)


async def found_new_shards(config: NodeConfig, mesh: Mesh, saved: View, view: View, nonce: bytes) -> None:
    """To a wiped or rolled-back disk a shard looks new twice, so the catalog grants each founding once."""
    for group in view.founding:
        if group >= len(saved.groups) and config.name in view.groups[group]:
            claim = ClaimFounding(group=group, node=config.name, nonce=nonce)
            if members := await _ask(mesh, claim):
                config.allow_founding(group, members)


async def _ask(mesh: Mesh, claim: ClaimFounding) -> list[str]:
    """A watcher is spared the leader's heartbeats, so it tries each of the catalog's replicas."""
    for link in list(mesh.links.values()):
        with suppress(Unavailable, TimeoutError):
            members: list[str] = await asyncio.wait_for(link.call(claim, list[str]), ANSWER_S)
            return members
    raise Unavailable("the catalog has no leader")
