"""A gateway's core with real worker cores on one side, and a scripted shard on the other."""

from itertools import chain, count
from random import Random

import numpy as np

from tallyhouse.gateway.core import Gateway
from tallyhouse.liveness.count import SETTLE_S, LiveCount
from tallyhouse.model.job import Need
from tallyhouse.wire import bitmaps
from tallyhouse.wire.api import CountLive
from tallyhouse.wire.frames import PROTOCOL
from tallyhouse.wire.mesh import RESULT, FillSeats, Terms, Update, round_key
from tallyhouse.wire.seat_times import DATED
from tallyhouse.wire.spans import Spans
from tallyhouse.wire.worker import Hello
from tallyhouse.worker import results
from tallyhouse.worker.core import WorkerCore

NEED = Need("h", None, ())
SHARD = 1
TICK_S = 0.01


def counted_by(gateway, now):
    """The live count of a replica that has just linked to this gateway, and hears no other."""
    count, census = LiveCount(now - SETTLE_S - 0.1), gateway.census_taker.for_new_link(gateway.census(now))
    census.unjudged = b""  # those that it vouches for, even when the count would be unknown
    count.hear("link", ("a", 0), census, now)
    return count.read(CountLive(), {"a"}, {"a"}, now).live.count


class Bench:
    """Connections are numbered from 1. `rows` has the results, and `rounds` each round's last report."""

    def __init__(self, workers=3, **hello):
        self.now, self.session = 100.0, (1, 1)
        self.gateway = Gateway("a", b"secret", lambda token: None, Random(0), size=64)
        self.workers, self.frozen, self.dropped = {}, set(), []
        self.rows, self.rounds, self.heard = [], {}, {}
        self.update(start=[], needs=[NEED])
        for slot in range(1, workers + 1):
            self.join(slot, **hello)
        self.run(0.1)

    def join(self, slot, core=None, **fields):
        hello = Hello(protocol=PROTOCOL, token="", name=f"w{slot}", handlers=[("h", None)], **fields)
        core = self.workers[slot] = core or WorkerCore(hello, lambda welcome: None)
        self.heard[slot] = b""
        self.gateway.connections.connect(slot, self.now)
        self.receive(slot, core.connect(self.now + 1))

    def receive(self, slot, data):
        self.gateway.receive(Spans.of([(slot, data)]), self.now)

    def update(self, **fields):
        if "start" in fields:
            self._serials = count(1)
        self.gateway.update(
            SHARD, Update(self.session, next(self._serials), clock=self.now, **fields), self.now
        )

    def ask(self, number, seats, lull_s=2):
        """Open a round. Returns the task of each worker that was given one, by slot."""
        key, times = round_key(1, number), [self.now + later for later in (0, 2, 0, 30, lull_s)]
        terms = Terms(NEED, "job", None, b"\x01", *times)
        self.update(opened=[key], fills=[FillSeats(key, bitmaps.pack(bitmaps.every(seats)), terms)])
        self.run(0.05)
        held = ((slot, task) for slot, core in self.workers.items() for task in core.tasks.values())
        return {slot: task for slot, task in held if task.round == number}

    def ask_again(self, number, seats):
        self.update(fills=[FillSeats(round_key(1, number), bitmaps.pack(bitmaps.every(seats)))])
        self.run(0.05)

    def seats(self, number, state):
        """`state` is a field of the report or of its attempts, or else "excused" or "absent"."""
        report = self.rounds[number]
        if state in ("excused", "absent"):
            parts = [each.seats for each in report.absences if each.is_excused == (state == "excused")]
        else:
            parts = [
                getattr(each, state) for each in ([report] if hasattr(report, state) else report.progress)
            ]
        return bitmaps.numbers(bitmaps.union(map(bitmaps.unpack, parts))).tolist()

    def graces_began(self, number):
        dates = [each.since for each in self.rounds[number].absences]
        return sorted(
            {time + each.offset for each in dates for time in np.frombuffer(each.rows, DATED)["time"]}
        )

    def fail_over(self, *numbers):
        """A new leader, with these rounds open."""
        self.rounds, self.session = {}, (self.session[0] + 1, 1)
        self.update(start=[round_key(1, number) for number in numbers], needs=[NEED])

    def finish(self, tasks, value=1):
        for slot, task in tasks.items():
            self.workers[slot].finish(task, results.of_value(value), self.now)
        self.run(0.05)

    def answer(self, outcome):
        """Give every result so far the same outcome."""
        self.update(outcomes=[np.full(len(rows), outcome, "<u4").tobytes() for rows in self.rows])
        self.rows = []
        self.run(0.05)

    def live(self):
        return counted_by(self.gateway, self.now)

    def run(self, seconds):
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            awake = {slot: core for slot, core in self.workers.items() if slot not in self.frozen}
            due = [(slot, core.flush(self.now)) for slot, core in awake.items() if core.wake_at <= self.now]
            self.gateway.receive(Spans.of([(slot, data) for slot, data in due if data]), self.now)
            for _, report in self.gateway.step(self.now):
                self.rows += [np.frombuffer(report.results, RESULT)] if report.results else []
                self.rounds |= {
                    key & 0xFFFF: each for each in report.rounds for key in (each.key, *each.alike)
                }
            self._deliver()

    def _deliver(self):
        self.gateway.send(self.now)
        mail, door = self.gateway.outbox, self.gateway.connections
        for slot, data in chain(*mail.writes):
            self.heard[slot] += data
            self.workers[slot].receive(data, self.now)
        self.dropped += door.drops
        mail.writes, door.drops = [], []
