"""Keeps one synthetic worker's protocol core connected, through a network that can be cut or frozen."""

import contextlib
import select
from math import inf
from time import monotonic

from tallyhouse.drill import records
from tallyhouse.drill.fleet.line import Line
from tallyhouse.drill.fleet.site import Site
from tallyhouse.drill.fleet.steady import LendingCore
from tallyhouse.wire.transport.tray import offer_tray
from tallyhouse.wire.worker import Hello, Welcome
from tallyhouse.worker.dialer import PROBE, RELAY, Dialer, NoWelcome

PROBE_POLL_S = 0.05


class Link:
    """The connection's side of a worker. While it is `cut` or `frozen`, its socket is left alone."""

    __slots__ = (
        "_attempt", "_events", "_give_up_at", "_orphans", "core", "cut_alone", "cut_with_machine", "dead",
        "dialer", "frozen", "joined", "line", "loop", "machine", "node", "number", "site", "undigested",
    )  # fmt: skip

    def __init__(self, site: Site, number: int, hello: Hello, now: float) -> None:
        self.site, self.loop, self.number = site, site.loop, number
        self.machine = int(site.plan.workers["machine"][number])
        self.dialer = Dialer(site.profile.nodes, site.random, now, site.relay_of(self.machine))
        self.core = LendingCore(hello, self.dialer.welcomed)
        self.line: Line | None = None
        self.cut_alone = self.cut_with_machine = self.frozen = self.dead = False
        self.joined: float | None = None  # when this session was welcomed
        self.node = ""  # that welcomed it
        self.undigested = 0  # of its reads, in the loop's inbox
        self._events = 0  # that epoll watches for
        self._orphans: list[Line] = []  # given up during a cut, which let no FIN through
        self._attempt = 0  # voids the timers and chores of earlier attempts
        self._give_up_at = inf
        self._queue_dial(self._attempt, now)

    @property
    def cut(self) -> bool:
        """A worker whose whole machine is cut off still reaches its relay."""
        return self.cut_alone or (self.cut_with_machine and self.dialer.dial.node != RELAY)

    def received(self, data: bytes, now: float) -> None:
        raise NotImplementedError

    def arm(self, now: float) -> None:
        """Call after anything that may have brought the core's wake-up forward."""
        raise NotImplementedError

    def write(self, data: bytes, now: float) -> None:
        line = self.line
        assert line
        if self.cut:
            line.hold_up(data)
            return
        if self.core.draining or self.core.hangup:
            line.tray = None
        try:
            line.write(data)
        except OSError:
            self._read()  # the node may have said why, or where to go
            self._post(line, b"", now)
            return
        self.site.frames_sent += bool(data)
        if line.unsent or self._events != select.EPOLLIN:
            self.watch()

    def watch(self, busy: bool = False) -> None:
        """Have epoll watch for just what this link can now act on."""
        line = self.line
        if line is None:
            return
        events = (
            select.EPOLLIN | (select.EPOLLOUT if line.unsent else 0) if line.connected else select.EPOLLOUT
        )
        events = 0 if busy or self.cut or self.frozen else events
        if events and self._events:
            self.loop.epoll.modify(line.fd, events)
        elif events:
            self.loop.epoll.register(line.fd, events)
            self.loop.watchers[line.fd] = self
        elif self._events:
            self.loop.epoll.unregister(line.fd)
            del self.loop.watchers[line.fd]
        self._events = events

    def on_events(self, events: int, now: float) -> None:
        line = self.line
        assert line
        if not line.ready:
            self.watch(busy=True)
            self.loop.chores.appendleft((self._establish, self._attempt))
            return
        if events & select.EPOLLOUT:
            self.write(b"", now)
        if events != select.EPOLLOUT:
            self._read()

    def _read(self) -> None:
        line = self.line
        if line is None or not line.ready:
            return
        try:
            if not (data := line.read()):
                return
        except OSError:
            data = b""
        self._post(line, data, monotonic())

    def _post(self, line: Line, data: bytes, now: float) -> None:
        self.undigested += 1
        self.loop.inbox.append((self, line, data, now))

    def digest(self, line: Line, data: bytes, now: float) -> None:
        """What was read from the line at `now`, or nothing if that was its end."""
        self.undigested -= 1
        if line is not self.line:
            return
        if not data:
            self.hang_up(now)
            return
        self.site.frames_received += 1
        self.received(data, now)
        if (welcome := self.core.welcome) and (self.joined is None or welcome.node != self.node):
            self._begin_session(welcome, now)
        if self.core.hangup and not self.dead:
            self.hang_up(now)
        else:
            self.arm(now)

    def _queue_dial(self, attempt: int, now: float) -> None:
        self.loop.chores.append((self._dial, attempt))

    def _dial(self, attempt: int, now: float) -> None:
        """A dial that would hang waits for `reconnect` instead."""
        if attempt == self._attempt and not (self.line or self.cut or self.frozen or self.dead):
            self.line = Line(self.dialer.dial.host, self.dialer.dial.port, self.number)
            self.watch()
            self.loop.at(now + self.dialer.dial.connect_s, self._check_connected, attempt)

    def _check_connected(self, attempt: int, now: float) -> None:
        if attempt == self._attempt and self.line and not self.line.connected and not self.frozen:
            self.hang_up(now)

    def _check_ready(self, attempt: int, now: float) -> None:
        if attempt == self._attempt and self.line and not self.line.ready and not self.frozen:
            self.core.hangup = NoWelcome()
            self.hang_up(now)

    def _establish(self, attempt: int, now: float) -> None:
        line, dial = self.line, self.dialer.dial
        if attempt != self._attempt or line is None or line.ready or self.cut or self.frozen:
            return
        if not line.connected:
            self._give_up_at = now + dial.patience_s
            self.loop.at(self._give_up_at, self._check_ready, attempt)
        try:
            line.establish(None if dial.node == RELAY else self.site.tls, dial.host)
        except OSError:
            self.hang_up(now)
            return
        self.watch()
        if line.ready:
            line.tray, unsent = offer_tray(line.socket, self.core.connect(self._give_up_at, now))
            self.write(unsent, now)
            self.arm(now)

    def hang_up(self, now: float, reset: bool = False) -> None:
        """Close the connection, and plan the next unless the worker is dead."""
        self.end_session(now)
        if self.line:
            self.watch(busy=True)
            if self.cut:
                self._orphans.append(self.line)
            else:
                self.line.close(reset)
        self.line = None
        self._attempt += 1
        why = self.core.disconnect()
        if not self.dead:
            self.loop.at(self.dialer.failed(why, now).at, self._queue_dial, self._attempt)

    def forget_unsent(self) -> None:
        for line in [*self._orphans, self.line]:
            if line:
                line.unsent = b""

    def _begin_session(self, welcome: Welcome, now: float) -> None:
        """A relay that turns to another node welcomes its workers again, on the same connections."""
        self.end_session(now)
        self.joined, self.node = now, welcome.node
        self.site.connected += 1
        self.site.identify(self.number, welcome.worker)
        self._plan_probe()

    def end_session(self, now: float) -> None:
        if self.joined is not None:
            kind = records.RELAYED if self.dialer.dial.node == RELAY else records.SESSION
            self.site.spell(self.number, kind, self.joined, now, self.node)
            self.site.connected -= 1
            self.joined = None

    def _plan_probe(self) -> None:
        """A worker that is on a node in place of its relay asks now and then whether the relay is back."""
        if self.dialer.probe_at < inf:
            self.loop.at(max(self.dialer.probe_at, monotonic()), self._probe, self._attempt)

    def _probe(self, attempt: int, now: float) -> None:
        relay = self.dialer.relay
        if relay is None or attempt != self._attempt or self.dead or self.core.draining:
            return
        line = Line(relay.host, relay.port, self.number)
        if not (self.cut_alone or self.frozen):
            with contextlib.suppress(OSError):
                line.write(PROBE)
        self.loop.at(now + PROBE_POLL_S, self._hear_probe, (attempt, line, now + relay.patience_s))

    def _hear_probe(self, probe: tuple[int, Line, float], now: float) -> None:
        attempt, line, give_up_at = probe
        reply = b""
        with contextlib.suppress(OSError):
            if not (reply := line.read()) and now < give_up_at:
                self.loop.at(now + PROBE_POLL_S, self._hear_probe, probe)
                return
        line.close()
        if attempt != self._attempt or self.dead:
            return
        if self.dialer.probed(b"" if self.frozen else reply, now):
            self.core.return_to_relay(now)
            self.arm(now)
        else:
            self._plan_probe()

    def reconnect(self, now: float) -> None:
        """Go on after a cut or a freeze: what was held up arrives, and a worker with no line dials."""
        if not self.cut:
            for line in self._orphans:
                self.loop.chores.append((lambda line, now: line.close(), line))
            self._orphans = []
        if self.frozen:
            return
        if self.line and not self.line.ready:
            self.hang_up(now)
        self.watch()
        if not self.cut:
            self._read()
            self.loop.digest()
        if self.line is None:
            self._queue_dial(self._attempt, now)
        self.arm(now)
