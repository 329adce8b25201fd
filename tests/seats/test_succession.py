"""A new leader goes on with the last one's waits, and ends none sooner than that one would have."""

import pytest

from tests.seats.bench import Bench, counts
from tests.seats.test_missing_workers import WHOLE, fleet, lose_its_node_with_the_leader, outcome
from tests.seats.test_patience import at_work


def assert_given_up_between(bench, earliest_s, latest_s):
    bench.run(earliest_s)
    assert bench.labels() == {"fresh": 2, "unknown": 1}
    bench.run(latest_s - earliest_s)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 2, "silent": 1}]


def go_unled(bench, seconds):
    bench.run(seconds, leaders=False)
    for node in bench.nodes.values():
        node.reports.clear()


@pytest.mark.parametrize(("patience", "elections"), [(3, 1), (8, 1), (8, 4)])
def test_elections_start_no_wait_again(patience, elections):
    bench, slow = at_work(patience=patience)
    slow.freeze()
    for _ in range(elections):
        bench.run(1.5)
        bench.elect()
    left_s = patience - 1.5 * elections
    assert_given_up_between(bench, left_s - 0.3, left_s + 0.25 * elections)


def test_a_seat_that_was_silent_is_not_unknown_again():
    bench = Bench(deadline=60, floor=0.1, attempts=1)
    dead, *_ = bench.hire("aab")
    bench.submit()
    bench.run(0.5)
    dead.freeze()
    bench.run(3.5)
    bench.elect()
    bench.run(0.1)
    assert bench.labels() == {"running": 2, "silent": 1}


def test_a_worker_that_hangs_up_during_the_election_gets_only_a_grace():
    bench, slow = at_work(patience=8)
    slow.hang_up()
    go_unled(bench, 0.05)
    bench.elect()
    assert_given_up_between(bench, 2.9, 3.3)


def test_the_time_without_a_leader_is_not_counted():
    bench, slow = at_work(patience=5)
    slow.freeze()
    bench.run(2)
    go_unled(bench, 1.2)
    bench.elect()
    bench.run(1)
    bench.elect()
    assert_given_up_between(bench, 1.7, 2.5)


@pytest.mark.parametrize("elections", [1, 2])
def test_a_wait_starts_again_if_no_gateway_has_recent_word_of_the_clock(elections):
    bench, slow = at_work(patience=5)
    slow.freeze()
    bench.run(3)
    go_unled(bench, 3.5)
    for _ in range(elections):
        bench.elect()
        bench.run(1 / elections)
    assert_given_up_between(bench, 3.9, 4.4)


@pytest.mark.parametrize(("paused_s", "left_s"), [(2, 6), (7, 3)])
def test_a_gateway_that_is_lost_with_the_leader_leaves_each_wait_at_least_a_grace(paused_s, left_s):
    bench, slow = at_work(patience=8)
    slow.freeze()
    bench.run(paused_s)
    next(node for node in bench.nodes.values() if node is not slow.node).kill()
    bench.elect()
    assert_given_up_between(bench, left_s - 0.3, left_s + 0.3)


@pytest.mark.parametrize("with_the_leader", [False, True])
def test_a_lost_gateways_worker_keeps_its_patience_through_a_later_election(with_the_leader):
    bench, slow = at_work(patience=8)
    slow.node.kill()
    if with_the_leader:
        bench.elect()
    bench.run(2)
    bench.elect()
    assert_given_up_between(bench, 5.9, 6.4)


@pytest.mark.parametrize("moves", [False, True])
def test_a_worker_that_no_leader_heard_come_back_has_the_whole_patience(moves):
    bench, slow = at_work(patience=5)
    slow.freeze()
    bench.run(4)
    slow.frozen = False
    if moves:
        slow.core.disconnect()
        slow.connect(next(name for name, node in bench.nodes.items() if node is not slow.node))
    go_unled(bench, 0.1)
    slow.freeze()
    go_unled(bench, 1.1)
    bench.elect()
    assert_given_up_between(bench, 4.9, 5.3)


def test_elections_do_not_put_off_the_offer_to_another_worker():
    bench, slow = at_work(patience=4, floor=1.0)
    bench.hire("b", work_s=0)
    slow.freeze()
    for _ in range(4):
        bench.run(1.2)
        bench.elect()
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3}]


def test_a_worker_that_had_just_joined_the_leaders_node_is_awaited_by_name():
    bench, first = fleet()
    first.hang_up()
    bench.run(3.5)
    [paused] = bench.hire("a", work_s=0)
    bench.run(0.4)
    paused.freeze()
    lose_its_node_with_the_leader(bench, paused)
    bench.submit()
    bench.run(5)
    assert bench.labels() == {"fresh": 2, "unknown": 1, "unoffered": 1}
    paused.frozen = False
    paused.connect("b")
    bench.run(1)
    assert outcome(bench) == [WHOLE]


@pytest.mark.parametrize(("unled_s", "label"), [(0.1, "silent"), (1, "unknown")])
def test_a_silent_seat_stays_so_during_a_takeover_unless_its_worker_had_time_to_return(unled_s, label):
    bench = Bench(deadline=60, floor=0.1, attempts=1)
    dead, *_ = bench.hire("abb")
    bench.submit()
    bench.run(0.5)
    dead.freeze()
    bench.run(3.5)
    go_unled(bench, unled_s)
    bench.nodes["a"].lag()
    bench.elect()
    bench.run(0.1)
    assert bench.labels() == {"running": 2, label: 1}


@pytest.mark.parametrize("fanout", [4, 100])
def test_elections_do_not_start_a_round_s_grace_again(fanout):
    bench = Bench(fanout=fanout, quorum=0.75, grace=3, deadline=60)
    bench.hire("a" * (fanout - 1), work_s=0), bench.hire("b")
    bench.submit()
    for _ in range(2):
        bench.run(1)
        bench.elect()
    bench.run(0.8)
    assert not bench.seals
    bench.run(0.3)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": fanout - 1, "running": 1}]
