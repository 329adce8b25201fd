"""Asks a shard's other replicas about its history."""

import asyncio
import contextlib
import math
from collections.abc import AsyncGenerator, Collection
from time import monotonic

from tallyhouse.errors import TallyhouseError
from tallyhouse.replica.app import Replica
from tallyhouse.wire.history import FindStrays, HistoryCall, HistoryReply
from tallyhouse.wire.transport.link import Link

SILENCE_S = 1.0  # of its link, after which a reader stops waiting for a peer
HEDGE_S = 0.05
RUNNING_S = 4.0  # within which a node that runs is heard


class Peers:
    def __init__(self, replica: Replica) -> None:
        self._replica = replica

    @property
    def names(self) -> list[str]:
        """Every other node that should have a replica. The leader is last, as it has the most to do."""
        replica, view = self._replica, self._replica.mesh.view
        holders = view.holders(replica.group) if replica.group < len(view.groups) else []
        leader = self.leader
        return sorted((node for node in holders if node != replica.config.name), key=lambda n: n == leader)

    @property
    def leader(self) -> str | None:
        return self._replica.host.status().leader

    @property
    def is_alone(self) -> bool:
        """Whether this replica is its group's only member."""
        return self._replica.host.status().members == [self._replica.config.name]

    @property
    def starting(self) -> list[str]:
        """The nodes that run, but whose replicas have yet to answer. One may be reading its disk."""
        unlinked = (node for node in self.names if not self.link(node))
        return sorted(node for node in unlinked if self.silent_s(node) < RUNNING_S)

    def silent_s(self, node: str) -> float:
        """For how long none of its processes has been heard."""
        heard = (link.heard for link in self._replica.links if link.greeting.node == node)
        return monotonic() - max(heard, default=-math.inf)

    def link(self, node: str | None) -> Link | None:
        return self._replica.mesh.links.get((self._replica.group, node)) if node else None

    @property
    def linked(self) -> list[str]:
        return list(filter(self.link, self.names))

    async def ask(self, node: str, call: HistoryCall | FindStrays) -> HistoryReply | None:
        """Its reply, however slowly that comes, or None if it has no link. A silent link soon closes."""
        if (link := self.link(node)) is None:
            return None
        return await _ask(link, call)

    async def ask_in_turn(
        self, call: HistoryCall, without: Collection[str] = ()
    ) -> AsyncGenerator[HistoryReply, None]:
        """Their replies, for a reader. A slow peer is not waited for alone, nor a silent one for long."""
        nodes = sorted(self.names, key=lambda node: self.silent_s(node) > SILENCE_S / 2)
        unasked = list(filter(None, map(self.link, (node for node in nodes if node not in without))))
        asking: dict[asyncio.Task[HistoryReply], Link] = {}
        try:
            while unasked or asking:
                if unasked:
                    link = unasked.pop(0)
                    asking[asyncio.create_task(_ask(link, call))] = link
                wait_s = HEDGE_S if unasked else SILENCE_S
                done, _ = await asyncio.wait(asking, timeout=wait_s, return_when=asyncio.FIRST_COMPLETED)
                for task in [task for task in asking if task in done]:
                    del asking[task]
                    yield task.result()
                if not (done or unasked or wait_s == HEDGE_S) and all(map(_is_silent, asking.values())):
                    return
        finally:
            for task in asking:
                task.cancel()


def _is_silent(link: Link) -> bool:
    return monotonic() - link.heard >= SILENCE_S / 2


async def _ask(link: Link, call: HistoryCall | FindStrays) -> HistoryReply:
    """A call that fails is evidence of nothing."""
    with contextlib.suppress(TallyhouseError):
        reply: HistoryReply = await link.call(call, HistoryReply)
        return reply
    return HistoryReply()
