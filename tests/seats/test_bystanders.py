"""Gateways with no stake in a shard report rarely, and no label is the worse for it."""

import pytest

from tallyhouse.rounds.leading.presence import bystanders
from tallyhouse.wire.mesh import IDLE_BEAT_S
from tests.seats.bench import TICK_S, Bench, counts


@pytest.fixture(autouse=True)
def large_cluster(monkeypatch):
    monkeypatch.setattr(bystanders, "SMALL_CLUSTER", 2)
    monkeypatch.setattr(bystanders, "POLLED_PER_S", 1)


def session(bench, node):
    return bench.shards[1].leader.sessions[0, node]


def standing_by(bench):
    return "".join(node for node in bench.nodes if session(bench, node).is_bystander)


def until(bench, condition, most_s):
    ends = bench.now + most_s
    while not condition():
        assert bench.now < ends
        bench.run(TICK_S)


def after_a_report(bench, node):
    before = session(bench, node).reports
    until(bench, lambda: session(bench, node).reports > before, 0.85)


def round_on_a(**spec):
    bench = Bench(**spec)
    workers = bench.hire("aaa")
    bench.run(0.3)
    bench.submit()
    bench.run(1)
    assert standing_by(bench) == "bc" and bench.labels() == {"running": 3}
    return bench, workers


def test_only_gateways_with_seats_report_often():
    bench, _ = round_on_a(deadline=20)
    bench.run(4)
    before = {node: session(bench, node).reports for node in "ab"}
    bench.run(2)
    assert session(bench, "a").reports - before["a"] > 40
    assert 2 <= session(bench, "b").reports - before["b"] <= 3
    assert bench.labels() == {"running": 3}


def test_a_bystander_tells_of_many_new_workers_without_being_asked():
    bench = Bench()
    after_a_report(bench, "b")
    bench.hire("bbb")
    bench.run(IDLE_BEAT_S + 0.05)
    assert session(bench, "b").has_workers and standing_by(bench) == "abc"


def test_a_frozen_bystander_is_given_up_after_a_poll_and_taken_back_when_it_thaws():
    bench, _ = round_on_a(deadline=20)
    bench.nodes["b"].frozen = True
    until(bench, lambda: session(bench, "b").lost, 2.4)
    bench.run(0.1)
    assert not session(bench, "c").lost and not bench.shards[1].leader.sessions.outlook.lagging
    bench.nodes["b"].frozen = False
    until(bench, lambda: session(bench, "b").has_told_all and not session(bench, "b").lost, 0.1)


def test_one_death_in_a_wide_round_costs_no_poll_and_is_still_found_in_time():
    bench = Bench(fanout=60, quorum=0.6, deadline=2.4)
    victim, *others = bench.hire("a" * 60)
    bench.run(3.5)
    after_a_report(bench, "b")
    bench.submit()
    polls = session(bench, "b").updates
    bench.run(0.3)
    victim.hang_up()
    for worker in others[:35]:
        worker.answer()
    bench.run(0.3)
    assert session(bench, "b").updates == polls and bench.labels()["unknown"] == 1
    until(bench, lambda: "unknown" not in bench.labels(), 1)


def test_a_small_cluster_has_none(monkeypatch):
    monkeypatch.setattr(bystanders, "SMALL_CLUSTER", 3)
    assert standing_by(Bench()) == ""


def test_a_worker_that_moves_to_a_bystander_is_heard_at_once():
    bench, workers = round_on_a()
    after_a_report(bench, "b")
    workers[0].connect("b")
    for worker in workers:
        worker.answer()
    until(bench, lambda: bench.seals, 0.1)
    assert counts(bench.seals[0]) == {"fresh": 3} and standing_by(bench) == "c"


def test_a_seat_stays_owed_while_its_worker_may_be_at_a_bystander_that_lags():
    bench, (mover, *others) = round_on_a(floor=0.3)
    bench.nodes["b"].lag()
    mover.connect("b")
    for worker in others:
        worker.answer()
    bench.run(1.1)
    assert bench.labels() == {"fresh": 2, "unknown": 1}
    bench.nodes["b"].recover()
    bench.run(0.1)
    assert bench.labels() == {"fresh": 2, "running": 1}


@pytest.mark.parametrize("phase_s", [0, 0.05, 0.1, 0.15])
def test_a_death_closes_its_round_as_soon_as_with_no_bystanders(monkeypatch, phase_s):
    def seal():
        bench, (victim, *others) = round_on_a(floor=0.3, patience=0)
        monkeypatch.setattr(bystanders, "SMALL_CLUSTER", small)
        bench.run(phase_s)
        victim.freeze()
        for worker in others:
            worker.answer()
        until(bench, lambda: bench.seals, 3)
        assert counts(bench.seals[0]) == {"fresh": 2, "silent": 1}
        return bench.seals[0].elapsed

    small = 2
    with_bystanders = seal()
    small = 3
    assert with_bystanders <= seal() + 0.03


def test_a_round_waits_for_workers_that_a_bystander_has_yet_to_report():
    bench = Bench()
    after_a_report(bench, "b")
    until(bench, lambda: bench.now % IDLE_BEAT_S < 2 * TICK_S, 1)
    bench.hire("bbb", work_s=0.1)
    assert standing_by(bench) == "abc" and not session(bench, "b").has_workers
    bench.submit()
    until(bench, lambda: bench.seals, 0.5)
    assert counts(bench.seals[0]) == {"fresh": 3}


def test_a_round_that_has_its_floor_waits_for_them_too():
    bench = Bench(floor=0.3)
    bench.hire("a", work_s=0)
    bench.run(0.5)
    after_a_report(bench, "b")
    bench.nodes["b"].lag()  # for less than makes a gateway lagging
    bench.hire("bb", work_s=0)
    bench.submit()
    bench.nodes["b"].recover()
    until(bench, lambda: bench.seals, 0.5)
    assert counts(bench.seals[0]) == {"fresh": 3}


def test_inputs_that_wait_only_for_their_rate_recall_nobody():
    bench, _ = round_on_a(deadline=20, rate=0.1)
    bench.submit(2)
    bench.run(1)
    assert len(bench.shards[1].machine.jobs[1].queue) == 2 and standing_by(bench) == "bc"


def test_a_task_that_a_dead_worker_never_acknowledged_recalls_them():
    bench = Bench(floor=0.3, deadline=30)
    dead, *_ = bench.hire("aaa", work_s=0.1)
    bench.run(0.3)
    dead.freeze()
    bench.submit()
    until(bench, lambda: bench.seals, 3.5)
    assert counts(bench.seals[0]) == {"fresh": 2, "silent": 1}
