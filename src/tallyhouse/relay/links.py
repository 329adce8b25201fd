"""A relay's two links: the active one that carries its workers, and a warm standby to another node.

A gateway promises when its next frame will come. When the active one is overdue, the relay pings the standby,
and switches only if that answers while the other is still silent. A relay that has stalled, or whose
machine is cut off, hears neither, and so stays where it is. A switch costs the new gateway a greeting for
each worker, so switches that come close together make the relay more patient. If the standby says that the
other's node has been voted out, it is less patient.

A relay with no link does not wait out a node that is slow to welcome it. It dials the next one meanwhile.
"""

import math
from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field
from random import Random

from msgspec.msgpack import encode
from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.errors import TallyhouseError, Unauthorized, Unavailable
from tallyhouse.model.view import BALANCER_TRIES
from tallyhouse.timers import FIRST_PATIENCE_S, GATEWAY_SILENT_S
from tallyhouse.wire.frames import Splitter, frame
from tallyhouse.wire.relay import BURST_WRITES, IDLE_PULSE_S, LINK, PING, LinkHello
from tallyhouse.wire.worker import Welcome
from tallyhouse.worker.dialer import Dial, Dialer, Moved, NoWelcome, Overtaken

LEAST_PATIENCE_S = 0.08  # past the promised time, before a switch
MOST_PATIENCE_S = 0.64  # which still moves the workers before they leave the live count
DEPOSED_S = 0.05  # less, for a node that has been voted out
CALM_S = 3.0  # without a switch, after which patience is back at its least
PING_S = 0.05  # before a switch is due, and between pings
ANSWER_S = 0.1  # for which a standby's frame shows that the network works
SETTLE_S = 0.6  # from the loss of a link to the next standby's dial, so that it delays no greetings
HEDGE_S = 0.3  # at most, that a dial has to itself while there is no link


@dataclass(eq=False, slots=True)
class Link:
    dial: Dial
    give_up_at: float
    outbox: list[bytes]  # the owner takes them once it has connected
    splitter: Splitter = field(default_factory=lambda: Splitter(limits.LINK_FRAME_BYTES))
    hedge_at: float = math.inf
    token: str = ""  # that it was dialled with
    node: str | None = None  # from its welcome
    heard: float = -math.inf
    deposed_at: float = -math.inf  # when the standby last said that its node was
    within: float = IDLE_PULSE_S  # of that, the gateway has promised another frame
    offset: float = -math.inf  # the gateway's clock less ours, and less the time that its frames take
    pulsed: float = 0.0  # when that was last worked out
    reported: float = -math.inf  # when it was last sent a STATE,
    promised_s: float = 0.0  # and how soon that said the next would come
    spacing_s: float = 0.0  # as the gateway last named it
    free_at: float = -math.inf  # from then that allows a write
    owes_reply: bool = False  # see REPLY_SPACING_S

    def spend(self, now: float) -> None:
        """Note a write. One that was made without credit runs up no debt."""
        saved_at = max(self.free_at, now - (BURST_WRITES - 1) * self.spacing_s)
        self.free_at, self.owes_reply = min(saved_at, now) + self.spacing_s, False


