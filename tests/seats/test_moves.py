"""Seats keep true labels while their workers move and the coordinator is in trouble."""

import pytest

from tallyhouse.wire.frames import frame
from tallyhouse.wire.worker import HELD, NUMBERS
from tallyhouse.worker.results import pack_row
from tests.gateway.bench import counted_by
from tests.seats.bench import FAIL, Bench, counts


def waiting_for_one(**spec):
    """Three seats, all needed. Two have answered, and the worker on gateway a is still at work."""
    bench = Bench(**spec)
    [slow] = bench.hire("a", zone="east")
    bench.hire("bc", work_s=0, zone="west")
    bench.submit()
    assert bench.labels() == {"fresh": 2, "running": 1}
    return bench, slow


def assert_it_counts_the_slow_worker(bench, slow):
    assert not bench.seals
    slow.answer()
    bench.run(0.2)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3}]


def test_a_frozen_worker_s_seat_is_silent_within_a_second_and_a_bit():
    bench, slow = waiting_for_one(patience=0.2)
    bench.witness("a")
    slow.freeze()
    bench.run(1.1)
    assert [(seal.status, counts(seal)) for seal in bench.seals] == [("complete", {"fresh": 2, "silent": 1})]


def test_a_closed_connection_is_unknown_until_its_worker_has_had_time_to_return():
    bench, slow = waiting_for_one()
    slow.hang_up()
    bench.run(2.95)
    assert bench.labels() == {"fresh": 2, "unknown": 1}
    bench.run(0.2)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 2, "silent": 1}]


@pytest.mark.parametrize("node", "ab")
def test_a_worker_that_connects_again_keeps_its_seat(node):
    bench, slow = waiting_for_one()
    slow.hang_up()
    bench.run(0.3)
    slow.connect(node)
    bench.run(2)
    assert bench.labels() == {"fresh": 2, "running": 1}
    assert_it_counts_the_slow_worker(bench, slow)


def come_back_without_the_task(bench, slow):
    slow.hang_up()
    slow.core.tasks.clear()
    slow.core.running = 0
    slow.connect("a")
    bench.run(1)


def test_a_task_that_its_worker_no_longer_has_is_not_owed_for_ever():
    bench, slow = waiting_for_one(deadline=30)
    bench.run(1)
    come_back_without_the_task(bench, slow)
    bench.run(2.1)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 2, "silent": 1}]


def test_a_task_that_was_sent_as_its_connection_broke_is_dealt_again():
    bench, slow = waiting_for_one()
    come_back_without_the_task(bench, slow)
    assert_it_counts_the_slow_worker(bench, slow)


@pytest.mark.parametrize("node", "ab")
def test_a_task_that_a_thawed_gateway_wrote_to_an_abandoned_connection_is_dealt_again(node):
    bench = Bench(deadline=30)
    [left], _ = bench.hire("a", work_s=0), bench.hire("bc", work_s=0)
    stalled, abandoned = bench.nodes["a"], left.connection
    stalled.freeze()
    bench.submit()
    bench.run(1.2)
    left.core.disconnect()
    left.node = None
    stalled.recover()
    bench.run(0.005)  # it reads the worker's last beats before it reads the end of its connection
    stalled.closed.append(abandoned)
    bench.run(0.2)
    left.connect(node)
    bench.run(4)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3}]


@pytest.mark.parametrize("failovers", [0, 1])
def test_a_scarce_worker_is_not_spent_on_a_seat_that_another_may_bring_back(failovers):
    bench = Bench(deadline=30)
    pair, _ = bench.hire("aa"), bench.hire("b", work_s=0)
    bench.nodes["a"].lag()
    bench.submit()
    bench.nodes["a"].kill()
    holder, spare = sorted(pair, key=lambda worker: worker.tasks[0].seat)
    spare.core.tasks.clear()  # its task was lost with the gateway
    spare.core.running = 0
    for _ in range(failovers):
        bench.elect()
    spare.connect("c")
    bench.run(0.5)
    holder.connect("b")
    bench.run(4)
    for worker in holder, spare:
        worker.answer()
        bench.run(0.2)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3}]


def test_a_seat_that_is_brought_to_a_gateway_before_its_first_session_is_owed():
    bench, slow = waiting_for_one()
    bench.nodes["a"].kill()
    bench.restart("a")
    slow.connect("a")
    bench.run(0.5, leaders=False)
    bench.run(3)
    assert bench.labels() == {"fresh": 2, "running": 1}
    assert_it_counts_the_slow_worker(bench, slow)


