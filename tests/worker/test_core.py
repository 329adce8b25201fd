from collections import Counter
from itertools import pairwise
from random import Random

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tallyhouse import errors, limits, timers
from tallyhouse.model.outcome import Code
from tallyhouse.values import FLOAT, INT
from tallyhouse.wire import worker as wire
from tallyhouse.wire.frames import frame
from tallyhouse.worker import Outcome, results
from tallyhouse.worker.core import WorkerCore, is_plain_beat
from tallyhouse.worker.dialer import Dialer, Moved, NoWelcome
from tests.worker.scripted import frames, outcomes, pack, rows, tasks, welcome

ONE = results.of_value(1)
NODES = {"a": "h:100", "b": "h:200", "c": "h:300"}


def connected(slots=32):
    core = WorkerCore(wire.Hello(protocol=1, token="t", name="w", handlers=[], slots=slots), lambda _: None)
    core.connect(1)
    core.receive(welcome(), 0)
    assert core.wake_at == 0
    assert is_plain_beat(core.flush(0))
    return core


def reconnect(core, now):
    core.disconnect()
    ((_, _, hello),) = frames(core.connect(now + 1))
    core.receive(welcome(), now)
    return msgspec.msgpack.decode(hello, type=wire.Hello)


@pytest.mark.parametrize(
    ("offer", "finished", "sent"),
    [
        ({"hold_ms": 500}, 0.1, timers.BEAT_S),
        ({"hold_ms": 200}, 0.1, 0.2),
        ({"hold_ms": 50}, 0.1, 0.1),
        ({"lull_ms": 150}, 0.1, 0.1),
        ({"lull_ms": 50}, 0.1, timers.BEAT_S),
        ({"remaining_ms": 50}, 0.1, timers.BEAT_S),
    ],
)
def test_a_result_waits_only_while_it_cannot_matter(offer, finished, sent):
    core = connected()
    (task, _), _ = core.receive(tasks(1, 2, **offer), 0)
    core.finish(task, results.of_value(1.5), finished)
    assert core.wake_at == sent
    data = core.flush(sent)
    assert (rows(data), frames(data)[0][1], core.first_sent) == ([(1, FLOAT, 1.5)], 1, [task])


@pytest.mark.parametrize(("count", "slots", "drain"), [(1, 32, False), (4, 4, False), (2, 32, True)])
def test_an_idle_crowded_or_draining_worker_holds_nothing(count, slots, drain):
    core = connected(slots)
    started, _ = core.receive(tasks(*range(1, count + 1), hold_ms=1000), 0)
    if drain:
        core.drain(0)
        assert frames(core.flush(0))[0][0] == wire.DRAIN
    core.finish(started[0], ONE, 0.1)
    assert core.wake_at == 0.1


def test_a_hurry_sends_what_is_held_and_ends_the_lull_of_the_tasks_in_hand():
    core = connected()
    (held, running, _), _ = core.receive(tasks(1, 2, 3, lull_ms=10), 0)
    core.finish(held, ONE, 0.05)
    core.receive(frame(wire.HURRY), 0.06)
    assert core.wake_at == 0.06
    assert rows(core.flush(0.06)) == [(1, INT, 1)]
    (newer,), _ = core.receive(tasks(4, lull_ms=10), 0.07)
    core.finish(newer, ONE, 0.1)
    assert core.wake_at == 0.06 + timers.BEAT_S
    core.finish(running, ONE, 0.11)
    assert core.wake_at == 0.11


def test_a_new_connection_ends_the_lull_since_a_hurry_may_have_been_missed():
    core = connected()
    (task, _), _ = core.receive(tasks(1, 2, lull_ms=10), 0)
    reconnect(core, 0.1)
    core.flush(0.1)
    core.finish(task, ONE, 0.2)
    assert core.wake_at == 0.2


def test_a_busy_worker_holds_results_between_two_frames_of_tasks():
    core = connected()
    for task in core.receive(tasks(*range(1, 9), hold_ms=1000), 0)[0]:
        core.finish(task, ONE, 0.1)
    assert core.wake_at == timers.BEAT_S


def test_a_second_seat_is_released_and_the_same_seat_is_kept():
    core = connected()
    started, _ = core.receive(tasks(1) + tasks(1) + tasks(1, seat=5), 0)
    data = core.flush(0)
    assert (len(started), rows(data), frames(data)[0][1]) == (1, [(1, wire.RELEASED, wire.DECLINED)], 2)


def test_cancelling_stops_only_a_running_task():
    core = connected()
    (running, finished), _ = core.receive(tasks(1, 2), 0)
    core.finish(finished, ONE, 0)
    assert core.receive(outcomes(Code.CANCELLED, 1, 2), 0) == ([], [running])
    assert Outcome.of(running) == Outcome("job", 1, 0, "refused", None, "cancelled")
    core.finish(running, ONE, 0)
    assert rows(core.flush(0)) == [(2, INT, 1)]
    assert core.receive(outcomes(3, 2, 2), 0) == ([], [finished])
    assert Outcome.of(finished) == Outcome("job", 2, 0, "counted", 3)


def test_after_a_reconnect_the_inventory_goes_first_then_fresh_work_and_the_backlog_is_paced():
    core = connected(limits.SLOTS)
    old, _ = core.receive(tasks(*range(10, 5010)), 0)
    (fresh, _), _ = core.receive(tasks(1, 2), 9)
    for task in [*old, fresh]:
        core.finish(task, ONE, 9)
    hello = reconnect(core, 10)
    assert (hello.identity, hello.busy, hello.held) == (b"me", 1, 5002)
    loads = [rows(core.flush(core.wake_at)) for _ in range(5)]
    inventory, loads[0] = loads[0][:5002], loads[0][5002:]
    assert sorted(inventory) == [(n, wire.HELD, 1000 if n < 10 else 0) for n in (1, 2, *range(10, 5010))]
    assert loads[0][0] == (1, INT, 1)
    assert sum(map(len, loads)) == 5001
    assert max(map(len, loads)) < 1100


