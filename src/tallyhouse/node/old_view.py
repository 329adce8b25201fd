"""Decides whether a view that an earlier release saved, which names no cluster, is this node's own.

One that fits the folder is on trial until the catalog is heard. The node goes by it, to find the other
nodes, but serves no client and removes no file for it. It gives it only to a node that has none,
also on trial.
"""

import logging
import shutil
import tempfile
from pathlib import Path

import msgspec

from tallyhouse.catalog.service import CatalogService
from tallyhouse.config.files import write_file
from tallyhouse.config.node import NodeConfig
from tallyhouse.formats.file_names import SEGMENT, paths_in
from tallyhouse.model.view import CATALOG, View
from tallyhouse.node.sweep import has_foreign_log
from tallyhouse.storage.folder import DiskFolder
from tallyhouse.storage.store import Store

log = logging.getLogger(__name__)


def judge_old_view(config: NodeConfig) -> None:
    """Before any replica writes a log. A view that fails counts as lost, and the catalog gives another."""
    if not config.requires_checksum and not ((view := config.view()).version and _fits_folder(config, view)):
        config.require_checksum()


def trust_old_view(config: NodeConfig) -> None:
    """Lets an admin order a recovery, which a cluster that has lost its catalog's majority needs.

    The view stays on trial until that gives the catalog a leader. Its revocations may be wrong,
    so the admin's token is checked against this node's replica of the catalog.
    """
    judge_old_view(config)
    if config.requires_checksum:
        return
    if (revoked := _logged_revocations(config)) is None:
        log.warning("this node has no sound log of the catalog, so `recover` needs a node that has one")
    else:
        write_file(config.logged_revocations, msgspec.json.encode(revoked))


def _logged_revocations(config: NodeConfig) -> list[str] | None:
    """With those that may not have committed. Opening a log may mend it, so this reads a copy."""
    if not config.log(CATALOG).exists():
        return None
    with tempfile.TemporaryDirectory() as scratch, tempfile.TemporaryDirectory() as marks:
        shutil.copytree(config.log(CATALOG), scratch, dirs_exist_ok=True)
        folders = DiskFolder(Path(scratch)), DiskFolder(Path(marks))
        stored = Store(*folders, config.cluster, CATALOG, config.name).open()
    service = CatalogService()
    if stored.snapshot:
        service.restore(stored.snapshot.data, 0.0)
    for entry in stored.entries:
        if entry.data is not None:
            service.apply(entry.data, 0.0)
    view = service.catalog.stored.view
    return view.revoked if view.nodes and not stored.damage else None


def end_trial(config: NodeConfig, latest: View) -> bool:
    """Returns whether the catalog's latest view shows the saved one to be foreign, and has replaced it."""
    saved = config.view()
    if latest.version <= saved.version and _gist(latest) != _gist(saved):
        config.save_view(latest)  # and that is on trial, until no process has the other
        return True
    config.save_view(saved)
    config.require_checksum()
    return False


def _gist(view: View) -> tuple[object, ...]:
    """What every release makes of the same log."""
    addresses = {name: info.address for name, info in view.nodes.items()}
    return view.version, addresses, view.groups, view.retiring, view.revoked


def _fits_folder(config: NodeConfig, view: View) -> bool:
    """Logs name their cluster. Addresses are only a hint, since every node may have been moved."""
    if has_foreign_log(config):
        return False
    listed = config.settings.nodes
    shares_address = any(listed.get(name) == info.address for name, info in view.nodes.items())
    held = [group for group in range(len(view.groups)) if config.name in view.holders(group)]
    if not held:
        return shares_address
    can_do_without = set(view.holders(CATALOG)) == set(config.settings.groups[CATALOG])
    has_log = any(paths_in(config.log(group), SEGMENT) for group in held)
    return has_log and (shares_address or not can_do_without)
