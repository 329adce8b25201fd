"""A job that is short of room moves its open rounds' inputs to history, and reads one back to deal a seat."""

import pytest

from tallyhouse.rounds.replicated import inputs, records
from tallyhouse.values import encode
from tallyhouse.wire.mesh import round_key
from tests.seats.bench import FAIL, Bench

TEXT = "x" * 5000


@pytest.fixture
def short_of_room(monkeypatch):
    monkeypatch.setattr(inputs, "SHELVE_SHARE", 0)


def shelved(bench):
    return [round_.number for round_ in bench.shards[1].machine.open.values() if round_.shelved_bytes]


def test_a_job_with_room_shelves_nothing():
    bench = Bench()
    bench.hire("abc", slots=4)
    bench.submit(2, input=TEXT)
    bench.run(1)
    assert not shelved(bench)


def test_an_input_moves_to_history_once_its_round_has_run_for_a_while(short_of_room):
    bench = Bench()
    workers = bench.hire("abc", slots=4)
    bench.submit(2, input=TEXT)
    assert not shelved(bench)
    bench.run(0.4)
    machine = bench.shards[1].machine
    assert shelved(bench) == [1, 2] and not machine.open[round_key(1, 2)].asked.input
    assert [each.body for each in machine.records if records.is_input(each.key)] == [encode(TEXT)] * 2

    held = machine.jobs.held.total
    bench.elect()
    assert shelved(bench) == [1, 2] and bench.shards[1].machine.jobs.held.total == held < len(TEXT)
    for worker in workers:
        for task in worker.tasks:
            worker.answer(task)
    bench.run(0.5)
    assert [seal.status for seal in bench.seals] == ["complete"] * 2
    assert bench.shards[1].machine.jobs.held.total == 0


@pytest.mark.parametrize("panel", [None, {"t": 3}])
def test_a_seat_is_dealt_again_only_with_its_input(short_of_room, panel):
    bench = Bench(panel=panel)
    workers = bench.hire("aa", tags=["t"]) + bench.hire("a", value=FAIL, tags=["t"])
    bench.submit(input=TEXT)
    bench.run(0.4)
    [spare], leader = bench.hire("b", work_s=0, tags=["t"]), bench.shards[1].leader
    for worker in workers:
        worker.answer()
    for found in None, encode(TEXT):
        bench.run(0.5)
        assert not spare.tasks and not bench.seals and leader.rounds.shelf.wanted() == [round_key(1, 1)]
        leader.give_inputs({round_key(1, 1): found})
    bench.run(0.5)
    assert spare.tasks[0].offer.input == encode(TEXT) and bench.seals[0].fresh == 3


def test_a_gateway_that_a_panels_workers_move_to_gets_the_terms_once_the_input_is_back(short_of_room):
    bench = Bench(panel={"t": 2, "u": 1})
    mover, dying = bench.hire("aa", tags=["t"])
    [other] = bench.hire("a", tags=["u"])
    bench.submit(input=TEXT)
    bench.run(0.4)
    assert shelved(bench) == [1]
    mover.hang_up()
    mover.connect("b")
    dying.hang_up()
    bench.run(4)
    leader = bench.shards[1].leader
    assert leader.rounds.shelf.wanted() == [round_key(1, 1)]
    leader.give_inputs({round_key(1, 1): encode(TEXT)})
    bench.run(0.2)
    assert bench.inputs_sent[round_key(1, 1), "b"] == 1 and not leader.rounds.shelf.wanted()

    bench.hire("b", work_s=0, tags=["t"])
    mover.answer(), other.answer()
    bench.run(0.3)
    leader.give_inputs({round_key(1, 1): encode(TEXT)})
    bench.run(0.5)
    assert bench.seals[0].status == "complete"
