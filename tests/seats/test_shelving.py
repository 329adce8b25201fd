"""An answered round that waits for an earlier one gives up its input, and no other round does."""

import pytest

from tallyhouse.rounds.replicated import inputs, records
from tallyhouse.values import encode
from tallyhouse.wire.mesh import round_key
from tests.seats.bench import FAIL, Bench

TEXT = "x" * 5000


@pytest.fixture(autouse=True)
def short_of_room(monkeypatch):
    monkeypatch.setattr(inputs, "SHELVE_SHARE", 0)


def shelved(bench):
    return [round_.number for round_ in bench.shards[1].machine.open.values() if round_.shelved_bytes]


def test_an_input_moves_to_history_once_every_seat_has_answered():
    bench = Bench()
    workers = bench.hire("abc", slots=4)
    bench.submit(2, input=TEXT)
    for worker in workers:
        assert not shelved(bench)
        worker.answer(worker.tasks[1])
        bench.run(0.2)
    machine = bench.shards[1].machine
    assert shelved(bench) == [2] and not machine.open[round_key(1, 2)].asked.input
    assert [each.body for each in machine.records if records.is_input(each.key)] == [encode(TEXT)]

    held = machine.jobs.held.total
    bench.elect()
    assert shelved(bench) == [2] and bench.shards[1].machine.jobs.held.total == held < 2 * len(TEXT)
    for worker in workers:
        worker.answer(worker.tasks[0])
    bench.run(0.5)
    assert [seal.status for seal in bench.seals] == ["complete"] * 2
    assert bench.shards[1].machine.jobs.held.total == 0


@pytest.mark.parametrize(("quorum", "rounds"), [(1.0, []), (0.6, [2])])
def test_a_failed_seat_keeps_the_input_only_if_it_may_be_tried_again(quorum, rounds):
    bench = Bench(quorum=quorum)
    workers = bench.hire("ab", slots=4) + bench.hire("c", slots=4, value=FAIL)
    bench.submit(2, input=TEXT)
    for worker in workers:
        worker.answer(worker.tasks[1])
    bench.run(0.2)
    assert shelved(bench) == rounds
