"""One replica's process: its links, its consensus host and its application."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from math import inf
from time import monotonic
from typing import Any, get_args

from tallyhouse.cluster.mesh import DEAD_S, PROBE_S, Mesh
from tallyhouse.cluster.tasks import Beats, linger, next_beat, running
from tallyhouse.config.node import NodeConfig
from tallyhouse.config.tokens import check_unrevoked
from tallyhouse.consensus.messages import Message, Order, Vote
from tallyhouse.errors import NotLeader, ProtocolError, TallyhouseError, Unauthorized, Unavailable
from tallyhouse.formats.numbers import NewerFormatError, outdated
from tallyhouse.model.view import CATALOG, REPLICA_PORT, View
from tallyhouse.replica.app import App
from tallyhouse.replica.catalog import CatalogApp
from tallyhouse.replica.epochs import Epochs
from tallyhouse.replica.host import Host
from tallyhouse.replica.outdated import refuse_links
from tallyhouse.replica.priorities import check_priority
from tallyhouse.replica.service import StoredShard
from tallyhouse.replica.shard import ShardApp
from tallyhouse.wire.api import OnBehalf, ToLeader
from tallyhouse.wire.calls import ForceRecover, JobCall, PassLead, ReplicaCall, ReplicaStatus
from tallyhouse.wire.frames import MOST_FRAME_BYTES, decode
from tallyhouse.wire.mesh import ECHO_S, IDLE_BEAT_S, LEAD_BEAT_S, Lead, Revoked
from tallyhouse.wire.recoveries import EpochRefused, Recoveries
from tallyhouse.wire.transport.link import Greeting, Handler, Link, decoder, listen_as_group

HAND_OVER_S = 3.0
UNHEARD_S = 0.35  # a link that carries nothing our way for this long is told that it reaches no leader
CALLED_S = 2.0  # since its last call, after which no reader waits behind a front
_RAFT = frozenset(get_args(Message))

log = logging.getLogger(__name__)


class Server(Handler):
    def __init__(self, config: NodeConfig, group: int) -> None:
        self.config, self.group = config, group
        self.links: set[Link] = set()
        self.mesh = Mesh(config, "replica", group)
        self.mesh.on_view = self._view_changed
        self.app: App = CatalogApp(self) if group == CATALOG else ShardApp(self)
        self.notices, self.calls = (
            Message | Recoveries | EpochRefused | self.app.notices,
            ReplicaCall | OnBehalf | ToLeader | self.app.calls,
        )
        self._told: int | None = None
        self._told_resting, self._told_strain_s = False, 0.0
        self._beats = Beats()
        self._listening_since = 0.0  # as leader, and without a stall of its own
        self._unheard: set[Link] = set()
        self._rested: set[Link] = set()  # that were last told so
        self._revoked: dict[str, int] = {}  # what every link has been told, as in Revoked
        self._called_at: dict[Link, float] = {}
        self._listened_s: dict[Link, float] = {}  # in vain, as leader, leaving out its own stalls
        nodes, service = self.mesh.view.groups[group], self.app.service
        self.host = Host(
            config.data,
            config.marks,
            config.cluster,
            group,
            config.name,
            nodes,
            service,
            self._send,
            self._flush,
        )
        self._epochs = Epochs(self)
        self.mesh.stalls, self.mesh.on_recoveries = self.host.stalls, self._epochs.changed
        self.host.set_slowness(self.mesh.view.slowness)

    def set_view(self, view: View) -> None:
        self.mesh.learn(view)

    def admit(self, link: Link) -> None:
        greeting = link.greeting
        self.config.authorize(greeting.token, self.mesh.view, "node")
        if (greeting.to, greeting.group) != (self.config.name, self.group):
            raise Unauthorized(f"this is node {self.config.name}, not {greeting.to}; check the addresses")
        if greeting.born != self.mesh.born(self.group):
            raise Unavailable(f"node {self.config.name} holds another shard {self.group}")
        if greeting.joined[1] > self.config.settings.joined:
            raise Unavailable(f"this is an earlier node {self.config.name}, which has left")
        if refusal := _refusal_of(greeting, self.mesh.view):
            raise refusal

    def frame_limit(self, link: Link) -> int:
        """An entry travels in one frame, and those of formats before 4 have no bound."""
        return MOST_FRAME_BYTES if link.greeting.role == "replica" else self.frame_bytes

    def opened(self, link: Link) -> None:
        for old in [
            old for old in self.links if old.greeting == link.greeting and old.greeting.role == "gateway"
        ]:
            old.close()
        self.links.add(link)
        if self.mesh.recoveries.all:
            link.send(Recoveries(self.mesh.recoveries.all))
        if self._revoked:
            link.send(Revoked(self._revoked))
        self.mesh.hurry(link.greeting.node)
        self._tell(link)
        self.app.opened(link)

    def closed(self, link: Link) -> None:
        self.links.discard(link)
        self._unheard.discard(link)
        self._rested.discard(link)
        self._called_at.pop(link, None)
        if link.greeting.role == "replica":
            self.host.disconnected(link.greeting.node)
        self.app.closed(link)

    def notice(self, link: Link, message: Any) -> None:
        if type(message) in _RAFT:
            if self._epochs.admits(message):
                self.host.receive(link.greeting.node, message)
        elif isinstance(message, Recoveries):
            self.mesh.hear_of(message.known)
        elif isinstance(message, EpochRefused):
            self._epochs.hear(link.greeting.node, message)
        else:
            self.app.notice(link, message)

    def answer(self, link: Link, call: Any) -> Awaitable[Any]:
        self._called_at[link] = link.heard
        if isinstance(call, ToLeader):
            if to_leader := self.mesh.links.get((self.group, self.host.status().leader or "")):
                if to_leader.protocol != link.protocol:  # as it passes on bytes
                    raise NotLeader(f"node {self.config.name} follows a leader of another release")
                return to_leader.call(call.call)
            raise NotLeader(f"node {self.config.name} follows no leader")
        if isinstance(call, OnBehalf):
            check_unrevoked(call.token_id, self.mesh.view.revoked)
            caller, call = call, decode(decoder(self.calls), call.call)
            if caller.viewer is not None and isinstance(call, JobCall):
                shard = self.app.service
                if isinstance(shard, StoredShard) and (job := shard.machine.jobs.get(call.job)):
                    check_priority(caller, call, job.spec)
                return self.app.answer_for(caller.viewer, link, call)
        return self._manage(call) if isinstance(call, ReplicaCall) else self.app.answer(link, call)

    async def beat(self) -> None:
        """A leader's heartbeats to gateways and fronts."""
        while True:
            if self._told is None:
                period_s = PROBE_S
            else:
                period_s = IDLE_BEAT_S if self._told_resting and self.app.is_calm else LEAD_BEAT_S
            before = monotonic()
            await self._beats.next(period_s)
            now = monotonic()
            self._listening_since = max(self._listening_since, self.mesh.stalls.stalled_at(now))
            self._note_silences(before, min(now - before, period_s))
            if self.app.leading is not None:
                self.app.beat()
                for link in self.links:
                    if self._is_due(link, period_s, now):
                        self._tell(link)

    async def probe(self) -> None:
        while True:
            self._spread_revocations()  # those of the saved view, at the start or once its trial has ended
            self._epochs.tend()
            before = monotonic()
            await next_beat(PROBE_S)
            now = monotonic()
            if self.app.service.needs_purge:
                self.app.service.needs_purge = False
                self.host.purge(now)
            for link in list(self.links):
                if now - link.sent > PROBE_S / 2:
                    link.beat()
                    self._tell(link)
                if now - link.heard > DEAD_S and self.mesh.stalls.frozen_at(now) < before:
                    link.close()

    async def hand_over(self) -> None:
        self.host.hand_over()
        await linger(lambda: self.host.status().role == "leader", HAND_OVER_S)

    async def _manage(self, call: ReplicaCall) -> ReplicaStatus | None:
        if isinstance(call, ForceRecover):
            order = Order(call.gone, call.term, call.least_epoch, call.witnesses, call.author)
            self.host.force_recover(order, monotonic())
            if self.host.status().term <= call.term:
                self.app.go_on_without(call.gone)
            return None
        if isinstance(call, PassLead):
            self.host.pass_lead(call.heir, monotonic())
            return None
        await self.app.caught_up()
        member = self.host.status()
        status = ReplicaStatus(group=self.group, member=member, alarm=member.alarm or self._epochs.alarm)
        status.syncs = self.host.latency.all_syncs
        self.app.describe(status, call.viewer)
        return status

    def _view_changed(self, view: View) -> None:
        if self.group < len(view.groups):
            self.host.set_nodes(view.groups[self.group])
        self.host.set_slowness(view.slowness)
        for link in list(self.links):
            if refusal := _refusal_of(link.greeting, view):
                link.close(refusal)
        self._spread_revocations()

    def _spread_revocations(self) -> None:
        """A link keeps its order, so no task or reply reaches a process that knows of fewer than this one.

        The catalog's replicas send whole views. A view that is on trial may be another cluster's.
        """
        known = {} if self.group == CATALOG else self.mesh.revocations()
        if known != self._revoked and self.config.requires_checksum:
            news = {id: version for id, version in known.items() if id not in self._revoked}
            self._revoked = known
            for link in self.links if news else ():
                link.send(Revoked(news))

    def _send(self, node: str, message: Message) -> None:
        if link := self.mesh.links.get((self.group, node)):
            if isinstance(message, Vote) and isinstance(shard := self.app.service, StoredShard):
                link.send(shard.anchor.estimate(monotonic()))  # the candidate may not know the time
            link.send(message)

    def _flush(self) -> None:
        self._epochs.after_step()
        term, jam = self.app.leading, self.host.jam(monotonic())
        is_resting = term is not None and self.host.slack_s > 0
        if term != self._told:
            log.info("following" if term is None else f"leading in term {term}")
            self._listening_since = monotonic()
        # A front's wait and its client's can add up, so each gets half.
        news = term, is_resting, 0.0 if term is None else round(self.app.service.strain_s() / 2, 1)
        if news != (self._told, self._told_resting, self._told_strain_s) or jam != self.app.jam:
            self._told, self._told_resting, self._told_strain_s = news
            self.app.note_jam(jam)
            for link in self.links:
                self._tell(link)
            if term is not None:
                self.app.beat()
            self._beats.wake()
        self.app.flush()

    @property
    def _unheard_s(self) -> float:
        return UNHEARD_S + max(self.mesh.stalls.extra_s, self._told_strain_s)

    def _note_silences(self, since: float, listened_s: float) -> None:
        """They add up across stalls. A gateway keeps its workers while any leader claims to hear it."""
        silent = (link for link in self.links if link.heard < since) if self._told is not None else ()
        self._listened_s = {link: self._listened_s.get(link, 0.0) + listened_s for link in silent}

    def _hears(self, link: Link) -> bool:
        silent_s = monotonic() - link.heard - self.app.leeway_s(link)
        listened_s = max(monotonic() - self._listening_since, self._listened_s.get(link, 0.0))
        return min(silent_s, listened_s) < self._unheard_s

    def _is_due(self, link: Link, period_s: float, now: float) -> bool:
        """Readers wait behind a front, so it must miss a shard's leader quickly. Others need not."""
        role = link.greeting.role
        if role == "front" and self.group != CATALOG:
            if self._rests_for(link) != (link in self._rested):
                return True
            if link not in self._rested:
                return now - link.sent > LEAD_BEAT_S / 2 or now - link.heard > ECHO_S or link in self._unheard
        if role not in ("gateway", "front"):
            return False
        leeway_s = self.app.leeway_s(link)
        changed = (now - link.heard - leeway_s > self._unheard_s) != (link in self._unheard)
        return changed or (leeway_s < inf and now - link.sent > IDLE_BEAT_S - period_s / 2)

    def _rests_for(self, link: Link) -> bool:
        """Nothing waits on a front with no calls, whose node has no stake in the shard."""
        is_idle = link.greeting.node in self.app.idle_nodes and link.greeting.role == "front"
        is_idle = is_idle and not link.has_calls and self._called_at.get(link, -inf) < monotonic() - CALLED_S
        return self._told_resting or (is_idle and self._told is not None)

    def _tell(self, link: Link) -> None:
        role, index = link.greeting.role, link.greeting.index
        if role in ("gateway", "front") or (role, index) == ("watcher", 0):  # a shard's watch makes no calls
            hears = self._hears(link)
            (self._unheard.discard if hears else self._unheard.add)(link)
            rests, leads = self._rests_for(link), self._told is not None and hears
            (self._rested.add if rests else self._rested.discard)(link)
            link.send(Lead(self._told or 0, leads, rests, self.app.jam, self._told_strain_s))


