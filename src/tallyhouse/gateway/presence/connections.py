"""Who comes and goes: greeting workers and relays, and ending their connections."""

import functools
import math
from collections import Counter
from collections.abc import Callable, Iterable
from itertools import compress, groupby

import numpy as np
from msgspec.msgpack import Decoder, encode

from tallyhouse import limits
from tallyhouse.errors import Overloaded, ProtocolError, TallyhouseError, Unavailable
from tallyhouse.gateway.outbox import Outbox
from tallyhouse.gateway.presence.congestion import LAG_S
from tallyhouse.gateway.presence.hellos import NOBODY, Crowd, read_hellos, runs_of, together
from tallyhouse.gateway.presence.inventories import BRIEF_S, Inventories
from tallyhouse.gateway.presence.leases import Cause, Leases
from tallyhouse.gateway.presence.relays import Relays
from tallyhouse.gateway.presence.roster import Roster
from tallyhouse.gateway.presence.team_room import TeamRoom
from tallyhouse.gateway.presence.uploads import Uploads
from tallyhouse.gateway.tickets import IDENTITY_BYTES, Tickets, worker_ids
from tallyhouse.timers import BEAT_S, LEAST_PATIENCE_S, MOST_PATIENCE_S, RECONNECT_S
from tallyhouse.wire.columns import Column, true_at
from tallyhouse.wire.frames import BUDGET_PROTOCOL, PROTOCOL, check_protocol, decode, frame
from tallyhouse.wire.relay import LINK, OLDEST_RELAY_PROTOCOL, RELAY_PROTOCOL, LinkHello
from tallyhouse.wire.spans import Spans
from tallyhouse.wire.transport.streams import Streams
from tallyhouse.wire.worker import BEAT, HELLO, MOVE, REJECT, UNANSWERED_ROWS, WELCOME, Reject, Welcome

HELLO_S = 5.0
SILENT_S = 15.0  # after which a connection is closed
LINK_SILENT_S = 10.0  # the same for a relay, before its workers are closed one by one
LINK_MOVE_S = 2.0  # for a relay to leave once it is told to
PARTIAL_BYTES = 256 * limits.MIB  # of all connections' frames that are cut short

Greeting = tuple[int, int, bytes]  # a connection, and the type and payload of its first frame

_CONNECTED_AGAIN = "this worker has connected again"
_link_hello = Decoder(LinkHello)


def awaited_s(patience: float) -> float:
    """For a caller that falls silent before its hello. That silence is its own: see inventories.py."""
    return max(patience, BEAT_S) if patience <= BRIEF_S else MOST_PATIENCE_S


