"""The real worker, dialer and relay cores, with what their processes would do around them."""

from functools import partial
from random import Random

from tallyhouse.errors import Unavailable
from tallyhouse.relay.core import Relay
from tallyhouse.wire.frames import PROTOCOL
from tallyhouse.wire.relay import RELAY_PROTOCOL, LinkHello
from tallyhouse.wire.worker import Hello
from tallyhouse.worker import results
from tallyhouse.worker.core import WorkerCore
from tallyhouse.worker.dialer import PROBE, RELAY, Dialer
from tests.search.cluster import ADDRESSES, RESTART_S
from tests.search.network import CLOSED, TICK_S, Connection, Port


class Luck(Random):
    """A dialer's dice, loaded to one extreme. Until the round is submitted, they lead to `home`.

    The lucky pause least and pick a node that works. The unlucky pause longest and pick a frozen one.
    """

    def __init__(self, world, home):
        super().__init__(0)
        self._world, self._home = world, home

    def uniform(self, low, high):
        return low if self._world.scene.is_lucky else high

    def choice(self, names):
        world = self._world
        if world.elapsed < 0:
            return self._home if self._home in names else min(names)
        pick = min if world.scene.is_lucky else max
        return pick(sorted(names), key=lambda name: _trouble(world.nodes[name]))


def _trouble(node):
    return node.is_frozen, not node.is_listening, node.is_gone


def _dial(server):
    """None if it is refused."""
    if not server.is_listening:
        return None
    server.port.backlog.append(connection := Connection(server))
    return connection


class Worker:
    """`answer(task)` gives when the task is done, and its value."""

    def __init__(self, world, name, home, answer, slots=32):
        self.world, self.name = world, name
        hello = Hello(protocol=PROTOCOL, token="", name=name, handlers=[("h", None)], slots=slots)
        self.core = WorkerCore(hello, self._welcomed)
        relay = "/relay" if home == RELAY else None
        self.dialer = Dialer(ADDRESSES, Luck(world, home), world.now, relay)
        self.connection = None
        self.is_alive = True
        self.frozen_until = 0.0
        self.faulty = None  # a connection of its own that a fault has struck
        self.away_s = 0.0  # since it could last be heard, counted while there is a leader
        self.cut_off_s = 0.0  # the longest absence that began with trouble of its own
        self._is_cut_off = False
        self._answer, self._running = answer, []

    @property
    def is_direct(self):
        return self.core.welcome is not None and self.dialer.dial.node != RELAY

    def die(self, hangs_up):
        self.world.note(f"{self.name} {'is killed' if hangs_up else 'freezes for good'}")
        self.is_alive = False
        if self.connection and hangs_up:
            self.connection.hang_up(self.world.now)

    def step(self, now):
        if not self.is_alive:
            return
        if now >= self.frozen_until:
            self._run(now)
        self._time_absence(now)

    def _run(self, now):
        if self._running:
            self._work(now)
        if self.connection:
            self._talk(now)
        elif now >= self.dialer.dial.at:
            self._connect(now)

    def _work(self, now):
        for done_at, value, task in self._running:
            if done_at <= now and not task.outcome:
                self.world.note(f"{self.name} answers {task.job}")
                self.core.finish(task, results.of_value(value), now)
        self._running = [each for each in self._running if each[0] > now]

    def _connect(self, now):
        dial, world = self.dialer.dial, self.world
        self.connection = _dial(world.relay if dial.node == RELAY else world.nodes[dial.node])
        world.note(f"{self.name} dials {dial.node}" + ("" if self.connection else ", and is refused"))
        if self.connection:
            self.connection.up.send(self.core.connect(now + dial.patience_s, now), now)
        else:
            self.dialer.failed(Unavailable("the connection was refused"), now)

    def _talk(self, now):
        core, data = self.core, self.connection.down.read(now)
        if data:
            self._receive(data, now)
        if now >= self.dialer.probe_at and self.dialer.probed(PROBE * self.world.relay.is_serving, now):
            core.return_to_relay(now)
        if not core.hangup and now >= core.wake_at and (frames := core.flush(now)):
            self.connection.up.send(frames, now)
        if core.hangup or data is CLOSED:
            self.connection.hang_up(now)
            self.connection, why = None, core.disconnect()
            self.world.note(f"{self.name} leaves {self.dialer.dial.node}: {why}")
            self.dialer.failed(why, now)

    def _receive(self, data, now):
        started, ended = self.core.receive(data, now)
        for task in started:
            self.world.note(f"{self.name} starts {task.job}")
            self._running.append((*self._answer(task), task))
        for task in ended:
            self.world.note(f"{self.name} has outcome {task.outcome:#x} for {task.job}")

    def _welcomed(self, welcome):
        self.world.note(f"{self.name} is welcomed by {welcome.node}")
        self.dialer.welcomed(welcome)

    def _time_absence(self, now):
        connection = self.connection
        can_send = self.core.welcome and connection.is_open and connection.up.held_until <= now
        if can_send and not connection.server.is_frozen and now >= self.frozen_until:
            self.away_s, self._is_cut_off = 0.0, False
            self.faulty = self.faulty if self.faulty is connection else None
            return
        self.away_s += TICK_S * self.world.leader.is_elected
        self._is_cut_off |= self.faulty is not None or now < self.frozen_until
        if self._is_cut_off:
            self.cut_off_s = max(self.cut_off_s, self.away_s)


