"""Shards that all have backlogs for the same workers take each free slot once between them."""

import pytest

from tallyhouse import values
from tallyhouse.rounds.replicated.entry import CheckedSubmit
from tallyhouse.wire.calls import Submit
from tests.seats.bench import Bench

WORK_S, RUN_S = 0.5, 2.2
SHAPES = {  # each of 12 workers' slots, and a round's seats
    "a round needs every slot": (1, 12),
    "few slots": (1, 3),
    "many rounds end in each step": (32, 3),
}


@pytest.mark.parametrize("shards", [3, pytest.param(10, marks=pytest.mark.slow)])
@pytest.mark.parametrize(("slots", "fanout"), SHAPES.values(), ids=SHAPES)
def test_backlogs_that_begin_together_keep_the_fleet_busy_and_no_round_waits_at_gateways(
    shards, slots, fanout
):
    spec, fitting = {"fanout": fanout, "deadline": 1.9 * WORK_S}, 12 * slots // fanout
    bench = Bench(shards=shards, **spec)
    for number in range(2, shards + 1):
        bench.job(number, shard=number, **spec)
    for n in range(4):
        bench.hire("abc", work_s=WORK_S * (1 + n / 12), slots=slots)
    for number, shard in bench.shards.items():
        for n in range(3 * fitting):
            call = Submit(job=number, input=values.encode(n), request=n.to_bytes(4))
            shard.leader.command(CheckedSubmit(call, 1 << 30), id)
    bench.run(RUN_S)
    assert {seal.status for seal in bench.seals} == {"complete"}
    assert len(bench.seals) >= 3 * fitting


def test_a_lone_round_that_needs_every_slot_waits_only_for_its_claim_to_come_back():
    bench = Bench(shards=3)
    workers = bench.hire("abc", slots=1)
    bench.run(1)
    call = Submit(job=1, input=values.encode(0), request=b"r")
    bench.shards[1].leader.command(CheckedSubmit(call, 1 << 30), id)
    bench.run(0.05)
    assert all(worker.tasks for worker in workers)
