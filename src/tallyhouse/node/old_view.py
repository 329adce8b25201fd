"""Decides whether a view that an earlier release saved, which names no cluster, is this node's own.

One that fits the folder is on trial until the catalog is heard. The node goes by it, to find the other
nodes, but serves no client and removes no file for it. It gives it only to a node that has none,
also on trial.
"""

from tallyhouse.config.node import NodeConfig
from tallyhouse.model.view import CATALOG, View
from tallyhouse.node.sweep import has_foreign_log


def judge_old_view(config: NodeConfig) -> None:
    """Before any replica writes a log. A view that fails counts as lost, and the catalog gives another."""
    if not config.requires_checksum and not ((view := config.view()).version and _fits_folder(config, view)):
        config.require_checksum()


def trust_old_view(config: NodeConfig) -> None:
    """On an operator's word. Without it, a cluster that has lost its catalog could not be told to recover."""
    judge_old_view(config)
    if not config.requires_checksum:
        end_trial(config, config.view())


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
    has_log = any(any(config.log(group).glob("log-*")) for group in held)
    return has_log and (shares_address or not can_do_without)
