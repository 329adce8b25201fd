"""A gateway gives out seats, and carries their results and news to the shard."""

import numpy as np
import pytest
from msgspec.msgpack import encode

from tallyhouse.errors import Overloaded
from tallyhouse.gateway.presence import connections
from tallyhouse.gateway.presence.roster import ZONES
from tallyhouse.model.outcome import Code
from tallyhouse.values import BLOB, INT
from tallyhouse.wire import bitmaps
from tallyhouse.wire import worker as wire
from tallyhouse.wire.frames import HEADER, frame
from tallyhouse.wire.mesh import FillSeats, Terms, Update, round_key
from tallyhouse.worker.results import NO_WORD, of_value, pack_row
from tests.gateway.bench import NEED, SHARD, Bench


def test_a_result_gets_its_receipt_only_from_the_shard():
    bench = Bench()
    tasks = bench.ask(1, 3)
    bench.finish(tasks)
    assert [task.outcome for task in tasks.values()] == [0, 0, 0]
    bench.answer(1)
    assert [task.outcome for task in tasks.values()] == [1, 1, 1]


def test_workers_take_turns_and_none_gets_two_seats_of_a_round():
    bench = Bench(4)
    assert {*bench.ask(1, 2), *bench.ask(2, 2)} == {1, 2, 3, 4}
    assert len(bench.ask(3, 6)) == 4
    assert bench.seats(3, "waiting") == [4, 5]


def test_a_worker_gets_no_more_tasks_than_it_has_slots():
    bench = Bench(1, slots=1)
    tasks = bench.ask(1, 1)
    assert not bench.ask(2, 1)
    bench.finish(tasks)
    assert [task.round for task in bench.workers[1].tasks.values()] == [1, 2]


def test_a_new_leader_is_sent_results_and_seats_again_and_the_old_one_is_ignored():
    bench = Bench()
    tasks = bench.ask(1, 3)
    bench.finish({1: tasks[1]})
    [sent], old = bench.rows, bench.session
    bench.rows = []
    bench.fail_over(1)
    bench.gateway.update(SHARD, Update(old, start=[], outcomes=[np.ones(1, "<u4").tobytes()]), bench.now)
    bench.run(0.05)
    assert [rows.tolist() for rows in bench.rows] == [sent.tolist()]
    assert (bench.seats(1, "running"), tasks[1].outcome) == ([0, 1, 2], 0)


def test_a_waiting_result_is_sent_again_when_its_job_opens_a_round():
    bench = Bench(1)
    tasks = bench.ask(1, 1)
    bench.finish(tasks)
    bench.answer(Code.WAIT)
    assert not bench.rows
    bench.ask(2, 1)
    bench.answer(2)
    assert tasks[1].outcome == 2


def test_no_result_reaches_a_shard_without_its_workers_name():
    bench = Bench(1)
    tasks = bench.ask(1, 1)
    bench.finish(tasks)
    bench.answer(Code.WAIT)
    bench.gateway.connections.close(1)
    bench.frozen.add(1)
    bench.ask(2, 1)
    assert not bench.rows


def test_a_silent_worker_is_reported_and_loses_nothing_when_it_returns():
    bench = Bench()
    tasks = bench.ask(1, 3)
    bench.frozen.add(2)
    bench.run(1.2)
    assert (bench.live(), tasks[2].seat in bench.seats(1, "running")) == (2, False)
    bench.frozen.clear()
    bench.finish({2: tasks[2]})
    bench.answer(1)
    assert (bench.live(), bench.seats(1, "running"), tasks[2].outcome) == (3, [0, 1, 2], 1)


def test_a_worker_that_connects_again_is_counted_once_and_keeps_its_seat():
    bench = Bench(1)
    tasks = bench.ask(1, 1)
    core = bench.workers[1]
    bench.join(2, core)
    bench.workers[1] = type(core)(core.hello, lambda welcome: None)  # takes what the old connection is told
    bench.run(0.1)
    assert (bench.live(), bench.dropped, bench.seats(1, "running")) == (1, [1], [tasks[1].seat])


