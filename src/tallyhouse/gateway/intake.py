"""Reads workers' bytes. Whole frames are taken in bulk; only one that is cut short is handled alone."""

from collections.abc import Callable

import numpy as np
from msgspec.msgpack import Decoder

from tallyhouse import limits
from tallyhouse.errors import Overloaded, ProtocolError, TallyhouseError
from tallyhouse.gateway import _intake
from tallyhouse.gateway.connections import Connections
from tallyhouse.gateway.outbox import Outbox
from tallyhouse.gateway.roster import Roster
from tallyhouse.gateway.session import ShardSession
from tallyhouse.gateway.tickets import Tickets
from tallyhouse.model.outcome import Code
from tallyhouse.wire.columns import Column
from tallyhouse.wire.frames import frame
from tallyhouse.wire.mesh import RESULT
from tallyhouse.wire.spans import Spans
from tallyhouse.wire.worker import HELD

HELD_BYTES = 512 * limits.MIB  # of results that await outcomes
SMALL_BYTES = 2048  # of frames that are taken even past that

_values = Decoder(tuple[bytes, list[bytes]]).decode


class Intake:
    def __init__(
        self,
        roster: Roster,
        connections: Connections,
        outbox: Outbox,
        tickets: Tickets,
        session: Callable[[int], ShardSession],
    ) -> None:
        self.held_bytes = 0  # the owner corrects it from time to time
        self.heard: list[Column] = []  # connections; the owner takes them
        self.hellos: list[tuple[int, int, bytes]] = []  # strangers' connections and frames; likewise
        self._roster, self._connections, self._outbox = roster, connections, outbox
        self._tickets, self._session = tickets, session
        self._everyone = np.ones(len(roster.worker), bool)

    def receive(self, reads: Spans, now: float) -> None:
        """Each connection may come at most once."""
        crowded = self.held_bytes > HELD_BYTES
        self.held_bytes += len(reads.data)
        rests = self._take(
            reads,
            self._connections.between_frames,
            SMALL_BYTES if crowded else limits.WORKER_FRAME_BYTES,
            now,
        )
        if rests:
            whole = Spans.of(
                [(connection, self._split(connection, data, crowded)) for connection, data in rests]
            )
            self._take(whole, self._everyone, limits.WORKER_FRAME_BYTES, now)

    def _take(self, reads: Spans, between_frames: Column, most_bytes: int, now: float) -> Spans:
        """Returns the bytes that are left."""
        roster, tickets = self._roster, self._tickets
        heard, sent, blobs, rests, faults = _intake.parse(
            reads.table, reads.data, between_frames, most_bytes, _values, roster.done, roster.leaving
        )
        self.heard.append(np.frombuffer(heard, np.intp))
        if len(reads.data) > limits.VALUE_BYTES:
            blobs = [blob[: limits.VALUE_BYTES + 1] for blob in blobs]  # enough for the shard to refuse it
        for connection, fault in faults.items():
            self._connections.reject(connection, ProtocolError(fault))
        if sent:
            groups = _intake.route(
                sent, blobs, tickets.encrypt, roster.worker, tickets.seeds, roster.unanswered
            )
            for shard, note, rows, own_blobs in groups:
                self._hand_on(shard, note, np.frombuffer(rows, RESULT), own_blobs, now)
        return Spans(rests, reads.data)

    def _hand_on(self, shard: int, note: int, rows: Column, blobs: list[bytes], now: float) -> None:
        if shard and note == HELD:
            self._session(shard).assignments.adopt(rows, now)
        elif shard and note:
            self._session(shard).assignments.release(rows)
        elif shard:
            self._session(shard).results.add((rows, blobs))
        elif not note:
            self._outbox.answer(rows, np.full(len(rows), Code.NOT_OFFERED, "<u4"))

    def _split(self, connection: int, data: bytes, crowded: bool) -> bytes:
        """The frames of a worker that these bytes make whole."""
        try:
            frames = self._connections.split(connection, data)
            if connection not in self._roster.hellos:
                self.hellos += [(connection, kind, payload) for kind, _, payload in frames[:2]]
                return b""
            if crowded and sum(len(payload) for *_, payload in frames) > SMALL_BYTES:
                raise Overloaded("the gateway holds too many results that await outcomes")
        except TallyhouseError as error:
            self._connections.reject(connection, error)
            return b""
        self.heard.append(np.array([connection]))
        return b"".join([frame(kind, payload, count) for kind, count, payload in frames])
