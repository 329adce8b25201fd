"""Who comes and goes: greeting workers, sending them elsewhere, and dropping them."""

import random
from collections import defaultdict
from collections.abc import Callable, Collection
from statistics import fmean

import numpy as np
from msgspec.msgpack import Decoder, encode

from tallyhouse import limits
from tallyhouse.errors import Overloaded, ProtocolError, TallyhouseError, Unavailable
from tallyhouse.gateway.mail import Mail
from tallyhouse.gateway.roster import Roster, check_hello
from tallyhouse.gateway.tickets import Tickets
from tallyhouse.wire.columns import true_at
from tallyhouse.wire.frames import PROTOCOL, Splitter, check_protocol, decode, frame
from tallyhouse.wire.spans import Spans
from tallyhouse.wire.worker import HELLO, MOVE, REJECT, UNANSWERED_ROWS, WELCOME, Hello, Reject, Welcome

HELLO_S = 5.0
SILENT_S = 15.0  # after which a connection is closed
TRANSIT_S = 0.75  # after it was last heard here, in which a moving worker is live and owes its seats
UNEVEN = 0.1  # of the mean; a node or gateway that leads the emptiest by more gives some workers up
UNEVEN_LEAST = 20
SIBLINGS_LEAST = 500  # between a node's gateways, where only their CPU is at stake
BALANCE_SHARE = 0.04  # of its workers, that a gateway moves in a second to even out
EMPTY_S = 3.0  # and the time in which it moves them all when it is closing
RUSH_SHARE = 0.02  # of its workers; while more join between two counts, moves would only lengthen the queue
PARTIAL_BYTES = 256 * limits.MIB  # of all connections' frames that are cut short

_hello = Decoder(Hello)