def test_a_half_open_connection_is_not_believed_before_the_new_gateway_has_reported():
    bench, slow = waiting_for_one()
    bench.nodes["b"].lag()
    slow.connect("b")
    bench.run(1.3)
    assert bench.labels() == {"fresh": 2, "unknown": 1}
    bench.nodes["b"].recover()
    bench.run(0.1)
    assert_it_counts_the_slow_worker(bench, slow)


@pytest.mark.parametrize("trouble", ["lag", "freeze"])
def test_a_lagging_gateway_s_seats_are_unknown_and_stay_in_the_base(trouble):
    bench, slow = waiting_for_one(deadline=3)
    getattr(bench.nodes["a"], trouble)()
    bench.run(1.3)
    assert bench.labels() == {"fresh": 2, "unknown": 1}
    bench.nodes["a"].recover()
    bench.run(0.5)
    assert bench.labels() == {"fresh": 2, "running": 1}
    assert_it_counts_the_slow_worker(bench, slow)


def test_a_worker_that_was_known_dead_stays_silent_while_another_gateway_lags():
    bench = Bench()
    [dead], _ = bench.hire("a"), bench.hire("bc")
    bench.submit()
    bench.run(0.3)
    dead.freeze()
    bench.run(3.1)
    bench.nodes["b"].lag()
    bench.run(0.5)
    assert bench.labels() == {"running": 1, "unknown": 1, "silent": 1}


@pytest.mark.parametrize(("deadline", "patience"), [(4, 0.2), (4, 1), (4.5, 2.5), (10, 3), (60, 3)])
@pytest.mark.parametrize("with_leader", [False, True])
def test_a_lost_gateway_s_workers_get_three_seconds(deadline, patience, with_leader):
    bench, _ = waiting_for_one(deadline=deadline, patience=patience)
    bench.nodes["a"].kill()
    if with_leader:
        bench.elect()
    bench.run(3 - 0.01)
    assert bench.labels() == {"fresh": 2, "unknown": 1}
    bench.run(0.15)
    [seal] = bench.seals
    assert counts(seal) == {"fresh": 2, "silent": 1}
    assert seal.zones == {"east": [0, 0, 1, 0, 0], "west": [2, 0, 0, 0, 0]}


def test_a_gateway_that_is_silent_with_its_whole_node_is_lost_sooner_than_one_that_is_silent_alone():
    took = {}
    for gone in True, False:
        bench, _ = waiting_for_one(patience=0.3)
        bench.nodes["a"].freeze(gone)
        bench.run(5.2)
        took[gone] = bench.seals[0].elapsed
    assert 3 < took[True] < 3.3 and 4.5 < took[False] < 4.8


@pytest.mark.parametrize("elections", [1, 2])
def test_after_most_nodes_restart_workers_get_three_seconds_from_when_they_can_be_heard(elections):
    bench, slow = waiting_for_one()
    for name in "ab":
        bench.nodes[name].kill()
    bench.run(1, leaders=False)
    for name in "ab":
        bench.restart(name)
    for _ in range(elections):
        bench.elect()
        bench.run(2.9 / elections)
    assert bench.labels() == {"fresh": 2, "unknown": 1}
    slow.connect("c")
    bench.run(1)
    assert_it_counts_the_slow_worker(bench, slow)


def test_a_node_that_restarted_is_no_outage_though_a_new_leader_hears_it_before_an_older_one():
    bench = Bench()
    bench.run(0.2, leaders=False)
    bench.nodes["a"].kill()
    bench.restart("a")
    bench.nodes["c"].lag()
    bench.elect()
    bench.run(0.1)
    bench.nodes["c"].recover()
    bench.run(0.2)
    assert not bench.shards[1].leader.sessions.outlook.outage


def test_only_the_deadline_cuts_a_grace_short_and_the_round_is_then_not_complete():
    bench, _ = waiting_for_one(deadline=2)
    for name in "ab":
        bench.nodes[name].kill()
    bench.run(2)
    assert [(seal.status, counts(seal)) for seal in bench.seals] == [("partial", {"fresh": 2, "unknown": 1})]


def test_a_leader_that_was_frozen_does_not_say_that_a_long_dead_worker_is_running():
    bench, slow = waiting_for_one(deadline=2)
    slow.freeze()
    for node in bench.nodes.values():
        node.lag()
    bench.run(3, leaders=False)
    bench.run(0.01)
    assert [(seal.status, counts(seal)) for seal in bench.seals] == [("partial", {"fresh": 2, "unknown": 1})]


