"""A job passes its budget by at most a task for each slot, and its open rounds finish if that allows."""

from itertools import accumulate
from random import Random

import pytest

from tallyhouse import Lead, Vote, values
from tallyhouse.worker.task import TaskNote
from tests.seats.bench import FAIL, TICK_S, Bench
from tests.seats.test_notes import change, job_of, spend

WAVES = {"fanout": 6, "wave": 2, "until": Lead(6), "aggregate": Vote(), "deadline": 60}
SLOTS = 12


class PaidBench(Bench):
    """Each task reports its `price` through its worker, as it starts or as it ends."""

    def __init__(self, pays_at="start", price=lambda: 1, **spec):
        self.paid, self._pays_at, self._price, self._seen = [], pays_at, price, set()
        super().__init__(**spec)

    def run(self, seconds):
        for _ in range(round(seconds / TICK_S)):
            for worker in self.workers:
                delay_s = worker.work_s if self._pays_at == "end" else 0
                for task in worker.core.tasks.values() if worker.node else ():
                    if task not in self._seen and self.now + TICK_S >= task.starts + delay_s:
                        self._seen.add(task)
                        self.paid.append(self._price())
                        worker.core.note(TaskNote(task.ticket, None, {"usd": self.paid[-1]}), self.now)
            super().run(TICK_S)

    def fleet(self, value="yes"):
        return self.hire("abcabc", work_s=0.3, value=value, slots=2, notes=True)

    def tasks_past(self, budget):
        """The one that reached it, and all after."""
        return sum(total >= budget for total in accumulate(self.paid))

    def finishes_on_a_larger_budget(self):
        change(self, 1, spec={"budget": {"usd": 1e6}})
        self.run(12)
        return len(self.seals) == 60 and self.has_finished

    @property
    def has_finished(self):
        begun = {task.round for worker in self.workers for task in worker.tasks}
        return begun == {seal.round for seal in self.seals if seal.status == "complete"}


@pytest.mark.parametrize("pays_at", ["start", "end"])
@pytest.mark.parametrize("budget", [1, 20, 100])
@pytest.mark.parametrize("story", ["plain", "late workers", "elections"])
def test_waves_finish_within_the_margin(story, budget, pays_at):
    bench = PaidBench(pays_at, budget={"usd": budget}, **WAVES)
    if story == "late workers":
        bench.submit(60)
    bench.fleet()
    bench.submit(60)
    for _ in range(12):
        bench.run(0.7)
        if story == "elections":
            bench.elect()
    assert budget <= sum(bench.paid) <= budget + SLOTS and bench.has_finished


@pytest.mark.parametrize("budget", [49, 55, 60])
def test_spend_that_comes_with_the_results_is_foreseen(budget):
    bench = PaidBench("end", fanout=1, deadline=60, budget={"usd": budget})
    bench.fleet(1)
    bench.submit(200)
    bench.run(4)
    assert budget <= sum(bench.paid) <= budget + SLOTS and bench.has_finished


@pytest.mark.parametrize("seed", range(10))
def test_uneven_prices_leave_a_round_unfinished_only_if_the_whole_margin_is_used(seed):
    random = Random(seed)
    bench = PaidBench("end", lambda: random.lognormvariate(0, 1), budget={"usd": 150}, **WAVES)
    bench.fleet()
    bench.submit(60)
    bench.run(10)
    assert 1 <= bench.tasks_past(150) <= SLOTS
    if not bench.has_finished:
        assert seed == 5  # about 3 in 100 use it all
        assert job_of(bench).past_budget == SLOTS and bench.finishes_on_a_larger_budget()


@pytest.mark.parametrize("elections", [0, 8])
@pytest.mark.parametrize(
    "spec", [WAVES, {"fanout": 1, "deadline": 60, "aggregate": Vote()}], ids=["waves", "one seat"]
)
@pytest.mark.parametrize("cheap", [20, 44, 60])
def test_a_jump_in_price_passes_a_budget_by_no_more_than_the_slots(cheap, spec, elections):
    bench = PaidBench("end", iter([1] * cheap + [100] * 400).__next__, budget={"usd": 400}, **spec)
    bench.fleet()
    bench.submit(100)
    while sum(bench.paid) < 400:
        bench.run(TICK_S)
    for _ in range(elections):
        bench.elect()
        bench.run(0.35)
    bench.run(3)
    assert bench.tasks_past(400) <= SLOTS


def test_waves_that_meet_a_jump_in_price_wait_for_a_larger_budget():
    bench = PaidBench("end", lambda: 1 if len(bench.paid) < 72 else 100, budget={"usd": 400}, **WAVES)
    bench.fleet()
    bench.submit(60)
    bench.run(6)
    assert 400 <= sum(bench.paid) <= 400 + SLOTS * 100
    assert bench.finishes_on_a_larger_budget()


@pytest.mark.parametrize("price", [0, 1])
@pytest.mark.usefixtures("busy_gateways")
def test_a_budget_that_is_far_off_costs_a_slot_only_a_trip_to_the_leader_for_each_task(price):
    def tasks(budget):
        bench = PaidBench("end", lambda: price, budget=budget, **WAVES)
        bench.fleet()
        bench.submit(60)
        bench.run(5)
        return len(bench.paid)

    assert tasks({"usd": 1000}) >= 0.89 * tasks(None)


