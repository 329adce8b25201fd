import pytest

from tests.known.symptom import known, shows
from tests.seats.bench import Bench
from tests.seats.test_absent_fleets import backlog_without_workers
from tests.seats.test_budgets import SLOTS, WAVES, PaidBench


@known("a job that has never had workers starts its whole queue")
def test_a_backlog_outlasts_a_wait_for_its_first_workers():
    bench = Bench(fanout=1, deadline=4)
    bench.submit(100)
    bench.run(2)
    bench.hire("abc", work_s=0.3, slots=2)
    bench.run(6)
    shows(any(seal.status == "short" and seal.waiting for seal in bench.seals))
    assert len(bench.seals) == 100


@known("only the leader knows since when a queue's deadlines have run")
def test_an_election_delays_no_input_whose_workers_have_gone():
    bench = backlog_without_workers()
    bench.run(3)
    bench.elect()
    bench.run(5)
    shows(len(bench.seals) < 250)
    assert bench.seals[-1].status == "short"


@known("seats that wait at gateways were dealt at the old price")
def test_a_jump_in_price_passes_a_budget_by_no_more_than_the_slots():
    bench = PaidBench("end", iter([1] * 60 + [100] * 400).__next__, budget={"usd": 400}, **WAVES)
    bench.fleet()
    bench.submit(60)
    bench.run(5)
    shows(sum(bench.paid) > 400 + SLOTS * 100)
    assert sum(bench.paid) >= 400


@pytest.mark.parametrize("rate", [4, 6])
@known("its schedule leaves too little of its rate for the rounds that are open")
def test_a_periodic_job_finishes_the_rounds_that_opened_with_no_worker(rate):
    bench = Bench(input=0, fanout=2, every=0.5, rate=rate, deadline=15)
    bench.run(3)
    bench.hire("ab", work_s=0)
    bench.run(16)
    shows(any(seal.status == "short" for seal in bench.seals))
    assert len(bench.seals) > 30
