"""The real worker core and dialer, with a made-up handler and some bad habits."""

import math
import struct
from functools import partial

from tallyhouse import values
from tallyhouse.model.outcome import FIRST_CODE, Code
from tallyhouse.wire import worker as wire
from tallyhouse.wire.frames import PROTOCOL, SEATS_PROTOCOL, Splitter
from tallyhouse.worker import results
from tallyhouse.worker.core import PARTING_S, WorkerCore
from tallyhouse.worker.dialer import PROBE, RELAY, Dialer, Moved
from tallyhouse.worker.session import PROBE_POLL_S
from tallyhouse.worker.task import Task
from tests.sim.system.node import Machine
from tests.sim.system.seen import Assignment, Profile, Sent, Span, Visit, Work
from tests.sim.system.workloads import answer

SLOW_S = 1.5, 4.5  # what a task takes a worker of the slow minority
RESENT_BYTES = 10_000  # a larger result is resent only by the core
UPLOAD_S = 0.025  # a write that takes longer to leave is worth noting
RETRY_S = 0.05, 0.6  # the wait before a task runs again
DRAIN_S = 5.0  # for which a draining worker goes on with its tasks
LEAVE_S = 0.1  # from a worker's polite notice until it exits


class Probe:
    """A second connection, on which a worker asks whether its relay is serving."""

    def __init__(self, process, patience_s, done):
        self._process, self._patience_s, self._done, self._end = process, patience_s, done, None

    def connection_made(self, end):
        self._end = end
        end.local = end.peer.local = True
        end.write(PROBE)
        self._process.call_later(self._patience_s, self.data_received, b"")

    def data_received(self, reply):
        done, self._done = self._done, lambda _: None
        if self._end:
            self._end.close()
        done(reply)

    def connection_lost(self, _):
        self.data_received(b"")