class Connections:
    def __init__(
        self,
        node: str,
        roster: Roster,
        leases: Leases,
        outbox: Outbox,
        relays: Relays,
        tickets: Tickets,
        authorize: Callable[[str], object],
    ) -> None:
        self.streams = Streams(len(roster.worker), PARTIAL_BYTES)  # of every connection
        self.inventories = Inventories(roster, self.streams.between_frames)
        self.uploads = Uploads(roster)
        self.room = TeamRoom(len(roster.worker))
        self.drops: list[int] = []  # connections to close once their writes are tried; the owner takes them
        self.greeted = 0  # workers, in all
        self.unwelcomed = 0  # connections that waited as long as a worker does, while this gateway stalled
        self.shut = ""  # why no worker is let in
        self.opened_until = math.inf  # the owner sets it: any connection yet to be opened came later
        self.on_link_closed: Callable[[int], object] = lambda connection: None
        self.counters: Counter[str] = Counter()
        self._node, self._roster, self._outbox, self._tickets = node, roster, outbox, tickets
        self._leases, self._relays, self._authorize = leases, relays, authorize
        self._nodes: dict[str, str] = {}
        self._former: dict[str, list[str]] = {}
        self._has_store = False
        self._strangers: dict[int, float] = {}  # when each connected, until it says hello
        self._came: dict[int, float] = {}  # and the earliest at which it may have reached this machine
        self._identities = np.zeros((len(roster.worker), IDENTITY_BYTES), np.uint8)  # by connection
        self._moved_links: dict[int, float] = {}  # when each was told to move
        self._unwelcomed: list[int] = []  # workers that have not been told of the latest nodes
        self._welcomes = functools.cache(self._welcome_pattern)

    def connect(self, connection: int, now: float) -> None:
        self.streams.open(connection)
        self._strangers[connection], self._came[connection] = now, min(now, self.opened_until)
        if len(self._strangers) > limits.STRANGERS:
            self.reject(next(iter(self._strangers)), Overloaded("too many connections have sent no hello"))

    def split(self, connection: int, data: bytes) -> list[tuple[int, int, bytes]]:
        """The frames that these bytes make whole. When too much is held, the oldest part of a frame goes."""
        frames = self.streams.split(connection, data)
        while oldest := self.streams.overflow:
            self.reject(oldest, Overloaded("the gateway holds too many unfinished frames"))
        return frames

    def joining_since(self, now: float, patience: float = math.inf) -> float:
        """When the first connection came that may yet bring seats. A worker waits only so long."""
        oldest = self.inventories.oldest_for(patience)
        return min(oldest, self._stranger_since(now - awaited_s(patience))) if self._strangers else oldest

    def unlisted_since(self, now: float) -> float:
        """Likewise, of those that the live count should wait for. A live one soon speaks."""
        after = now - RECONNECT_S
        return min(self.inventories.unanswered_since(after), self._stranger_since(after))

    def _stranger_since(self, after: float) -> float:
        return next((self._came[each] for each, at in self._strangers.items() if at > after), math.inf)

    def greet(self, hellos: dict[int, bytes], now: float) -> Column:
        """By connection. Returns the connections of the workers that have joined."""
        crowd, here = self._identify(hellos, functools.cache(self._authorize)), self._roster.connection_of
        identities = b"".join([identity or self._tickets.new_identity() for identity in crowd.identities])
        self._identities[crowd.connections] = np.frombuffer(identities, np.uint8).reshape(-1, IDENTITY_BYTES)
        workers = worker_ids(identities)
        if len(latest := dict(zip(workers, crowd.connections, strict=True))) < len(workers):
            self.reject_all(sorted({*crowd.connections} - {*latest.values()}), Overloaded(_CONNECTED_AGAIN))
            crowd, workers = self._still_open(crowd, workers)
        if old := list(filter(None, map(here.get, workers))):
            self._roster.moving[old] = True
            self.reject_all(old, Overloaded(_CONNECTED_AGAIN))
        if not self._make_room(crowd):
            crowd, workers = self._still_open(crowd, workers)
        connections = np.array(crowd.connections, np.intp)
        if workers:
            self._join(crowd, connections, workers, now)
        return connections

    def _still_open(self, crowd: Crowd, workers: list[int]) -> tuple[Crowd, list[int]]:
        are_open = [connection in self.streams for connection in crowd.connections]
        return crowd.only(are_open), list(compress(workers, are_open))

    def _make_room(self, crowd: Crowd) -> bool:
        """Rejects those that their teams have no room for. Returns whether there was room for all."""
        is_relayed, tokens = self._relays.is_relayed, {hello.token for hello in runs_of(crowd.hellos)[0]}
        are_relayed = len(tokens) == 1 and is_relayed.take(crowd.connections).all()
        if are_relayed and self.room.take_relayed(crowd.connections, *tokens):
            return True
        has_room = True
        for connection, hello in zip(crowd.connections, crowd.hellos, strict=True):
            try:
                self.room.take(connection, hello.token, is_relayed.item(connection))
            except Overloaded as error:
                has_room = False
                self.reject(connection, error)
        return has_room

    def _join(self, crowd: Crowd, connections: Column, workers: list[int], now: float) -> None:
        joined = crowd.identities.count(b"")
        for name, count in ("reconnected", len(workers) - joined), ("joined", joined):
            if count:
                self.counters[name] += count
        self._roster.join(crowd, connections, workers, now)
        came = np.full(len(workers), min(now, self.opened_until), float)
        for place in true_at(~self._relays.is_relayed[connections]).tolist():
            connection = crowd.connections[place]
            came[place] = self._came.get(connection, came[place])
            self._trust(connection)
            self.uploads.open(connection)
        self._leases.grant(connections)
        self._tickets.seed(connections, self._roster.worker[connections])
        self.inventories.expect(connections, crowd.held, came, now)
        self._welcome(connections, now)
        self.greeted += len(workers)

    def reject(self, connection: int, error: TallyhouseError) -> None:
        self.reject_all([connection], error)

    def reject_all(self, connections: Iterable[int], error: TallyhouseError) -> None:
        if rejected := [connection for connection in connections if connection in self.streams]:
            reject = frame(REJECT, encode(Reject(error=type(error).__name__, message=str(error))))
            self._outbox.writes.append(Spans.of((connection, reject) for connection in rejected))
            self.counters["rejected"] += len(rejected)
            self.close_all(
                rejected, Cause.EXCUSED if isinstance(error, Overloaded | Unavailable) else Cause.OWN
            )
            self.drops += rejected

    def close(self, connection: int, cause: Cause = Cause.OWN) -> None:
        self.close_all([connection], cause)

    def close_all(
        self, connections: Iterable[int], cause: Cause = Cause.OWN, since: float = math.inf
    ) -> None:
        """`since` is when these workers' relay was lost, if it was."""
        if not (closed := self.streams.close_all(connections)):
            return
        self.room.give_back(closed)
        for connection in filter(self._strangers.__contains__, closed):
            del self._strangers[connection]
            waited_s = self.opened_until - self._came.pop(connection)
            self.unwelcomed += bool(self._relays.stalled_s) and LEAST_PATIENCE_S < waited_s < HELLO_S
        if workers := list(filter(self._roster.hellos.__contains__, closed)):
            self._close_workers(np.array(workers), cause, since)
        if self._relays.hellos:
            self._relays.detach(np.array(closed, np.intp))
            for link in list(filter(self._relays.hellos.__contains__, closed)):
                self._close_link(link)

    def set_nodes(
        self, nodes: dict[str, str], former: dict[str, list[str]] | None = None, has_store: bool = False
    ) -> None:
        """Also drops workers and relays whose tokens are no longer good."""
        self._former = former or {}
        if (nodes, has_store) != (self._nodes, self._has_store):
            self._nodes, self._has_store, self._unwelcomed = nodes, has_store, list(self._roster.hellos)
            for connection in self._relays.hellos:
                self._welcome_link(connection)
        self._welcomes.cache_clear()
        refusals = {}
        for token in self.tokens():
            try:
                self._authorize(token)
            except TallyhouseError as error:
                refusals[token] = error
        for theirs in self._roster.hellos, self._relays.hellos:
            for token, refusal in refusals.items():
                self.reject_all([number for number in theirs if theirs[number].token == token], refusal)

    def tokens(self) -> set[str]:
        """Those of its workers and relays."""
        workers, relays = self._roster.hellos.values(), self._relays.hellos.values()
        return {hello.token for hello in workers} | {hello.token for hello in relays}

    def move(self, connection: int, nodes: list[str], now: float) -> None:
        """Send a worker to one of these nodes, or to any other if there are none."""
        self._outbox.send({connection: frame(MOVE, encode(nodes))}, now)
        self._roster.leaving[connection] = self._roster.moving[connection] = True
        if self.shut:
            self.close(connection)
            self.drops.append(connection)

    def move_relay(self, connection: int, nodes: list[str], now: float) -> None:
        """Its workers get no more tasks here, so none is lost with the link."""
        self._relays.tell(connection, frame(MOVE, encode(nodes)))
        self._moved_links.setdefault(connection, now)
        members = self._relays.members(connection)
        self._roster.leaving[members] = self._roster.moving[members] = True

    def upkeep(self, now: float) -> None:
        roster = self._roster
        if self._relays.hellos:
            self._tend_links(now)
        if self._unwelcomed:
            some = [each for each in self._unwelcomed[-200:] if each in roster.hellos]
            self._welcome(np.array(some, np.intp), now)
            del self._unwelcomed[-200:]
        silent = (roster.detector.heard[: roster.top] < now - SILENT_S) & (roster.worker[: roster.top] != 0)
        late = [connection for connection, since in self._strangers.items() if now - since > HELLO_S]
        self.reject_all(
            [*late, *true_at(silent).tolist()[:200]], Unavailable("nothing was heard for too long")
        )
        for connection in true_at(roster.unanswered[: roster.top] > 2 * UNANSWERED_ROWS).tolist():
            self.reject(connection, Overloaded("too many of this worker's results await outcomes"))

    def _tend_links(self, now: float) -> None:
        for connection in self._relays.silent_links(now - LINK_SILENT_S):
            self.reject(connection, Unavailable("nothing was heard for too long"))
        for connection, told in list(self._moved_links.items()):
            is_silent = self._relays.lost_since(connection) + LAG_S < now
            if now - told > LINK_MOVE_S and (self.shut or not is_silent):  # see rebalancer.py
                self.reject(connection, Unavailable("this relay was asked to move"))
        for connection in list(self._relays.hellos) if self.shut else ():
            if not len(self._relays.members(connection)):  # so that no relay switches to it
                self.reject(connection, Unavailable(self.shut))

    def admit(self, greetings: list[Greeting], now: float) -> dict[int, bytes]:
        """The workers' hellos among strangers' first frames, for `greet`. A relay's is dealt with here."""
        payloads: dict[int, bytes] = {}
        for connection, kind, payload in greetings:
            if connection not in self.streams:
                continue
            try:
                if (
                    connection in payloads
                    or connection in self._roster.hellos
                    or connection in self._relays.hellos
                ):
                    raise ProtocolError("a worker must wait for its welcome")
                if kind == HELLO:
                    payloads[connection] = payload
                elif kind == LINK:
                    self._greet_link(connection, payload, now)
                elif kind == BEAT:  # from a worker that is racing connections through a load balancer
                    self._outbox.writes.append(Spans.of([(connection, frame(BEAT))]))
                else:
                    raise ProtocolError(
                        f"expected a worker's hello, not frame type {kind}; is this the right port?"
                    )
            except TallyhouseError as error:
                payloads.pop(connection, None)
                self.reject(connection, error)
        return payloads

    def _identify(self, hellos: dict[int, bytes], authorize: Callable[[str], object]) -> Crowd:
        """If any of a crowd is refused, each is tried alone."""
        try:
            crowd = read_hellos(hellos, authorize)
            if self.shut:
                raise Unavailable(self.shut)
            self._tickets.check(list(filter(None, crowd.identities)))
        except TallyhouseError as error:
            if len(hellos) > 1:
                return together(self._identify(dict([each]), authorize) for each in hellos.items())
            self.reject_all(hellos, error)
            return NOBODY
        return crowd

    def _trust(self, connection: int) -> None:
        self._strangers.pop(connection, None)
        self._came.pop(connection, None)
        self.streams.trust(connection)

    def _greet_link(self, connection: int, payload: bytes, now: float) -> None:
        check_protocol(payload, RELAY_PROTOCOL, OLDEST_RELAY_PROTOCOL)
        hello = decode(_link_hello, payload)
        self._authorize(hello.token)
        if self.shut:
            raise Unavailable(self.shut)
        self.room.take(connection, hello.token, is_link=True)
        self._relays.open(connection, hello, now)
        self._trust(connection)
        self._welcome_link(connection)

    def _close_link(self, connection: int) -> None:
        members, since = self._relays.members(connection), self._relays.lost_since(connection)
        self._moved_links.pop(connection, None)
        self.on_link_closed(connection)
        self._roster.moving[members] |= self._roster.live[members]  # most likely, the relay has changed link
        self.close_all(members.tolist(), Cause.EXCUSED, since)
        self._relays.close(connection)

    def _close_workers(self, connections: Column, cause: Cause, since: float) -> None:
        roster = self._roster
        moved, is_leaving = roster.moving[connections], roster.leaving[connections]
        fates = {"lost": len(connections)}
        if np.count_nonzero(moved | is_leaving):
            drained = is_leaving & ~moved
            masks = ("moved", moved), ("drained", drained), ("lost", ~(moved | drained))
            fates = {fate: count for fate, have_it in masks if (count := int(np.count_nonzero(have_it)))}
            are_done = drained & (roster.busy_slots(connections) == 0) & (roster.unanswered[connections] == 0)
            for why, have_it in (Cause.EXCUSED, moved), (Cause.DEATH, are_done), (cause, ~(moved | are_done)):
                if len(some := connections[have_it]):
                    self._leases.close(some, why, since)
        else:
            self._leases.close(connections, cause, since)
        self.counters.update(fates)
        self.inventories.close(connections)
        self.uploads.close(connections)
        roster.leave(connections)
        self._outbox.discard(connections)

    def _welcome_link(self, connection: int) -> None:
        welcome = Welcome(identity=b"", worker=0, node=self._node, nodes=self._nodes, former=self._former)
        self._relays.tell(connection, frame(WELCOME, encode(welcome)))

    def _welcome(self, connections: Column, now: float) -> None:
        """Welcomes differ only in their identities, each of which starts with its worker's id."""
        hellos, first = map(self._roster.hellos.__getitem__, connections.tolist()), 0
        for (hello, is_paced), run in groupby(
            zip(hellos, self.uploads.is_paced[connections].tolist(), strict=True)
        ):
            protocol = min(hello.up_to, BUDGET_PROTOCOL) if is_paced else PROTOCOL
            pattern, identity_at, id_at = self._welcomes(hello.notes, protocol)
            theirs = connections[first : (first := first + len(list(run)))]
            frames = np.frombuffer(bytearray(pattern) * len(theirs), np.uint8).reshape(len(theirs), -1)
            identities = frames[:, identity_at : identity_at + IDENTITY_BYTES] = self._identities.take(
                theirs, axis=0
            )
            frames[:, id_at : id_at + 8] = identities[:, :8]
            self._outbox.send_alike(theirs, frames.tobytes(), now)

    def _welcome_pattern(self, notes: bool, protocol: int) -> tuple[bytes, int, int]:
        """Its frame, and where the identity and the id go."""
        blank = b"\xff" * IDENTITY_BYTES
        welcome = Welcome(identity=blank, worker=2**64 - 1, node=self._node, nodes=self._nodes)
        welcome.former, welcome.notes, welcome.echoes = self._former, notes, True
        welcome.protocol, welcome.store = protocol, self._has_store
        pattern = frame(WELCOME, encode(welcome))
        identity_at = pattern.index(blank)
        return pattern, identity_at, pattern.index(blank[:8], identity_at + IDENTITY_BYTES)
