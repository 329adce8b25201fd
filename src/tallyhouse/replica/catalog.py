"""Group 0's application: the catalog's state, and the live count that every one of its replicas keeps."""

import random
from contextlib import suppress
from time import monotonic
from typing import Any

from msgspec.structs import replace

from tallyhouse.catalog.commands import Adopt, Command, CountDown, Listing, ListUnsettled, OfferView
from tallyhouse.catalog.expiry import Expiries
from tallyhouse.catalog.service import CatalogService
from tallyhouse.cluster.tasks import next_beat
from tallyhouse.config.profile import PROFILES
from tallyhouse.consensus.ballot import EPOCH_SHIFT, epoch
from tallyhouse.errors import Conflict, Unavailable
from tallyhouse.formats.numbers import OWN_RELEASE, UNKNOWN_FORMATS, Formats, Release
from tallyhouse.liveness.count import LiveCount
from tallyhouse.liveness.listing import DESERTED_S
from tallyhouse.model.teams import Viewer
from tallyhouse.model.view import View
from tallyhouse.replica.app import App, Replica
from tallyhouse.rounds.leading.seating.homes import LEAST_RELAYS
from tallyhouse.wire.api import CountLive, FinalizeUpgrade, ListTokens, ReadView, TokenInfo
from tallyhouse.wire.calls import ReadEvents, ReplicaStatus
from tallyhouse.wire.census import LiveWorkers
from tallyhouse.wire.mesh import ChoreTime, NewView, WorkerCounts
from tallyhouse.wire.transport.link import Link

TICK_S = 0.1
CROWD_S = 1.0
RUNNING_S = 0.5  # a node that froze has been silent for longer by the time that its censuses are stale
JOB_GAP = 1 << 20, 1 << 24  # at random, so that two recoveries from one old disk give different ids
UNSETTLED = 32  # listings in one reply; each may hold an input

_Call = Command | CountLive | OfferView | ListUnsettled | ReadEvents


