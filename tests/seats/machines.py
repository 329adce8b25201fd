"""The seats' bench with whole machines: scripted relays, whose workers take tasks and never answer them."""

import itertools
import sys
from collections import Counter
from random import Random

import numpy as np
from msgspec.msgpack import decode, encode

from tallyhouse import limits
from tallyhouse.gateway.core import Gateway
from tallyhouse.wire import relay
from tallyhouse.wire.frames import PROTOCOL, Splitter, frame
from tallyhouse.wire.mesh import Report, Update
from tallyhouse.wire.spans import Spans
from tallyhouse.wire.worker import Hello
from tests.seats import bench

PROMISE_S = 0.1
LINE_S = 1e-6  # that a leader's stopwatch charges for a line of Python
LIVE = relay.WELCOMED | relay.READY | relay.LIVE


class Machine:
    def __init__(self, node, name, size, now):
        self.node, self.is_silent, self._splitter = node, False, Splitter(1 << 26)
        self.connection = node.gateway.numbers.take()
        node.machines[self.connection] = self
        node.gateway.connections.connect(self.connection, now)
        self.send(
            frame(relay.LINK, encode(relay.LinkHello(protocol=relay.RELAY_PROTOCOL, token="", name=name)))
        )
        self._name, self._received = name, np.zeros(size + 1, int)
        self._promise_s = PROMISE_S + Random(name).random() / 20  # so each is missed at a time of its own
        self._speak_at = np.inf

    def send(self, data):
        self.node.unread[self.connection] = self.node.unread.get(self.connection, b"") + data

    def join(self, now):
        for number in range(1, len(self._received)):
            name = f"{self._name}-{number}"
            hello = Hello(protocol=PROTOCOL, token="", name=name, handlers=[("h", None)], slots=limits.SLOTS)
            self.send(frame(relay.JOIN, relay.SERIAL.pack(number) + encode(hello), number))
        self._speak_at = now + 2 * bench.TICK_S

    def receive(self, data):
        for kind, count, payload in self._splitter.feed(data):
            if kind == relay.OFFERS:
                at = 0
                for _ in range(count):
                    at += relay.OFFER_HEAD.size + relay.OFFER_HEAD.unpack_from(payload, at)[0]
                np.add.at(
                    self._received, np.frombuffer(payload, "<u2", offset=at)[:: relay.TASK.size // 2], 1
                )

    def step(self, now):
        if now >= self._speak_at and not self.is_silent:
            self._speak_at = now + PROMISE_S
            states = (relay.WORKER_STATE.pack(0, count, 0, LIVE) for count in self._received.tolist())
            head = relay.STATE_HEAD.pack(now, self._promise_s, 1)
            self.send(frame(relay.STATE, head + b"".join(states), len(self._received)))

    def die(self):
        self.is_silent = True
        self.node.closed.append(self.connection)


class Node(bench.Node):
    def __init__(self, owner, name):
        super().__init__(owner, name)
        self.gateway = Gateway(name, b"secret", lambda token: None, Random(name), size=4096)
        self.machines = {}

    def step(self, now):
        for machine in self.machines.values():
            machine.step(now)
        reads, self.unread = Spans.of(self.unread.items()), {}
        for connection, data in itertools.chain(*self._bench.count("gateway", self._turn, reads, now)):
            self.machines[connection].receive(data)

    def _turn(self, reads, now):
        gateway, closed, self.closed = self.gateway, self.closed, []
        while self.updates:
            gateway.update(*self.updates.popleft(), now)
        gateway.connections.close_all(closed)
        gateway.receive(reads, now)
        self.reports += [(shard, decode(encode(report), type=Report)) for shard, report in gateway.step(now)]
        gateway.send(now)
        return gateway.take_writes()[0]


class Bench(bench.Bench):
    """Once `longest` is a Counter, it has the most lines of the product that each role has run in a step."""

    def __init__(self, machines, size, **spec):
        self.longest, self._lines = None, 0
        super().__init__(**spec)
        self.surroundings.stopwatch = lambda: self._lines * LINE_S
        for name in "abc":
            self.nodes[name].kill()
            self.nodes[name] = Node(self, name)
            self.shards[1].attach((0, name), self.now)
        nodes = itertools.cycle(self.nodes.values())
        self.machines = [Machine(next(nodes), f"m{number}", size, self.now) for number in range(machines)]
        self.run(0.05)
        for machine in self.machines:
            machine.join(self.now)
        self.run(3.2)

    def note(self, text):
        pass

    def count(self, role, step, *arguments):
        def count_line(frame, event, argument):
            self._lines += 1
            return count_line

        if self.longest is None:
            return step(*arguments)
        before, tracer = self._lines, sys.gettrace()
        sys.settrace(
            lambda frame, *_: count_line if frame.f_globals["__name__"].startswith("tallyhouse") else None
        )
        try:
            return step(*arguments)
        finally:
            sys.settrace(tracer)
            self.longest[role] = max(self.longest[role], self._lines - before)

    def longest_steps(self, fault, seconds):
        self.longest = Counter()
        self.count("leader", fault, self)
        self.run(seconds)
        return self.longest

    def _step_leaders(self):
        """Reading one report is a step, and so is making an entry, and applying it."""
        shard = self.shards[1]
        for node in self.nodes.values():
            while node.reports:
                self.count("leader", shard.report, (0, node.name), node.reports.popleft()[1], self.now)
        if entry := self.count("leader", shard.propose, self.now):
            self.count("leader", shard.apply, entry, self.now)
        for (_, name), update in self.count("leader", shard.leader.updates, self.now):
            self.nodes[name].updates.append((1, decode(encode(update), type=Update)))
