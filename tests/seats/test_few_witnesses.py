"""A live worker keeps its seat when few others can vouch for the network, or its way back is long."""

import pytest

from tests.seats.bench import FAIL, Bench
from tests.seats.test_hearing import hold_frames
from tests.seats.test_roll_call import outcome


def test_a_node_that_cannot_hear_its_only_worker_does_not_call_it_silent():
    bench = Bench(fanout=3, deadline=20, floor=0.1)
    cut_off, *_ = bench.hire("abc", work_s=0.8)
    bench.submit()
    bench.run(0.3)
    release = hold_frames(cut_off)
    bench.run(1.6)
    release()
    bench.run(0.5)
    assert outcome(bench) == [("complete", {"fresh": 3})]


def test_a_worker_keeps_its_seat_while_each_gateway_that_it_dials_is_lost():
    bench = Bench(fanout=3, deadline=30, floor=0.1)
    unlucky, *_ = bench.hire("abb", work_s=1)
    bench.submit()
    bench.run(0.4)
    bench.nodes["a"].kill()
    bench.restart("a")
    for node in "caca":
        bench.run(2)
        unlucky.connect(node)
        bench.nodes[node].kill()  # before it has read the hello
        bench.restart(node)
    bench.run(1)
    unlucky.connect("b")
    bench.run(0.5)
    assert outcome(bench) == [("complete", {"fresh": 3})]


def lose_gateways(bench, nodes):
    for node in nodes:
        bench.run(2)
        bench.nodes[node].kill()
        bench.restart(node)


def test_a_worker_with_no_seat_yet_is_awaited_while_each_gateway_that_it_dials_is_lost():
    bench = Bench(fanout=3, deadline=30, floor=0.1)
    unlucky, *_ = bench.hire("abb", work_s=0)
    bench.run(0.4)
    bench.nodes["a"].kill()
    bench.restart("a")
    bench.submit()
    lose_gateways(bench, "caca")
    bench.run(1)
    unlucky.connect("b")
    bench.run(0.5)
    assert outcome(bench) == [("complete", {"fresh": 3})]


def test_a_seat_goes_to_a_spare_worker_though_gateways_keep_being_lost():
    bench = Bench(fanout=3, deadline=30, floor=0.1)
    bench.hire("abb", work_s=1)
    bench.submit(key="k")
    bench.run(0.4)
    bench.hire("b", work_s=0)
    bench.nodes["a"].kill()
    bench.restart("a")
    lose_gateways(bench, "cccccc")
    assert outcome(bench) == [("complete", {"fresh": 3})]


def send_away(bench):
    """Returns a worker that has a seat, and has just left gateway a through no fault of its own."""
    bench.surroundings.members = "abc"
    unlucky, *_ = bench.hire("abb", work_s=1)
    bench.submit()
    bench.run(0.4)
    bench.nodes["a"].gateway.connections.move(unlucky.connection, [], bench.now)
    unlucky.hang_up()
    return unlucky


def test_the_default_patience_covers_a_wait_at_a_frozen_node():
    bench = Bench(fanout=3, deadline=30, floor=0.1, patience=None)
    bench.nodes["c"].freeze(gone=True)
    bench.run(8)
    unlucky = send_away(bench)
    bench.run(3.6)
    unlucky.connect("b")
    bench.run(0.3)
    assert [seal.fresh for seal in bench.seals] == [3]


@pytest.mark.parametrize(
    ("waits_s", "stalled_s", "fresh"),
    [(0.9, 0.5, 3), (0.01, 0.5, 2), (0.9, 0, 2)],
    ids=["worker", "health check", "mute peer"],
)
def test_a_worker_that_is_back_in_time_and_gives_up_on_a_slow_gateway_keeps_its_seat(
    waits_s, stalled_s, fresh
):
    bench = Bench(fanout=3, deadline=30, floor=0.1)
    unlucky = send_away(bench)
    bench.run(2.5)
    bench.nodes["c"].gateway.relays.stalled_s = stalled_s
    connection = bench.nodes["c"].accept(unlucky)
    bench.run(waits_s)
    bench.nodes["c"].closed.append(connection)
    bench.run(1)
    unlucky.connect("b")
    bench.run(0.3)
    assert [seal.fresh for seal in bench.seals] == [fresh]


def test_a_leader_that_has_just_thawed_does_not_vouch_for_a_node_that_froze_with_it():
    bench = Bench()
    bench.nodes["c"].freeze(gone=True)
    bench.run(2, leaders=False)
    updates = bench.shards[1].leader.updates(bench.now)
    assert updates
    assert not any("c" in update.serving for _, update in updates)


def test_a_cut_that_is_long_over_gives_no_seat_a_free_attempt():
    bench = Bench(fanout=3, deadline=30, floor=0.1, attempts=2)
    doomed, *others = bench.hire("aaa", work_s=0.1)
    releases = [hold_frames(worker) for worker in (doomed, *others)]
    bench.run(0.7)
    for release in releases:
        release()
    bench.run(1.7)
    doomed.freeze()
    bench.submit(key="k")
    spares = bench.hire("bb", work_s=0, value=FAIL)
    bench.run(6)
    assert len(doomed.tasks) == sum(len(worker.tasks) for worker in spares) == 1


def keep_losing_packets(bench, workers, seconds):
    for _ in range(seconds):
        releases = [hold_frames(worker) for worker in workers]
        bench.run(0.5)
        for release in releases:
            release()
        bench.run(0.5)


@pytest.mark.parametrize("late", [4, 12])
def test_a_silent_worker_keeps_its_seat_for_as_long_as_its_node_loses_packets(late):
    bench = Bench(fanout=30, deadline=20)
    unlucky, *others = bench.hire("a" * 30, work_s=1)
    bench.submit()
    bench.run(0.3)
    release = hold_frames(unlucky)
    keep_losing_packets(bench, others[:late], 7)
    release()
    bench.run(0.2)
    assert outcome(bench) == [("complete", {"fresh": 30})]


@pytest.mark.parametrize("upset", ["election", "new route"])
def test_a_seat_that_goes_silent_between_two_sessions_is_kept_while_its_node_loses_packets(upset):
    bench = Bench(fanout=10, deadline=20)
    unlucky, *others = bench.hire("a" * 10, work_s=1)
    bench.submit()
    bench.run(0.3)
    release = hold_frames(unlucky)
    bench.nodes["a"].lag()
    bench.run(1.2)
    bench.elect() if upset == "election" else bench.shards[1].attach((0, "a"), bench.now)
    bench.nodes["a"].recover()
    keep_losing_packets(bench, others[:4], 6)
    release()
    bench.run(0.2)
    assert outcome(bench) == [("complete", {"fresh": 10})]
