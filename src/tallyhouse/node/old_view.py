"""Decides once whether a view that an earlier release saved, which names no cluster, is this node's own."""

from tallyhouse.config.node import NodeConfig
from tallyhouse.model.view import View
from tallyhouse.node.sweep import has_foreign_log


def judge_old_view(config: NodeConfig) -> None:
    """Before any replica writes a log. A view that fails counts as lost, and the catalog gives another."""
    if not config.requires_checksum:
        if _fits_folder(config, config.view()):
            config.add_checksum()
        config.require_checksum()


def _fits_folder(config: NodeConfig, view: View) -> bool:
    """Logs name their cluster. A node that holds no replica has only its addresses to go by."""
    if has_foreign_log(config):
        return False
    held = [group for group in range(len(view.groups)) if config.name in view.holders(group)]
    if held:
        return any(any(config.log(group).glob("log-*")) for group in held)
    return any(config.settings.nodes.get(name) == info.address for name, info in view.nodes.items())