def test_a_seat_that_would_wait_for_a_lost_gateway_s_workers_is_unknown_for_their_grace():
    bench = Bench(floor=0.3)
    [away], _ = bench.hire("a", work_s=0), bench.hire("bc", work_s=0)
    bench.nodes["a"].kill()
    bench.submit()
    assert bench.labels() == {"fresh": 2, "unknown": 1}
    away.connect("b")
    bench.run(0.2)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3}]


def test_one_seat_that_is_claimed_400_000_times_is_held_once():
    bench, slow = waiting_for_one()
    rows = frame(NUMBERS, pack_row(slow.tasks[0].ticket, HELD, (5000).to_bytes(8, "little")) * 4000)
    for _ in range(100):
        slow.send(rows)
        bench.run(0.005)
    [round_] = bench.nodes["a"].gateway.sessions[1].assignments._rounds.values()
    assert len(round_.holds.workers) == 1
    assert_it_counts_the_slow_worker(bench, slow)


@pytest.mark.parametrize("queue", ["reports", "updates"])
def test_a_session_that_misses_a_message_is_replaced_and_no_outcome_goes_to_the_wrong_result(queue):
    bench = Bench(fanout=1, floor=1.0)
    [worker] = bench.hire("a")
    bench.submit(2)
    node, (first, second) = bench.nodes["a"], worker.tasks
    node.lagging = queue == "reports"
    worker.answer(first)
    worker.send(worker.core.flush(bench.now))
    while not any(m.results if queue == "reports" else m.outcomes for _, m in getattr(node, queue)):
        bench.run(0.005)
    getattr(node, queue).clear()
    node.recover()
    worker.answer(second)
    bench.run(0.5)
    assert (first.outcome, second.outcome, len(bench.seals)) == (1, 2, 2)


def test_a_worker_that_its_gateway_sent_away_gets_the_whole_grace():
    bench, slow = waiting_for_one(deadline=20)
    bench.nodes["a"].gateway.connections.move(slow.connection, [], bench.now)
    bench.run(0.01)
    slow.hang_up()
    bench.run(2.95)
    assert bench.labels() == {"fresh": 2, "unknown": 1}
    bench.run(0.25)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 2, "silent": 1}]


def test_a_result_whose_gateway_was_lost_before_it_reported_keeps_its_zone():
    bench = Bench()
    [mover], _ = bench.hire("a", zone="east"), bench.hire("bc", work_s=0, zone="west")
    bench.nodes["a"].lag()
    bench.submit()
    bench.nodes["a"].kill()
    mover.answer()
    mover.connect("b")
    bench.run(0.1)
    assert [seal.zones for seal in bench.seals] == [{"east": [1, 0, 0, 0, 0], "west": [2, 0, 0, 0, 0]}]


@pytest.mark.parametrize("failovers", [0, 1])
def test_a_seat_that_was_tried_again_is_in_the_zone_of_the_worker_that_answered(failovers):
    bench = Bench(fanout=2, floor=1.0)
    [failing], [slow] = bench.hire("a", value=FAIL, zone="east"), bench.hire("b", zone="north")
    bench.submit()
    [second] = bench.hire("c", work_s=0, zone="west")
    failing.answer()
    bench.run(0.2)
    second.hang_up()
    bench.run(1)
    for _ in range(failovers):
        bench.elect()
    slow.answer()
    bench.run(0.2)
    assert [seal.zones for seal in bench.seals] == [{"north": [1, 0, 0, 0, 0], "west": [1, 0, 0, 0, 0]}]


def test_a_task_that_its_worker_drops_at_the_deadline_does_not_make_the_round_complete():
    bench, slow = waiting_for_one(late_window=0, deadline=2)
    bench.run(1.85)
    slow.core.expire(bench.now + 0.1)  # its clock is a little fast
    slow.core.wake_at = 0
    bench.run(0.3)
    assert [(seal.status, counts(seal)) for seal in bench.seals] == [("partial", {"fresh": 2, "running": 1})]


def test_a_seal_does_not_count_a_worker_twice_while_its_old_connection_is_half_open():
    bench = Bench(input=0, every=1, deadline=0.2, late="carry")
    [mover] = bench.hire("a", slots=1)
    bench.run(1.7)
    sealed = len(bench.seals)
    mover.connect("b")
    bench.run(0.5)
    assert [seal.waiting <= 1 for seal in bench.seals[sealed:]] == [True]


