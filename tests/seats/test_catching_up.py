"""Promise 3: a leader sheds no start for a wait that fewer starts would not shorten."""

import pytest

from tallyhouse.rounds.leading.looks import Looks
from tallyhouse.rounds.leading.starting.lag import ONSET_S
from tallyhouse.wire.mesh import round_key
from tests.seats.bench import TICK_S
from tests.seats.test_costly_jobs import run_for
from tests.seats.test_many_rounds import TimedBench


def skipped(bench):
    return sum(job.skipped for job in bench.shards[1].machine.jobs.values())


def test_a_takeover_that_takes_seconds_skips_no_start(monkeypatch):
    bench = TimedBench(monkeypatch)
    for job in range(2, 52):
        bench.job(job, input=0, every=0.5, deadline=7, needs=("fleet",))
    bench.run(6)
    monkeypatch.setattr("tests.seats.test_many_rounds.LOOK_S", 0.002)
    bench.elect()
    looks, began = bench.shards[1].leader.rounds.looks, bench.now
    run_for(bench, 0.3)
    while looks and bench.now < began + 2:
        bench.run(TICK_S)
    assert bench.now > began + 1 and not skipped(bench)


def test_a_leader_whose_commits_are_slow_has_more_time_for_looks(monkeypatch):
    """Sealing takes a third of its time, and it makes eight entries a second."""
    monkeypatch.setattr("tests.seats.test_many_rounds.LOOK_S", 0.0015)
    bench = TimedBench(monkeypatch)
    bench.hire("ab", work_s=0.3, slots=1024, tags=["fleet"])
    bench.hire("c", slots=1024, tags=["fleet"])
    for job in range(2, 252):
        bench.job(job, input=0, every=1, deadline=2, quorum=0.6, late="refuse", needs=("fleet",))
        bench.run(TICK_S)
    until = bench.now + 10
    while bench.now < until:
        bench.run(TICK_S)
        bench.run(0.075, leaders=False)
    assert len(bench.seals) > 1500 and not skipped(bench)


@pytest.fixture
def after_a_fault():
    """Job 1's two rounds came during it, and job 2's since."""
    looks = Looks()
    looks.is_after_fault = True
    looks.follow(0.0)
    looks.add([round_key(1, 1), round_key(1, 2)])
    looks.is_after_fault = False
    looks.follow(0.25)
    looks.add([round_key(2, 1)])
    return looks


def test_waits_count_from_the_last_look_that_a_fault_called_for(after_a_fault):
    looks = after_a_fault
    for number in (1, 2):
        looks.follow(0.25 + number / 4)
        looks.discard(round_key(1, number))
        assert looks.wait_s(2) == 0
    looks.follow(1.0)
    looks.follow(1.25)
    assert looks.wait_s(2) == looks.turn_wait_s == pytest.approx(0.5)


def test_a_fault_excuses_only_a_quarter_of_the_shortest_deadline(after_a_fault):
    looks = after_a_fault
    looks.is_after_fault, looks.deadline_s = True, 2.0
    for clock in (0.5, 0.75, 1.0):
        looks.follow(clock)
    assert looks.turn_wait_s == pytest.approx(0.5)


def test_an_overdue_rounds_wait_counts_through_any_fault(after_a_fault):
    looks = after_a_fault
    looks.is_after_fault = True
    looks.hasten_overdue([(0.25, round_key(1, 2))], 0.25)
    looks.follow(0.5)
    looks.follow(0.75)
    assert looks.turn_wait_s > ONSET_S and looks.wait_s(2) == 0
