"""The real worker core and dialer, with a made-up handler and some bad habits."""

import math
import struct
from functools import partial

from tallyhouse import values
from tallyhouse.model.outcome import FIRST_CODE, Code
from tallyhouse.wire import worker as wire
from tallyhouse.wire.frames import HEADER, PROTOCOL, Splitter
from tallyhouse.worker import results
from tallyhouse.worker.core import WorkerCore
from tallyhouse.worker.dialer import CONNECT_S, Dialer
from tallyhouse.worker.task import Task
from tests.sim.system.jobs import answer
from tests.sim.system.node import Machine
from tests.sim.system.seen import Issued, Sent, Span, Work


class Worker(Machine):
    def __init__(self, world, name):
        super().__init__(world, name)
        self.process = self.new_process()
        self.random = random = self.process.random
        self.seen, self.clock = world.seen, world.clock
        self.life = Span(name, self.clock.now)
        self.seen.lives.append(self.life)
        self.awaited = set()  # work that it has sent, or sent again, and not heard of since
        self.end = self.visit = self._timer = None
        self._timer_at = math.inf
        self._answers, self._finished, self._held, self._extra = {}, {}, {}, []
        self._slowness, self._flaws = random.choice([0.05, 0.15, 0.5]), random.choice([0, 0.05, 0.3])
        self._greedy = random.random() < 0.3  # it answers the second seats that the core declines
        self._expires = random.random() < 0.5
        slots, zone = random.choice(world.slots), random.choice(["", "east", "west"])
        hello = wire.Hello(
            protocol=PROTOCOL, token="", name=name, handlers=[("answer", None)], zone=zone, slots=slots
        )
        self.core = WorkerCore(hello, self._welcomed)
        profile = {name: node.address for name, node in world.view.nodes.items()}
        self._dialer = Dialer(profile, random, self.process.time())
        self.process.call_soon(self._dial)

    def die(self, resets):
        self.powered = resets
        self.process.kill(resets)
        self.life.end = self.clock.now
        self._end_visit()

    def resend(self, most):
        """Send some results again, as if their outcomes had been lost."""
        for work in self.random.sample(list(self._finished), min(most, len(self._finished))):
            self._extra.append(self._finished[work])
            self.awaited.add(work)

    def connection_made(self, end):
        self.end, end.splits, self._tap = end, True, Splitter(1 << 30)
        end.peer.on_arrival = lambda: self.seen.heard[self.name].append(self.clock.now)
        end.peer.on_write = partial(self._note_issued, end.peer.process.machine.name, Splitter(1 << 30))
        self._extra = [self._finished[work] for work in sorted(self.awaited) if not self._core_has(work)]
        end.write(self.core.connect(self.process.time() + self._dialer.dial.patience_s))
        self._follow()

    def connection_lost(self, _):
        self.end = None
        self._end_visit()
        if self.process.alive:
            self.process.call_at(
                self._dialer.failed(self.core.disconnect(), self.process.time()).at, self._dial
            )

    def data_received(self, data):
        now = self.process.time()
        started, _ = self.core.receive(data, now)
        for task in started:
            self._start(task)
        for kind, count, payload in self._tap.feed(data):
            if kind == wire.OUTCOMES:
                self._note_outcomes(payload)
            elif kind == wire.TASKS and self._greedy:
                self._grab(payload[: count * wire.TICKET_BYTES], now)
        self._follow()

    def _dial(self):
        dial, done = self._dialer.dial, []

        def connected(end):
            if not done:
                done.append(True)
                end.attach(self) if end else self.connection_lost(None)

        self.process.network.connect(self.process, dial.host, dial.port, lambda: bool(done), connected)
        self.process.call_later(CONNECT_S, connected, None)

    def _welcomed(self, welcome):
        self._dialer.welcomed(welcome)
        if not self.visit:
            self.visit = Span(self.name, self.clock.now)
            self.seen.visits.append((welcome.node, self.visit))

    def _end_visit(self):
        if self.visit:
            self.visit.end, self.visit = self.clock.now, None

    def _work(self, ticket):
        return Work(*struct.unpack_from("<III", ticket), self.name)

    def _core_has(self, work):
        return any(task.row and self._work(task.ticket) == work for task in self.core.tasks.values())

    def _start(self, task):
        work, offer, random = self._work(task.ticket), task.offer, self.random
        self.seen.offers[work.job, work.origin].append(
            (values.decode(offer.input), self.end.written_at + offer.remaining_ms / 1000)
        )
        self._held[work] = Span(self.name, self.clock.now)
        self.seen.held[work.job, work.origin].append((work.seat, self._held[work]))
        spec = self.seen.jobs[work.job].spec
        slow = random.random() < self._slowness
        most_s = 1.5 * spec.deadline + min(spec.late_window, 0.5) if slow else spec.deadline / 2
        self.process.call_later(random.uniform(0, most_s), self._finish, task)

    def _result(self, work):
        """A handler that runs twice gives the same value."""
        if work not in self._answers:
            self._answers[work] = answer(self.seen.jobs[work.job].kind, self.random, self._flaws)
        value, fault = self._answers[work]
        kinds = {"handler_error": wire.ERROR, "abstained": wire.ABSTAINED}
        return results.of_text(kinds[fault], value) if fault in kinds else results.of_value(value)

    def _finish(self, task):
        self.core.finish(task, self._result(self._work(task.ticket)), self.process.time())
        self._follow()

    def _grab(self, tickets, now):
        for at in range(0, len(tickets), wire.TICKET_BYTES):
            ticket = tickets[at : at + wire.TICKET_BYTES]
            held = self.core.tasks.get(ticket[:8])
            if held and held.ticket != ticket:
                task = Task(ticket, held.offer, now)
                kind, word, task.blob = self._result(self._work(ticket))
                task.row = results.pack_row(ticket, kind, word)
                self._extra.append(task)
                self._note_sent(task)

    def _note_issued(self, node, tap, data):
        for kind, count, payload in tap.feed(data):
            for n in range(count if kind == wire.TASKS else 0):
                job, origin, seat, _ = self._work(payload[n * wire.TICKET_BYTES :])
                self.seen.issued[job, origin].append(Issued(seat, self.name, node, self.clock.now))

    def _note_sent(self, task):
        work = self._work(task.ticket)
        self._finished[work] = task
        self.awaited.add(work)
        self.seen.sent.setdefault(work, Sent(*self._answers[work], self.clock.now))

    def _note_outcomes(self, payload):
        for job, origin, seat, outcome in struct.iter_unpack("<IIII", payload):
            if outcome != Code.CANCELLED:
                work = Work(job, origin, seat, self.name)
                self.awaited.discard(work)
                told = outcome if outcome < FIRST_CODE else Code(outcome).reason
                self.seen.outcomes[work].append((self.clock.now, told))

    def _follow(self):
        if self.end is None:
            return
        if self.core.hangup:
            self.end.close()
        elif self.core.wake_at < self._timer_at:
            if self._timer:
                self._timer.cancel()
            self._timer_at = self.core.wake_at
            self._timer = self.process.call_at(self._timer_at, self._wake)

    def _wake(self):
        self._timer, self._timer_at = None, math.inf
        if self.end is None or self.end.closed:
            return
        for task in self.core.expire(self.process.time()) if self._expires else ():
            self._held[self._work(task.ticket)].end = self.clock.now
        if data := self.core.flush(self.process.time()):
            for task in self.core.first_sent:
                self._note_sent(task)
            if self.random.random() < self.world.resends:
                self.resend(2)
            self.end.write(data + self._extra_frames(HEADER.unpack_from(data)[2]))
        self._follow()

    def _extra_frames(self, done):
        tasks, self._extra = self._extra, []
        rows, blobs = [t.row for t in tasks if t.blob is None], [t for t in tasks if t.blob is not None]
        return (results.numbers_frames(rows, done) if rows else b"") + (
            results.values_frames(blobs, done) if blobs else b""
        )