def test_frames_and_unanswered_results_stay_within_the_limits():
    core = connected(limits.SLOTS)
    started, _ = core.receive(tasks(*range(1, wire.UNANSWERED_ROWS + 2)), 0)
    assert len(started) == wire.UNANSWERED_ROWS
    big, text = results.of_value(bytes(limits.VALUE_BYTES - 5)), results.of_value("x")
    for at, task in enumerate(started):
        core.finish(task, big if at < 9 else text if at % 2 else ONE, 0)
    data = core.flush(0)
    assert len(rows(data)) == wire.UNANSWERED_ROWS + 1
    for kind, _, payload in frames(data):
        assert len(rows(frame(kind, payload))) <= wire.FRAME_ROWS


def test_results_that_cannot_be_sent_become_errors():
    kind, _, text = results.of_value(bytes(limits.VALUE_BYTES - 4))
    limit = b"the limit is 1,048,576 unless the cluster has a --store"
    assert (kind, text) == (wire.ERROR, b"TooLarge: the result is 1,048,577 bytes; " + limit)
    assert results.of_value(object())[2].startswith(b"TypeError: cannot encode")
    text = results.of_text(wire.ERROR, "\ud800" + "é" * 5000 + "end")[2]
    assert len(text) <= limits.ERROR_BYTES
    assert text.decode().endswith("éend")


def test_a_silent_gateway_is_left_but_not_for_the_workers_own_stall():
    core = connected()
    assert core.flush(10)
    core.receive(frame(wire.BEAT), 10)
    while not core.hangup:
        core.flush(now := core.wake_at)
    assert now == 10 + timers.GATEWAY_SILENT_S


def test_expiry_is_the_hosts_choice():
    core = connected()
    (kept, dropped), _ = core.receive(tasks(1, 2), 0)
    assert core.expire(31) == []
    core.finish(kept, ONE, 40)
    assert core.expire(40) == [dropped]
    assert sorted(rows(core.flush(40))) == [(1, INT, 1), (2, wire.RELEASED, 0)]


@settings(derandomize=True, max_examples=300)
@given(st.lists(st.tuples(st.integers(15, 21), st.integers(0, 2), st.binary(max_size=60))))
def test_garbage_only_ends_the_connection(garbage):
    core = connected()
    core.receive(b"".join(frame(kind, payload, count) for kind, count, payload in garbage), 0)
    assert isinstance(core.disconnect(), errors.TallyhouseError)


@pytest.mark.parametrize("seed", range(20))
def test_each_result_gets_one_outcome_whatever_is_lost(seed):
    random, core = Random(seed), connected()
    running, heard, reported, first_sent = [], [], Counter(), Counter()
    for step in range(1, 400):
        now = step / 50
        if step < 300:
            running += core.receive(tasks(step, hold_ms=random.randrange(400), remaining_ms=300), now)[0]
            if random.random() < 0.05:
                reconnect(core, now)
                heard = []
        for task in [task for task in running if random.random() < 0.2 or step > 350]:
            running.remove(task)
            core.finish(task, ONE, now)
        reported.update(task.round for task in core.receive(outcomes(1, *heard), now)[1])
        if now >= core.wake_at:
            heard = heard[-3:] + [origin for origin, kind, _ in rows(core.flush(now)) if kind == INT]
            first_sent.update(task.round for task in core.first_sent)
    assert reported == first_sent == Counter(range(1, 300))
    assert (core.tasks, core.running) == ({}, 0)


def test_a_fleet_spreads_evenly_and_tries_every_other_node_first():
    random = Random(1)
    dialers = [Dialer(NODES, random, 0) for _ in range(3000)]
    assert min(Counter(dialer.dial.node for dialer in dialers).values()) > 900
    for dialer in dialers[:50]:
        dials = [dialer.dial, *(dialer.failed(NoWelcome(), 0) for _ in range(20))]
        assert {dial.node for dial in dials[:3]} == set(NODES)
        assert dials[1].at <= 0.3
        assert all(after.at - before.at <= 0.6 for before, after in pairwise(dials))
        assert [dial.patience_s for dial in dials[:5]] == [0.9, 0.9, 0.9, 1.8, 1.8]


def test_the_profile_wins_over_the_welcome_and_new_nodes_are_learned():
    dialer = Dialer({"a": "proxy:100"}, Random(1), 0)
    core = WorkerCore(wire.Hello(protocol=1, token="t", name="w", handlers=[]), dialer.welcomed)
    core.connect(1)
    core.receive(welcome(NODES) + frame(wire.MOVE, pack(["c"])), 0)
    assert dialer.failed(core.disconnect(), 0).port == 302
    assert dialer.failed(Moved(["a"]), 0).host == "proxy"


def test_a_refusal_is_fatal_only_from_most_nodes():
    dialer = Dialer(NODES, Random(1), 0)
    for _ in range(50):
        dialer.failed(errors.Unauthorized() if dialer.dial.node == "a" else errors.Overloaded(), 0)
    with pytest.raises(errors.Unauthorized):
        for _ in range(3):
            dialer.failed(errors.Unauthorized(), 0)
