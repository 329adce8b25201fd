"""A job's inputs start no faster than their values could be logged."""

import numpy as np
import pytest

from tallyhouse import Collect, Sum, VectorMean
from tallyhouse.aggregates import coerce
from tallyhouse.rounds.leading.starting import arrears
from tests.seats.bench import Bench
from tests.seats.test_notes import job_of

VECTORS = VectorMean(120_000)


@pytest.mark.parametrize("aggregate", [VECTORS, coerce({"n": Sum(), "mean": VECTORS})])
@pytest.mark.parametrize("fanout", [1, 18])
def test_a_burst_of_large_rounds_does_not_all_start_on_free_slots(aggregate, fanout):
    bench = Bench(aggregate=aggregate, fanout=fanout, deadline=60)
    bench.surroundings.memory_bytes = 1 << 30  # so that all of them have room
    workers = bench.hire("abc" * 6, slots=64)
    bench.job(2, fanout=1)
    bench.submit(360 // fanout)
    bench.submit(50, job=2)
    assert job_of(bench).opened * fanout < 100 and job_of(bench, 2).opened == 50
    assert "this job's open rounds" in bench.shards[1].leader.why_blocked(job_of(bench))
    bench.run(9)
    assert sum(len(worker.tasks) for worker in workers) == 360 + 50


def test_rounds_with_no_workers_bring_no_values():
    bench = Bench(aggregate=VECTORS, fanout=18)
    bench.submit(100)
    assert job_of(bench).opened == 100


def small_window(monkeypatch, value, **fields):
    """For ten values of 10 KB, after one round has shown their size."""
    monkeypatch.setattr(arrears, "WINDOW_BYTES", 100_000)
    monkeypatch.setattr(arrears, "BYTES_PER_S", 1)
    bench = Bench(fanout=1, **fields)
    bench.hire("abc", work_s=0.3, value=value, slots=64)
    bench.submit()
    bench.run(0.5)
    bench.submit(40)
    return bench


def test_a_size_is_learned_and_each_seal_makes_room(monkeypatch):
    bench = small_window(monkeypatch, bytes(10_000), aggregate=Collect())
    assert job_of(bench).open_count == 10
    bench.run(1.5)
    assert [seal.status for seal in bench.seals] == ["complete"] * 41


def test_values_that_are_smaller_than_expected_are_not_held_back(monkeypatch):
    bench = small_window(monkeypatch, np.ones(500, "f4"), aggregate=VectorMean(500))
    assert job_of(bench).open_count == 40