class Links:
    def __init__(self, nodes: Mapping[str, str], hello: LinkHello, rng: Random, now: float) -> None:
        self.active: Link | None = None
        self.standby: Link | None = None  # which may still be connecting
        self._overtaken: list[Link] = []  # still connecting, and no longer the only hope
        self.to_open: list[Link] = []  # the owner takes them
        self.to_close: list[tuple[Link, TallyhouseError]] = []  # likewise, with the reason
        self.refusal: TallyhouseError | None = None  # most nodes have refused this relay for good
        self.counters: Counter[str] = Counter()
        self.dialer = Dialer(nodes, rng, now)
        self._hello = hello
        self._moving = False  # the standby was dialled in order to move to it
        self._twins = 0  # standbys in a row that a load balancer has sent to the active link's node
        self._patience_s = LEAST_PATIENCE_S
        self._switched = self._pinged = self._lost = -math.inf

    @property
    def wake_at(self) -> float:
        wake_at = self._links_wake_at
        for link in self._overtaken:
            wake_at = min(wake_at, link.give_up_at)
        return wake_at

    @property
    def _dial_at(self) -> float:
        """When a node is lost, most relays need a new standby just as the others are greeting its workers."""
        if self.active is None or self._moving:
            return self.dialer.dial.at
        overdue_at = self.active.heard + self.active.within + LEAST_PATIENCE_S - PING_S
        return max(self.dialer.dial.at, min(self._lost + SETTLE_S, overdue_at))

    @property
    def _links_wake_at(self) -> float:
        active, standby = self.active, self.standby
        if standby is None:
            return min(self._dial_at, active.give_up_at if active else math.inf)
        if active is None and standby.node is None:
            return min(standby.give_up_at, standby.hedge_at)
        if active is None or self._moving:
            return -math.inf if standby.node else standby.give_up_at
        wake_at = min(active.give_up_at, standby.give_up_at)
        if standby.node is None:
            return wake_at
        switch_at = self._switch_at(active, standby)
        if self._pinged < switch_at - PING_S:
            return min(wake_at, switch_at - PING_S)
        return min(wake_at, switch_at if standby.heard >= self._pinged else math.inf, self._pinged + PING_S)

    def hear(self, link: Link, now: float) -> None:
        link.heard = now
        if link.node:
            link.give_up_at = now + GATEWAY_SILENT_S

    def welcomed(self, link: Link, welcome: Welcome, now: float) -> None:
        if link in self._overtaken:
            self._overtaken.remove(link)
            self._overtaken += filter(None, [self.standby])
            self.standby, self.dialer.dial = link, link.dial
        if link is self.standby:
            self.to_close += [(other, Moved([welcome.node])) for other in self._overtaken]
            self._overtaken = []
        is_new, link.node = link.node is None, welcome.node
        self.hear(link, now)
        planned = self.dialer.dial
        self.dialer.welcomed(welcome)
        if not is_new:  # the nodes have changed
            self.dialer.dial = planned
        elif self.dialer.balancer:
            link.dial = self.dialer.dial
            is_twin = self.active is not None and self.active.node == link.node
            self._twins = self._twins + 1 if is_twin and self._twins < BALANCER_TRIES else 0
            if self._twins:
                self.fail(link, Moved([]), now)

    def excuse(self, now: float) -> None:
        """The relay itself has stalled, so what the gateways sent meanwhile may still be unread."""
        for link in self.active, self.standby, *self._overtaken:
            if link:
                link.give_up_at = max(link.give_up_at, now + ANSWER_S)

    def move(self, nodes: list[str], now: float) -> None:
        """The active gateway wants this relay on one of these nodes, or on any other."""
        if self._moving:
            return
        standby = self.standby
        if standby is None or (nodes and standby.dial.node not in nodes):
            if standby:
                self.to_close.append((standby, Moved(nodes)))
            self.standby = None
            self._redial(Moved(nodes), now)
        self._moving = True

    def move_standby(self, nodes: list[str], now: float) -> None:
        """Its gateway wants the standby on one of these nodes."""
        if self.standby and self.active and not self._moving and self.active.dial.node not in nodes:
            self.fail(self.standby, Moved(nodes), now)

    def note_deposed(self, nodes: list[str], teller: Link, now: float) -> None:
        """A majority has missed these nodes, and a standby that says so has answered as well as to a ping."""
        if self.active and self.active.node in nodes and teller is self.standby:
            self.active.deposed_at = self._pinged = now

    def use_token(self, token: str) -> None:
        """For the links that it dials from now on."""
        if token != self._hello.token:
            self._hello, self.refusal = replace(self._hello, token=token), None
            self.dialer.forget_refusals()

    def fail(self, link: Link, why: TallyhouseError, now: float) -> None:
        if (
            isinstance(why, Unauthorized) and link.token != self._hello.token
        ):  # it says nothing of the new one
            why = Unavailable(str(why))
        if link is self.active:
            self.active = None
            self.dialer.avoid = ""
            self.counters["lost"] += 1
        elif link is self.standby:
            self.standby, self._moving = None, False
            self._redial(why, now)
        elif link in self._overtaken:
            self._overtaken.remove(link)
            if self.dialer.is_refused(link.dial.node, why):
                self.refusal = why
        else:
            return
        if link.node and not isinstance(why, Moved):
            self._lost = now
        self.to_close.append((link, why))

    def step(self, now: float) -> None:
        for link in self.active, self.standby, *self._overtaken:
            if link and now >= link.give_up_at:
                self.fail(link, Unavailable("the node went silent") if link.node else NoWelcome(), now)
        active, standby = self.active, self.standby
        if standby and standby.node:
            if active is None:
                self._promote(standby, now)
            elif self._moving:
                self.counters["moved"] += 1
                self.to_close.append((active, Moved([standby.node])))
                self._promote(standby, now)
            else:
                self._watch(active, standby, now)
        elif standby and active is None and now >= standby.hedge_at:
            self._overtaken.append(standby)
            self.standby, self._moving = None, False
            self._redial(Overtaken(), now)
        if self.standby is None and now >= self._dial_at:
            self._dial(self.dialer.dial, now)

    def _dial(self, dial: Dial, now: float) -> None:
        if any(link.dial.node == dial.node for link in self._overtaken):  # it has yet to answer the last
            self._redial(Overtaken(), now)
        else:
            standby_for = self.active.node if self.active and not self._moving else None
            hello = frame(LINK, encode(replace(self._hello, standby_for=standby_for or "")))
            give_up_at = now + dial.connect_s + dial.patience_s
            hedge_s = min(HEDGE_S, FIRST_PATIENCE_S / max(1, len(self.dialer.addresses) - 2))
            self.standby = Link(dial, give_up_at, [hello], hedge_at=now + hedge_s, token=self._hello.token)
            self.to_open.append(self.standby)

    def _switch_at(self, active: Link, standby: Link) -> float:
        """A standby that promises less than usual is lagging too, and is no better a home."""
        at = active.heard + active.within + self._patience_s + max(0.0, standby.within - IDLE_PULSE_S)
        return min(at, max(at - DEPOSED_S, active.deposed_at)) if active.deposed_at > active.heard else at

    def _watch(self, active: Link, standby: Link, now: float) -> None:
        if now - self._switched > CALM_S:
            self._patience_s = LEAST_PATIENCE_S
        switch_at = self._switch_at(active, standby)
        if now < switch_at - PING_S:
            return
        answered = switch_at - PING_S <= self._pinged <= standby.heard and now - standby.heard < ANSWER_S
        if answered and now >= switch_at:
            self.fail(active, Unavailable("the node went silent"), now)
            self._patience_s = min(2 * self._patience_s, MOST_PATIENCE_S)
            self._switched = now
            self._promote(standby, now)
        elif self._pinged < switch_at - PING_S or now >= self._pinged + PING_S:
            self._pinged = now
            standby.outbox.append(frame(PING))

    def _promote(self, standby: Link, now: float) -> None:
        self.active, self.standby, self._moving = standby, None, False
        self.dialer.avoid = standby.dial.node
        # The next standby is dialled after a pause, so that its handshake does not delay the greetings.
        self._redial(Unavailable("the standby has become the active link"), now)

    def _redial(self, why: TallyhouseError, now: float) -> None:
        if self.active and not isinstance(why, Unavailable):  # no refusal is final while a link works
            why = Unavailable(str(why))
        try:
            self.dialer.failed(why, now)
        except TallyhouseError as refusal:
            self.refusal = refusal
