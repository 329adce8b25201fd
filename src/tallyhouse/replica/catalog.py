"""Group 0's application: the catalog's state, and the live count that every one of its replicas keeps."""

import asyncio
from time import monotonic
from typing import Any

from tallyhouse.catalog.commands import Adopt, Command
from tallyhouse.catalog.service import CatalogService
from tallyhouse.config.init import PROFILES
from tallyhouse.errors import ProtocolError
from tallyhouse.liveness.count import LiveCount
from tallyhouse.model.view import View
from tallyhouse.replica.app import App, Replica
from tallyhouse.wire.api import CountLive, TokenInfo
from tallyhouse.wire.link import Link
from tallyhouse.wire.mesh import LiveWorkers, NewView, WorkerCounts

TICK_S = 0.1
CROWD_S = 1.0


class CatalogApp(App):
    service: CatalogService
    calls = Command | CountLive
    notices = LiveWorkers

    def __init__(self, replica: Replica) -> None:
        super().__init__(replica)
        self.service = CatalogService()
        self._count = LiveCount(monotonic())
        self._told: View = self.service.catalog.stored.view
        self._adopting: tuple[int, int] | None = None  # the term and version last proposed

    @property
    def leading(self) -> int | None:
        return self.service.term

    async def run(self) -> None:
        crowded = monotonic()
        while True:
            await asyncio.sleep(TICK_S)
            now = self._tick()
            if self.leading is not None and now - crowded >= CROWD_S:
                crowded = now
                self._send_crowd(now)

    def opened(self, link: Link) -> None:
        if link.greeting.role == "gateway":
            self._count.connected((link.greeting.node, link.greeting.index))
        if self._told.nodes:
            link.send(NewView(self._told))

    def notice(self, link: Link, message: LiveWorkers) -> None:
        if len(message.workers) % 8:
            raise ProtocolError("a census must hold whole 64-bit ids")
        self._count.hear((link.greeting.node, link.greeting.index), message, monotonic())

    async def answer(self, link: Link, call: Command | CountLive) -> Any:
        if isinstance(call, CountLive):
            return self._count.read(call, set(self.replica.mesh.view.nodes), self._tick())
        self._adopt()
        return await self.through_log(lambda done: self.service.submit(call, done))

    def flush(self) -> None:
        self._adopt()
        view = self.service.catalog.stored.view
        if view.version > self._told.version:
            self._told = view
            for link in list(self.replica.links):
                link.send(NewView(view))
            self.replica.set_view(view)

    def _adopt(self) -> None:
        """Nodes' settings may differ, so the first view comes through the log, from the first leader."""
        view, term = self.replica.mesh.view, self.leading
        if term is None or view.version <= self.service.catalog.stored.view.version:
            return
        if self._adopting != (term, view.version):
            self._adopting = term, view.version
            tokens = [TokenInfo(id=id, role=role, note=f"{id}.toml") for id, role in PROFILES.items()]
            self.service.submit(Adopt(view=view, tokens=tokens), lambda reply: None)
            self.replica.host.poke()

    def _tick(self) -> float:
        now = monotonic()
        self._count.tick(now, self.replica.host.status().contact_age)
        return now

    def _send_crowd(self, now: float) -> None:
        nodes = self.replica.mesh.view.nodes
        heard = self._count.by_node(now)
        crowd = WorkerCounts(
            {name: heard[name] for name, info in nodes.items() if name in heard and not info.leaving}
        )
        for link in list(self.replica.links):
            if crowd.nodes and link.greeting.role == "gateway":
                link.send(crowd)
