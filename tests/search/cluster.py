"""The real gateway and shard cores, with what their processes would do around them."""

from math import inf
from random import Random

from msgspec import structs
from msgspec.msgpack import decode, encode

from tallyhouse.gateway.core import Gateway
from tallyhouse.model.clock import ShardClock
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.rounds.shard import Shard
from tallyhouse.wire.mesh import LEAD_BEAT_S, Report, Update
from tests.search.network import Pipe, Port

ADDRESSES = {name: f"{name}:1000" for name in "abc"}
SHARD = 1
ELECTION_S = 0.3
MISSED_S = 0.25  # until the replicas agree that a node is gone
UNLED_S = 0.4  # with no leader, until a gateway knows it,
ADRIFT_S = 0.8  # and until it sends its workers away
RESTART_S = 1.0
LOG_BYTES_PER_S = 3 << 20  # so slow that a few large results make a queue


class Node:
    """A gateway, its link to the leader, and a replica's vote."""

    def __init__(self, world, name):
        self.world, self.name = world, name
        self.gateway = self.port = None
        self.reports, self.updates = Pipe(), Pipe()
        self.frozen_until = self.cut_until = self.start_at = 0.0
        self.absent_from = self.absent_until = 0.0  # its replica too
        self.is_stopping = False
        self._led_at = 0.0

    @property
    def is_listening(self):
        return self.gateway is not None and not self.is_stopping

    @property
    def is_frozen(self):
        return self.world.now < self.frozen_until

    @property
    def is_gone(self):
        return self.absent_from + MISSED_S <= self.world.now < self.absent_until

    def leave_majority(self, seconds):
        now = self.world.now
        if now >= self.absent_until:
            self.absent_from = now
        self.absent_until = max(self.absent_until, now + seconds)

    def kill(self, down_s):
        self.port.reset(self.world.now)
        self.gateway = self.port = None
        self.start_at, self.frozen_until, self.is_stopping = self.world.now + down_s, 0.0, False
        self.drop_messages()
        self.world.leader.shard.detach((0, self.name), self.world.now)

    def link(self):
        """A new link to the leader, and so a new session."""
        self.drop_messages()
        self.gateway.lose(SHARD)
        self.world.leader.shard.attach((0, self.name), self.world.now)

    def drop_messages(self):
        for pipe in self.reports, self.updates:
            pipe.clear()
            pipe.held_until = self.cut_until

    def step(self, now):
        if self.gateway is None and now >= self.start_at:
            self._start(now)
        if self.gateway is None:
            return
        if now < self.frozen_until:
            self._led_at = now  # it does not count its own stall as a time with no leader
            return
        if self.is_stopping and not self.port.connections:
            self.world.note(f"gateway {self.name} exits")
            self.kill(RESTART_S)
            return
        self._open_or_close(now)
        has_input = self.port.backlog or self.updates.has_arrivals(now) or self.port.is_readable(now)
        if has_input or now >= self.gateway.wake_at:
            self._turn(now)

    def _start(self, now):
        self.world.note(f"gateway {self.name} starts")
        random = Random(f"{self.name} {now}")
        gateway = self.gateway = Gateway(self.name, b"secret", lambda token: None, random, size=64)
        connections = gateway.connections
        connections.set_nodes(ADDRESSES)
        self.port = Port(gateway.numbers, connections.connect, lambda number, _: connections.close(number))
        self._led_at = now
        self.link()

    def _open_or_close(self, now):
        if self.world.leader.is_elected and now >= self.cut_until:
            self._led_at = now
        self.gateway.is_led = now - self._led_at < UNLED_S
        if self.is_stopping:
            self.gateway.rebalancer.close_up("it is shutting down", at_once=False)
        else:
            reason = "it reaches no leader" if now - self._led_at > ADRIFT_S else ""
            self.gateway.rebalancer.close_up(reason, at_once=True)

    def _turn(self, now):
        gateway = self.gateway
        for update in self.updates.take(now):
            gateway.update(SHARD, decode(update, type=Update), now)
        self._write(now)
        gateway.receive(self.port.poll(now), now)
        for _, report in gateway.step(now):
            self.reports.send(encode(report), now)
        gateway.send(now)
        self._write(now)

    def _write(self, now):
        writes, drops = self.gateway.take_writes()
        self.port.write(writes, now)
        self.port.close(drops, now)


class Leader:
    """Whichever replica leads the shard. A new one has only what a snapshot holds."""

    def __init__(self, world):
        self.world = world
        surroundings = Surroundings(lambda name: world.nodes[name[1]].is_gone, nodes=len(ADDRESSES))
        self.shard = Shard("search", ShardClock(0.0), surroundings, Random(0))
        self._term, self._elect_at = 0, 0.0
        self._entry, self._commit_at = None, inf
        self._stepped_at = 0.0

    @property
    def is_elected(self):
        return self.shard.leader is not None

    def command(self, command):
        self.shard.leader.command(command, lambda answer: None)
        self._stepped_at = 0.0

    def depose(self):
        """The entry in flight is lost."""
        now = self.world.now
        self.shard.follow(now)
        self.shard.restore(self.shard.snapshot()(), now)
        self._entry, self._elect_at = None, now + ELECTION_S

    def step(self, now):
        nodes = self.world.nodes.values()
        if 2 * sum(now < node.absent_until for node in nodes) > len(nodes):
            if self.is_elected:
                self.world.note("there is no majority")
                self.depose()
            self._elect_at = now + ELECTION_S
        elif self.is_elected:
            self._lead(now)
        elif now >= self._elect_at:
            self._term += 1
            self.world.note("a leader is elected")
            self.shard.lead(self._term, now)

    def _lead(self, now):
        shard = self.shard
        is_due = self._hear(now) or now >= self._stepped_at + LEAD_BEAT_S
        if self._entry and now >= self._commit_at:
            entry, self._entry, is_due = self._entry, None, True
            shard.apply(entry, now)
        if not is_due and (self._entry or now < shard.wake_at()):
            return
        self._stepped_at = now
        if not self._entry and (entry := shard.propose(now)):
            self._entry, self._commit_at = entry, now + len(entry) / LOG_BYTES_PER_S
        for (_, name), update in shard.leader.updates(now):
            self._note(f"gateway {name} is told", update.fills)
            self.world.nodes[name].updates.send(encode(update), now)

    def _hear(self, now):
        """Returns whether a step is needed."""
        is_due = False
        for node in self.world.nodes.values():
            for encoded in node.reports.take(now):
                report = decode(encoded, type=Report)
                self._note(f"gateway {node.name} says", report.rounds)
                is_due |= self.shard.report((0, node.name), report, now)
        return is_due

    def _note(self, what, messages):
        for message in messages if self.world.is_traced else ():
            fields = structs.asdict(message)
            job = fields.pop("key") >> 32
            told = ", ".join(f"{name} {_shown(value)}" for name, value in fields.items() if value)
            self.world.note(f"    {what} of job {job}: {told or 'nothing'}")


def _shown(value):
    return f"0x{value.hex()}" if isinstance(value, bytes) else f"{value!r:.24}"
