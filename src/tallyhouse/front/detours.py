"""Reaches a leader through one of its followers, while the link from this node to the leader is cut.

Such a cut causes no election, so it can last. An ordinary failover is over before a detour is looked for.
"""

import asyncio
import contextlib
from typing import Any, cast

from msgspec import Raw

from tallyhouse.cluster.mesh import Mesh
from tallyhouse.cluster.tasks import next_beat
from tallyhouse.errors import TallyhouseError, Unavailable
from tallyhouse.wire.api import ToLeader
from tallyhouse.wire.calls import ReplicaState, ReplicaStatus
from tallyhouse.wire.transport.link import Link

LOOK_S = 1.0  # a group that has no leader at two looks in a row needs a detour
CHECK_S = 0.1  # between checks that the follower still reaches its leader
ANSWER_S = 0.25


class _Detour:
    """It lasts for one term of one follower."""

    def __init__(self, link: Link) -> None:
        self._link = link
        self._calls: set[asyncio.Timeout] = set()

    async def call(self, call: Any, reply: Any) -> Any:
        try:
            async with asyncio.timeout(None) as timeout:
                self._calls.add(timeout)
                try:
                    return await self._link.call(ToLeader(call=call), reply)
                finally:
                    self._calls.discard(timeout)
        except TimeoutError:
            raise Unavailable(f"the way to the leader through node {self._link.greeting.to} ended") from None

    def end(self) -> None:
        for timeout in self._calls:
            timeout.reschedule(0)


class Detours:
    def __init__(self, mesh: Mesh) -> None:
        self.open: dict[int, _Detour] = {}  # by group
        self._mesh = mesh

    async def run(self) -> None:
        mesh, unled = self._mesh, set[int]()
        keepers: dict[int, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            while True:
                await next_beat(LOOK_S)
                before = unled
                unled = {group for group in range(len(mesh.view.groups)) if not mesh.leader(group)}
                for group in sorted(before & unled):
                    if group not in keepers or keepers[group].done():
                        keepers[group] = tasks.create_task(self._keep(group))

    async def _keep(self, group: int) -> None:
        while not self._mesh.leader(group):
            links = [link for key, link in self._mesh.links.items() if key[0] == group]
            if found := await _first_led(links):
                link, term = found
                detour = self.open[group] = _Detour(link)
                try:
                    while not self._mesh.leader(group) and await _led_in(link) == term:
                        await next_beat(CHECK_S)
                finally:
                    del self.open[group]
                    detour.end()
            else:
                await next_beat(CHECK_S)


async def _first_led(links: list[Link]) -> tuple[Link, int] | None:
    terms = await asyncio.gather(*map(_led_in, links))
    return next(((link, term) for link, term in zip(links, terms, strict=True) if term), None)


async def _led_in(link: Link) -> int | None:
    """The term of the leader that answers through that follower. One that only hears it is of no use."""
    with contextlib.suppress(TallyhouseError, TimeoutError):
        async with asyncio.timeout(ANSWER_S):
            status: ReplicaStatus = await link.call(ToLeader(call=cast(Raw, ReplicaState())), ReplicaStatus)
        if status.member.role == "leader":
            return status.member.term
    return None
