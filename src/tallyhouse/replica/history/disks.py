"""The room on the disks of a shard's replicas. Each tells the others, so that any leader knows at once.

No round opens in the last RESERVE_BYTES. Before that, each job must leave room in proportion to its history,
so the one that has filled the disks stops first, and smaller ones go on: see journal/bounded-disks.md.
"""

import math

from tallyhouse.model.view import View
from tallyhouse.replica.history.archive import Archive
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.text import size
from tallyhouse.wire.disks import RESERVE_BYTES, DiskRoom
from tallyhouse.wire.transport.link import Link

STEP = 1.02  # by which factor the room changes before it is told again
LEFT_SHARE = 0.1  # of its history's size, that a large job leaves free
CURE = "see `tallyhouse du`, and free some with `tallyhouse job trim`"


class Disks:
    def __init__(self, node: str, archive: Archive) -> None:
        self._node, self._archive = node, archive
        self._heard: dict[Link, int] = {}  # free bytes
        self._told: dict[Link, tuple[int, bool]] = {}  # in steps, and whether it may have strays
        self._scarce: tuple[float, str] = math.inf, ""  # free bytes and a node. A majority has no more.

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
        known = sorted((free, node) for node, free in self._free().items() if node in members)
        middle = (len(members) - 1) // 2
        self._scarce = known[middle] if 0 <= middle < len(known) else (math.inf, "")
        return self.own_refusal or (_lack(*self.fullest) if self._scarce[0] < RESERVE_BYTES else "")

    def share_refusal(self, job: Job, view: View) -> str:
        """Why this one job may open no round, as of the last `refusal`.

        A follower works off its backlog even in a full team, since its source cannot be trimmed until then.
        """
        if view.team_max_bytes and job.spec.team in view.full_teams and not job.following:
            whose = f"team {job.spec.team!r} has" if job.spec.team else "the jobs with no team have"
            return f"{whose} filled a team's share of the disks, {size(view.team_max_bytes)}; {CURE}"
        (free_bytes, node), held_bytes = self._scarce, self.sealed_bytes(job)
        if free_bytes >= RESERVE_BYTES + min(held_bytes, max(RESERVE_BYTES, LEFT_SHARE * held_bytes)):
            return ""
        return (
            f"job {job.name!r} has {size(held_bytes)} of history, so the last {size(free_bytes)} "
            f"of disk on node {node} is left for smaller jobs; {CURE}"
        )

    def sealed_bytes(self, job: Job) -> int:
        """Of its history, less its queue on disk. Only running frees that, so it stops no round."""
        return max(0, self._archive.sizes.get(job.id, 0) - job.spool.size_bytes)

    def hear(self, link: Link, room: DiskRoom) -> None:
        self._heard[link] = room.free_bytes
        self._archive.stray_keys.hear(link, room.may_have_strays)

    def tell(self, peers: list[Link]) -> None:
        room = DiskRoom(self._archive.free_bytes, self._archive.stray_keys.may_have_any)
        news = int(math.log(room.free_bytes + 1, STEP)), room.may_have_strays
        for link in peers:
            if self._told.get(link) != news:
                link.send(room)
        self._told = dict.fromkeys(peers, news)

    def _free(self) -> dict[str, int]:
        self._heard = {link: free for link, free in self._heard.items() if link.open}
        theirs = {link.greeting.node: free for link, free in self._heard.items()}
        return theirs | {self._node: self._archive.free_bytes}


def _lack(free_bytes: int, node: str) -> str:
    if free_bytes >= RESERVE_BYTES:
        return ""
    return f"node {node} has only {free_bytes >> 20} MiB of disk free; make room, or {CURE}"