class RelayHost:
    def __init__(self, world):
        self.world = world
        self.core = self.port = None
        self.frozen_until = 0.0
        self.start_at = world.now + 2 * TICK_S  # after the gateways
        self._connections = {}  # by link

    @property
    def is_listening(self):
        return self.core is not None and not self.core.draining

    @property
    def is_frozen(self):
        return self.world.now < self.frozen_until

    @property
    def is_serving(self):
        return self.is_listening and not self.is_frozen and self.core.workers.is_linked

    @property
    def active(self):
        """The connection that carries its workers, or None."""
        return self.core and self._connections.get(self.core.links.active)

    def kill(self):
        now = self.world.now
        self.port.reset(now)
        for connection in self._connections.values():
            connection.hang_up(now)
        self.core = self.port = None
        self._connections, self.start_at, self.frozen_until = {}, now + RESTART_S, 0.0

    def step(self, now):
        if self.core is None and now >= self.start_at:
            self._start(now)
        if self.core is None or now < self.frozen_until:
            return
        core, was_active = self.core, self.active
        self._read_links(now)
        if now >= core.wake_at or self.port.backlog or (core.listening and self.port.is_readable(now)):
            core.step(self.port.poll(now), now)
        self._write(now)
        if self.active is not was_active:
            self.world.note(f"the relay's link is to {self.active.server.name if self.active else 'no node'}")
        if core.draining and not core.workers.hellos:
            self.world.note("the relay exits")
            self.kill()

    def _start(self, now):
        self.world.note("the relay starts")
        hello = LinkHello(protocol=RELAY_PROTOCOL, token="", name="machine")
        self.core = Relay(ADDRESSES, hello, Luck(self.world, "a"), now)
        workers = self.core.workers
        self.port = Port(workers.numbers, workers.connect, partial(workers.closed, by_worker=True))

    def _read_links(self, now):
        for link, connection in self._connections.items():
            if (data := connection.down.read(now)) is CLOSED:
                self.core.lose(link, Unavailable("the connection was lost"), now)
            elif data:
                self.core.receive(link, data, now)

    def _write(self, now):
        links, workers = self.core.links, self.core.workers
        while links.to_open:
            link = links.to_open.pop()
            if connection := _dial(self.world.nodes[link.dial.node]):
                self._connections[link] = connection
            else:
                self.core.lose(link, Unavailable("the connection was refused"), now)
        for link, connection in self._connections.items():
            if link.outbox:
                connection.up.send(b"".join(link.outbox), now)
                link.outbox.clear()
        while links.to_close:
            if connection := self._connections.pop(links.to_close.pop()[0], None):
                connection.hang_up(now)
        writes, drops, workers.writes, workers.drops = workers.writes, workers.drops, [], []
        self.port.write(writes, now)
        self.port.close(drops, now)
