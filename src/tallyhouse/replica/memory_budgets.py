"""A shard's budget for memory is the least of its replicas', so each tells the others its own."""

from tallyhouse.config.node import NodeConfig
from tallyhouse.model.view import View
from tallyhouse.wire.disks import MemoryRoom
from tallyhouse.wire.transport.link import Link


class MemoryBudgets:
    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._heard: dict[str, int] = {}  # by node. One that is down must be able to come back.
        self._told: dict[Link, int] = {}

    def hear(self, link: Link, room: MemoryRoom) -> None:
        self._heard[link.greeting.node] = room.budget_bytes

    def exchange(self, peers: list[Link], view: View, members: list[str]) -> int:
        """Tells the peers of any change, and returns the shard's."""
        own = self._config.shard_budget(sum(self._config.name in nodes for nodes in view.groups[1:]))
        for link in peers:
            if self._told.get(link) != own:
                link.send(MemoryRoom(own))
        self._told = dict.fromkeys(peers, own)
        return min([own, *(self._heard.get(node, own) for node in members)])