class CatalogApp(App):
    service: CatalogService
    calls = _Call
    notices = LiveWorkers | ChoreTime

    def __init__(self, replica: Replica) -> None:
        super().__init__(replica)
        self.service = CatalogService()
        self._count = LiveCount(monotonic(), not replica.config.founding(replica.group).exists())
        self._expiries = Expiries(monotonic())
        self._opened: dict[Link, float] = {}
        self._chores_s: dict[Link, float] = {}
        self._told: View = self.service.catalog.stored.view
        self._adopting: tuple[int, int] | None = None  # the term and version last proposed
        self._formats_term: int | None = None  # in which it proposed the cluster's first formats
        self._offered = self._told
        self._may_impose = replica.config.requires_checksum  # or its view may be another cluster's
        self._unsettled: set[tuple[int, str]] = set()  # ids and states, when last asked

    @property
    def leading(self) -> int | None:
        return self.service.term

    async def run(self) -> None:
        crowded = monotonic()
        while True:
            await next_beat(TICK_S)
            now = self._tick()
            if now - crowded >= CROWD_S:
                crowded = now
                self._count_down(now)
                if self.leading is not None:
                    self._send_crowd(now)

    def opened(self, link: Link) -> None:
        self._opened[link] = monotonic()
        if self._told.nodes:
            link.send(NewView(self._told))

    def closed(self, link: Link) -> None:
        del self._opened[link]
        self._chores_s.pop(link, None)
        self._count.disconnected(link)

    def notice(self, link: Link, message: LiveWorkers | ChoreTime) -> None:
        if isinstance(message, ChoreTime):
            self._chores_s[link] = message.seconds
        else:
            gateway = link.greeting.node, link.greeting.index
            self._count.hear(link, gateway, message, monotonic(), self._opened[link])

    async def answer(self, link: Link, call: _Call) -> Any:
        if isinstance(call, CountLive):
            now, view = self._tick(), self.replica.mesh.view
            count = self._count.read(call, set(view.nodes), self._running(now), now, view.groups)
            count.alone = self.replica.host.status().members == [self.replica.config.name]
            return count
        if isinstance(call, ListUnsettled):
            return self._list_unsettled(set(call.shards))
        if isinstance(call, OfferView):
            self._offered = call.view
            return None
        self._adopt()
        if isinstance(call, FinalizeUpgrade):
            await self.through_log(lambda done: self.service.submit(ReadView(), done))
            self._check_all_read(call.formats)
        if isinstance(call, ReadEvents):
            await self.through_log(lambda done: self.service.submit(ReadView(), done))
            return self.service.catalog.audit.events
        reply = await self.through_log(lambda done: self.service.submit(call, done))
        if isinstance(call, ListTokens):
            left = self._expiries.left(monotonic())
            return [replace(token, expires_in=left.get(token.id, token.expires_in)) for token in reply]
        return reply

    def describe(self, status: ReplicaStatus, viewer: Viewer) -> None:
        now = monotonic()
        links = (link for link in self._opened if now - link.heard < DESERTED_S)
        status.gateway_nodes = sorted(
            {link.greeting.node for link in links if link.greeting.role == "gateway"}
        )
        status.chores_s = {link.greeting.node: seconds for link, seconds in self._chores_s.items()}
        status.releases, status.formats = self._releases(), self.service.catalog.stored.formats

    def flush(self) -> None:
        self._adopt()
        view = self.service.catalog.stored.view
        if view.version > self._told.version:
            self._told = view
            for link in list(self.replica.links):
                link.send(NewView(view))
            self.replica.set_view(view)

    def _count_down(self, now: float) -> None:
        stored = self.service.catalog.stored
        self._expiries.count(stored.tokens.values(), set(stored.view.revoked), now)
        if self.leading is not None and (left := self._expiries.take_due(now)):
            with suppress(Unavailable):  # what has run out is due again in a moment
                self.service.submit(CountDown(left=left), lambda reply: None)
                self.replica.host.poke()

    def _releases(self) -> dict[str, Release]:
        """Every node has a watcher, which links to each of the catalog's replicas. The latest link counts."""
        return {link.greeting.node: link.peer for link in self._opened if link.greeting.role == "watcher"}

    def _check_all_read(self, formats: Formats) -> None:
        stored, releases = self.service.catalog.stored, self._releases()
        causes = [
            f"node {node} runs release {releases[node].name}" if node in releases else f"node {node} is down"
            for node in stored.view.nodes
            if node not in releases or not releases[node].formats.covers(formats)
        ]
        if causes and not stored.formats.covers(formats):
            raise Conflict(
                f"nothing was changed, since every node must read {formats}, but {', and '.join(causes)}; "
                "upgrade and start each, or remove it"
            )

    def _list_unsettled(self, shards: set[int]) -> list[Listing]:
        jobs = [job for job in self.service.catalog.stored.jobs.values() if job.state != "made"]
        before, self._unsettled = self._unsettled, {(job.id, job.state) for job in jobs}
        return [job for job in jobs if job.shard in shards and (job.id, job.state) in before][:UNSETTLED]

    def _adopt(self) -> None:
        """Nodes' settings may differ, so the first view and formats come through the log, from its leader."""
        if (term := self.leading) is None:
            return
        self._adopt_view(term)
        if self.service.catalog.stored.formats == UNKNOWN_FORMATS and self._formats_term != term:
            self._formats_term = term
            self.service.submit(FinalizeUpgrade(formats=OWN_RELEASE.formats), lambda reply: None)
            self.replica.host.poke()

    def _adopt_view(self, term: int) -> None:
        view, stored = self.replica.mesh.view, self.service.catalog.stored.view
        if epoch(term) > max(epoch(stored.version), 0):
            if self._adopting is None or self._adopting[0] != term:
                self._propose(
                    term, self._recovered(term, [self._offered, view, stored]), random.randint(*JOB_GAP)
                )
        elif view.version > stored.version and self._adopting != (term, view.version):
            if stored.nodes and not self._may_impose:
                return
            self._propose(term, view, 0)

    def _recovered(self, term: int, views: list[View]) -> View:
        """The best view, under a version that passes every one of the abandoned history.

        A shard that it has as founding may have taken jobs since, so it must never be laid out afresh.
        """
        best = max(views, key=lambda view: view.version)
        revoked = list(dict.fromkeys(id for view in (best, *views) for id in view.revoked))
        version = max(epoch(term) << EPOCH_SHIFT, best.version) + 1
        return replace(best, version=version, revoked=revoked, founding=[])

    def _propose(self, term: int, view: View, gap: int) -> None:
        self._adopting = term, view.version
        tokens = [TokenInfo(id=id, role=role, note=f"{id}.toml") for id, role in PROFILES.items()]
        self.service.submit(Adopt(view=view, tokens=tokens, gap=gap), lambda reply: None)
        self.replica.host.poke()

    def _running(self, now: float) -> set[str]:
        """A new link does not count, since a node that has rebooted has none of its old gateways."""
        links = (link for link, opened in self._opened.items() if now - opened > DESERTED_S)
        return {
            self.replica.config.name,
            *(link.greeting.node for link in links if now - link.heard < RUNNING_S),
        }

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
        crowd.relays = self._count.relays_by_node(LEAST_RELAYS, now)
        crowd.zones = self._count.zones_by_node(crowd.nodes, now) if crowd.relays else {}
        for link in list(self.replica.links):
            if crowd.nodes and link.greeting.role == "gateway":
                link.send(crowd)
