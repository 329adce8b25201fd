"""A simulated Raft group, with a service that checks every promise the member makes to it."""

import math
import zlib
from dataclasses import replace
from random import Random

import msgspec

from tallyhouse.consensus.tuning import Tuning
from tests.sim.clock import Clock
from tests.sim.network import Network
from tests.sim.replica import SimReplica

SMALL = Tuning(
    batch_bytes=500,
    window_bytes=2000,
    chunk_bytes=100,
    memory_bytes=500,
    apply_entries=4,
    snapshot_entries=60,
)
PADDING = bytes(600)  # makes a snapshot several chunks long


class Chain:
    """Its state is a count of entries and a checksum of them all."""

    def __init__(self, group):
        self.count = self.checksum = self.restores = 0
        self.term = self.in_flight = None
        self._group = group
        self._due_at = -math.inf

    def apply(self, entry, now):
        assert self.term is None or entry == self.in_flight, "a leader applied an entry it did not propose"
        self.count, self.checksum, self.in_flight = self.count + 1, zlib.crc32(entry, self.checksum), None
        self._check()

    def snapshot(self):
        state = (self.count, self.checksum, PADDING)
        return lambda: msgspec.msgpack.encode(state)

    def restore(self, data, now):
        assert self.term is None
        self.count, self.checksum, padding = msgspec.msgpack.decode(data)
        assert padding == PADDING
        self.restores += 1
        self._check()

    def terms_ahead(self, data):
        return set()

    def flush(self):
        return lambda: None

    def disown(self, epoch, next_epoch):
        assert self._group.forced

    def lead(self, term, now, fed_term):
        assert self.term is None and term not in self._group.terms, "two leaders in one term"
        self._group.terms.append(term)
        self.term = term

    def follow(self, now):
        assert self.term is not None
        self.term = self.in_flight = None

    def propose(self, now):
        assert self.term is not None and self.in_flight is None
        if now < self._due_at or not self._group.period_s:
            return None
        self._due_at = now + self._group.period_s
        self.in_flight = f"{self.term}:{self.count}".encode()
        return self.in_flight

    def wake_at(self):
        return self._due_at if self._group.period_s else math.inf

    def digest(self):
        return self.checksum if self._group.compares else None

    def work(self):
        return 0

    def strain_s(self):
        return 0.0

    def slack_s(self, now):
        return 0.0 if self._group.period_s else self._group.slack_s

    def _check(self):
        history = self._group.history
        if self.count == len(history):
            history.append(self.checksum)
        assert history[self.count] == self.checksum or self._group.forced, f"entry {self.count} changed"


class Group:
    """Each replica is an attribute named for its node."""

    def __init__(self, nodes="abc", seed=0, spares="", number=0, tuning=SMALL):
        if tuning is SMALL and seed % 2:  # no entry here is large, and those commit by another path
            tuning = replace(SMALL, large_bytes=0)
        self.random, self.clock = Random(seed), Clock()
        self.network = Network(self.clock, self.random)
        self.nodes = list(nodes)
        self.history = [0]  # the checksum after each entry that any replica has applied
        self.terms = []
        self.period_s = 0.02  # between entries; 0 for none
        self.slack_s = 0.16  # while there are none
        self.compares = False  # the replicas' digests
        self.forced = False  # the operator has accepted a loss, so the history may change
        self.replicas = {}
        for name in nodes + spares:
            founders = self.nodes if name in nodes else ()
            self.replicas[name] = SimReplica(
                name,
                number,
                self.nodes,
                lambda: Chain(self),
                self.clock,
                self.network,
                self.random,
                tuning,
                founders,
            )
            setattr(self, name, self.replicas[name])

    @property
    def up(self):
        return [replica for replica in self.replicas.values() if replica.member]

    @property
    def leader(self):
        leaders = [replica for replica in self.up if replica.service.term is not None]
        return max(leaders, key=lambda replica: replica.service.term, default=None)

    def start(self, names=None):
        for name in names or self.nodes:
            if not self.replicas[name].member:
                self.replicas[name].start()
        return self

    def set_nodes(self, nodes):
        self.nodes[:] = nodes
        for replica in self.up:
            replica.member.set_nodes(nodes)

    def run(self, seconds):
        self.clock.run(seconds)

    def until(self, condition, seconds=5):
        """Returns how long the condition took to hold."""
        started = self.clock.now
        assert self.clock.run(seconds, condition), {replica.name: replica.status() for replica in self.up}
        return self.clock.now - started

    def commits(self, seconds):
        """Whether anything new is committed in this time."""
        before = len(self.history)
        return self.clock.run(seconds, lambda: len(self.history) > before + 1)

    def settle(self, seconds=5):
        """Wait until the wanted nodes are the members, all vote, and all have applied something new."""
        count = len(self.history)

        def is_whole(replica):
            if replica.service.count <= count:
                return False
            status = replica.status()
            return status.voting and status.members == sorted(self.nodes) and not status.alarm

        self.until(lambda: all(is_whole(self.replicas[name]) for name in self.nodes), seconds)
        return self
