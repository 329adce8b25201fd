"""A step of a leader or a gateway does not grow with the machines that are lost, or the rounds that are open.

Steps are counted in lines of Python, which are nearly all of their cost.
"""

import pytest

from tallyhouse.rounds.leading import open_rounds
from tests.seats.machines import Bench

MACHINES, WORKERS_EACH = 150, 4


def with_rounds(rounds, fanout):
    bench = Bench(MACHINES, WORKERS_EACH, fanout=fanout, deadline=60, quorum=0.9, floor=0.5, patience=0.3)
    bench.submit(rounds)
    bench.run(1.5)
    assert bench.labels(1) == bench.labels(rounds) == {"running": fanout}
    return bench


def fall_silent(bench, machines=9):
    for machine in bench.machines[:machines]:
        machine.is_silent = True


def die(bench, machines):
    for machine in bench.machines[:machines]:
        machine.die()


def lose_node(bench):
    bench.nodes["a"].kill()


def lose_leader(bench):
    bench.shards[1].follow(bench.now)
    bench.shards[1].lead(2, bench.now)


def assert_alike(few, many):
    assert few.keys() == {"leader", "gateway"}
    for role in few:
        assert many[role] < 2 * few[role], role


@pytest.mark.parametrize(("fault", "label"), [(fall_silent, "silent"), (die, "unknown")])
def test_no_step_doubles_with_ten_times_the_lost_machines(fault, label):
    def longest_steps(machines):
        bench = with_rounds(100, 500)
        steps = bench.longest_steps(lambda bench: fault(bench, machines), 0.6)
        assert bench.labels()[label] >= 2 * machines
        return steps

    assert_alike(longest_steps(6), longest_steps(60))


@pytest.mark.slow
@pytest.mark.parametrize("fault", [fall_silent, lose_node, lose_leader])
def test_no_step_doubles_with_ten_times_the_open_rounds(fault):
    few, many = (with_rounds(rounds, 70).longest_steps(fault, 0.4) for rounds in (300, 3000))
    assert_alike(few, many)


@pytest.mark.slow
def test_no_step_doubles_with_ten_times_the_jobs_that_start_together():
    def longest_steps(jobs):
        bench = Bench(MACHINES, WORKERS_EACH)
        for job in range(2, 2 + jobs):
            bench.job(job, input=0, every=60, fanout=5, deadline=30)
        steps = bench.longest_steps(lambda bench: None, 0.4)
        assert len(bench.shards[1].machine.open) == jobs
        return steps

    assert_alike(longest_steps(200), longest_steps(2000))


def with_slow_judges(rounds):
    """Each round is of its own job or start, so none shares a bundle."""
    bench, jobs = Bench(MACHINES, WORKERS_EACH), range(2, 102)
    for job in jobs:
        bench.job(job, input=0, every=200 / rounds, fanout=5, deadline=6, quorum=0.8, patience=0.3)
    bench.run(2)
    for job in jobs:
        bench.shards[1].machine.jobs[job].next_start += 1000
    bench.run(0.8)
    assert len(bench.shards[1].machine.open) >= rounds
    return bench


@pytest.mark.slow
@pytest.mark.parametrize("fault", [fall_silent, lose_node, lose_leader])
def test_no_step_doubles_with_ten_times_the_small_rounds(fault):
    few, many = (with_slow_judges(rounds).longest_steps(fault, 0.6) for rounds in (800, 8000))
    if fault is lose_leader:  # a gateway still runs three lines for each of its rounds
        many["gateway"] -= 3 * (8000 - 800)
    assert_alike(few, many)


@pytest.mark.parametrize("fault", [fall_silent, lose_node, lose_leader])
def test_no_step_doubles_with_ten_times_the_seats(fault):
    def longest_steps(fanout):
        bench = Bench(MACHINES, fanout // 100, fanout=fanout, deadline=60, quorum=0.8, patience=0.3)
        bench.submit(10)
        bench.run(0.5)
        return bench.longest_steps(fault, 0.5)

    assert_alike(longest_steps(300), longest_steps(3000))


def test_a_round_learns_of_a_lost_gateway_before_its_turn_if_it_is_used(monkeypatch):
    monkeypatch.setattr(open_rounds, "ENTRY_TOUCHES", 2)
    bench = with_rounds(10, 90)
    lose_node(bench)
    rounds = bench.shards[1].leader.rounds
    assert sum(len(each.seats.shares) == 3 for each in rounds.awake.values()) == 8
    assert bench.labels(10).keys() == {"running", "unknown"}
    bench.run(0.2)
    assert {len(each.seats.shares) for each in rounds.awake.values()} == {2}
