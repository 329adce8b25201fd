from random import Random

import numpy as np
import pytest
from msgspec.msgpack import encode

from tallyhouse.errors import Overloaded, ProtocolError, Unauthorized
from tallyhouse.gateway import connections, rebalancer
from tallyhouse.gateway.benching import REST_S, STRIKES
from tallyhouse.gateway.roster import ZONES
from tallyhouse.model.outcome import Code
from tallyhouse.values import BLOB, INT
from tallyhouse.wire import bitmaps
from tallyhouse.wire import worker as wire
from tallyhouse.wire.frames import HEADER, frame
from tallyhouse.wire.mesh import FillSeats, Sealed, Terms, Update, round_key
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


@pytest.mark.parametrize("at", [0, 4, 8, 12, 14, 21])
def test_a_changed_ticket_never_reaches_a_shard(at):
    bench = Bench()
    ticket = bytearray(bench.ask(1, 3)[1].ticket)
    ticket[at] ^= 1
    bench.receive(1, frame(wire.NUMBERS, pack_row(bytes(ticket), INT, NO_WORD)))
    bench.run(0.05)
    assert not bench.rows
    assert ticket[:12] + int(Code.NOT_OFFERED).to_bytes(4, "little") in bench.heard[1]


def test_a_worker_cannot_answer_for_another():
    bench = Bench()
    ticket = bench.ask(1, 3)[1].ticket
    bench.receive(2, frame(wire.NUMBERS, pack_row(ticket, INT, NO_WORD)))
    bench.run(0.05)
    assert not bench.rows


def test_a_made_up_identity_is_refused():
    bench = Bench(1, identity=bytes(24))
    assert isinstance(bench.workers[1].hangup, Unauthorized)
    assert not bench.live()


BAD_FRAMES = {
    "unknown type": lambda ticket: frame(99),
    "oversize": lambda ticket: HEADER.pack(1 << 30, wire.VALUES, 0),
    "part of a row": lambda ticket: frame(wire.NUMBERS, ticket),
    "a blob's row without it": lambda ticket: frame(wire.NUMBERS, pack_row(ticket, BLOB, NO_WORD)),
    "a number with a blob": lambda t: frame(wire.VALUES, encode([pack_row(t, INT, NO_WORD), [b"x"]])),
    "too few blobs": lambda ticket: frame(wire.VALUES, encode([pack_row(ticket, BLOB, NO_WORD), []])),
    "not msgpack": lambda ticket: frame(wire.VALUES, b"\xc1"),
    "a second hello": lambda ticket: frame(wire.HELLO, b"\x80"),
}


@pytest.mark.parametrize("name", BAD_FRAMES)
def test_a_bad_frame_harms_only_its_sender(name):
    bench = Bench()
    tasks = bench.ask(1, 3)
    bench.receive(1, BAD_FRAMES[name](tasks.pop(1).ticket))
    bench.finish(tasks, "text")
    assert sorted(slot for rows in bench.rows for slot in rows["connection"].tolist()) == [2, 3]
    bench.answer(1)
    assert (bench.dropped, [task.outcome for task in tasks.values()]) == ([1], [1, 1])
    assert isinstance(bench.workers[1].hangup, ProtocolError)


@pytest.mark.parametrize("seed", range(40))
def test_random_rows_with_good_tickets_harm_nobody_else(seed):
    bench, random = Bench(2), Random(seed)
    tasks = bench.ask(1, 2)
    rows = b"".join(pack_row(tasks[1].ticket, random.randrange(9), random.randbytes(8)) for _ in range(2))
    frames = [
        frame(wire.NUMBERS, rows),
        frame(wire.VALUES, encode([rows, [b"", b"\xc1"]])),
        frame(wire.DRAIN),
    ]
    bench.receive(1, b"".join(random.choices(frames, k=2)))
    bench.finish({2: tasks[2]}, "text")
    bench.answer(1)
    assert tasks[2].outcome == 1


def blame(bench, task, cause):
    sealed = Sealed(round_key(1, task.round))
    if cause == "no_answer":
        sealed.overdue = bitmaps.pack(1 << task.seat)
    else:
        bench.finish({1: task})
        bench.answer(Code.HANDLER_ERROR)
        sealed.failure = cause
    bench.update(sealed=[sealed])
    bench.run(0.05)


def test_a_worker_that_once_missed_a_deadline_is_benched_if_it_finishes_nothing():
    bench = Bench(2)
    blame(bench, bench.ask(1, 2)[1], "no_answer")
    assert [sorted(bench.ask(number, 2)) for number in range(2, 5)] == [[1, 2]] * 3
    bench.run(1.9)
    assert not bench.gateway.census(bench.now).benched, "the third of those still has time"
    bench.run(0.1)
    assert [sorted(bench.ask(number, 2)) for number in range(5, 7)] == [[2]] * 2
    assert_only_probed_until_it_answers(bench, "no_answer")


def test_a_worker_that_once_missed_a_deadline_is_not_benched_once_it_answers():
    bench = Bench(2)
    late = bench.ask(1, 2)[1]
    blame(bench, late, "no_answer")
    bench.ask(2, 2)
    bench.finish({1: late})
    bench.answer(2)
    assert [sorted(bench.ask(number, 2)) for number in range(3, 8)] == [[1, 2]] * 5
    assert not bench.gateway.census(bench.now).benched


@pytest.mark.parametrize("cause", ["no_answer", "handler_error"])
def test_a_worker_that_keeps_failing_is_benched_at_its_last_strike_and_no_sooner(cause):
    bench = Bench(2)
    for number in range(1, STRIKES + 1):
        assert not bench.gateway.census(bench.now).benched
        task = bench.ask(number, 2)[1]
        blame(bench, task, cause)
        if not task.row:
            bench.finish({1: task})
            bench.answer(Code.HANDLER_ERROR)
    assert_only_probed_until_it_answers(bench, cause)