class Door:
    def __init__(
        self,
        node: str,
        roster: Roster,
        mail: Mail,
        tickets: Tickets,
        authorize: Callable[[str], object],
        rng: random.Random,
    ) -> None:
        self.splitters: dict[int, Splitter] = {}  # of every connection
        self.between_frames = np.zeros(len(roster.worker), bool)  # workers whose next bytes start a frame
        self.drops: list[int] = []  # slots to close once their writes are tried; the owner takes them
        self.gone: dict[int, float] = {}  # workers that left since the last step; until when each is live
        self.shut = ""  # why no worker is let in
        self.counters: dict[str, float] = defaultdict(float)
        self._node, self._roster, self._mail, self._tickets = node, roster, mail, tickets
        self._authorize, self._rng = authorize, rng
        self._nodes: dict[str, str] = {}
        self._strangers: dict[int, float] = {}  # when each connected, until it says hello
        self._identities: dict[int, bytes] = {}
        self._moved: set[int] = set()
        self._partial: dict[int, int] = {}  # the bytes in each splitter that has any, oldest frame first
        self._partial_bytes = 0
        self._transit: dict[int, float] = {}  # until when each moving worker is live, by id
        self._unwelcomed: list[int] = []  # workers that have not been told of the latest nodes
        self._targets: dict[str, float] = {}  # nodes to move workers to, with weights
        self._joins = 0
        self._rate = self._owed = self._looked = 0.0

    def connect(self, slot: int, now: float) -> None:
        self.splitters[slot], self._strangers[slot] = Splitter(limits.HELLO_BYTES), now
        if len(self._strangers) > limits.STRANGERS:
            self.reject(next(iter(self._strangers)), Overloaded("too many connections have sent no hello"))

    def split(self, slot: int, data: bytes) -> list[tuple[int, int, bytes]]:
        """The frames that these bytes make whole. When too much is held, the oldest part of a frame goes."""
        if (splitter := self.splitters.get(slot)) is None:
            return []
        frames = splitter.feed(data)
        self.between_frames[slot] = not splitter.rest and slot in self._identities
        self._partial_bytes += len(splitter.rest) - self._partial.get(slot, 0)
        if frames:
            self._partial.pop(slot, None)
        if splitter.rest:
            self._partial[slot] = len(splitter.rest)
        while self._partial_bytes > PARTIAL_BYTES:
            self.reject(next(iter(self._partial)), Overloaded("the gateway holds too many unfinished frames"))
        return frames

    def greet(self, slot: int, kind: int, payload: bytes, now: float) -> None:
        if kind != HELLO:
            raise ProtocolError(f"expected a worker's hello, not frame type {kind}; is this the right port?")
        check_protocol(payload, PROTOCOL)
        hello = decode(_hello, payload)
        self._authorize(hello.token)
        check_hello(hello)
        if self.shut:
            raise Unavailable(self.shut)
        identity = hello.identity or self._tickets.new_identity()
        worker = self._tickets.worker_of(identity)
        if (old := self._roster.slot_of.get(worker)) is not None:
            self._moved.add(old)
            self.reject(old, Overloaded("this worker has connected again"))
        del self._strangers[slot]
        self.splitters[slot].limit = limits.WORKER_FRAME_BYTES
        self._identities[slot] = identity
        self._roster.join(slot, worker, hello, now)
        self._tickets.seed(slot, worker)
        self.between_frames[slot] = not self.splitters[slot].rest
        self._welcome(slot, now)
        self._joins += 1
        self.counters["reconnected" if hello.identity else "joined"] += 1

    def reject(self, slot: int, error: TallyhouseError) -> None:
        if slot in self.splitters:
            reject = Reject(error=type(error).__name__, message=str(error))
            self._mail.writes.append(Spans.of([(slot, frame(REJECT, encode(reject)))]))
            self.counters["rejected"] += 1
            self.close(slot)
            self.drops.append(slot)

    def close(self, slot: int) -> None:
        self._partial_bytes -= self._partial.pop(slot, 0)
        if self.splitters.pop(slot, None) is None or self._strangers.pop(slot, None) is not None:
            return
        roster, self.gone[slot] = self._roster, 0.0
        fate = "moved" if slot in self._moved else "drained" if roster.leaving[slot] else "lost"
        self.counters[fate] += 1
        if slot in self._moved and roster.live[slot]:
            until = roster.detector.heard[slot] + TRANSIT_S
            self.gone[slot] = self._transit[int(roster.worker[slot])] = until
        self._moved.discard(slot)
        self.between_frames[slot] = False
        del self._identities[slot]
        roster.leave(slot)
        self._mail.discard(slot)

    def set_nodes(self, nodes: dict[str, str]) -> None:
        """Also drops workers whose tokens are no longer good."""
        if nodes != self._nodes:
            self._nodes, self._unwelcomed = nodes, list(self._identities)
        refusals = {}
        for token in {hello.token for hello in self._roster.hellos.values()}:
            try:
                self._authorize(token)
            except TallyhouseError as error:
                refusals[token] = error
        for slot, hello in list(self._roster.hellos.items()) if refusals else ():
            if hello.token in refusals:
                self.reject(slot, refusals[hello.token])

    def balance(self, crowd: dict[str, list[int]]) -> None:
        """Move this node's excess to emptier nodes, or else this gateway's to the others on its node."""
        if self.shut:
            return
        totals = {node: sum(counts) for node, counts in crowd.items()}
        mean, live = fmean(totals.values()), int(np.count_nonzero(self._roster.live))
        self._targets = {node: mean - total for node, total in totals.items() if total < mean}
        excess = _excess(totals.get(self._node, 0), totals.values(), UNEVEN_LEAST)
        if not excess and self._node in crowd:  # a gateway that has restarted is dealt only new connections
            self._targets, excess = {self._node: 1.0}, _excess(live, crowd[self._node], SIBLINGS_LEAST)
        rush, self._joins = self._joins > max(UNEVEN_LEAST, RUSH_SHARE * live), 0
        self._rate = 0.0 if rush else min(BALANCE_SHARE, excess / 2) * live

    def close_up(self, reason: str, at_once: bool) -> None:
        """Send every worker elsewhere. An empty reason opens the door again."""
        if reason != self.shut:
            self.shut, self._targets = reason, {}
            workers = len(self._identities)
            self._rate = 0.0 if not reason else 20.0 * workers if at_once else max(200.0, workers / EMPTY_S)

    def upkeep(self, now: float) -> None:
        roster = self._roster
        self._owed = min(self._owed + self._rate * (now - self._looked), max(1.0, self._rate / 4))
        self._looked = now
        if self._owed >= 1:
            staying = true_at(roster.worker[: roster.top] != 0)
            staying = staying[roster.live[staying] & ~roster.leaving[staying] | bool(self.shut)]
            for slot in self._rng.sample(staying.tolist(), min(len(staying), int(self._owed))):
                self._move(slot, now)
            self._owed %= 1
        for slot in self._unwelcomed[-200:]:
            if slot in self._identities:
                self._welcome(slot, now)
        del self._unwelcomed[-200:]
        silent = (roster.detector.heard[: roster.top] < now - SILENT_S) & (roster.worker[: roster.top] != 0)
        late = [slot for slot, since in self._strangers.items() if now - since > HELLO_S]
        for slot in (*late, *true_at(silent).tolist()[:200]):
            self.reject(slot, Unavailable("nothing was heard for too long"))
        for slot in true_at(roster.unanswered[: roster.top] > 2 * UNANSWERED_ROWS).tolist():
            self.reject(slot, Overloaded("too many of this worker's results await outcomes"))

    def in_transit(self, now: float) -> list[int]:
        """Live workers just sent elsewhere, which their next gateway may not have counted yet."""
        self._transit = {worker: until for worker, until in self._transit.items() if until >= now}
        live, slot_of = self._roster.live, self._roster.slot_of
        return [worker for worker in self._transit if not live[slot_of.get(worker, 0)]]

    def _move(self, slot: int, now: float) -> None:
        targets = (
            self._rng.choices(list(self._targets), list(self._targets.values())) if self._targets else []
        )
        self._mail.send(slot, frame(MOVE, encode(targets)), now)
        self._roster.leaving[slot] = True
        self._moved.add(slot)
        if self.shut:
            self.close(slot)
            self.drops.append(slot)

    def _welcome(self, slot: int, now: float) -> None:
        worker = int(self._roster.worker[slot])
        welcome = Welcome(identity=self._identities[slot], worker=worker, node=self._node, nodes=self._nodes)
        self._mail.send(slot, frame(WELCOME, encode(welcome)), now)


def _excess(own: int, counts: Collection[int], least: int) -> float:
    """The share of its own workers that is over the mean, if that is worth moving."""
    mean = fmean(counts)
    return (own - mean) / own if own > mean and own - min(counts) > max(least, UNEVEN * mean) else 0.0
