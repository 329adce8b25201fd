"""A worker that runs natively while it is steady must act exactly as one that always runs the real core."""

import socket
import struct
from collections import Counter
from contextlib import closing, suppress
from random import Random

import numpy as np
import pytest

from tallyhouse import values
from tallyhouse.config.profile import Profile
from tallyhouse.drill import records, scenario, workload
from tallyhouse.drill.crew import Orders
from tallyhouse.drill.fleet import link, loop, site, worker
from tallyhouse.drill.plan import ENDINGS, Plan
from tallyhouse.model.outcome import Code
from tallyhouse.node.ports import free_block
from tallyhouse.wire import worker as wire
from tallyhouse.wire.frames import Splitter, frame
from tests.worker.scripted import outcomes, pack, rows_in, welcome

SCENARIO = """
duration_s = 60
[[workers]]
count = 2
slots = {slots}
work_ms = {{ median = 300, p99 = 1500 }}
error_rate = 0.003
resend_rate = 0.003
[[jobs]]
count = 1
fanout = 1
every_s = 2.0
deadline_s = 2.0
[[jobs]]
count = 1
fanout = 1
every_s = 2.0
deadline_s = 2.0
aggregate = "vote"
"""
TURN_S, TURNS = 0.004, 15_000
SPELL = {"at_s": 0, "fraction": 1, "for_s": 1}
SPELLS = (
    scenario.MuteHeartbeats(**SPELL),
    scenario.SlowWorkers(factor=3, **SPELL),
    scenario.PauseWorkers(**SPELL),
    scenario.PartitionWorkers(**SPELL),
    scenario.PartitionWorkers(pick="machine", **SPELL),
)


class Relay:
    """Gives one worker tasks and outcomes at random, with a little of everything that can go wrong."""

    def __init__(self, listener, plan, random):
        self._listener, self._plan, self._random = listener, plan, random
        self.line, self._origin, self._mute_until = None, 1, 0.0
        self._rate = random.choice([0.01, 0.02])

    def read(self):
        with suppress(BlockingIOError):
            line, _ = self._listener.accept()
            line.setblocking(False)
            self.line and self.line.close()
            self.line, self._splitter, self._unsent, self._unanswered = line, Splitter(1 << 20), None, []
        try:
            data = self.line.recv(1 << 13) if self.line else b""
        except OSError:
            return b""
        for kind, _, payload in self._splitter.feed(data):
            self._unsent = welcome() if kind == wire.HELLO else self._unsent
            self._unanswered += [origin for origin, _, _ in rows_in(kind, payload)]
        return data

    def write(self, now):
        if not self.line or self._unsent is None or now < self._mute_until:
            return
        random = self._random
        if random.random() < self._rate:
            self._unsent += outcomes(5, *self._unanswered) + self._tasks(random.choice([0, 1, 2, 8]))
            self._unanswered = []
        recent = max(1, self._origin - random.randrange(12))
        rare = {
            frame(wire.BEAT): 0.01,
            frame(wire.HURRY): 0.002,
            outcomes(Code.CANCELLED, recent): 0.003,
            outcomes(6, recent, seat=random.randrange(2)): 0.002,
            welcome(): 0.0002,
            frame(wire.TASKS, b"\xc1"): 0.00005,
        }
        self._unsent += b"".join(data for data, chance in rare.items() if random.random() < chance)
        size = random.randrange(30) if random.random() < 0.01 else len(self._unsent)
        with suppress(OSError):
            self._unsent = self._unsent[self.line.send(self._unsent[:size]) :]
            if random.random() < 0.0001:
                self.line.shutdown(socket.SHUT_RDWR)
        if random.random() < 0.00005:
            self._mute_until = now + 2

    def _tasks(self, count):
        random, tickets, offers = self._random, b"", []
        for _ in range(count):
            self._origin += random.random() > 0.005
            job = self._plan.jobs[random.random() < 0.005]
            input = workload.round_input(job.kind, job.number, self._origin + (random.random() < 0.005))
            times = random.randrange(50), 1200, 400, 32_000, 600
            tickets += struct.pack("<IIIHQ", 7, self._origin, 0, 1, 99)
            offers.append(
                wire.Offer(workload.job_name("t", job.number), "h", None, values.encode(input), *times)
            )
        return frame(wire.TASKS, tickets + pack(offers), count)


@pytest.fixture
def nowhere():
    with closing(free_block()) as block:
        yield block.address


def play(folder, monkeypatch, nowhere, seed, slots, real_one_in, on_native=None):
    """What the worker wrote and when, its record, and the turns in which it ran natively."""
    now, random, written, counts = 100.000001, Random(seed), [], Counter()
    for module in link, loop, site:
        monkeypatch.setattr(module, "monotonic", lambda: now)
    monkeypatch.setattr(worker, "REAL_ONE_IN", real_one_in)
    monkeypatch.chdir(folder)  # a socket's path must be short
    plan = Plan(scenario.parse(SCENARIO.format(slots=slots)), 2)
    profile = Profile(cluster="c", token="t", nodes={"a": nowhere})
    orders = Orders(
        scenario=plan.scenario,
        run="t",
        worker_profile=profile,
        client_profile="",
        relay=2,
        sockets="/proc/self/cwd",
    )
    home = site.Site(plan, orders, (seed,), worker.Worker.wake, worker.REACH)
    (folder / "0").unlink(missing_ok=True)
    with socket.create_server(orders.relay_of(0), family=socket.AF_UNIX) as listener, home.loop.epoll:
        listener.setblocking(False)
        monkeypatch.setattr(link, "Line", lambda *_: worker.Line(orders.relay_of(0), 0, 1))
        relay, one = Relay(listener, plan, Random(seed)), worker.Worker(home, 1, now)
        for turn in range(TURNS):
            if on_native and one._is_lent:
                return on_native(home, relay, one, now)
            now += 0.3 if random.random() < 0.0003 else TURN_S
            if random.random() < 0.0003:
                one.undergo(random.choice(SPELLS), now, now + 1)
            if turn == TURNS - 500:
                one.die(seed % len(ENDINGS), now)
            relay.write(now)
            home.loop.turn()
            counts["native"] += one._is_lent
            if data := relay.read():
                written.append((turn, data))
        one.stop_work(now)
        one.hang_up(now)
        relay.line.close()
    return written, np.frombuffer(home.tasks, records.TASK).tolist(), counts["native"]


@pytest.mark.parametrize("slots", [12, 1000])
@pytest.mark.parametrize("seed", range(6))
def test_the_bytes_their_times_and_the_record_are_the_same(tmp_path, monkeypatch, nowhere, seed, slots):
    real_writes, real_record, never = play(tmp_path, monkeypatch, nowhere, seed, slots, real_one_in=1)
    writes, record, native_turns = play(tmp_path, monkeypatch, nowhere, seed, slots, real_one_in=2)
    assert not never and native_turns > TURNS / 8 and len(record) > 50
    assert writes == real_writes
    np.testing.assert_equal(record, real_record)


def test_a_frame_is_dated_after_it_is_read(tmp_path, monkeypatch, nowhere):
    def stall_at_the_clock(home, relay, one, now):
        def clock():
            relay.line.send(frame(wire.HURRY))
            return now

        with relay.line, one.line.socket:
            relay.line.send(frame(wire.BEAT))
            home.loop.steady.read([(one.line.fd, 1)], clock)
            return one.line.read()

    assert play(tmp_path, monkeypatch, nowhere, 0, 12, 2, stall_at_the_clock) == frame(wire.HURRY)