def assert_only_probed_until_it_answers(bench, cause):
    bench.update(sealed=[Sealed(round_key(1, number)) for number in range(1, 10)])
    assert bench.gateway.census(bench.now).benched == [("w1", cause)]
    assert list(bench.ask(10, 2)) == [2]
    bench.update(sealed=[Sealed(round_key(1, 10))])
    bench.run(REST_S[0])
    probe = bench.ask(11, 2)[1]
    assert list(bench.ask(12, 2)) == [2]
    bench.finish({1: probe})
    bench.answer(11)
    assert (list(bench.ask(13, 2)), bench.gateway.census(bench.now).benched) == ([1, 2], [])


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


def sent_away(bench):
    """The first worker that a closing gateway drops, which is never heard of again."""
    bench.gateway.rebalancer.close_up("stopping", at_once=True)
    while not bench.dropped:
        bench.run(0.01)
    bench.gateway.rebalancer.close_up("", at_once=True)
    bench.frozen.add(bench.dropped[0])
    return bench.dropped[0]


@pytest.mark.parametrize("failover_s", [None, 0, 0.1])
def test_a_worker_that_is_sent_away_is_counted_and_owes_its_seat_while_it_may_be_reconnecting(failover_s):
    bench = Bench(1)
    bench.ask(1, 1)
    sent_away(bench)
    left_at = bench.now
    if failover_s is not None:
        bench.run(failover_s)
        bench.fail_over(1)
    bench.run(0.3)
    assert (bench.live(), bench.seats(1, "excused")) == (1, [0])
    bench.run(0.5)
    assert (bench.live(), bench.seats(1, "excused")) == (0, [0])
    bench.run(2.5)  # so a leader that comes at any time in the grace is told when it began
    bench.fail_over(1)
    bench.run(0.02)
    assert (bench.graces_began(1), bench.seats(1, "running")) == ([pytest.approx(left_at, abs=0.02)], [])


@pytest.mark.parametrize("frozen", [1, 2])
def test_a_frozen_worker_that_is_sent_away_is_not_counted_for_as_long_as_a_well_one(frozen):
    bench = Bench(2)
    bench.frozen.add(frozen)
    bench.run(0.6)
    bench.gateway.rebalancer.close_up("stopping", at_once=True)
    while len(bench.dropped) < 2:
        bench.run(0.01)
    bench.frozen.update(bench.dropped)
    bench.run(0.2)
    assert bench.live() == 1


def test_a_suspected_worker_that_is_sent_away_owes_nothing():
    bench = Bench(1)
    bench.ask(1, 1)
    bench.frozen.add(1)
    bench.run(1.2)
    sent_away(bench)
    bench.run(0.02)
    assert (bench.live(), bench.graces_began(1), bench.seats(1, "running")) == (0, [], [])


def test_a_seat_is_owed_by_a_moving_worker_when_its_other_worker_dies():
    bench = Bench(2)
    bench.ask(1, 1)
    bench.ask_again(1, 1)
    bench.frozen.add(2)
    bench.run(1.2)
    bench.gateway.connections.close(1)
    bench.frozen.add(1)
    bench.run(0.1)
    assert bench.seats(1, "absent") == [0]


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


def test_no_worker_is_moved_to_even_out_while_a_crowd_is_joining():
    bench = Bench(60)
    for moved in False, True:  # nobody joins after the first count
        bench.gateway.rebalancer.balance({"a": [600], "b": [0]})
        bench.run(1)
        assert any(core.hangup for core in bench.workers.values()) == moved


@pytest.mark.parametrize(("gateways", "moves"), [([60, 0], True), ([60, 55], False), ([60], False)])
def test_a_gateway_sends_its_excess_back_to_its_own_node(monkeypatch, gateways, moves):
    monkeypatch.setattr(rebalancer, "SIBLINGS_LEAST", 20)
    bench = Bench(60)
    for _ in range(2):
        bench.gateway.rebalancer.balance({"a": gateways, "b": [sum(gateways)]})
        bench.run(1)
    sent_to = {node for core in bench.workers.values() if core.hangup for node in core.hangup.nodes}
    assert sent_to == ({"a"} if moves else set())


def test_a_zone_with_no_workers_left_makes_room_for_a_new_one():
    bench = Bench(1, zone="kept")
    for number in range(2 * ZONES):
        bench.join(2, zone=f"zone-{number}")
        bench.run(0.05)
        assert bench.gateway.census(bench.now).zones == {"kept": (1, 0), f"zone-{number}": (1, 0)}
        bench.gateway.connections.close(2)


@pytest.mark.parametrize(
    ("counts", "slowness", "moves"),
    [
        ({"a": [60], "b": [60]}, {"a": 3.0}, True),
        ({"a": [60], "b": [180]}, {"a": 3.0}, False),
        ({"a": [60], "b": [20]}, {"b": 3.0}, False),
        ({"b": [60]}, {"a": 3.0}, True),  # too starved to be counted
    ],
)
def test_a_nodes_share_of_the_workers_follows_its_speed(counts, slowness, moves):
    bench = Bench(60)
    bench.gateway.rebalancer.slowness = slowness
    for _ in range(2):
        bench.gateway.rebalancer.balance(counts)
        bench.run(1)
    sent_to = {node for core in bench.workers.values() if core.hangup for node in core.hangup.nodes}
    assert sent_to == ({"b"} if moves else set())
