"""Follows the catalog's view for the supervisor: founds new shards, saves the view, and signals."""

import asyncio
import logging
import os
import secrets
import signal
from contextlib import closing, suppress

from msgspec.structs import replace

from tallyhouse.catalog.commands import ClaimFounding
from tallyhouse.cluster.mesh import Mesh
from tallyhouse.cluster.tasks import running
from tallyhouse.config.node import NodeConfig
from tallyhouse.errors import TallyhouseError, Unauthorized, Unavailable
from tallyhouse.model.view import REPLICA_PORT, WATCHER, View
from tallyhouse.node.old_view import end_trial
from tallyhouse.node.speed import keep_timing
from tallyhouse.node.sweep import has_foreign_log, keep_sweeping
from tallyhouse.storage.store import mark_name
from tallyhouse.wire.api import ReadView
from tallyhouse.wire.mesh import NewView
from tallyhouse.wire.recoveries import Recoveries
from tallyhouse.wire.transport.link import Handler, Link, listen_as_group

VIEW_SAVED = signal.SIGUSR1
VIEW_REPLACED = signal.SIGUSR2  # every process must start afresh from the saved view
RETRY_S = 0.5
TRIAL_RETRY_S = 0.1

log = logging.getLogger(__name__)


class _Door(Handler):
    """Takes the view from the steward, for a node that knows none of the catalog's present nodes."""

    notices = NewView | Recoveries

    def __init__(self, mesh: Mesh) -> None:
        self._mesh = mesh

    def admit(self, link: Link) -> None:
        config = self._mesh.config
        config.authorize(link.greeting.token, self._mesh.view, "node")
        if link.greeting.to != config.name:
            raise Unauthorized(f"this is node {config.name}, not {link.greeting.to}; check the addresses")

    def notice(self, link: Link, message: NewView | Recoveries) -> None:
        config = self._mesh.config
        if isinstance(message, Recoveries):
            self._mesh.hear_of(message.known)
        elif not message.is_on_trial:
            self._mesh.learn(message.view)
        elif message.view.version and not (self._mesh.view.version or config.view().version):
            with suppress(Unavailable, OSError):  # it will be told again
                spare_foreign_view(config)
                config.save_on_trial(message.view)
                os.kill(os.getppid(), VIEW_REPLACED)


async def main(config: NodeConfig, stop: asyncio.Event) -> None:
    mesh = Mesh(config, "watcher")
    with closing(listen_as_group(config.listen(REPLICA_PORT), WATCHER, config.server_tls(), _Door(mesh))):
        async with running(mesh.run(), _follow(config, mesh), keep_sweeping(config), keep_timing(mesh)):
            await stop.wait()


async def _follow(config: NodeConfig, mesh: Mesh) -> None:
    changed = asyncio.Event()
    mesh.on_view = lambda view: changed.set()
    saved, nonce, trouble = config.view(), secrets.token_bytes(16), ""
    supervisor = os.getppid()
    if await _was_foreign(config, mesh):
        log.warning("the saved view was another cluster's, so every process restarts with the catalog's")
        os.kill(supervisor, VIEW_REPLACED)
        await asyncio.Event().wait()
    while True:
        os.kill(supervisor, VIEW_SAVED)
        if mesh.view == saved:
            changed.clear()
            await changed.wait()
        view = mesh.view
        try:
            spare_foreign_view(config)
            give_up_lost_shards(config, view)
            await found_new_shards(config, mesh, saved, view, nonce)
            config.save_view(view)
            saved, trouble = view, ""
        except (TallyhouseError, OSError) as error:
            if str(error) != trouble:
                log.warning("cannot take up view %d yet: %s", view.version, error)
            trouble = str(error)
            os.kill(supervisor, VIEW_SAVED)
            await asyncio.sleep(RETRY_S)


async def _was_foreign(config: NodeConfig, mesh: Mesh) -> bool:
    """Ends a saved view's trial. A follower's view counts only if it is newer, since it may be behind."""
    while not config.requires_checksum:
        with suppress(TallyhouseError, OSError):
            is_newer = mesh.view.version > config.view().version
            return end_trial(config, mesh.view if is_newer else await mesh.ask_catalog(ReadView(), View))
        await asyncio.sleep(TRIAL_RETRY_S)
    return False


def spare_foreign_view(config: NodeConfig) -> None:
    """Raises if a view that reads as damaged lies beside another cluster's log, and so is that cluster's."""
    if not config.view().version and (config.data / "view.json").exists() and has_foreign_log(config):
        raise Unavailable(
            f"{config.data} holds another cluster's files; put back this node's own, or empty it"
        )


def give_up_lost_shards(config: NodeConfig, view: View) -> None:
    """Raises until nothing is left of the shards that the view no longer has, as their numbers are reused.

    It saves the old view without them, so that their replicas stop and their files are swept.
    """
    saved = config.view()
    lost = [
        group
        for group in range(len(saved.groups))
        if saved.version and (group >= len(view.groups) or saved.born.get(group) != view.born.get(group))
    ]
    if any(config.name in saved.holders(group) for group in lost):
        groups = [[] if group in lost else nodes for group, nodes in enumerate(saved.groups)]
        retiring = {group: nodes for group, nodes in saved.retiring.items() if group not in lost}
        config.save_view(replace(saved, groups=groups, retiring=retiring))
    elif not any(path.exists() for group in lost for path in config.files(group)):
        return
    raise Unavailable(f"the files of an earlier shard {lost[0]} are being removed")


async def found_new_shards(config: NodeConfig, mesh: Mesh, saved: View, view: View, nonce: bytes) -> None:
    """To a wiped or rolled-back disk a shard looks new twice, so the catalog grants each founding once."""
    for group in view.founding:
        born = view.born.get(group, 0)
        is_new = group >= len(saved.groups) or saved.born.get(group, 0) != born
        if is_new and config.name in view.groups[group]:
            claim = ClaimFounding(group=group, node=config.name, nonce=nonce, born=born)
            if members := await mesh.ask_catalog(claim, list[str]):
                # An earlier shard of this number left its mark, by which the empty log would be a lost one.
                (config.marks / mark_name(config.cluster, config.name, group)).unlink(missing_ok=True)
                config.allow_founding(group, members)
