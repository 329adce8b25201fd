"""Who comes and goes: greeting workers, and ending their connections."""

from collections import defaultdict
from collections.abc import Callable

import numpy as np
from msgspec.msgpack import Decoder, encode

from tallyhouse import limits
from tallyhouse.errors import Overloaded, ProtocolError, TallyhouseError, Unavailable
from tallyhouse.gateway.leases import Leases
from tallyhouse.gateway.outbox import Outbox
from tallyhouse.gateway.roster import Roster, check_hello
from tallyhouse.gateway.tickets import Tickets
from tallyhouse.wire.columns import true_at
from tallyhouse.wire.frames import PROTOCOL, Splitter, check_protocol, decode, frame
from tallyhouse.wire.spans import Spans
from tallyhouse.wire.worker import HELLO, MOVE, REJECT, UNANSWERED_ROWS, WELCOME, Hello, Reject, Welcome

HELLO_S = 5.0
SILENT_S = 15.0  # after which a connection is closed
PARTIAL_BYTES = 256 * limits.MIB  # of all connections' frames that are cut short

_hello = Decoder(Hello)


class Connections:
    def __init__(
        self,
        node: str,
        roster: Roster,
        leases: Leases,
        outbox: Outbox,
        tickets: Tickets,
        authorize: Callable[[str], object],
    ) -> None:
        self.splitters: dict[int, Splitter] = {}  # of every connection
        self.between_frames = np.zeros(len(roster.worker), bool)  # workers whose next bytes start a frame
        self.drops: list[int] = []  # connections to close once their writes are tried; the owner takes them
        self.greeted = 0  # workers, in all
        self.shut = ""  # why no worker is let in
        self.counters: dict[str, float] = defaultdict(float)
        self._node, self._roster, self._outbox, self._tickets = node, roster, outbox, tickets
        self._leases, self._authorize = leases, authorize
        self._nodes: dict[str, str] = {}
        self._strangers: dict[int, float] = {}  # when each connected, until it says hello
        self._identities: dict[int, bytes] = {}
        self._partial: dict[int, int] = {}  # the bytes in each splitter that has any, oldest frame first
        self._partial_bytes = 0
        self._unwelcomed: list[int] = []  # workers that have not been told of the latest nodes

    def connect(self, connection: int, now: float) -> None:
        self.splitters[connection], self._strangers[connection] = Splitter(limits.HELLO_BYTES), now
        if len(self._strangers) > limits.STRANGERS:
            self.reject(next(iter(self._strangers)), Overloaded("too many connections have sent no hello"))

    def split(self, connection: int, data: bytes) -> list[tuple[int, int, bytes]]:
        """The frames that these bytes make whole. When too much is held, the oldest part of a frame goes."""
        if (splitter := self.splitters.get(connection)) is None:
            return []
        frames = splitter.feed(data)
        self.between_frames[connection] = not splitter.rest and connection in self._identities
        self._partial_bytes += len(splitter.rest) - self._partial.get(connection, 0)
        if frames:
            self._partial.pop(connection, None)
        if splitter.rest:
            self._partial[connection] = len(splitter.rest)
        while self._partial_bytes > PARTIAL_BYTES:
            self.reject(next(iter(self._partial)), Overloaded("the gateway holds too many unfinished frames"))
        return frames

    def greet(self, connection: int, kind: int, payload: bytes, now: float) -> None:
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
        if (old := self._roster.connection_of.get(worker)) is not None:
            self._roster.moving[old] = True
            self.reject(old, Overloaded("this worker has connected again"))
        del self._strangers[connection]
        self.splitters[connection].limit = limits.WORKER_FRAME_BYTES
        self._identities[connection] = identity
        self._roster.join(connection, worker, hello, now)
        self._leases.grant(connection)
        self._tickets.seed(connection, worker)
        self.between_frames[connection] = not self.splitters[connection].rest
        self._welcome(connection, now)
        self.greeted += 1
        self.counters["reconnected" if hello.identity else "joined"] += 1

    def reject(self, connection: int, error: TallyhouseError) -> None:
        if connection in self.splitters:
            reject = Reject(error=type(error).__name__, message=str(error))
            self._outbox.writes.append(Spans.of([(connection, frame(REJECT, encode(reject)))]))
            self.counters["rejected"] += 1
            self.close(connection)
            self.drops.append(connection)

    def close(self, connection: int) -> None:
        self._partial_bytes -= self._partial.pop(connection, 0)
        if self.splitters.pop(connection, None) is None or self._strangers.pop(connection, None) is not None:
            return
        roster = self._roster
        fate = "moved" if roster.moving[connection] else "drained" if roster.leaving[connection] else "lost"
        self.counters[fate] += 1
        has_finished = fate == "drained" and not roster.busy_slots(np.array([connection]))[0]
        self._leases.close(connection, may_return=not has_finished)
        self.between_frames[connection] = False
        del self._identities[connection]
        roster.leave(connection)
        self._outbox.discard(connection)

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
        for connection, hello in list(self._roster.hellos.items()) if refusals else ():
            if hello.token in refusals:
                self.reject(connection, refusals[hello.token])

    def move(self, connection: int, nodes: list[str], now: float) -> None:
        """Send a worker to one of these nodes, or to any other if there are none."""
        self._outbox.send(connection, frame(MOVE, encode(nodes)), now)
        self._roster.leaving[connection] = self._roster.moving[connection] = True
        if self.shut:
            self.close(connection)
            self.drops.append(connection)

    def upkeep(self, now: float) -> None:
        roster = self._roster
        for connection in self._unwelcomed[-200:]:
            if connection in self._identities:
                self._welcome(connection, now)
        del self._unwelcomed[-200:]
        silent = (roster.detector.heard[: roster.top] < now - SILENT_S) & (roster.worker[: roster.top] != 0)
        late = [connection for connection, since in self._strangers.items() if now - since > HELLO_S]
        for connection in (*late, *true_at(silent).tolist()[:200]):
            self.reject(connection, Unavailable("nothing was heard for too long"))
        for connection in true_at(roster.unanswered[: roster.top] > 2 * UNANSWERED_ROWS).tolist():
            self.reject(connection, Overloaded("too many of this worker's results await outcomes"))

    def _welcome(self, connection: int, now: float) -> None:
        worker = int(self._roster.worker[connection])
        welcome = Welcome(
            identity=self._identities[connection], worker=worker, node=self._node, nodes=self._nodes
        )
        self._outbox.send(connection, frame(WELCOME, encode(welcome)), now)
