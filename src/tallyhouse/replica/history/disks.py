"""The room on the disks of a shard's replicas. Each tells the others, so that any leader knows at once."""

import math

from tallyhouse.replica.history.archive import Archive
from tallyhouse.wire.disks import RESERVE_BYTES, DiskRoom
from tallyhouse.wire.transport.link import Link

STEP = 1.02  # by which factor the room changes before it is told again


class Disks:
    def __init__(self, node: str, archive: Archive) -> None:
        self._node, self._archive = node, archive
        self._heard: dict[Link, int] = {}  # free bytes
        self._told: dict[Link, int] = {}  # in steps

    @property
    def fullest(self) -> tuple[int, str]:
        """The free bytes and the node, of the replicas in reach."""
        return min((free, node) for node, free in self._free().items())

    @property
    def own_refusal(self) -> str:
        """Why this replica could open no round, or ""."""
        if self._archive.is_backed_up:
            return f"node {self._node} cannot write its history; check its disk"
        return _lack(self._archive.free_bytes, self._node)

    def refusal(self, members: list[str]) -> str:
        """Likewise as the leader, which needs a majority with room to seal it."""
        short = [node for node, free in self._free().items() if node in members and free < RESERVE_BYTES]
        return self.own_refusal or (_lack(*self.fullest) if 2 * len(short) >= len(members) else "")

    def hear(self, link: Link, room: DiskRoom) -> None:
        self._heard[link] = room.free_bytes

    def tell(self, peers: list[Link]) -> None:
        steps = int(math.log(self._archive.free_bytes + 1, STEP))
        for link in peers:
            if self._told.get(link) != steps:
                link.send(DiskRoom(self._archive.free_bytes))
        self._told = dict.fromkeys(peers, steps)

    def _free(self) -> dict[str, int]:
        self._heard = {link: free for link, free in self._heard.items() if link.open}
        theirs = {link.greeting.node: free for link, free in self._heard.items()}
        return theirs | {self._node: self._archive.free_bytes}


def _lack(free_bytes: int, node: str) -> str:
    if free_bytes >= RESERVE_BYTES:
        return ""
    return f"node {node} has only {free_bytes >> 20} MiB of disk free; make room"
