"""Carries a call to a group's leader through an election, or to chosen replicas without waiting long."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from time import monotonic
from typing import Any
from weakref import WeakKeyDictionary

from msgspec import Raw
from msgspec.structs import replace

from tallyhouse.cluster.mesh import UNLED_S, Mesh
from tallyhouse.config.tokens import Token
from tallyhouse.errors import NotFound, TallyhouseError, Unauthorized, Unavailable
from tallyhouse.front.detours import Detours
from tallyhouse.model.view import CATALOG, View
from tallyhouse.wire.api import OnBehalf, OpenJob, ReadView
from tallyhouse.wire.calls import ChangeJob, CreateJob, ReadSeals, as_resent
from tallyhouse.wire.mesh import LEAD_SILENT_S
from tallyhouse.wire.transport.link import Link

RETRY_S = 0.01
LOCAL_S = 1.0  # for this node's own replica to read its history
ONLY_S = 3.0  # for one that no other can stand in for

_caller: ContextVar[Token | None] = ContextVar("caller", default=None)


@contextmanager
def on_behalf_of(token: Token) -> Iterator[None]:
    """Replicas refuse this block's calls, and its tasks', if the token is revoked or of another team."""
    before = _caller.set(token)
    try:
        yield
    finally:
        _caller.reset(before)


class Router:
    def __init__(self, mesh: Mesh) -> None:
        self.mesh, self.detours = mesh, Detours(mesh)
        self._ignored: WeakKeyDictionary[Link, float] = WeakKeyDictionary()  # when it last left us waiting

    async def leader(self, group: int, call: Any, reply: Any = Raw, since: float | None = None) -> Any:
        """The leader's reply. The call's own times count from `since`, or from now."""
        now = monotonic()
        give_up = None if self.mesh.leader(group) or group in self.detours.open else now + UNLED_S
        attempt = call if since is None else _aged(call, now - since)
        since = since or now
        while True:
            asked = self.mesh.leader(group)
            try:
                patience_s = give_up - now if give_up else UNLED_S
                if not asked and (detour := self.detours.open.get(group)):
                    return await detour.call(_with_caller(attempt), reply)
                return await self.mesh.call(group, _with_caller(attempt), reply, patience_s)
            except Unavailable:
                failed = monotonic()
                if asked and not self.mesh.leader(group) and failed > asked.heard + LEAD_SILENT_S + UNLED_S:
                    raise  # it has done its waiting at the silent leader
                # A long poll that a leader held past our patience has met another election, not the same one.
                if give_up is None or (failed > give_up + UNLED_S / 3 and _waits(call, failed - since)):
                    give_up = failed + UNLED_S
                elif failed + RETRY_S >= give_up:
                    raise
                elif not asked or self.mesh.leader(group) in (asked, None):
                    await asyncio.sleep(RETRY_S)
            now = monotonic()
            attempt = as_resent(_aged(call, now - since))

    async def view(self) -> View:
        """The catalog's view, no older than this call. The mesh's own may be of any age."""
        view: View = await self.leader(CATALOG, ReadView(), View)
        self.mesh.learn(view)
        return view

    async def nearest(self, group: int, call: Any) -> Any:
        """The reply of this node's own replica if it has one to give, or else the leader's."""
        link = self.mesh.links.get((group, self.mesh.config.name))
        if link and link is not self.mesh.leader(group):
            reply = await self.poll(link, call, Raw, LOCAL_S)
            if reply is not None:
                return reply
        return await self.leader(group, call)

    async def follower(self, group: int, call: Any) -> Any:
        """The reply of any follower that has one to give, the nearest first, or else the leader's."""
        mesh = self.mesh
        links = [
            link for key, link in mesh.links.items() if key[0] == group and link is not mesh.leader(group)
        ]
        for link in sorted(links, key=lambda link: link.greeting.to != mesh.config.name):
            if (reply := await self.poll(link, call, Raw, LOCAL_S)) is not None:
                return reply
        return await self.leader(group, call)

    async def replica(self, group: int, node: str, call: Any) -> Any:
        """For what only that node's replica has."""
        link = self.mesh.links.get((group, node))
        if link is None or (reply := await self.poll(link, call, Raw, ONLY_S)) is None:
            raise NotFound(f"the replica on node {node} did not give what only it had")
        return reply

    async def poll(self, link: Link, call: Any, reply: Any, wait_s: float) -> Any:
        """One replica's reply, or None. One that has kept us waiting is skipped until it is heard again."""
        if link.heard < self._ignored.get(link, 0.0):
            return None
        asked = monotonic()
        try:
            async with asyncio.timeout(wait_s):
                return await link.call(_with_caller(call), reply)
        except TimeoutError:
            self._ignored[link] = asked
        except Unauthorized:
            raise
        except TallyhouseError:
            pass
        return None


def _with_caller(call: Any) -> Any:
    token = _caller.get()
    if token is None:
        return call
    return OnBehalf(token_id=token.id, viewer=token.viewer, max_priority=token.max_priority, call=call)


def _waits(call: Any, elapsed: float) -> bool:
    return isinstance(call, ReadSeals) and call.wait > elapsed


def _aged(call: Any, elapsed: float) -> Any:
    if isinstance(call, ReadSeals):
        return replace(call, wait=max(0.0, call.wait - elapsed))
    if isinstance(call, OpenJob | CreateJob | ChangeJob) and call.start_in:
        return replace(call, start_in=max(0.0, call.start_in - elapsed))
    return call
