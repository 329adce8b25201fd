"""The room on the disks of a shard's replicas. Each tells the others, so that any leader knows at once."""

import math
from collections import Counter
from collections.abc import Sequence

from tallyhouse.replica.history.archive import Archive
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.rounds.replicated.jobs import Jobs
from tallyhouse.rounds.replicated.records import job_of
from tallyhouse.storage.history import size_bytes
from tallyhouse.wire.disks import RESERVE_BYTES, DiskRoom
from tallyhouse.wire.history import Record, Records
from tallyhouse.wire.transport.link import Link

LAST_BYTES = RESERVE_BYTES // 2  # the rest of the reserve may go to teams that did little to fill a disk,
LOW_BYTES = 2 * RESERVE_BYTES  # since it last had this much free
STEP = 1.02  # by which factor the room changes before it is told again


class Disks:
    def __init__(self, node: str, archive: Archive) -> None:
        self._node, self._archive = node, archive
        self._heard: dict[Link, int] = {}  # free bytes
        self._told: dict[Link, int] = {}  # in steps
        self._stored: Counter[str] = Counter()  # bytes by team, since a disk became low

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
        return self.own_refusal or (_lack(*self.fullest) if self._room(members) < RESERVE_BYTES else "")

    def note_stored(self, stored: Sequence[Record | Records], jobs: Jobs) -> None:
        if self.fullest[0] >= LOW_BYTES:
            self._stored.clear()
            return
        for each in stored:
            if job := jobs.get(job_of(each.keys[0] if isinstance(each, Records) else each.key) or 0):
                self._stored[job.spec.team] += size_bytes([each])

    def advise(self, surroundings: Surroundings, members: list[str], jobs: Jobs) -> None:
        """Among teams, one may use the reserve while it leaves twice as much as it has lately stored."""
        surroundings.blocked, surroundings.is_disk_behind = self.refusal(members), self._archive.is_behind
        is_short = surroundings.blocked and not self._archive.is_backed_up
        left_bytes = self._room(members) - LAST_BYTES if is_short else 0
        has_teams = is_short and any(job.spec.team for job in jobs.values())
        surroundings.is_spared = lambda team: bool(team or has_teams) and 2 * self._stored[team] < left_bytes

    def hear(self, link: Link, room: DiskRoom) -> None:
        self._heard[link] = room.free_bytes

    def tell(self, peers: list[Link]) -> None:
        steps = int(math.log(self._archive.free_bytes + 1, STEP))
        for link in peers:
            if self._told.get(link) != steps:
                link.send(DiskRoom(self._archive.free_bytes))
        self._told = dict.fromkeys(peers, steps)

    def _room(self, members: list[str]) -> int:
        """The free bytes that this replica has, and a majority too as far as is known."""
        heard, own = self._free(), self._archive.free_bytes
        frees = sorted(heard.get(node, own) for node in members)
        return min([own, *frees[(len(frees) - 1) // 2 :]])

    def _free(self) -> dict[str, int]:
        self._heard = {link: free for link, free in self._heard.items() if link.open}
        theirs = {link.greeting.node: free for link, free in self._heard.items()}
        return theirs | {self._node: self._archive.free_bytes}


def _lack(free_bytes: int, node: str) -> str:
    if free_bytes >= RESERVE_BYTES:
        return ""
    return f"node {node} has only {free_bytes >> 20} MiB of disk free; make room"
