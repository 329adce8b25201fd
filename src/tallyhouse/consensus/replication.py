"""A leader's copying of its log to the other replicas, seated or not."""

import math
from collections import deque
from dataclasses import dataclass, field

from tallyhouse.consensus.disk import Load, Output, Read, Result, Snapshot
from tallyhouse.consensus.latency import TRIPS, Latency
from tallyhouse.consensus.log import Log
from tallyhouse.consensus.machine import Machine
from tallyhouse.consensus.membership import VACANT
from tallyhouse.consensus.messages import Append, Appended, ChunkReceived, Entry
from tallyhouse.consensus.transfer import Outgoing
from tallyhouse.consensus.tuning import Tuning
from tallyhouse.periods import next_multiple


@dataclass(eq=False)
class Peer:
    sent: int  # the last entry sent
    window_start: int  # entries after this one count as in flight
    identity: int = VACANT
    match: int = 0
    fit: bool = False
    diverged: bool = False
    corrupt_at: int = 0
    applied: int = 0
    digest: int | None = None
    is_audited: bool = False
    shortage: int = 0
    is_jammed: bool = False
    is_reserve: bool = False  # see reserves.py
    ration_bytes: int = 0  # that it may yet be sent as one,
    rationed_from: float = -math.inf  # from this time
    rationed_until: float = -math.inf  # until this one, or the next entry
    has_reset: bool = False  # its connection, since it was last heard
    heard_at: float = -math.inf
    stalled_at: float = -math.inf  # when it last ended a silence long enough to depose a leader
    contact_at: float = -math.inf  # when the last Append that it answered was sent
    beat_at: float = -math.inf
    rewound_at: float = -math.inf
    outgoing: Outgoing | None = None
    held_bytes: int = 0  # of entries that may wait in memory for it, once it has needed a snapshot
    sure_of: int = 0  # an entry that it will apply unasked, once it has synced it: see holders.py
    sync_s: float = 0.0
    slowest_sync_s: float = 0.0
    trips_s: deque[float] = field(default_factory=lambda: deque(maxlen=TRIPS))
    trip_s: float = 0.0  # the least of those


