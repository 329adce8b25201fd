"""The fleet tells a core of finished tasks only when it must. The core has to act as if told at once."""

import heapq
from random import Random

import numpy as np
import pytest

from tallyhouse import values
from tallyhouse.drill import records, workload
from tallyhouse.drill._desk import Desk
from tallyhouse.drill.fleet.answers import Question, fail
from tallyhouse.model.outcome import Code
from tallyhouse.wire import worker as wire
from tallyhouse.wire.frames import frame
from tallyhouse.worker import results
from tallyhouse.worker.core import WorkerCore
from tests.worker.scripted import outcomes, tasks, welcome


def question(name, key):
    return Question(3, values.encode(None), results.of_value)


def connected(slots):
    core = WorkerCore(wire.Hello(protocol=1, token="t", name="w", handlers=[], slots=slots), lambda _: None)
    core.connect(1)
    core.receive(welcome(), 0)
    return core


def script(random):
    now, origin = 0.0, 1
    for _ in range(300):
        now, count = now + random.uniform(0.01, 0.6), random.choice([0, 1, 2, 8])
        times = {"start_ms": random.randrange(50), "hold_ms": 400, "lull_ms": 600, "remaining_ms": 1200}
        data = tasks(*range(origin, origin := origin + count), **times) + outcomes(1, *range(origin)[-60:])
        data += outcomes(Code.CANCELLED, *range(origin)[-random.randrange(1, 20) :][:1])
        yield now, data + frame(wire.HURRY if random.random() < 0.1 else wire.BEAT)


def told_at_once(core, arrivals, fates):
    running = []
    for arrival, data in arrivals:
        while (now := min(core.wake_at, running[0][0] if running else arrival)) < arrival:
            if running and running[0][0] == now:
                task = heapq.heappop(running)[1]
                core.finish(task, results.of_value(task.seat), now)
            else:
                yield now, core.flush(now)
        for task in core.receive(data, arrival)[0]:
            heapq.heappush(running, (task.starts + next(fates), task))


def told_late(core, arrivals, fates):
    desk = Desk(0, bytearray(), 0.0, {}, question, fates, fail)
    for arrival, data in arrivals:
        while (now := desk.next_due(float(core.wake_at), core.eager)) < arrival:
            desk.catch_up(now, core.finish)
            if core.wake_at <= now:
                yield now, core.flush(now)
        desk.catch_up(arrival, core.finish)
        desk.start(core.receive(data, arrival)[0], 1.0, core.held_until)
        if core.hurried == arrival:
            desk.put_off(0, core.held_until)


@pytest.mark.parametrize("slots", [12, 1000])
@pytest.mark.parametrize("seed", range(5))
def test_the_same_frames_go_at_the_same_times(seed, slots):
    arrivals = list(script(Random(seed)))
    fates = (0.3 * np.random.default_rng(seed).lognormal(0, 0.8, 3000)).tolist()
    expected = list(told_at_once(connected(slots), arrivals, iter(fates)))
    assert len(expected) > 300
    assert list(told_late(connected(slots), arrivals, iter(fates))) == expected


def test_the_record_has_a_row_for_each_task():
    core, rows = connected(32), bytearray()
    desk = Desk(9, rows, -1.0, {}, question, iter([0.25, -0.5, 0.25]), fail)
    data = tasks(1, 2, seat=4) + tasks(3, input="wrong") + outcomes(Code.CANCELLED, 3)
    started, ended = core.receive(data, 0.0)
    desk.start(started, 2.0, core.held_until)
    desk.answered(ended, 0.0)
    desk.catch_up(1.0, core.finish)
    core.flush(1.0)
    desk.sent(core.first_sent, 1.0)
    desk.answered(core.receive(outcomes(5, 1, seat=4), 1.25)[1], 1.25)
    assert started[1].blob == fail(0)[2]
    expected = [
        (3, 1, 4, 9, 1, 1.5, 2, 2.25, 5, 0),
        (3, 2, 4, 9, 1, 2, 2, np.nan, 0, records.FAILED),
        (3, 3, 0, 9, 1, np.nan, np.nan, 1, Code.CANCELLED, records.WRONG_INPUT),
    ]
    np.testing.assert_equal(np.frombuffer(rows, records.TASK).tolist(), expected)


def test_a_plain_number_is_the_one_that_the_audit_expects():
    core, salt = connected(32), workload.salt(499, 1)
    desk = Desk(9, bytearray(), 0.0, {}, lambda *_: Question(3, b"", salt), iter([0.25]), fail)
    (task,), _ = core.receive(tasks(1, seat=1999), 0.0)
    desk.start([task], 1.0, core.held_until)
    desk.catch_up(1.0, core.finish)
    expected = results.of_value(workload.number(workload.draw(salt, 1999)))
    assert task.row == results.pack_row(task.ticket, *expected[:2])