@pytest.mark.parametrize("has_elections", [False, True])
def test_workers_that_keep_being_replaced_pass_it_by_no_more(has_elections):
    bench = PaidBench(fanout=1, deadline=60, attempts=8, budget={"usd": 20})
    workers = bench.hire("abcabc", work_s=30, slots=2, notes=True)
    bench.submit(SLOTS)
    for _ in range(4):
        for worker in workers:
            worker.hang_up()
        if has_elections:
            bench.elect()
        workers = bench.hire("abcabc", work_s=30, slots=2, notes=True)
        bench.run(4)
    assert 20 <= sum(bench.paid) <= 20 + SLOTS


def test_tasks_that_pay_and_fail_pass_it_by_no_more():
    bench = PaidBench("end", fanout=1, deadline=60, attempts=5, budget={"usd": 5})
    bench.fleet(FAIL)
    bench.submit(60)
    bench.run(5)
    assert 5 <= sum(bench.paid) <= 5 + SLOTS


def test_a_worker_that_is_lost_with_the_margin_used_has_its_seats_filled_on_a_larger_budget():
    bench = PaidBench(fanout=3, deadline=60, budget={"usd": 60})
    workers = bench.fleet(1)
    bench.submit(60)
    while sum(bench.paid) < 60:
        bench.run(0.02)
    paid = sum(bench.paid)
    max(workers, key=lambda worker: worker.tasks[-1].starts).hang_up()
    bench.run(5)
    assert sum(bench.paid) == paid <= 63 and {seal.status for seal in bench.seals} == {"complete"}
    assert bench.finishes_on_a_larger_budget()


def test_periodic_rounds_that_wait_for_slots_pass_it_by_no_more():
    bench = PaidBench("end")
    bench.hire("abc", work_s=1, slots=1, notes=True)
    bench.job(2, input=0, every=0.2, deadline=30, budget={"usd": 10})
    bench.run(10)
    assert 10 <= sum(bench.paid) <= 10 + 3


@pytest.mark.parametrize("pays_at", ["start", "end"])
@pytest.mark.parametrize("story", ["an election", "a new budget", "its end"])
def test_a_budget_spoils_no_periodic_round_that_has_slots(story, pays_at):
    budget = {"an election": {"usd": 300}, "a new budget": None, "its end": {"usd": 100}}[story]
    bench = PaidBench(pays_at, fanout=12, every=1, deadline=3.5, budget=budget)
    for work_s in 2.5, 2.7, 2.9, 3.1:
        bench.hire("abc", work_s=work_s, slots=4, notes=True)
    change(bench, 1, input=values.encode(0))
    bench.run(4)
    if story == "an election":
        bench.elect()
    elif story == "a new budget":
        change(bench, 2, spec={"budget": {"usd": 300}})
    bench.run(10)
    assert len(bench.seals) >= 9 and {seal.fresh for seal in bench.seals} == {12}


def test_a_round_whose_seats_were_lost_with_the_leader_finishes_at_the_budget():
    bench = PaidBench(fanout=1, deadline=60, budget={"usd": 2})
    [worker] = bench.hire("a", work_s=0.3, slots=4, notes=True)
    bench.submit(key="first")
    bench.run(0.5)
    bench.nodes["a"].freeze()
    bench.submit(key="second")
    bench.nodes["a"].kill()
    worker.connect("b")
    spend(bench, worker, usd=1)
    bench.elect()
    bench.run(5)
    assert [seal.status for seal in bench.seals] == ["complete"] * 2


def spend_and_retry(bench, workers, seconds, wait_s):
    """As workers do that ask for no permit. Returns how many runs there were."""
    runs, due = 0, {}
    for _ in range(round(seconds / TICK_S)):
        for worker in workers:
            for task in worker.core.tasks.values():
                if bench.now >= due.get(task, 0):
                    worker.core.wake(task)
                    worker.core.note(TaskNote(task.ticket, None, {"usd": 1}), bench.now)
                    task.has_spent = False
                    worker.core.rest(task, b"try again", bench.now)
                    runs, due[task] = runs + 1, bench.now + wait_s
        bench.run(TICK_S)
    return runs


@pytest.mark.parametrize("attempts", [1, 3])
@pytest.mark.parametrize("slots", [1, 4])
def test_workers_that_ask_for_no_permit_pass_it_by_no_more(slots, attempts):
    bench = Bench(fanout=2, deadline=6, attempts=attempts, budget={"usd": 12})
    workers = bench.hire("ab", slots=slots, notes=True, up_to=3)
    bench.submit(8)
    assert 12 <= spend_and_retry(bench, workers, 8, wait_s=0.2) <= 12 + 2 * slots
    assert {(seal.status, seal.closed_by, seal.owed) for seal in bench.seals} == {("short", "deadline", 2)}


def test_and_retry_freely_once_it_is_raised():
    bench = Bench(fanout=1, deadline=2, budget={"usd": 2})
    [worker] = bench.hire("a", slots=1, notes=True, up_to=3)
    bench.submit(2)
    spend_and_retry(bench, [worker], 3, wait_s=0.2)
    change(bench, 1, spec={"budget": {"usd": 100}})
    while not worker.core.tasks:
        bench.run(0.1)
    worker.core.rest(worker.tasks[-1], b"try again", bench.now)
    bench.run(0.5)
    worker.answer()
    bench.run(0.5)
    assert [seal.status for seal in bench.seals] == ["short", "complete"]
