"""Decides once whether a view that an earlier release saved, which names no cluster, is this node's own."""

from tallyhouse.config.node import NodeConfig
from tallyhouse.model.view import CATALOG, View
from tallyhouse.node.sweep import has_foreign_log


def judge_old_view(config: NodeConfig) -> None:
    """Before any replica writes a log. A view that fails counts as lost, and the catalog gives another."""
    if not config.requires_checksum:
        if _fits_folder(config, config.view()):
            config.add_checksum()
        config.require_checksum()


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