@pytest.mark.parametrize("failovers", [0, 1])
@pytest.mark.usefixtures("forgetful_workers")
def test_a_seat_that_was_handed_back_is_not_unoffered_when_its_gateway_is_lost(failovers):
    bench = Bench(fanout=2, floor=1.0)
    [mover] = bench.hire("a")
    bench.submit()
    bench.shards[1].leader._tending._returners.introduce = lambda *_: False  # as if it moved just too late
    mover.answer()
    bench.run(0.1)
    mover.hang_up()
    mover.connect("b")
    bench.run(0.1)
    mover.answer()
    bench.run(0.2)
    assert len(mover.tasks) == 2
    bench.nodes["b"].kill()
    for _ in range(failovers):
        bench.elect()
    bench.run(3.2)
    assert bench.labels() == {"fresh": 1, "silent": 1}


def test_a_short_freeze_of_the_other_nodes_does_not_use_up_the_grace_of_a_lost_one():
    bench, slow = waiting_for_one()
    bench.nodes["a"].kill()
    for name in "bc":
        bench.nodes[name].freeze()
    bench.run(0.6, leaders=False)
    for name in "bc":
        bench.nodes[name].recover()
    bench.run(2)
    slow.connect("b")
    bench.run(0.1)
    assert_it_counts_the_slow_worker(bench, slow)


def test_a_long_round_waits_out_a_short_pause_of_many_workers():
    bench = Bench(fanout=20, deadline=60)
    paused, _ = bench.hire("a" * 10), bench.hire("a" * 10, work_s=0)
    bench.submit()
    for worker in paused:
        worker.freeze()
    while "running" in bench.labels():
        bench.run(0.01)
    bench.run(0.3)
    assert bench.labels() == {"fresh": 10, "unknown": 10}
    for worker in paused:
        worker.frozen = False
        worker.answer()
    bench.run(0.2)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 20}]


def test_a_seat_waits_for_a_moving_worker_while_another_seat_is_in_a_grace():
    bench = Bench(deadline=30)
    bench.hire("bb", work_s=0)
    [mover] = bench.hire("a", slots=1)
    mover.core.return_to_relay(bench.now + 60)
    mover.core.wake_at = 0
    bench.run(0.05)
    bench.submit()
    bench.elect()  # which puts every seat in a grace, even the one that has had no worker
    bench.run(2)
    bench.nodes["c"].kill()  # which renews it
    bench.run(2.5)
    assert not bench.seals
    assert bench.labels() == {"fresh": 2, "unknown": 1}


def test_a_seat_waits_for_a_moving_worker_while_others_have_come_back_within_their_grace():
    bench = Bench(deadline=30)
    [back], _ = bench.hire("a"), bench.hire("b", work_s=0)
    [mover] = bench.hire("c", slots=1)
    mover.core.return_to_relay(bench.now + 60)
    mover.core.wake_at = 0
    bench.run(0.05)
    bench.submit()
    back.node.gateway.connections.move(back.connection, [], bench.now)
    bench.run(0.01)
    back.hang_up()
    back.connect("b")
    back.answer()
    bench.run(2.5)
    assert bench.labels() == {"fresh": 2, "unknown": 1}


@pytest.mark.parametrize(("is_sent_away", "away_s"), [(False, 0.35), (True, 2.5)])
def test_a_scarce_worker_is_not_spent_on_a_task_that_had_arrived_unacknowledged(is_sent_away, away_s):
    bench = Bench(fanout=2, deadline=30)
    [holder] = bench.hire("a")
    holder.freeze()
    bench.submit()
    assert holder.tasks
    if is_sent_away:
        bench.nodes["a"].gateway.connections.move(holder.connection, [], bench.now)
    holder.frozen = False
    holder.hang_up()
    bench.run(0.3)
    bench.hire("b", work_s=0)
    bench.run(away_s)
    holder.connect("c")
    holder.answer()
    bench.run(4)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 2}]


def test_a_new_leader_does_not_take_a_thawed_gateway_s_word_that_a_dead_worker_is_running():
    bench, slow = waiting_for_one(deadline=30)
    bench.nodes["a"].freeze()
    bench.run(0.3)
    slow.freeze()
    bench.run(2.2)
    bench.nodes["a"].recover()
    bench.elect()
    bench.run(0.15)
    assert bench.labels() == {"fresh": 2, "unknown": 1}


def test_a_worker_that_is_sent_away_is_in_a_census_taken_before_the_gateways_next_step():
    bench = Bench()
    [mover] = bench.hire("a")
    gateway = bench.nodes["a"].gateway
    gateway.connections.shut = "the node is stopping"
    gateway.connections.move(mover.connection, [], bench.now)
    assert (len(gateway.roster.hellos), counted_by(gateway, bench.now)) == (0, 1)
