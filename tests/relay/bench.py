"""Real worker cores, a real relay core and two real gateway cores on one fake clock, with scripted shards."""

from collections import Counter, defaultdict
from itertools import chain
from random import Random

import numpy as np

from tallyhouse.errors import Unavailable
from tallyhouse.relay.core import Relay
from tallyhouse.wire import bitmaps
from tallyhouse.wire.frames import PROTOCOL
from tallyhouse.wire.mesh import RESULT, FillSeats, Terms, round_key
from tallyhouse.wire.relay import RELAY_PROTOCOL, LinkHello
from tallyhouse.wire.spans import Spans
from tallyhouse.wire.worker import Hello
from tallyhouse.worker import results
from tallyhouse.worker.core import WorkerCore
from tests.gateway.bench import NEED, Bench

STEP_S = 0.005
LINK_HELLO = LinkHello(protocol=RELAY_PROTOCOL, token="", name="machine")


class Node(Bench):
    """A gateway whose only connections are the relay's links."""

    def __init__(self):
        super().__init__(workers=0)
        self.links, self.unread, self.stalled = {}, defaultdict(bytes), False
        self.retrying, self.greeted = [], None

    def turn(self, now):
        """Returns what it wrote, and the links that it closed."""
        self.now = now
        reads, self.unread = self.unread, defaultdict(bytes)
        self.gateway.receive(Spans.of(reads.items()), now)
        for _, report in self.gateway.step(now):
            self.rows += [np.frombuffer(report.results, RESULT)] if report.results else []
            self.retrying += report.retrying
            self.greeted = min(report.known_at, report.joining_since)
            self.rounds |= {key & 0xFFFF: each for each in report.rounds for key in (each.key, *each.alike)}
        self.gateway.send(now)
        writes, drops = self.gateway.take_writes()
        written = [(self.links[to], data) for to, data in chain(*writes) if to in self.links]
        return written, [self.hang_up(connection) for connection in drops if connection in self.links]

    def hang_up(self, connection):
        self.gateway.connections.close(connection)
        self.gateway.numbers.give_back(connection)
        self.unread.pop(connection, None)
        return self.links.pop(connection)

    def run(self, seconds):
        """Only the machine moves the clock."""


class Machine:
    """`frozen` has workers' numbers, and may have "relay". `cut` holds up what the relay sends."""

    def __init__(self, workers=4):
        self.nodes = {"a": Node(), "b": Node()}
        self.now = 100.0
        self.relay = Relay({name: f"{name}:1" for name in self.nodes}, LINK_HELLO, Random(0), self.now)
        self.workers, self.frozen, self.cut, self.outcomes = {}, set(), False, []
        self.backlogged = []
        self.counts, self.down = Counter(), b""  # of steps and writes; all that the active link has carried
        self._unread, self._arrived, self._places = defaultdict(bytes), [], {}
        self.run(0.5)
        for _ in range(workers):
            self.join()
        self.run(0.3)

    @property
    def active(self):
        return self.nodes[self.relay.links.active.dial.node]

    @property
    def standby(self):
        return self.nodes[self.relay.links.standby.dial.node]

    def join(self):
        number = self.relay.workers.numbers.take()
        hello = Hello(protocol=PROTOCOL, token="", name=f"w{number}", handlers=[("h", None)], slots=200)
        self.workers[number] = WorkerCore(hello, lambda welcome: None)
        self.relay.workers.connect(number, self.now)
        self._unread[number] = self.workers[number].connect(self.now + 1)
        return number

    def send(self, number, data):
        self._unread[number] += data

    def kill(self, number, by_worker=True):
        self.relay.workers.closed(number, self.now, by_worker=by_worker)
        self._close(number)

    def ask(self, number, seats, deadline=2, input=b"\x01", wait_s=0.05, start=0, hold=0):
        """Open a round everywhere, with its seats on the active node. Returns each worker's task."""
        key = round_key(1, number)
        times = [self.now + later for later in (start, deadline, hold, 60, deadline)]
        terms = Terms(NEED, "job", None, input, *times)
        for node in self.nodes.values():
            wanted = bitmaps.every(seats if node is self.active else 0)
            node.update(opened=[key], fills=[FillSeats(key, bitmaps.pack(wanted), terms)])
        self.run(wait_s)
        held = ((worker, task) for worker, core in self.workers.items() for task in core.tasks.values())
        return {worker: task for worker, task in held if task.round == number}

    def finish(self, tasks, value=1):
        for number, task in tasks.items():
            self.workers[number].finish(task, results.of_value(value), self.now)
        self.run(0.05)

    def run(self, seconds):
        for _ in range(round(seconds / STEP_S)):
            self.now += STEP_S
            for number, core in self.workers.items():
                if number not in self.frozen and core.wake_at <= self.now:
                    self._unread[number] += core.flush(self.now)
            if "relay" not in self.frozen:
                self._turn_relay()
            for node in self.nodes.values():
                if not node.stalled:
                    written, closed = node.turn(self.now)
                    self._arrived += [*written, *((link, None) for link in closed)]

    def until(self, condition, most_s=20):
        """Returns the seconds that it took."""
        began = self.now
        while not condition():
            assert self.now < began + most_s
            self.run(STEP_S)
        return self.now - began

    def _turn_relay(self):
        relay, now = self.relay, self.now
        arrived, self._arrived = self._arrived, []
        for link, data in arrived:
            if data is None:
                relay.lose(link, Unavailable("closed"), now)
            else:
                self.down += data if link is relay.links.active else b""
                relay.receive(link, data, now)
        if now >= relay.wake_at or (relay.listening and any(self._unread.values())):
            reads, self._unread = self._unread, defaultdict(bytes)
            relay.step(
                Spans.of([(number, data) for number, data in reads.items() if data]), now, self.backlogged
            )
            self.counts["steps"] += 1
        for number, data in chain(*relay.workers.writes):
            if number in self.workers:
                self.outcomes += self.workers[number].receive(data, now)[1]
        for number in relay.workers.drops:
            self._close(number)
        relay.workers.writes, relay.workers.drops = [], []
        if not self.cut:
            self._serve_links()

    def _serve_links(self):
        links = self.relay.links
        for link in links.to_open:
            node = self.nodes[link.dial.node]
            connection = self._places[link] = node.gateway.numbers.take()
            node.links[connection] = link
            node.gateway.connections.connect(connection, self.now)
        for link, _ in links.to_close:
            node, connection = self.nodes[link.dial.node], self._places.pop(link)
            if node.links.get(connection) is link:
                node.hang_up(connection)
        links.to_open, links.to_close = [], []
        for link, connection in self._places.items():
            node = self.nodes[link.dial.node]
            if link.outbox and node.links.get(connection) is link:
                node.unread[connection] += b"".join(link.outbox)
                self.counts["writes"] += 1
            link.outbox.clear()

    def _close(self, number):
        del self.workers[number]
        self._unread.pop(number, None)
        self.relay.workers.numbers.give_back(number)
