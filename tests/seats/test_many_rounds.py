"""Thousands of rounds that need a look at once neither stall their leader nor hold up another job."""

import pytest

from tallyhouse.gateway.seating.descriptions import WAKING_COST
from tallyhouse.gateway.seating.dispatch import STACK
from tallyhouse.gateway.session import REPORT_ROUNDS
from tallyhouse.rounds.leading.looks import Looks
from tallyhouse.rounds.leading.seating.offers import Offers
from tallyhouse.wire.mesh import round_key
from tests.seats.bench import TICK_S, Bench

LOOK_S = 0.0002  # about what labelling and dealing one round takes
LONGEST_STEP_S = 0.065  # half of the time for which followers wait, with the rounds that it starts


class TimedBench(Bench):
    """Looks take CPU time, and the clock moves on by that. Job 1 has workers of its own."""

    def __init__(self, monkeypatch):
        self.cpu_s = self.longest_step_s = 0.0
        labels = Offers.labels

        def timed_labels(*arguments):
            self.cpu_s += LOOK_S
            return labels(*arguments)

        monkeypatch.setattr(Offers, "labels", timed_labels)
        super().__init__(needs=("own",))
        self.shards[1].leader._surroundings.stopwatch = lambda: self.cpu_s
        self.hire("abc", work_s=0, tags=["own"])

    def note(self, text):
        pass

    def _step_leaders(self):
        before = self.cpu_s
        super()._step_leaders()
        self.longest_step_s = max(self.longest_step_s, self.cpu_s - before)
        self.now += max(0.0, self.cpu_s - before - TICK_S)

    def seals_of(self, job):
        return [seal for seal in self.seals if seal.job_id == job]


def with_rounds_that_lack_workers(monkeypatch, jobs):
    """About 1,500 are open."""
    bench = TimedBench(monkeypatch)
    for job in range(2, 2 + jobs):
        bench.job(job, input=0, every=jobs / 250, deadline=30, needs=("fleet",))
    bench.run(6)
    assert len(bench.shards[1].machine.open) > 1400
    bench.longest_step_s = 0.0
    return bench


@pytest.mark.parametrize("jobs", [30, 150])
@pytest.mark.parametrize("with_election", [False, True])
def test_a_fleet_that_returns_to_many_open_rounds_delays_no_other_job(monkeypatch, jobs, with_election):
    bench = with_rounds_that_lack_workers(monkeypatch, jobs)
    backlog = len(bench.shards[1].machine.open)
    if with_election:
        bench.elect()
    bench.hire("abc", work_s=0, slots=1024, tags=["fleet"])
    bench.submit()
    bench.run(0.4)
    [seal] = bench.seals_of(1)
    assert seal.status == "complete" and seal.elapsed < 0.3
    bench.run(3)
    assert len(bench.seals) > backlog and {seal.status for seal in bench.seals} == {"complete"}
    assert bench.longest_step_s < LONGEST_STEP_S


def test_rounds_that_waited_for_an_earlier_seal_are_sealed_over_several_steps(monkeypatch):
    bench = TimedBench(monkeypatch)
    bench.job(2, deadline=30, fanout=1, floor=1.0, needs=("fleet",))
    [worker] = bench.hire("a", slots=1024, tags=["fleet"])
    bench.submit(450, job=2)
    bench.run(2)
    first, *later = worker.tasks
    for task in later:
        worker.answer(task)
    bench.run(0.5)
    bench.longest_step_s = 0.0
    worker.answer(first)
    bench.run(0.5)
    assert len(bench.seals_of(2)) == 1 + len(later) > 400
    assert bench.longest_step_s < LONGEST_STEP_S


def test_a_gateway_describes_few_rounds_while_its_leader_is_busy_and_all_of_them_soon_after():
    bench = Bench(deadline=60)
    workers = bench.hire("aaa", slots=1024)
    bench.submit(4 * REPORT_ROUNDS)
    bench.run(2)
    workers[0].hang_up()  # so that each round needs a table
    bench.run(0.5)
    bench.elect()
    bench.run(TICK_S)
    bench.run(0.1, leaders=False)
    described = sum(1 + len(each.alike) for _, report in bench.nodes["a"].reports for each in report.rounds)
    assert REPORT_ROUNDS / WAKING_COST <= described < REPORT_ROUNDS / WAKING_COST + STACK
    bench.run(0.1)
    assert bench.labels(4 * REPORT_ROUNDS) == {"running": 2, "unknown": 1}


def test_jobs_take_turns_and_an_overdue_round_goes_first_in_its_job():
    turns, taken = Looks(), []
    turns.add(round_key(*each) for each in [(1, 3), (1, 2), (1, 1), (1, 4), (2, 7), (3, 1)])
    turns.discard(round_key(3, 1))
    turns.hasten(round_key(1, 1))
    while turns:
        taken.append(turns.take())
    assert taken == [round_key(*each) for each in [(1, 1), (2, 7), (1, 3), (1, 2), (1, 4)]]


@pytest.mark.parametrize(("deadline", "wait_s", "skips"), [(45, 2, False), (45, 4, True), (5, 0.6, True)])
def test_a_slow_jobs_looks_may_wait_longer_before_it_skips_a_start(monkeypatch, deadline, wait_s, skips):
    bench = Bench(input=0, every=0.2, deadline=deadline)
    bench.hire("abc", work_s=0.01, slots=8)
    bench.run(1)
    monkeypatch.setattr("tallyhouse.rounds.leading.looks.Looks.turn_wait_s", 0.0)
    monkeypatch.setattr("tallyhouse.rounds.leading.looks.Looks.wait_s", lambda *_: wait_s)
    bench.run(1)
    assert bool(bench.shards[1].machine.jobs[1].skipped) == skips
