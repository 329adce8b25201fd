"""Reads workers' bytes. Whole frames are taken in bulk; only one that is cut short is handled alone.

When a node is lost, its relays all bring their workers at once. Greeting them in one step would take so long
that this gateway's own relays left it. So past a step's budget, crowds take their turns in later steps.

- A relay that has just switched here brings seats, so it goes first. Its other frames are **put off**.
- Any other relay's crowd waits alone, and the results of that relay's other workers go on.
"""

import math
from collections.abc import Callable

import numpy as np
from msgspec.msgpack import Decoder

from tallyhouse import limits
from tallyhouse.errors import Overloaded, ProtocolError, TallyhouseError
from tallyhouse.gateway import _intake
from tallyhouse.gateway.backlog import blob_bytes, sizes_of
from tallyhouse.gateway.batches import Batch, of_present_workers, split_results
from tallyhouse.gateway.epochs import PAUSE_S, TAG_SHIFT
from tallyhouse.gateway.notes import refuse_notes
from tallyhouse.gateway.outbox import Outbox
from tallyhouse.gateway.presence.connections import Connections, Greeting
from tallyhouse.gateway.presence.joins import Joins
from tallyhouse.gateway.presence.relays import Relays
from tallyhouse.gateway.presence.roster import Roster
from tallyhouse.gateway.room import Room
from tallyhouse.gateway.session import ShardSession
from tallyhouse.gateway.tickets import Tickets
from tallyhouse.model.outcome import Code
from tallyhouse.values import BLOB
from tallyhouse.wire.columns import Column
from tallyhouse.wire.frames import joined
from tallyhouse.wire.mesh import RESULT, SHARD_BITS
from tallyhouse.wire.relay import SENT
from tallyhouse.wire.spans import Spans
from tallyhouse.wire.worker import HELD, NOTE, RETRYING

FULL_READ_BYTES = 224 << 10  # nearly all that one read gives, even once decrypted, so more is waiting
SMALL_BYTES = 2048  # of frames and values that are taken even with no room: see room.py
STEP_JOINS = 700  # through relays; passed by at most one link's
JOINS_PER_S = 15_000  # since the last step, if that is more, so that long steps still get through a crowd
LONGEST_STEP_S = 0.15
CROWD_JOINS = 24  # at once on a link. Fewer never wait.

_CROWDED = "the gateway holds too many results that await outcomes"
_values = Decoder(tuple[bytes, list[bytes]]).decode