class Worker(Machine):
    def __init__(self, world, name, tags=None):
        super().__init__(world, name)
        self.process = self.new_process()
        self.random = random = self.process.random
        self.seen, self.clock = world.seen, world.clock
        self.awaited = set()  # work that it has sent, or sent again, and not heard of since
        self.on_decline = None  # while this is set, it hands back each task that comes
        self.on_dial = self.on_welcome = self.end = self.visit = self._timer = None
        self._timer_at, self._knocked_at = math.inf, 0.0
        self._answers, self._finished, self._held, self._extra = {}, {}, set(), []
        self._slowness, self._flaws = random.choice([0.05, 0.15, 0.5]), random.choice(world.workload.flaws)
        self.is_slow = random.random() < world.workload.slow_minority
        if world.workload.is_aimed:
            self.is_slow = not world.target
        self._greedy = random.random() < 0.3  # it answers the second seats that the core declines
        self._retries = random.choice(world.workload.retries) if world.workload.retries else 0
        self._expires = random.random() < 0.5
        self._uplink_bytes_per_s = random.choice(world.workload.uplinks_bytes_per_s)
        self.seen.workers[name] = slots, zone, version, handlers, tags, takes_several = Profile(
            random.choice(world.workload.slots),
            random.choice(["", "east", "west"]),
            random.choice(world.versions),
            random.choice(world.workload.skills),
            tags or (random.choice(world.workload.tags) if world.workload.tags else ()),
            bool(world.workload.seats_each) and random.random() < 0.85,
        )
        self._broken_handler = handlers[0] if random.random() < world.workload.broken_share else None
        offered = [(handler, version) for handler in handlers]
        hello = wire.Hello(protocol=PROTOCOL, token="", name=name, handlers=offered, zone=zone, slots=slots)
        hello.tags = list(tags)
        if takes_several:
            hello.notes, hello.up_to = True, SEATS_PROTOCOL
        self.core = WorkerCore(hello, self._welcomed)
        profile = {name: node.address for name, node in world.view.nodes.items()}
        self._relay = random.choice(
            world.relays * 4 + [None] * (not (world.workload.is_aimed and world.relays))
        )
        self._dialer = Dialer(profile, random, self.process.time(), self._relay and self._relay.address)
        self._on_their_way = []  # tasks that have left a gateway
        self.process.call_soon(self._dial)
        if self._relay:
            self.process.call_later(PROBE_POLL_S, self._probe)

    def drain(self):
        """As on SIGTERM: it takes no more tasks, and leaves once those that it has are over."""

        def look():
            if self.core.tasks and self.clock.now < self.seen.drains[self.name] + DRAIN_S:
                self.clock.after(LEAVE_S, look)
            else:
                self.leave()

        self.seen.drains[self.name] = self.clock.now
        self.process.feed(lambda: (self.core.drain(self.process.time()), self._follow()))
        self.clock.after(LEAVE_S, look)

    def leave(self):
        """As on SIGTERM with no time to finish: it hands its seats back, and exits."""

        def hand_back():
            self.core.drain(now := self.process.time())
            for task in [task for task in self.core.tasks.values() if not task.row]:
                self.core.release(task, Code.CANCELLED, now)
                task.note.dropped_at = self.clock.now
            self._follow()

        self.seen.absences[self.name].append(Span(self.clock.now, told="drain"))
        self.process.feed(hand_back)
        self.clock.after(LEAVE_S, self.die, True)

    def die(self, resets):
        is_seen = resets and self.end and self.end.local
        self.powered = resets
        self.process.kill(resets)
        self.seen.absences[self.name].append(Span(self.clock.now, told="exit" if is_seen else ""))
        self._end_visit()

    def resend(self, most):
        """Send some results again, as if their outcomes had been lost."""
        small = [work for work, task in self._finished.items() if len(task.blob or b"") < RESENT_BYTES]
        for work in self.random.sample(small, min(most, len(small))):
            self._extra.append(self._finished[work])
            self.awaited.add(work)

    def connection_made(self, end):
        self.end, end.splits, self._tap = end, True, Splitter(1 << 30)
        if self.on_dial:
            self.on_dial()
        end.peer.on_arrival = self._note_heard
        end.local = end.peer.local = self._dialer.dial.node == RELAY
        if not end.local:
            end.bytes_per_s = self._uplink_bytes_per_s
            end.peer.on_write = partial(self._tap_gateway, end, Splitter(1 << 30))
        self._extra = [self._finished[work] for work in sorted(self.awaited) if not self._core_has(work)]
        end.write(self.core.connect(self.process.time() + self._dialer.dial.patience_s, self.process.time()))
        self._follow()

    def note_issued(self, job, origin, seat, node):
        assignment = Assignment(Work(job, origin, seat, self.name), node, self.clock.now)
        self.seen.assignments[job, origin].append(assignment)
        self.seen.tally["tasks_through_relays" if self.visit and self.visit.relay else "tasks"] += 1
        self._on_their_way.append(assignment)
        if not self.visit or self.visit.node != node:
            assignment.dropped_at = self.clock.now  # unless it arrives after all

    def linked(self, node):
        """Its relay has a new gateway."""
        if self.core.welcome and not (self.visit or self.end.broken):
            self._begin_visit(node, self.clock.now)

    def unlinked(self, how):
        """Its relay has lost the gateway, and whatever was on its way from there."""
        self._end_visit(how)

    def connection_lost(self, _):
        self._end_visit()
        self.end = None
        if self.process.alive:
            self.process.call_at(
                self._dialer.failed(self.core.disconnect(), self.process.time()).at, self._dial
            )

    def data_received(self, data):
        now = self.process.time()
        started, ended = self.core.receive(data, now)
        for kind, count, payload in self._tap.feed(data):
            if kind == wire.OUTCOMES:
                self._note_outcomes(payload)
            elif kind == wire.TASKS:
                self._take([self._arrived(payload[n * wire.TICKET_BYTES :]) for n in range(count)], started)
                if self._greedy:
                    self._grab(payload[: count * wire.TICKET_BYTES], now)
        for task in ended:
            if not task.row:
                task.note.dropped_at, task.note.recalled = self.clock.now, bool(task.note.rests)
        self._follow()

    def _dial(self):
        self._connect(self._dialer.dial, self)

    def _connect(self, dial, protocol):
        done = []

        def connected(end):
            if not done:
                done.append(True)
                end.attach(protocol) if end else protocol.connection_lost(None)

        self.process.network.connect(self.process, dial.host, dial.port, lambda: bool(done), connected)
        self.process.call_later(dial.connect_s, connected, None)

    def _probe(self):
        relay = self._dialer.relay
        if self.process.time() >= self._dialer.probe_at and not self.core.draining:
            self._connect(relay, Probe(self.process, relay.patience_s, self._probed))
        else:
            self.process.call_later(PROBE_POLL_S, self._probe)

    def _probed(self, reply):
        if self._dialer.probed(reply, now := self.process.time()):
            self.core.return_to_relay(now)
            self._follow()
        self.process.call_later(PROBE_POLL_S, self._probe)

    def _note_heard(self):
        self.seen.heard[self.name].append(self.clock.now)
        if not self.core.welcome:
            self._knocked_at = self.clock.now

    def _welcomed(self, welcome):
        self._dialer.welcomed(welcome)
        if self.on_welcome:
            self.on_welcome()
        if self.visit:
            return
        if not self.end.local:
            self._begin_visit(welcome.node, self._knocked_at)
        elif self._relay.serving:
            self._begin_visit(self._relay.server.node, self.clock.now)

    def _begin_visit(self, node, knocked_at):
        self.visit = Visit(node, self._relay.name if self.end.local else None, knocked_at, self.clock.now)
        self.visit.gateway = None if self.end.local else self.end.peer.process
        self.seen.visits[self.name].append(self.visit)

    def note_reset(self):
        """Its gateway sees the connection close by its next write, even if the worker is paused."""
        if self.visit and self.end.broken and self.process.paused:
            self._end_visit()

    def _end_visit(self, how=None):
        if self.visit:
            moved = isinstance(self.core.hangup, Moved)
            cause = "move" if moved else "reset" if self.end.broken else "loss"
            self.visit.ended_by = how or ("reset" if moved and self._left_unannounced() else cause)
            is_own = not how and self.visit.ended_by != "move" and self.powered
            self.visit.closed = is_own and self.end.peer.process.alive
            self.visit.end, self.visit = self.clock.now, None
        for assignment in self._on_their_way:
            assignment.dropped_at = min(assignment.dropped_at, self.clock.now)

    def _left_unannounced(self):
        """It hung up to return to its relay, while its notice of that still waited behind an upload."""
        now, uploads = self.clock.now, self.seen.uploads[self.name]
        is_held_up = any(span.start < now - PARTING_S / 2 and now < span.end for span in uploads)
        return is_held_up and RELAY in self.core.hangup.nodes

    def _arrived(self, ticket):
        work = self._work(ticket)
        assignment = next(one for one in reversed(self._on_their_way) if one.work == work)
        self._on_their_way.remove(assignment)
        assignment.dropped_at = math.inf
        return assignment

    def _work(self, ticket):
        return Work(*struct.unpack_from("<III", ticket), self.name)

    def _core_has(self, work):
        return any(task.row and self._work(task.ticket) == work for task in self.core.tasks.values())

    def _take(self, assignments, started):
        """Run those of a frame's tasks that the core has taken."""
        for assignment in assignments:
            work = assignment.work
            others = sum(other[:2] == work[:2] and other != work for other in self._held)
            assignment.second = others >= self.seen.workers[self.name].places(self.seen.jobs[work.job].spec)
            task = started.pop(0) if started and self._work(started[0].ticket) == work else None
            if task and not self.on_decline:
                self._held.add(work)
                self._start(task, assignment)
                continue
            assignment.dropped_at = self.clock.now
            if task:
                assignment.declined = True
                self.core.drop(task, Code.CANCELLED)
                self.core._controls.append(wire.ROW.pack(task.ticket, wire.RELEASED, wire.DECLINED))
                self.core._hurry(self.process.time())
                self.on_decline(work)

    def _start(self, task, assignment):
        work, offer = assignment.work, task.offer
        task.note, assignment.started = assignment, True
        deadline = self.end.written_at + (offer.start_ms + offer.remaining_ms) / 1000
        if offer.remaining_ms:
            self.seen.deadlines[work.job, work.origin].append(deadline)
        self.seen.offers[work.job, work.origin].add(values.decode(offer.input))
        self._run(task)

    def _run(self, task):
        self.core.wake(task)
        if len(task.note.rests) < self._retries:
            self.process.call_later(RETRY_S[0], self._ask_to_retry, task)
        else:
            spec = self.seen.jobs[task.note.work.job].spec
            self.process.call_later(self._duration_s(spec), self._finish, task)

    def _ask_to_retry(self, task):
        if not task.outcome:
            wait_s = self.random.uniform(*RETRY_S)
            task.note.rests.append((self.clock.now, self.clock.now + wait_s))
            self.core.rest(task, b"rate limited", self.process.time())
            self.process.call_later(wait_s, self._run, task)
            self._follow()

    def _duration_s(self, spec):
        random = self.random
        if self.world.workload.slow_minority:
            fast_s = 0, min(self.world.workload.fast_s, spec.deadline / 2)
            return random.uniform(*(SLOW_S if self.is_slow else fast_s))
        slow = random.random() < self._slowness
        return random.uniform(
            0, 1.5 * spec.deadline + min(spec.late_window, 0.5) if slow else spec.deadline / 2
        )

    def _result(self, work):
        """A handler that runs twice gives the same value."""
        if work not in self._answers:
            plan = self.seen.jobs[work.job]
            flaws = 1.0 if plan.spec.handler == self._broken_handler else self._flaws
            value_bytes, has_weights = self.world.workload.value_bytes, plan.spec.seats_per_worker > 1
            self._answers[work] = answer(plan.kind, self.random, flaws, value_bytes, has_weights)
        value, fault = self._answers[work]
        kinds = {"handler_error": wire.ERROR, "abstained": wire.ABSTAINED}
        return results.of_text(kinds[fault], value) if fault in kinds else results.of_value(value)

    def _finish(self, task):
        task.note.finished_at = self.clock.now
        self.core.finish(task, self._result(self._work(task.ticket)), self.process.time())
        self._follow()

    def _grab(self, tickets, now):
        for at in range(0, len(tickets), wire.TICKET_BYTES):
            ticket = tickets[at : at + wire.TICKET_BYTES]
            held = [task for task in self.core.tasks.values() if task.ticket[:8] == ticket[:8]]
            if held and all(task.ticket != ticket for task in held):
                task = Task(ticket, held[0].offer, now)
                kind, word, task.blob = self._result(self._work(ticket))
                task.row = results.pack_row(ticket, kind, word)
                self._extra.append(task)
                self._note_sent(task)

    def _tap_gateway(self, end, tap, data):
        for kind, count, payload in tap.feed(data):
            for n in range(count if kind == wire.TASKS else 0):
                job, origin, seat, _ = self._work(payload[n * wire.TICKET_BYTES :])
                self.note_issued(job, origin, seat, end.peer.process.machine.name)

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
            task.note.expired_at = self.clock.now
        if data := self.core.flush(self.process.time()):
            for task in self.core.first_sent:
                self._note_sent(task)
            if self.random.random() < self.world.resends:
                self.resend(2)
            extra = self._extra_frames(self.core._told & 0xFFFF)
            if extra and self.core._pacer:
                extra = self.core._pacer.take(extra, self.process.time(), False)
            self.end.write(data + extra)
            if self.end.sent_by > self.clock.now + UPLOAD_S:
                self.seen.uploads[self.name].append(Span(self.clock.now, self.end.sent_by))
        self._follow()

    def _extra_frames(self, done):
        tasks, self._extra = self._extra, []
        rows, blobs = [t.row for t in tasks if t.blob is None], [t for t in tasks if t.blob is not None]
        return (results.numbers_frames(rows, done) if rows else b"") + (
            results.values_frames(blobs, done) if blobs else b""
        )
