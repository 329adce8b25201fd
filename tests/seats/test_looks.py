"""After a fault, the looks that can seal nothing do not hold up those that can."""

import pytest

from tallyhouse.rounds.leading import open_rounds, tending
from tallyhouse.rounds.leading.tending import BRIEF_LOOKING_S, NEAR_SEATS, Tending
from tests.seats.bench import TICK_S, Bench
from tests.seats.test_many_rounds import LOOK_S, TimedBench

JOBS = range(2, 202)


@pytest.fixture
def bench(monkeypatch):
    return with_tables(monkeypatch, JOBS)


def with_tables(monkeypatch, jobs):
    """Each job has a round with a table, whose one seat is running."""
    bench = TimedBench(monkeypatch)
    bench.hire("a", slots=1024, tags=["fleet"])
    for job in jobs:
        bench.job(job, input=0, every=20, fanout=1, floor=1.0, needs=("fleet",))
    bench.run(0.5)
    rounds = bench.shards[1].leader.rounds
    rounds.touch(rounds)
    bench.run(0.3)
    assert len(rounds.awake) == len(jobs) and not rounds.looks
    bench.longest_step_s = 0.0
    return bench


def test_a_round_that_may_close_goes_ahead_of_those_that_cannot(bench):
    worker, leader = bench.workers[-1], bench.shards[1].leader
    worker.answer(list(worker.tasks)[-1])
    while not any(report.results for _, report in bench.nodes["a"].reports):
        bench.run(TICK_S, leaders=False)
    leader.rounds.touch(leader.rounds)
    while not bench.longest_step_s:
        bench.run(TICK_S)
    assert len(bench.seals) == 1


def test_a_new_leader_looks_only_briefly_before_it_listens_again(bench, monkeypatch):
    monkeypatch.setattr(tending, "ENTRY_LOOKS", 32)  # enough to outlast the brief looking
    bench.elect()
    rounds, began = bench.shards[1].leader.rounds, bench.now
    rounds.touch(rounds)
    while not bench.longest_step_s:
        bench.run(TICK_S)
    assert bench.longest_step_s <= BRIEF_LOOKING_S + 2 * LOOK_S < tending.ENTRY_LOOKS * LOOK_S
    while rounds.looks:
        bench.run(TICK_S)
    assert bench.now - began < 0.3


@pytest.mark.parametrize(("wide_seats", "is_at_once"), [(1, True), (2, False)])
def test_every_wide_round_that_has_its_quorum_seals_in_the_next_entry(monkeypatch, wide_seats, is_at_once):
    monkeypatch.setattr(open_rounds, "WIDE_SEATS", wide_seats)
    bench = with_tables(monkeypatch, range(2, 62))
    worker = bench.workers[-1]
    for task in worker.tasks:
        worker.answer(task)
    while not bench.seals:
        bench.run(TICK_S)
    assert (len(bench.seals) == len(worker.tasks)) == is_at_once


@pytest.mark.parametrize(("wide_seats", "is_at_once"), [(1, True), (2, False)])
def test_a_new_leader_deals_all_wide_rounds_that_nobody_was_sent_at_once(monkeypatch, wide_seats, is_at_once):
    monkeypatch.setattr(open_rounds, "WIDE_SEATS", wide_seats)
    bench, jobs = TimedBench(monkeypatch), range(2, 182)
    bench.hire("a", slots=1024, tags=["fleet"])
    bench.job(1000, fanout=1, needs=("fleet",))
    bench.run(0.3)
    bench.nodes["a"].freeze()
    for job in jobs:
        bench.job(job, input=0, every=20, fanout=1, floor=1.0, needs=("fleet",))
    bench.run(0.05)
    assert [node for _, node in bench.inputs_sent] == ["a"] * len(jobs)
    bench.hire("bbb", slots=1024, tags=["fleet"])
    bench.nodes["a"].kill()
    bench.elect()
    while not (dealt := [key for key, node in bench.inputs_sent if node == "b"]):
        bench.run(TICK_S)
    assert (len(dealt) == len(jobs)) == is_at_once


def test_a_round_in_doubt_is_looked_at_for_its_results_only_near_its_quorum(monkeypatch):
    bench, looks, look = Bench(fanout=100, quorum=0.7, floor=0.1), [], Tending._look
    staying, leaving = bench.hire("a" * 75), bench.hire("b" * 25)
    bench.submit()
    bench.run(0.5)
    for worker in [*staying[35:], *leaving]:
        worker.freeze()
    bench.run(1)
    for worker in staying[:25]:
        worker.answer()
    bench.run(0.1)
    assert bench.labels() == {"fresh": 25, "running": 10, "unknown": 65} and NEAR_SEATS < 70 - 35
    monkeypatch.setattr(Tending, "_look", lambda *arguments: looks.append(1) or look(*arguments))
    for worker in staying[25:35]:
        worker.answer()
        bench.run(0.03)
    assert len(looks) <= 2
    for worker in staying[35:70]:
        worker.frozen = False
        worker.answer()
    bench.run(0.05)
    assert [(seal.status, seal.fresh) for seal in bench.seals] == [("complete", 70)]


def test_a_calm_wide_round_is_looked_at_only_to_seal_it(monkeypatch):
    bench, looks, look = Bench(fanout=100, quorum=0.9), [], Tending._look
    workers = bench.hire("abc" * 40)
    monkeypatch.setattr(Tending, "_look", lambda *arguments: looks.append(1) or look(*arguments))
    bench.run(4)
    bench.submit()
    bench.run(0.5)
    assert bench.labels() == {"running": 100} and not looks
    for worker in workers:
        if worker.tasks:
            worker.answer()
    bench.run(0.1)
    assert len(looks) == len(bench.seals) == 1


def test_a_quickly_elected_leader_does_not_wait_for_the_gateways_of_a_frozen_node():
    bench = Bench()
    bench.hire("abc")
    bench.submit()
    bench.run(0.5)
    since = bench.now
    bench.surroundings.silent_s = lambda node: bench.now - since if node == "c" else 0.0
    bench.nodes["c"].freeze()
    bench.run(0.06, leaders=False)
    bench.elect()
    bench.run(0.06)
    assert bench.shards[1].leader.sessions.takeover_ends is None
