"""How a shard's leader reaches each gateway: over their own link, or through a follower when that is cut.

A quiet gateway is probed by every path. If it answers by another than its route, the route changes. If it
answers by none, the followers have witnessed that the fault is not in the leader's own links.
"""

import itertools
import logging
import math
from dataclasses import dataclass, field
from time import monotonic

from tallyhouse.replica.app import Replica
from tallyhouse.replica.forwarding import Forwarder
from tallyhouse.rounds.leading.leader import Leader
from tallyhouse.rounds.leading.presence.gateways import Name
from tallyhouse.rounds.shard import Shard
from tallyhouse.timers import GATEWAY_SILENT_S
from tallyhouse.wire.mesh import (
    IDLE_BEAT_S,
    LEAD_BEAT_S,
    Deaf,
    IndirectProbe,
    Probe,
    Reach,
    Report,
    Slow,
    Update,
    ViaFollower,
)
from tallyhouse.wire.transport.link import Link

QUIET_S = 2 * LEAD_BEAT_S  # before a gateway is probed
IDLE_QUIET_S = IDLE_BEAT_S + QUIET_S
ANSWER_S = 0.06  # for its answer, after a follower's word that the probe was passed on
REPROBE_S = 0.4
NODE_HEARD_S = 0.22  # a node under a CPU quota may miss a whole period of 0.1 s

log = logging.getLogger(__name__)


@dataclass(slots=True)
class _Probing:
    serial: int
    at: float
    strict: bool  # the route may work one way only, so only an answer clears it
    answers: list[Link] = field(default_factory=list)
    witnesses: list[float] = field(default_factory=list)  # when each spoke
    outrun_at: float = math.inf  # the first look at which only other paths had answered


@dataclass(slots=True)
class _Route:
    via: Link | None = None  # the gateway's own link, or a follower's
    heard: float = 0.0
    probing: _Probing | None = None
    is_untried: bool = False  # its gateway was already lost, and gets no session until it answers by this


