"""Which node a worker dials next, and when. It is handed its time and randomness.

A worker that has a relay dials it first, and dials the nodes while it fails. It then probes the relay now
and then on a second connection, so that it gives up a working node only for a relay that is serving.

The nodes are tried in a random order that is then kept, so a frozen one costs its patience once in each pass.
In a larger cluster that would take too long, so the other nodes are the **rivals** of a dial that is slow.
A connection that only broke is made again to the same node, the one node that was seen to be serving.
A node that the profile lists and the cluster no longer does is a **spare**. One is dialled only now and then,
while every other node is failing, in case the cluster has moved back to it.
Behind a load balancer every node has the balancer's address, and only the Welcome shows which was reached.
Any connection may then lead to the node that has just gone silent, so for a grace each dial races several.
timers.py has the budget that the whole way back must fit. In a long outage, pauses take all that it leaves.
A worker that is far from the nodes waits longer for them, and so may not be back in that time.
"""

from collections.abc import Mapping
from math import inf
from random import Random

from msgspec import Struct
from msgspec.structs import replace

from tallyhouse.config.addresses import relay_endpoint
from tallyhouse.config.tokens import OTHER_CLUSTER
from tallyhouse.errors import Overloaded, TallyhouseError, Unauthorized, Unavailable
from tallyhouse.model.view import WORKER_PORT, balancer_of, endpoint, still_listed
from tallyhouse.timers import (
    ALONE_S,
    BROKEN_PAUSE_S,
    CONNECT_S,
    FIRST_PATIENCE_S,
    FIRST_PAUSE_S,
    GATEWAY_SILENT_S,
    GREETING_S,
    LONGEST_GRACE_S,
    MOST_BAD_NODES,
    MOST_PATIENCE_S,
    MOST_PAUSE_S,
    RELAY_PATIENCE_S,
)
from tallyhouse.wire.frames import frame
from tallyhouse.wire.worker import BEAT, Welcome

MOVE_PAUSE_S = 0.02
FIRST_RELAY_PAUSE_S = 2.0  # before a relay is tried or probed again, give or take a half...
MOST_RELAY_PAUSE_S = 60.0  # ...doubled each time that it takes the worker back and then fails it,
RELAY_RETRY_S = 0.2
RELAY_CALM_S = 30.0  # unless it served for this long in between
RELAY_TURN = MOST_BAD_NODES + 2  # nodes that fail between two tries of a relay, so a way back has one at most

RACED_NODES = 2 * MOST_BAD_NODES + 1  # from so many, a dial has rivals

SPARE_PAUSE_S = 2 * LONGEST_GRACE_S  # of failures, before each try of a spare
LONG_OUTAGE_S = 2 * LONGEST_GRACE_S
RACE_GAP_S = 0.15  # and the round trips of a handshake, before one more connection to a balancer
CONNECT_TRIPS, WELCOME_TRIPS = 1.5, 3  # round trips that are allowed for TCP, and for TLS and the Welcome

BALANCED_REFUSALS = 20  # by which they must outnumber other failures, where one address leads to any node

RELAY = "(relay)"  # in place of a node's name
PROBE = frame(BEAT)  # a relay that is serving answers with the same bytes
_UNTRUSTED = "is not trusted"


class Moved(Unavailable):
    """The gateway sent this worker elsewhere."""

    def __init__(self, nodes: list[str]) -> None:
        super().__init__("the node sent this worker elsewhere")
        self.nodes = nodes


class Lost(Unavailable):
    """The connection broke or went silent, and no reason was given."""


class Broken(Lost):
    """It broke before it went silent, so its node may be well."""


class NoWelcome(Unavailable):
    """The node took the connection and then ran out the dial's patience."""

    def __init__(self) -> None:
        super().__init__("the node did not answer in time")


class Overtaken(NoWelcome):
    """Another dial begins, while this one may yet be answered."""


def untrusted(node: str, fault: str) -> Unauthorized:
    return Unauthorized(f"the certificate of node {node!r} {_UNTRUSTED}: {fault}")


class Dial(Struct, frozen=True):
    node: str
    host: str
    port: int  # 0 when `host` is the path of a Unix socket
    at: float  # not before
    patience_s: float  # from the TCP connection to the Welcome
    connect_s: float = CONNECT_S  # for TCP alone
    race_gap_s: float | None = None  # between further connections, until a node has answered on one
    # Each has its `at` counted from this one's beginning. They are dialled unless this one has been answered,
    rivals: "tuple[Dial, ...]" = ()
    outlasts_refusal: bool = False  # or has been refused by then, if not this


