"""A gateway whose shards gather nothing reports results before it counts its supply again."""

from unittest.mock import patch

import pytest

from tallyhouse.gateway.seating import supply
from tallyhouse.wire.mesh import Update
from tallyhouse.worker import results
from tests.gateway.bench import SHARD, TICK_S, Bench


def counts_with_results(bench, meanwhile=lambda: None):
    """In the step that reports them, and in the next."""
    tasks, counts = bench.ask(1, 3), []
    for slot, task in tasks.items():
        bench.workers[slot].finish(task, results.of_value(1), bench.now)
    meanwhile()
    for _ in range(2):
        with patch.object(supply, "count_supply", wraps=supply.count_supply) as count:
            bench.run(TICK_S)
        counts.append(count.call_count)
        assert sum(map(len, bench.rows)) == 3
    return counts


def test_results_wait_for_no_count_while_slots_are_ample():
    assert counts_with_results(Bench(slots=64)) == [0, 1]


@pytest.mark.parametrize("slots", [1, 8])
def test_scarce_slots_are_reported_with_the_results_that_free_them(slots):
    assert counts_with_results(Bench(slots=slots))[0] == 1


def test_a_worker_that_has_come_is_counted_with_them():
    bench = Bench(slots=64)

    def join():
        bench.join(4, slots=64)
        bench.frozen = {1, 2, 3}
        bench.run(TICK_S)
        bench.frozen = set()

    assert counts_with_results(bench, join)[0] == 1


def test_a_shard_that_gathers_gets_both_in_one_report():
    bench = Bench(slots=64)
    assert counts_with_results(bench, lambda: bench.update(pace=0.024))[0] == 1


def test_at_a_tick_the_shard_that_has_results_is_told_first():
    bench, idle = Bench(), SHARD + 1
    bench.gateway.update(idle, Update((1, 1), start=[], clock=bench.now), bench.now)
    bench.gateway._awake = dict(reversed(bench.gateway._awake.items()))
    (slot, task), *_ = bench.ask(1, 3).items()
    bench.update(tick=bench.now)
    bench.gateway.update(idle, Update((1, 1), 2, clock=bench.now, tick=bench.now), bench.now)
    bench.workers[slot].finish(task, results.of_value(1), bench.now)
    bench.receive(slot, bench.workers[slot].flush(bench.now))
    assert [shard for shard, _ in bench.gateway.step(bench.now)] == [SHARD, idle]