class Routes:
    """The shard is told of each gateway that some replica is linked to, and again when its route changes."""

    notices = Report | Probe | Deaf | Slow | Reach | ViaFollower

    def __init__(self, replica: Replica, shard: Shard) -> None:
        self._replica, self._shard = replica, shard
        self.idle_nodes: set[str] = set()  # see `App`
        self._direct: dict[Name, Link] = {}
        self._reach: dict[Link, list[Name]] = {}  # by the link from each other replica
        self._routes: dict[Name, _Route] = {}
        self._forwarder = Forwarder(replica, self._direct)
        self._serials = itertools.count()
        self._is_reading = False

    def opened(self, link: Link) -> None:
        """A greeting shows only that a link works one way, so it replaces no route that works both."""
        if link.greeting.role == "gateway":
            self._direct[name := _name(link)] = link
            if self._is_bridged(name):
                self._routes[name].probing = None
            else:
                self._switch(name, link)
            self._forwarder.announce()

    def closed(self, link: Link) -> None:
        if link.greeting.role == "gateway":
            del self._direct[_name(link)]
            self._forwarder.announce()
            self._mend()
        elif self._reach.pop(link, None) is not None:
            self._mend()

    def notice(self, link: Link, message: Report | Probe | Deaf | Slow | Reach | ViaFollower) -> None:
        leader = self._shard.leader
        if isinstance(message, Report | Probe):
            term = message.term if isinstance(message, Probe) else message.session[0]
            if leader and leader.term == term:
                self._hear(_name(link), link, message)
            else:
                self._forwarder.to_leader(_name(link), term, message)
        elif isinstance(message, Slow):
            self._shard.hear_slow(_name(link), monotonic())
        elif isinstance(message, Reach):
            self._reach[link] = message.gateways
            self._mend()
        elif isinstance(message, ViaFollower):
            self._hear(message.gateway, link, message.message)
        elif leader and not self._is_probed(_name(link), monotonic()):
            self._probe(_name(link), leader.term, strict=True)

    def follow_readers(self) -> None:
        """Call it just behind the readers that seals woke, so that their replies wait for no other work."""
        for link in self._replica.links:
            if link.greeting.role == "front":
                link.flush()
        self.send_updates()

    def send_updates(self) -> None:
        if leader := self._shard.leader:
            for name, update in leader.updates(self._shard.clock.read(monotonic())):
                self.send(name, update)

    def send(self, name: Name, update: Update) -> None:
        if via := self._routes[name].via:
            self._send(name, via, update)

    def tend(self, leader: Leader) -> None:
        """Call every beat while leading."""
        awaited = self._shard.machine.open or leader.sessions.takeover_ends
        now, usual_s = monotonic(), QUIET_S if awaited else IDLE_QUIET_S
        self._find_idle_nodes(leader, self._shard.clock.read(now))
        for name, route in self._routes.items():
            forwarded = route.via is not self._direct.get(name)
            if leader.sessions[name].is_resting and not (forwarded or self._is_probed(name, now)):
                continue
            probing, heard = route.probing, self._heard(name)
            extra_s = leader.sessions[name].extra_patience_s + self._replica.mesh.stalls.extra_s
            quiet_s = usual_s + extra_s + leader.sessions[name].leeway_s
            if probing and self._follow_answers(name, probing, heard, extra_s):
                continue
            if (
                probing
                and now - probing.at < REPROBE_S + extra_s
                and (heard < probing.at or now - heard < quiet_s)
            ):
                continue
            if forwarded or now - heard > quiet_s:
                self._probe(name, leader.term, strict=forwarded)

    @property
    def is_probing(self) -> bool:
        lately = monotonic() - REPROBE_S
        return any(route.probing and route.probing.at > lately for route in self._routes.values())

    def leeway_s(self, link: Link) -> float:
        """That of the session that it carries, if any."""
        leader, route = self._shard.leader, self._routes.get(name := _name(link))
        is_own = link.greeting.role == "gateway" and route and route.via is link
        return leader.sessions[name].leeway_s if leader and is_own else 0.0

    def is_gone(self, name: Name) -> bool:
        """Whether its whole node is silent here, and a majority of the replicas cannot raise it either."""
        now, node, probing = monotonic(), name[1], self._routes[name].probing
        if not probing or probing.answers or probing.at < self._heard(name):
            return False
        lately = now - NODE_HEARD_S - self._replica.mesh.stalls.extra_s
        heard = (link.heard > lately for link in self._replica.links if link.greeting.node == node)
        witnesses = sum(now - at >= ANSWER_S for at in probing.witnesses)
        return self._make_majority(witnesses) and node != self._replica.config.name and not any(heard)

    def _find_idle_nodes(self, leader: Leader, clock: float) -> None:
        """Any other's front must be heard often, or a gateway that stalls would seem gone with its node."""
        self.idle_nodes.clear()
        if leader.sessions.bystanders.are_allowed:
            sessions = [leader.sessions[name] for name in self._routes]
            awaited = {
                each.name[1] for each in sessions if not each.is_bystander or each.silent_s(clock) > QUIET_S
            }
            self.idle_nodes |= {node for _, node in self._routes} - awaited

    def _hear(self, name: Name, via: Link, message: Update | Report | Probe | IndirectProbe) -> None:
        now, route = monotonic(), self._routes.get(name)
        if route is None:
            return
        if via is route.via and not isinstance(message, IndirectProbe):
            route.heard = now
            if route.is_untried:
                self._switch(name, via)
        if isinstance(message, Report):
            if self._shard.report(name, message, now):
                self._replica.host.poke()
            if (leader := self._shard.leader) and leader.rounds.unread and not self._is_reading:
                self._is_reading = True
                self._replica.host.soon(self._read_some)
        elif (
            isinstance(message, Probe | IndirectProbe)
            and route.probing
            and route.probing.serial == message.serial
        ):
            if isinstance(message, Probe):
                route.probing.answers.append(via)
            else:
                route.probing.witnesses.append(now)

    def _read_some(self) -> None:
        """A few descriptions in each turn of the loop, so that followers' replies go in between."""
        self._is_reading = self._shard.leader is not None and self._shard.leader.rounds.read_some()
        if self._is_reading:
            self._replica.host.soon(self._read_some)

    def _heard(self, name: Name) -> float:
        """On its own link any bytes count, or a long report would pass for silence."""
        route = self._routes[name]
        return route.via.heard if route.via and route.via is self._direct.get(name) else route.heard

    def _is_bridged(self, name: Name) -> bool:
        route, leader = self._routes.get(name), self._shard.leader
        if not (leader and route and route.via in self._reach):
            return False
        return monotonic() - route.heard < GATEWAY_SILENT_S and not leader.sessions[name].lost

    def _is_probed(self, name: Name, now: float) -> bool:
        probing = self._routes[name].probing
        return bool(probing and probing.strict and now - probing.at < REPROBE_S)

    def _probe(self, name: Name, term: int, strict: bool) -> None:
        now, route = monotonic(), self._routes[name]
        probe = Probe(term, next(self._serials), heard=strict and now - route.heard < REPROBE_S)
        route.probing = _Probing(probe.serial, now, strict)
        for via in filter(None, (self._direct.get(name), *self._reach)):
            self._send(name, via, probe)

    def _follow_answers(self, name: Name, probing: _Probing, heard: float, extra_s: float) -> bool:
        """Returns whether the route is changing. A starved gateway may stall between two of its answers."""
        via, direct = self._routes[name].via, self._direct.get(name)
        paths = [path for path in self._paths(name) if path in probing.answers]
        cleared = via in paths or (heard > probing.at and not probing.strict)
        if not paths or paths[0] is via or (cleared and paths[0] is not direct):
            return False
        if monotonic() > probing.outrun_at + extra_s:
            log.info("gateway %d of node %s is now reached through node %s", *name, paths[0].greeting.node)
            self._switch(name, paths[0])
            self._routes[name].heard = monotonic()
        probing.outrun_at = min(probing.outrun_at, monotonic())
        return True

    def _mend(self) -> None:
        """Replace the routes whose links have ended. It takes a majority to say that a gateway has none."""
        for name in dict.fromkeys(itertools.chain(self._routes, *self._reach.values())):
            route, paths = self._routes.get(name), self._paths(name)
            leader = self._shard.leader
            if route and paths and route.via not in paths and leader and leader.sessions[name].lost:
                route.via, route.probing, route.is_untried = paths[0], None, True
            elif paths and (route is None or route.via not in paths):
                self._switch(name, paths[0])
            elif route and not paths:
                route.via = None
                if self._make_majority(len(self._reach)):
                    del self._routes[name]
                    self._shard.detach(name, monotonic())
                    self._replica.host.poke()

    def _switch(self, name: Name, via: Link) -> None:
        """What was on its way by the old route is lost, so the session starts afresh."""
        route = self._routes.setdefault(name, _Route())
        route.via, route.probing, route.is_untried = via, None, False
        self._shard.attach(name, monotonic())
        self._replica.host.poke()

    def _paths(self, name: Name) -> list[Link]:
        """Its own link comes first."""
        followers = [link for link, names in self._reach.items() if name in names]
        return [self._direct[name], *followers] if name in self._direct else followers

    def _make_majority(self, others: int) -> bool:
        return 2 * (others + 1) > len(self._replica.mesh.view.groups[self._replica.group])

    def _send(self, name: Name, via: Link, message: Update | Probe) -> None:
        via.send(message if via.greeting.role == "gateway" else ViaFollower(name, message))


def _name(link: Link) -> Name:
    return link.greeting.index, link.greeting.node