class Dialer:
    """`dial` is the attempt to make, or the one in use."""

    __slots__ = (
        "_await_relay_until", "_failing_since", "_failures", "_former", "_is_welcomed", "_nodes",
        "_patience_s", "_race_until", "_random", "_refusals",
        "_refusers", "_relay_at", "_relay_has_failed", "_relay_pause_s", "_returning", "_round_trip_s",
        "_spare_at", "_spares", "_tried", "avoid", "balancer", "dial", "has_echoes", "hurry_at", "probe_at",
        "profile", "relay",
    )  # fmt: skip

    dial: Dial
    _patience_s: float
    _refusals: int  # less other failures, through what may be a balancer
    _spare_at: float
    _failing_since: float
    _race_until: float
    _await_relay_until: float  # it may be restarting, and its machine's handshakes are spread out meanwhile

    def __init__(
        self, profile: Mapping[str, str], random: Random, now: float, relay: str | None = None
    ) -> None:
        self.profile = profile  # node names to addresses. It wins: it may name a proxy.
        self.avoid = ""  # a node to dial only when it is asked for by name, or is the only one
        self.balancer: str | None = None  # known from the first Welcome
        self.has_echoes = False  # see `Welcome`
        self.hurry_at = inf  # from then a drain has no time for a pause, or to wait for a relay
        self._random = random
        self._nodes: Mapping[str, str] = {}
        self._former: Mapping[str, list[str]] = {}
        self._spares: list[str] = []  # the next to be tried first
        self.relay = Dial(RELAY, *relay_endpoint(relay), now, FIRST_PATIENCE_S) if relay else None
        self.probe_at = inf  # when to send PROBE to the relay, and hand its reply to `probed`
        self._relay_at = now  # from then the relay is worth another try
        self._relay_pause_s = FIRST_RELAY_PAUSE_S
        self._relay_has_failed = False  # after a welcome
        self._returning = False  # the relay has passed a probe, and given no Welcome since
        self._is_welcomed = False  # on the attempt in use
        self._tried: list[str] = []  # the nodes that have failed, in the order in which they last did
        self._round_trip_s = 0.0  # to the last node that was reached
        self._forgive()
        self.dial = self.relay or self._plan([], now)

    def reached(self, dial: Dial, round_trip_s: float) -> float:
        """TCP has connected, and the kernel has timed it. Returns how long to wait for the Welcome."""
        if dial.node != RELAY:
            self._round_trip_s = round_trip_s
        return max(dial.patience_s, WELCOME_TRIPS * round_trip_s)

    def overtaken_by(self, rival: Dial) -> None:
        """It has been answered first, and is now the attempt in use."""
        self._note_tried(self.dial.node)
        self.dial = replace(rival, at=self.dial.at + rival.at)

    def welcomed(self, welcome: Welcome) -> None:
        if not self._nodes and welcome.nodes:
            self.balancer = balancer_of(self.profile, welcome.nodes)
        if self.balancer and self.dial.node != RELAY:
            self.dial = replace(self.dial, node=welcome.node)
        self._nodes, self._former, self._is_welcomed = welcome.nodes, welcome.former, True
        self.has_echoes = welcome.echoes
        # A profile that shares no name with the cluster has names of its own, perhaps for proxies.
        is_by_name = not self.profile.keys().isdisjoint(welcome.nodes)
        self._spares = sorted(self.profile.keys() - {*welcome.nodes, self.dial.node}) if is_by_name else []
        self._forgive()
        if self.dial.node == RELAY:
            self._returning = False
        elif self.relay:
            self.probe_at = self._relay_at

    def probed(self, reply: bytes, now: float) -> bool:
        """Whether to call `WorkerCore.return_to_relay`. No reply is an empty one."""
        if self.probe_at == inf:  # the node's connection ended meanwhile
            return False
        self._rest_relay(now)
        self._returning = reply == PROBE
        self.probe_at = self._relay_at
        return self._returning

    def failed(self, why: TallyhouseError, now: float) -> Dial:
        """Plan the next attempt, or raise `why` once most nodes have refused this worker for good.

        One refusal is not enough, since another cluster's node may have taken over an old address.
        """
        self.probe_at = inf
        was_welcomed, self._is_welcomed = self._is_welcomed, False
        self._failing_since = min(self._failing_since, now)
        self._spare_at = min(self._spare_at, now + SPARE_PAUSE_S)
        if self.balancer and was_welcomed and isinstance(why, Lost) and not isinstance(why, Broken):
            self._race_until = now + LONGEST_GRACE_S
        if self.dial.node in self._spares:  # its address may have passed to anyone, so it has no say
            return self._plan([], now)
        if now >= self.hurry_at and self._failures < len(self.addresses):
            if self.dial.node != RELAY:
                self._blame_node(why)
            return self._plan([], now)
        if self.dial.node != RELAY:
            if was_welcomed and isinstance(why, Broken):
                return self._plan([self.dial.node], now + self._random.uniform(0, BROKEN_PAUSE_S))
            self._blame_node(why)
            is_relay_due = now >= self._relay_at and (was_welcomed or not self._failures % RELAY_TURN)
            if self.relay and (is_relay_due or (isinstance(why, Moved) and RELAY in why.nodes)):
                return self._dial_relay(now)
        elif not was_welcomed and now + RELAY_RETRY_S < self._await_relay_until:
            return self._dial_relay(now + RELAY_RETRY_S)
        elif self._leave_relay(was_welcomed, now) and isinstance(why, Lost):
            self._patience_s /= self._bad_nodes
            if isinstance(why, Broken):  # with the time that it would have taken to notice a frozen one
                self._await_relay_until = now + self._random.uniform(0, GATEWAY_SILENT_S)
            return self._dial_relay(now)  # one more try may spare the nodes a whole machine's handshakes
        if isinstance(why, Moved):
            return self._plan(why.nodes, now + self._random.uniform(0, MOVE_PAUSE_S))
        if self.dial.node != RELAY and was_welcomed and isinstance(why, Lost):
            return self._plan([], now + self._random.uniform(0, BROKEN_PAUSE_S))
        if self.dial.node != RELAY and self._may_be_balanced and _is_refusal(why):
            return self._plan([], now + self._random.uniform(0, MOVE_PAUSE_S))
        if self.dial.node != RELAY and not was_welcomed and self._failures < len(self.addresses):
            return self._plan([], now)  # a crowd has been spread out already, and some node is untried
        if now >= self._spare_at and (spares := [name for name in self._spares if name in self.profile]):
            return self._dial_spare(spares[0], now)
        steps = 1 if self.dial.node == RELAY else self._failures
        pause_s = self._random.uniform(0, min(FIRST_PAUSE_S * steps, MOST_PAUSE_S, self._patience_s))
        if self.dial.node != RELAY and now > self._failing_since + LONG_OUTAGE_S:
            pause_s = self._longest_pause_s * self._random.uniform(0.8, 1)
        return self._plan([], now + pause_s if was_welcomed else max(now, self.dial.at + pause_s))

    def forget_refusals(self) -> None:
        """They were of a token that is no longer in use."""
        self._refusers: set[str] = set()
        self._refusals = 0

    def is_refused(self, node: str, why: TallyhouseError) -> bool:
        """Note why a dial to this node failed. Returns whether that makes most nodes' refusals final."""
        if self._may_be_balanced and (self._nodes or not _is_from_own_cluster(why)):
            if not isinstance(why, Overtaken):
                self._refusals = self._refusals + 1 if _is_refusal(why) else max(0, self._refusals - 1)
            return self._refusals >= BALANCED_REFUSALS and _is_refusal(why)
        if not _is_refusal(why) or node in self._spares:
            return False
        self._refusers.add(node)
        return 2 * len(self._refusers) > len(self.addresses)

    @property
    def _may_be_balanced(self) -> bool:
        return bool(self.balancer) if self._nodes else len(self.profile) == 1

    @property
    def addresses(self) -> dict[str, str]:
        if self.balancer:
            return dict.fromkeys(self._nodes, self.balancer)
        addresses = {**self.profile, **self._nodes, **still_listed(self.profile, self._former)}
        return {name: address for name, address in addresses.items() if name not in self._spares}

    @property
    def _bad_nodes(self) -> int:
        """How many may be frozen while the cluster serves."""
        return min(MOST_BAD_NODES, max(1, (len(self.addresses) - 1) // 2))

    @property
    def _longest_pause_s(self) -> float:
        """A way back has the rest of one pause, and then a pause or a wait for each bad node."""
        room_s = LONGEST_GRACE_S - GREETING_S - (RELAY_PATIENCE_S if self.relay else 0)
        waits_s = self._bad_nodes * max(self._patience_s, FIRST_PATIENCE_S)
        return min(room_s / (self._bad_nodes + 1), room_s - waits_s)

    def _note_tried(self, node: str) -> None:
        self._tried = [*(name for name in self._tried if name != node and name in self.addresses), node]

    def _blame_node(self, why: TallyhouseError) -> None:
        node, count = self.dial.node, len(self.addresses)
        self._note_tried(node)
        if self.is_refused(node, why):
            raise why
        self._failures += 1
        if isinstance(why, NoWelcome) and self._failures >= count:
            self._patience_s = MOST_PATIENCE_S / self._bad_nodes

    def _leave_relay(self, was_welcomed: bool, now: float) -> bool:
        """Returns whether it had served well. Its refusal is never final, as the nodes can repeat it."""
        has_served = was_welcomed and (not self._relay_has_failed or now > self.dial.at + RELAY_CALM_S)
        if has_served:
            self._relay_pause_s = FIRST_RELAY_PAUSE_S
        elif was_welcomed or self._returning:
            self._relay_pause_s = min(2 * self._relay_pause_s, MOST_RELAY_PAUSE_S)
        self._relay_has_failed |= was_welcomed
        self._returning = False
        self._rest_relay(now)
        return has_served

    def _dial_relay(self, now: float) -> Dial:
        assert self.relay
        patience_s = FIRST_PATIENCE_S if self._returning else RELAY_PATIENCE_S
        self.dial = replace(self.relay, at=now, patience_s=patience_s)
        return self.dial

    def _dial_spare(self, node: str, now: float) -> Dial:
        """In place of a pause, so that it adds little to a way back."""
        self._spares.remove(node)
        self._spares.append(node)
        self._spare_at = now + SPARE_PAUSE_S
        self.dial = Dial(node, *endpoint(self.profile[node], WORKER_PORT), now, FIRST_PATIENCE_S)
        return self.dial

    def _rest_relay(self, now: float) -> None:
        self._relay_at = now + self._relay_pause_s * self._random.uniform(0.5, 1.5)

    def _forgive(self) -> None:
        self._failures, self._spare_at, self._failing_since = 0, inf, inf
        self._patience_s, self._await_relay_until, self._race_until = FIRST_PATIENCE_S, -inf, -inf
        self.forget_refusals()

    def _plan(self, wanted: list[str], at: float) -> Dial:
        """A node that has never failed, at random, which spreads a fleet evenly. Then the longest untried."""
        nodes = self.addresses
        usual = nodes.keys() - {self.avoid} or set(nodes)
        names = [name for name in wanted if name in nodes] or sorted(usual.difference(self._tried))
        node = self._random.choice(names) if names else next(name for name in self._tried if name in usual)
        # Once every node has failed, they may all be too far away. A new worker has no seat to hurry back to.
        longer_s = MOST_PAUSE_S if self._nodes else FIRST_PATIENCE_S
        connect_s = CONNECT_S if self._failures < len(nodes) else longer_s
        connect_s = max(connect_s, CONNECT_TRIPS * self._round_trip_s)
        gap_s = RACE_GAP_S + WELCOME_TRIPS * self._round_trip_s if at < self._race_until else None
        self.dial = Dial(node, *endpoint(nodes[node], WORKER_PORT), at, self._patience_s, connect_s, gap_s)
        if len(nodes) >= RACED_NODES and not self.balancer:
            rivals = self._rivals({name: nodes[name] for name in usual - {node}})
            self.dial = replace(self.dial, rivals=rivals, outlasts_refusal=self._failures >= len(nodes))
        return self.dial

    def _rivals(self, nodes: dict[str, str]) -> tuple[Dial, ...]:
        """In a circle from the dial's own node, which spreads a fleet. Those that have failed go last."""
        names = sorted(nodes, key=lambda name: (name in self._tried, name < self.dial.node, name))
        first_s = ALONE_S + WELCOME_TRIPS * self._round_trip_s
        gap_s, dial = (FIRST_PATIENCE_S - ALONE_S) / (len(names) - 1), self.dial
        return tuple(
            Dial(
                name,
                *endpoint(nodes[name], WORKER_PORT),
                first_s + n * gap_s,
                dial.patience_s,
                dial.connect_s,
            )
            for n, name in enumerate(names)
        )


def _is_from_own_cluster(why: TallyhouseError) -> bool:
    """Whether a node of the token's own cluster has refused it."""
    return isinstance(why, Unauthorized) and not any(each in str(why) for each in (OTHER_CLUSTER, _UNTRUSTED))


def _is_refusal(why: TallyhouseError) -> bool:
    return not isinstance(why, Unavailable | Overloaded)