def test_a_hurry_reaches_only_the_workers_in_its_seats():
    bench = Bench()
    tasks = bench.ask(1, 3, lull_s=0.5)
    assert all(450 < task.offer.lull_ms <= 500 for task in tasks.values())
    bench.update(hurry=[(round_key(1, 1), bitmaps.pack(1 << tasks[2].seat), tasks[2].starts)])
    bench.run(0.01)
    assert [slot for slot, core in bench.workers.items() if core.hurried == bench.now] == [2]


def test_a_worker_is_hurried_once_for_all_the_tasks_that_it_has_started():
    bench, starts = Bench(1), {}

    def hurry(number):
        bench.update(hurry=[(round_key(1, number), b"\x01", starts[number])])
        bench.run(0.01)
        return bench.workers[1].hurried == bench.now

    for number in 1, 2:
        starts[number] = bench.ask(number, 1)[1].starts
    bench.run(0.5)
    assert hurry(1)
    starts[3] = bench.ask(3, 1)[1].starts
    assert not hurry(2)
    assert hurry(3)


def test_a_task_that_may_have_missed_its_hurry_gets_no_lull():
    offer = Bench().ask(1, 3, lull_s=0.02)[1].offer
    assert offer.lull_ms == offer.remaining_ms


def test_frames_cut_at_any_byte_give_the_same_rows():
    def rows_after(cut):
        bench = Bench(1)
        first, second = bench.ask(1, 1)[1].ticket, bench.ask(2, 1)[1].ticket
        bench.frozen.add(1)
        data = frame(wire.NUMBERS, pack_row(first, INT, NO_WORD)) + frame(wire.BEAT)
        data += frame(wire.VALUES, encode([pack_row(second, BLOB, NO_WORD), [b"\xa1x"]]))
        for piece in data[:cut], data[cut:]:
            bench.receive(1, piece)
        bench.run(0.05)
        return np.concatenate(bench.rows)[["key", "kind"]].tolist()

    whole = [(round_key(1, 1), INT), (round_key(1, 2), BLOB)]
    assert [cut for cut in range(96) if rows_after(cut) != whole] == []


def test_the_oldest_unfinished_frame_goes_when_too_much_is_held(monkeypatch):
    monkeypatch.setattr(connections, "PARTIAL_BYTES", 25_000)
    bench = Bench(4)
    bench.frozen.update((1, 2, 3))
    for slot in 2, 1, 3:
        bench.receive(slot, HEADER.pack(20_000, wire.VALUES, 0) + bytes(10_000))
    bench.run(0.05)
    assert bench.dropped == [2]
    assert isinstance(bench.workers[2].hangup, Overloaded)


def test_a_worker_with_hundreds_of_results_gets_every_outcome():
    bench = Bench(1, slots=300)
    tasks = [bench.ask(number, 1)[1] for number in range(1, 201)]
    for task in tasks:
        bench.workers[1].finish(task, of_value(1), bench.now)
    bench.run(0.3)
    bench.answer(200)
    assert {task.outcome for task in tasks} == {200}
    assert not bench.gateway.roster.unanswered.any()


def test_results_wait_for_the_shard_s_tick_but_no_longer_than_a_beat():
    bench = Bench(2)
    for (slot, task), wait_s in zip(bench.ask(1, 2).items(), (0.03, 60), strict=True):
        bench.rows = []
        bench.update(tick=bench.now + wait_s)
        bench.workers[slot].finish(task, of_value(1), bench.now)
        bench.run(0.02)
        assert not bench.rows
        bench.run(0.02)
        assert bench.rows


def test_a_gateway_that_always_finds_the_next_tick_ahead_still_reports():
    bench = Bench()
    for _ in range(5):
        bench.now += 0.1
        bench.update(tick=bench.now + 0.02)
        assert bench.gateway.step(bench.now)


