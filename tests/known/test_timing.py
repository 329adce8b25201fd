"""Late seals, and one job spoiling another. Each test fails only by its symptom."""

import time

import numpy as np
import pytest

from tallyhouse.aggregates import Collect, Values, VectorMean, coerce
from tallyhouse.limits import FANOUT
from tallyhouse.values import BLOB, encode
from tests.rounds.test_overload import Cluster
from tests.seats.bench import Bench
from tests.seats.test_gateway_room import VALUE, crowd, rejections, shrink_room


class Symptom(Exception):
    pass


def known(reason):
    return pytest.mark.xfail(strict=False, raises=Symptom, reason=reason)


@known("a gateway that one job has filled disconnects the workers that it shares with others")
def test_a_job_that_fills_a_gateway_costs_no_shared_worker_its_connection(monkeypatch):
    shrink_room(monkeypatch)
    bench = Bench(aggregate=Collect(), fanout=1)
    [worker] = bench.hire("a", value=VALUE, slots=64, tags=["other"])
    crowd(bench)
    assert [task.job for task in worker.tasks] == ["j2"] + ["j1"] * 30
    for task in worker.tasks[1:]:
        worker.answer(task)
        bench.run(0.03)
        if rejections(bench):
            raise Symptom("a worker with another job's task was disconnected")


@known("rounds that open before any lag shows are taken on trust")
def test_the_first_rounds_of_a_sudden_overload_are_through_on_time():
    cluster = Cluster(100, [0] * 800)
    started, worst_s = cluster.run(10)
    assert started
    if worst_s > cluster.jobs[0].deadline + 1:
        raise Symptom(f"results waited for {worst_s:.1f} s")


@known("only a dict of numbers and votes is combined while its round is open")
def test_a_dict_of_many_vectors_is_combined_within_a_second():
    names, seats = list(map(str, range(64))), np.arange(FANOUT, dtype=np.uint64)
    aggregate, blob = coerce(dict.fromkeys(names, VectorMean(1))), encode({name: [1] for name in names})
    assert aggregate.check(blob) is None
    values = Values(np.full(FANOUT, BLOB, np.uint8), seats, seats, seats, seats, [blob] * FANOUT)
    head_start = aggregate.head_start()
    list(head_start.add(values.blobs))
    began = time.thread_time()
    for _ in head_start.pieces(values, 0):
        if time.thread_time() > began + 1:
            raise Symptom("it takes over a second")