class Replication:
    def __init__(
        self, term: int, log: Log, machine: Machine, output: Output, latency: Latency, tuning: Tuning
    ) -> None:
        self.peers: dict[str, Peer] = {}
        self.slack_s = self.starved_s = 0.0  # for followers to add to their timeouts
        self.asked_at = -math.inf  # when it last beat out of turn
        self.wants_digest = self.wants_audit = False  # as in Append,
        self.agreed: int | None = None  # and likewise
        self.tell: tuple[str, ...] = ()  # likewise
        self.applied_elsewhere = 0  # the last entry of this log that a follower has applied
        self._term = term
        self._log = log
        self._machine = machine
        self._output = output
        self._latency = latency
        self._tuning = tuning
        self._reading: Read | None = None
        self._loading: Load | None = None
        self._read: tuple[int, list[Entry]] | None = None
        self._transfers = 0

    def set_peers(self, nodes: list[str]) -> None:
        last = self._log.last
        self.peers = {node: self.peers.get(node) or Peer(last, last) for node in nodes}

    def set_slack(self, slack_s: float, now: float) -> None:
        """Followers are told at once, so that they hold the leader to its word."""
        self.slack_s = slack_s
        self.beat(now)

    def beat(self, now: float) -> None:
        self.asked_at = now
        for peer in self.peers.values():
            peer.beat_at = now

    def is_live(self, peer: Peer, now: float) -> bool:
        return now - peer.heard_at < self._latency.quorum_s + self.slack_s

    def appended(self, peer: Peer, reply: Appended, now: float) -> None:
        if reply.identity != peer.identity or reply.diverged:
            peer.identity, peer.match = reply.identity, 0
        peer.match = max(peer.match, reply.match)
        self.applied_elsewhere = max(self.applied_elsewhere, min(reply.applied, reply.match))
        if self._tuning.quorum_s < now - peer.heard_at - self.slack_s < self._tuning.sole_grace_s:
            peer.stalled_at = now
        peer.fit, peer.diverged, peer.heard_at, peer.has_reset = reply.fit, reply.diverged, now, False
        peer.shortage, peer.is_jammed, peer.corrupt_at = reply.shortage, reply.is_jammed, reply.corrupt_at
        peer.applied, peer.digest, peer.is_audited = reply.applied, reply.digest, reply.is_audited
        peer.sync_s, peer.slowest_sync_s = reply.sync_s, reply.slowest_sync_s
        if reply.sent_at > peer.contact_at:
            peer.trips_s.append(max(0.0, now - reply.sent_at - reply.held_s))
            peer.trip_s = min(peer.trips_s)
        peer.contact_at = max(peer.contact_at, reply.sent_at)
        peer.sent = max(peer.sent, peer.match)
        peer.window_start = max(peer.window_start, peer.match)
        if reply.rewind_to is not None and reply.sent_at >= peer.rewound_at:
            peer.sent = peer.window_start = max(peer.match, min(reply.rewind_to, peer.sent))
            peer.rewound_at = now
        if peer.outgoing and peer.corrupt_at > peer.outgoing.snapshot.position.index:
            peer.outgoing = None
        if peer.outgoing and not (peer.diverged or peer.corrupt_at):
            reached = min(peer.outgoing.snapshot.position.index, self._log.base)
            if peer.match >= reached:
                peer.outgoing, peer.sent, peer.window_start = None, peer.match, peer.match

    def chunk_received(self, peer: Peer, reply: ChunkReceived, now: float) -> None:
        if peer.outgoing:
            peer.heard_at = now  # on a slow link, beats wait behind the chunks
            peer.outgoing.acknowledge(reply, now)

    def finished(self, job: Read | Load, result: Result, now: float) -> None:
        if job is self._reading:
            self._reading = None
            if isinstance(result, list):
                self._read = (job.first, result)
            else:  # a fresh snapshot takes the place of what cannot be read
                self._log.cut(job.last)
                self._machine.snapshot_wanted = True
        elif job is self._loading:
            self._loading = None
            if isinstance(result, Snapshot) and result.position.index >= self._log.base:
                self._start_transfers(result, now)
            else:
                self._machine.snapshot_wanted = True

    def send(self, contact_age: float, now: float) -> None:
        log, is_holding = self._log, False
        for node, peer in self.peers.items():
            if now - peer.heard_at > self._tuning.give_up_s:
                peer.outgoing, peer.held_bytes = None, 0
            if peer.outgoing:
                self._output.sends += [(node, chunk) for chunk in peer.outgoing.chunks(now)]
            elif self._needs_snapshot(peer):
                self._load_snapshot(peer, now)
            if not self._is_past_the_log(peer) and (peer.corrupt_at or not peer.outgoing):
                while peer.sent < log.last and (entries := self._next_batch(peer, now)):
                    self._append(node, peer, entries, contact_age, now)
            if now >= peer.beat_at:
                self._append(node, peer, [], contact_age, now)
            is_holding |= peer.held_bytes > 0
        if self._read and not any(self._was_read(peer.sent + 1) for peer in self.peers.values()):
            self._read = None
        if is_holding:  # or each purge during a slow transfer would call for another
            slow = [peer for peer in self.peers.values() if peer.held_bytes]
            log.hold(min(peer.match for peer in slow), max(peer.held_bytes for peer in slow))
        else:
            log.hold()

    def _append(self, node: str, peer: Peer, entries: list[Entry], contact_age: float, now: float) -> None:
        log = self._log
        prev = max(peer.sent, log.base)
        terms = (
            self.slack_s,
            self.starved_s,
            peer.is_reserve,
            self.wants_digest,
            self.agreed,
            self.wants_audit,
            max(self._latency.trip_s, peer.trip_s),
            self._latency.sync_s,
            self.tell,
        )
        message = Append(self._term, prev, log.term(prev), entries, log.commit, now, contact_age, *terms)
        self._output.sends.append((node, message))
        peer.sent += len(entries)
        peer.ration_bytes -= log.size_bytes(prev, prev + len(entries))
        beat_s = self._tuning.beat_s
        peer.beat_at = next_multiple(beat_s + self.slack_s, now) if self.slack_s else now + beat_s

    def _next_batch(self, peer: Peer, now: float) -> list[Entry]:
        log, first = self._log, peer.sent + 1
        if first > log.last or log.size_bytes(peer.window_start, peer.sent) >= self._tuning.window_bytes:
            return []
        most_bytes = peer.ration_bytes if now < peer.rationed_until else self._tuning.window_bytes
        if most_bytes <= 0 or now < min(peer.rationed_from, peer.rationed_until):
            return []
        last = log.batch_end(first, min(most_bytes, self._tuning.batch_bytes))
        if first > log.evicted:
            return log.entries(first, last)
        if self._read and self._was_read(first):
            read_from, entries = self._read
            return entries[first - read_from : last - read_from + 1]
        if not self._reading and self.is_live(peer, now):
            self._read_window(
                first, min(2 * most_bytes + self._tuning.chunk_bytes, self._tuning.window_bytes)
            )
        return []

    def _read_window(self, first: int, size_bytes: int) -> None:
        """A busy leader takes so few steps that with one batch for each, a follower would never catch up."""
        last = self._log.batch_end(first, size_bytes)
        self._reading = Read(first, min(last, self._log.evicted))
        self._output.jobs.append(self._reading)

    def _was_read(self, index: int) -> bool:
        return self._read is not None and 0 <= index - self._read[0] < len(self._read[1])

    def _needs_snapshot(self, peer: Peer) -> bool:
        can_be_mended = (
            peer.corrupt_at > 0 and self._machine.may_serve and peer.corrupt_at <= self._machine.applied
        )
        return self._is_past_the_log(peer) or can_be_mended

    def _is_past_the_log(self, peer: Peer) -> bool:
        """Whether entries are of no use to it. One that is only corrupt still stores them."""
        return peer.diverged or peer.sent < self._log.base

    def _load_snapshot(self, peer: Peer, now: float) -> None:
        machine = self._machine
        machine.snapshot_wanted |= machine.snapshot_index < peer.corrupt_at <= machine.applied
        if not self._loading and not machine.snapshot_wanted and self.is_live(peer, now):
            self._loading = Load()
            self._output.jobs.append(self._loading)

    def _start_transfers(self, snapshot: Snapshot, now: float) -> None:
        for peer in self.peers.values():
            if self._needs_snapshot(peer) and not peer.outgoing and self.is_live(peer, now):
                self._transfers += 1
                peer.outgoing = Outgoing(self._term, self._transfers, snapshot, self._tuning, now)
                # Enough for any link that is faster than the log grows.
                peer.held_bytes = len(snapshot.data) + self._tuning.snapshot_bytes