def test_a_new_leader_is_told_of_every_seat_that_had_a_worker_here_and_of_no_other():
    bench = Bench(3)
    tasks, closed_at = bench.ask(1, 4), bench.now
    bench.gateway.connections.close(1)
    bench.frozen.update((1, 2))
    bench.run(1.2)
    for _ in range(2):
        bench.fail_over(1)
        bench.run(0.01)
        told = [bench.seats(1, state) for state in ("sent", "running", "absent", "excused", "waiting")]
        assert told == [[0, 1, 2], [tasks[3].seat], [tasks[1].seat], [], [3]]
        assert bench.graces_began(1) == [pytest.approx(closed_at, abs=0.02)]


def test_a_worker_that_keeps_connecting_again_has_one_hold():
    bench = Bench(1)
    bench.ask(1, 1)
    for _ in range(20):
        bench.gateway.connections.close(1)
        bench.run(0.02)
        bench.join(1, bench.workers[1])
        bench.run(0.05)
        assert bench.seats(1, "running") == [0]
    assert len(bench.gateway.sessions[SHARD].assignments.get(round_key(1, 1)).holds.workers) == 1


@pytest.mark.parametrize(("open_s", "reached", "dropped"), [(0, [], [0]), (0.3, [0], [])])
def test_a_task_is_dropped_if_its_connection_closes_before_it_is_acknowledged(open_s, reached, dropped):
    bench = Bench(1)
    terms = Terms(NEED, "job", None, b"\x01", *[bench.now + later for later in (0, 2, 0, 30)])
    bench.update(opened=[round_key(1, 1)], fills=[FillSeats(round_key(1, 1), b"\x01", terms)])
    bench.gateway.send(bench.now + 0.001)
    bench.run(open_s)
    bench.gateway.connections.close(1)
    bench.frozen.add(1)
    bench.run(0.05)
    assert [bench.seats(1, state) for state in ("sent", "reached", "dropped")] == [[0], reached, dropped]


def test_a_crowd_that_pauses_briefly_stays_in_the_live_count():
    bench = Bench(40)
    bench.run(10)  # in which the gateway learns how prompt beats are
    bench.frozen.update(range(1, 21))
    bench.run(0.3)
    assert not bench.gateway.roster.live[1:21].any()
    assert bench.live() == 40
    bench.run(0.25)
    assert bench.live() == 20


def test_a_seat_with_two_workers_is_owed_while_either_lives():
    bench = Bench(2)
    [first] = bench.ask(1, 1)
    bench.ask_again(1, 1)
    for slot, running in (first, [0]), (3 - first, []):
        bench.frozen.add(slot)
        bench.run(1.2)
        assert bench.seats(1, "running") == running


def test_a_seat_that_was_refused_as_a_second_is_not_held_and_not_given_to_the_same_worker():
    bench = Bench(1)
    bench.finish(bench.ask(1, 1))
    bench.answer(Code.SECOND_SEAT)
    bench.ask_again(1, 1)
    told = [bench.seats(1, state) for state in ("running", "waiting")]
    assert told == [[], [0]] and not bench.workers[1].tasks


def test_a_new_leader_is_told_of_seats_whose_tasks_have_yet_to_go_out():
    bench, key = Bench(), round_key(1, 1)
    terms = Terms(NEED, "job", None, b"", *[bench.now + later for later in (0.15, 2, 0, 30)])
    bench.update(opened=[key], fills=[FillSeats(key, b"\x03", terms)])
    bench.fail_over(1)
    bench.run(0.01)
    assert bench.seats(1, "waiting") == [0, 1]


def test_a_zone_with_no_workers_left_makes_room_for_a_new_one():
    bench = Bench(1, zone="kept")
    for number in range(2 * ZONES):
        bench.join(2, zone=f"zone-{number}")
        bench.run(0.05)
        assert bench.gateway.census(bench.now).teams[""].zones == {"kept": (1, 0), f"zone-{number}": (1, 0)}
        bench.gateway.connections.close(2)