def _refusal_of(greeting: Greeting, view: View) -> TallyhouseError | None:
    """A node may start again after the formats have switched, or after another has taken its name."""
    if cause := outdated(greeting.node, greeting.release, view.formats):
        return ProtocolError(cause)
    info = view.nodes.get(greeting.node)
    if info is None or greeting.joined[0] >= info.joined:
        return None
    return Unauthorized(
        f"it has left, and another node {greeting.node} was added at {info.address}; switch this one off. "
        f"If this is that node, its node.toml must have `joined = {info.joined}`"
    )


async def main(
    config: NodeConfig,
    stop: asyncio.Event,
    group: int,
    allow_for: Callable[[Callable[[], int]], None] = lambda open_rounds: None,
) -> None:
    """`allow_for` is the garbage collector's."""
    try:
        await _serve(Server(config, group), stop, allow_for)
    except* NewerFormatError as errors:
        await refuse_links(config, group, errors.exceptions[0], stop)


async def _serve(server: Server, stop: asyncio.Event, allow_for: Callable[[Callable[[], int]], None]) -> None:
    config = server.config
    if isinstance(app := server.app, ShardApp):
        allow_for(lambda: len(app.service.machine.open))
    listener = listen_as_group(config.listen(REPLICA_PORT), server.group, config.server_tls(), server)
    loops = server.host.run(), server.mesh.run(), server.app.run(), server.beat(), server.probe()
    try:
        async with running(*loops):
            await stop.wait()
            await server.hand_over()
            listener.close()
    except* NewerFormatError:
        listener.close()
        for link in list(server.links):
            link.close()
        raise