class Intake:
    def __init__(
        self,
        roster: Roster,
        connections: Connections,
        outbox: Outbox,
        relays: Relays,
        joins: Joins,
        tickets: Tickets,
        session: Callable[[int], ShardSession],
        greet: Callable[[dict[int, bytes], float], None],
    ) -> None:
        self.room = Room()  # the owner reviews it from time to time
        self.answers: list[Column] = []  # RESULT rows; the owner takes them
        self.heard: list[Column] = []  # connections; the owner takes them
        self.hellos: list[Greeting] = []  # of strangers; likewise
        self.has_relayed_news = False  # a relay has changed its verdict on a worker; the owner clears it
        self.is_mid_frame = False  # some link, or worker, has more behind its last read; likewise
        self._roster, self._connections, self._outbox = roster, connections, outbox
        self._relays, self._joins, self._tickets, self._session = relays, joins, tickets, session
        self._greet = greet
        # By shard, with their addresses and notes: rows of an epoch that it has yet to hear of.
        self._strays: dict[int, list[tuple[int, int, Batch]]] = {}
        self._turned_away: set[int] = set()  # connections, to be rejected once their rows are routed
        self._put_off: dict[int, bytearray] = {}  # by link, in turn: the whole frames behind its crowd
        self._joins_left, self._received = STEP_JOINS, 0.0
        self.has_begun = False  # this step's turns have been taken
        connections.on_link_closed = self._forget_link
        self._everyone = np.ones(len(roster.worker), bool)

    @property
    def put_off_since(self) -> float:
        """When the first worker came that has yet to be greeted."""
        return self._joins.waiting_since

    def greet_crowds(self, now: float) -> None:
        """Those whose turn it is. It begins a step, unless the owner leaves that to `receive`."""
        self._begin_step(now)
        self._greet_waiting(now)

    def receive(self, reads: Spans, now: float) -> None:
        """Each connection may come at most once."""
        crowded = self.room.is_full
        if not self.has_begun:
            self._begin_step(now)
        self.has_begun = False
        self.room.held_bytes += len(reads.data)
        if len(reads.data) >= FULL_READ_BYTES:
            _, starts, stops = np.frombuffer(reads.table, "<u4").reshape(-1, 3).T
            self.is_mid_frame |= bool((stops - starts).max() >= FULL_READ_BYTES)
        between_frames = self._connections.streams.between_frames
        if self._put_off:
            between_frames = between_frames.copy()
            between_frames[list(self._put_off)] = False
        reads = self._take_from_relays(reads, between_frames, crowded, now)
        rests = self._take(reads, between_frames, SMALL_BYTES if crowded else limits.WORKER_FRAME_BYTES, now)
        if rests:
            whole = Spans.of(
                (connection, self._split(connection, data, crowded)) for connection, data in rests
            )
            whole = self._take_from_relays(whole, self._everyone, crowded, now)
            self._take(whole, self._everyone, limits.WORKER_FRAME_BYTES, now)
        self._greet_waiting(now)
        self.is_mid_frame |= bool(self._joins.waiting)
        while self._turned_away:
            self._connections.reject(self._turned_away.pop(), Overloaded(_CROWDED))

    def place_strays(self, shard: int, now: float) -> None:
        """The shard's leader has just been heard, so an epoch that is still unknown is no newer than its."""
        for address, note, batch in self._strays.pop(shard, ()):
            self._sift(address, note, of_present_workers(batch, self._roster.table), now)

    def tidy_strays(self) -> int:
        """Forget those whose workers have gone. Returns the bytes of the rest."""
        for strays in self._strays.values():
            present = (
                (address, note, of_present_workers(batch, self._roster.table))
                for address, note, batch in strays
            )
            strays[:] = [stray for stray in present if len(stray[2][0])]
        return sum(blob_bytes(batch) for strays in self._strays.values() for *_, batch in strays)

    def _begin_step(self, now: float) -> None:
        elapsed_s, self._received = min(now - self._received, LONGEST_STEP_S), now
        self._joins_left, self.has_begun = max(STEP_JOINS, int(JOINS_PER_S * elapsed_s)), True
        self._take_turns(self.room.is_full, now)

    def _greet_waiting(self, now: float) -> None:
        if self._joins.waiting:
            self._greet_within_budget(
                [each for each in self._joins.waiting if each not in self._put_off], now
            )

    def _take(self, reads: Spans, between_frames: Column, most_bytes: int, now: float) -> Spans:
        """Returns the bytes that are left."""
        if not reads.table:
            return reads
        roster = self._roster
        columns = roster.done, roster.received, roster.leaving, roster.moving
        heard, sent, blobs, rests, faults = _intake.parse(
            reads.table, reads.data, between_frames, most_bytes, _values, *columns
        )
        self.heard.append(np.frombuffer(heard, np.intp))
        self._route(sent, blobs, faults, len(reads.data), now)
        return Spans(rests, reads.data)

    def _take_from_relays(self, reads: Spans, between_frames: Column, crowded: bool, now: float) -> Spans:
        """Likewise."""
        while self._relays.hellos:
            taken = self._relays.parse(reads, between_frames, now)
            self.has_relayed_news |= taken.has_news
            for _, kind, word, member in SENT.iter_unpack(taken.sent) if crowded and taken.blobs else ():
                if BLOB <= kind < HELD and len(taken.blobs[word]) > SMALL_BYTES:
                    self._connections.reject(member, Overloaded(_CROWDED))
            self._route(taken.sent, taken.blobs, taken.faults, len(reads.data), now)
            reads = Spans(taken.rests, reads.data)
            if not taken.notes:
                break
            self._joins.read(taken.notes, now)
            switching = [
                link
                for link in self._joins.waiting
                if not (link in self._put_off or self._relays.has_arrived(link))
            ]
            if others := self._greet_within_budget(switching, now):  # before the frames behind their JOINs
                self._put_off |= {link: bytearray() for link in others}
                reads = self._put_off_rests(reads, between_frames is self._everyone, crowded)
            if not reads:
                break
        return reads

    def _greet_within_budget(self, links: list[int], now: float) -> list[int]:
        """The workers that wait on these links. Returns the links on which they still do."""
        hellos: dict[int, bytes] = {}
        for link in links:
            _, joins = self._joins.waiting[link]
            if len(joins) < CROWD_JOINS or self._joins_left > 0:
                self._joins_left -= len(joins)
                hellos |= self._joins.take(link)
        self._greet(hellos, now)
        return [link for link in links if link in self._joins.waiting]

    def _forget_link(self, link: int) -> None:
        self._put_off.pop(link, None)
        self._joins.waiting.pop(link, None)

    def _put_off_rests(self, reads: Spans, are_whole: bool, crowded: bool) -> Spans:
        """Returns the other connections' bytes."""
        others = []
        for connection, data in reads:
            if connection not in self._put_off:
                others.append((connection, data))
            elif are_whole:
                self._put_off[connection].extend(data)
            else:
                self._split(connection, data, crowded)
        return Spans.of(others)

    def _take_turns(self, crowded: bool, now: float) -> None:
        """As many links as the budget allows go together, since a greeting of few costs most for each."""
        while self._put_off and self._joins_left > 0:
            frames, left = {}, self._joins_left
            while self._put_off and left > 0:
                link = next(iter(self._put_off))
                frames[link] = bytes(self._put_off.pop(link))
                left -= len(self._joins.waiting[link][1])
            self._greet_within_budget(list(frames), now)
            self._take_from_relays(Spans.of(frames.items()), self._everyone, crowded, now)

    def _route(
        self, sent: bytes, blobs: list[bytes], faults: dict[int, str], read_bytes: int, now: float
    ) -> None:
        roster, tickets = self._roster, self._tickets
        if read_bytes > limits.VALUE_BYTES:
            blobs = [blob[: limits.VALUE_BYTES + 1] for blob in blobs]  # enough for the shard to refuse it
        for connection, fault in faults.items():
            self._connections.reject(connection, ProtocolError(fault))
        if sent:
            groups = _intake.route(
                sent, blobs, tickets.encrypt, roster.worker, tickets.seeds, roster.unanswered
            )
            for address, note, packed, own_blobs in groups:
                rows, tag, shard = (
                    np.frombuffer(packed, RESULT),
                    address >> TAG_SHIFT,
                    address % (1 << SHARD_BITS),
                )
                if own_blobs and not note and self.room.unwelcome:
                    rows, own_blobs = self._turn_away((rows, own_blobs))
                if not len(rows):
                    continue
                if note == NOTE:
                    self._take_notes(address, rows, own_blobs, now)
                elif not shard or tag == self._session(shard).epochs.tag:
                    self._hand_on(address, note, rows, own_blobs, now)
                elif note == RETRYING:
                    continue
                elif self._session(shard).epochs.has_ended(tag):
                    self._sift(address, note, (rows, own_blobs), now)
                else:
                    self._strays.setdefault(shard, []).append((address, note, (rows, own_blobs)))

    def _take_notes(self, address: int, rows: Column, blobs: list[bytes], now: float) -> None:
        attempt, shard = divmod(address % (1 << TAG_SHIFT), 1 << SHARD_BITS)
        if shard:
            self._session(shard).notes.add(rows, blobs, attempt, address >> TAG_SHIFT, now)
        else:
            refuse_notes(self._roster, self._outbox, rows, blobs, now)

    def _turn_away(self, batch: Batch) -> Batch:
        """Returns the results that there is room for. Workers send the others again when they are back."""
        is_unwelcome = np.isin(batch[0]["key"] >> 32, np.array(self.room.unwelcome, "u8"))
        (dropped, _), kept = split_results(batch, is_unwelcome & (sizes_of(batch) > SMALL_BYTES))
        self._turned_away.update(dropped["connection"].tolist())
        return kept

    def _sift(self, address: int, note: int, batch: Batch, now: float) -> None:
        """Hand on the rows whose tickets still stand."""
        tag, epochs = address >> TAG_SHIFT, self._session(address % (1 << SHARD_BITS)).epochs
        if tag != epochs.tag:
            (lost, _), batch = split_results(batch, epochs.are_lost(tag, batch[0]))
            if note:
                self._connections.inventories.count_rows(lost["connection"], now)
            if note == HELD:
                self._roster.paused_until |= dict.fromkeys(lost["connection"].tolist(), now + PAUSE_S)
            if note in (0, HELD):
                self._outbox.answer(lost, np.full(len(lost), Code.CANCELLED if note else Code.UNKNOWN, "<u4"))
        if len(batch[0]):
            self._hand_on(address, note, *batch, now)

    def _hand_on(self, address: int, note: int, rows: Column, blobs: list[bytes], now: float) -> None:
        attempt, shard = divmod(address % (1 << TAG_SHIFT), 1 << SHARD_BITS)
        inventories = self._connections.inventories
        if note == RETRYING:
            if shard:
                self._session(shard).note_retries(rows, blobs, attempt)
                self._session(shard).notes.permits.note_rests(rows, now)
            return
        if note:
            inventories.count_rows(rows["connection"], now)
        if shard and note == HELD:
            self._adopt(self._session(shard), rows, attempt, now)
            self._session(shard).leftovers.bring(rows, now)
        elif shard and note:
            self._session(shard).assignments.release(rows, attempt, now)
        elif shard:
            self._session(shard).results.add((rows, blobs))
            self.answers.append(rows)
            if inventories.oldest == math.inf:
                return
            # Blobs may wait for a grant, and a relay sends no HELD for a task that has its result.
            brought = inventories.brought(rows)
            if len(brought) and not blobs:
                brought = brought[self._relays.is_relayed.take(brought["connection"])]
            if len(brought):
                self._adopt(self._session(shard), brought, attempt, now)
        elif not note:
            self._outbox.answer(rows, np.full(len(rows), Code.NOT_OFFERED, "<u4"))

    def _adopt(self, session: ShardSession, rows: Column, attempt: int, now: float) -> None:
        came = min(self._connections.inventories.came(rows, session.patience), now)
        session.assignments.adopt(rows, attempt, came, now)

    def _split(self, connection: int, data: bytes, crowded: bool) -> bytes:
        """The frames of a worker that these bytes make whole."""
        try:
            frames = self._connections.split(connection, data)
            if connection in self._put_off:
                self._put_off[connection].extend(joined(frames))
                return b""
            if connection in self._relays.hellos:
                self.is_mid_frame = True
                return joined(frames)
            if connection not in self._roster.hellos:
                self.hellos += [(connection, kind, payload) for kind, _, payload in frames[:2]]
                return b""
            if crowded and sum(len(payload) for *_, payload in frames) > SMALL_BYTES:
                raise Overloaded(_CROWDED)
            unfinished = self._connections.streams.unfinished_bytes(connection)
            self._connections.uploads.follow(connection, unfinished, bool(frames), self._received)
        except TallyhouseError as error:
            self._connections.reject(connection, error)
            return b""
        self.heard.append(np.array([connection]))
        return joined(frames)
