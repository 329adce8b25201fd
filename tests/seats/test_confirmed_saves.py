"""A save is kept once it is confirmed, which is soon, and a seat's next worker gets none that is older."""

from random import Random

import pytest

from tallyhouse import values
from tallyhouse.model.outcome import Code
from tallyhouse.wire.frames import BUDGET_PROTOCOL
from tallyhouse.worker.confirmations import Confirmation
from tallyhouse.worker.notebook import Notebook
from tallyhouse.worker.task import TaskNote
from tests.seats.bench import Bench
from tests.seats.test_notes import job_of
from tests.seats.test_saves_and_spend import confirm, sent, ticket
from tests.seats.test_stale_saves import at_work, state


def noted(bench, worker, saved=None, **amounts):
    note = TaskNote(worker.tasks[-1].ticket, None if saved is None else values.encode(saved), amounts)
    worker.core.note(note, bench.now, confirmation := Confirmation())
    return confirmation


def is_confirmed(confirmation):
    return confirmation.done() and not confirmation.exception()


def test_only_a_save_that_outlives_a_worker_beside_a_frozen_node_is_confirmed():
    bench, first = at_work()
    earlier = noted(bench, first, "earlier")
    bench.run(0.5)
    bench.nodes["a"].freeze(gone=True)
    last = noted(bench, first, "last")
    bench.run(1.1)
    first.freeze()
    [second] = bench.hire("b", notes=True)
    bench.run(15)
    assert is_confirmed(earlier) and not last.done() and second.tasks[0].saved == "earlier"


def test_a_save_that_comes_after_its_seat_has_passed_on_is_not_confirmed():
    bench, first = at_work()
    [second] = bench.hire("b", notes=True)
    first.core.drain(bench.now)
    first.core.release(first.tasks[0], Code.CANCELLED, bench.now)
    bench.run(0.5)
    late = noted(bench, first, "late")
    bench.run(0.5)
    assert second.tasks[0].saved is None and "passed to another worker" in str(late.exception(0))
    assert state(bench) == "late"


def test_each_is_confirmed_within_a_second_through_elections_and_not_before_it_is_logged():
    bench, worker = at_work()
    for step in range(1, 6):
        both = noted(bench, worker, step), noted(bench, worker, usd=1)
        bench.run(0.3, leaders=False)
        assert not any(each.done() for each in both)
        bench.elect()
        bench.run(0.6)
        assert all(map(is_confirmed, both)) and job_of(bench).spent == {"usd": step}


def test_saves_past_a_links_capacity_are_confirmed_as_it_carries_them_and_no_sooner():
    notebook, now, confirmations = Notebook(), 0.0, [Confirmation() for _ in range(700)]
    for number, confirmation in enumerate(confirmations):
        notebook.save(ticket(1)[:-2] + number.to_bytes(2), bytes(60_000), now, confirmation)
    carried = 0
    while notebook:
        some = sent(notebook, now)
        assert sum(map(is_confirmed, confirmations)) == carried
        carried += sum(note.save is not None for note in some)
        now += sum(len(note.save or b"") for note in some) / 30e6
        confirm(notebook, some, now)
    assert all(map(is_confirmed, confirmations)) and now == pytest.approx(700 * 60_000 / 30e6)


@pytest.mark.parametrize("seed", range(4))
def test_confirmed_spend_is_counted_however_it_was_merged_and_resent(seed):
    (bench, worker), random, spends = at_work(), Random(seed), []
    for _ in range(100):
        spends.append(noted(bench, worker, usd=1))
        bench.run(random.choice([0, 0.005, 0.02]), leaders=random.random() < 0.5)
        if random.random() < 0.05:
            worker.hang_up()
            worker.connect(random.choice("abc"))
        assert sum(map(is_confirmed, spends)) <= job_of(bench).spent.get("usd", 0)
    bench.run(1)
    assert all(map(is_confirmed, spends)) and job_of(bench).spent == {"usd": 100}


@pytest.mark.parametrize(("up_to", "last"), [(BUDGET_PROTOCOL, False), (BUDGET_PROTOCOL - 1, True)])
def test_a_confirmation_says_when_the_budget_is_gone_to_a_worker_that_speaks_of_it(up_to, last):
    bench, told = Bench(fanout=1, budget={"usd": 2}), []
    [worker] = bench.hire("a", notes=True, up_to=up_to)
    bench.submit()
    for _ in range(2):
        confirmation = noted(bench, worker, usd=1)
        bench.run(0.2)
        told.append(confirmation.result(0))
    assert told == [True, last]
