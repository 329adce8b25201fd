"""Shards that wait for the same workers divide the gateways, and leave no slot idle for it."""

from collections import Counter
from random import Random

import pytest

from tallyhouse.rounds.leading.presence import bystanders, cells
from tallyhouse.wire.mesh import Claimant
from tests.seats.bench import Bench
from tests.seats.test_slots import tasks_by_job

WORKERS, WORK_S = 8, 0.4  # on each node; the least time of a task


@pytest.fixture(autouse=True)
def large_cluster(monkeypatch):
    monkeypatch.setattr(bystanders, "SMALL_CLUSTER", 2)
    monkeypatch.setattr(bystanders, "POLLED_PER_S", 1)
    monkeypatch.setattr(cells, "LEAST_WORKERS", 1)
    monkeypatch.setattr(cells, "LEAST_NODES", 1)


def backlogs(*jobs):
    """Each job is on a shard of its own."""
    bench = Bench(shards=len(jobs))
    for number in range(WORKERS):
        bench.hire("abc", work_s=WORK_S * (1 + number / 30), slots=1)
    for index, (fields, node) in enumerate(zip(jobs, "abc", strict=False)):
        surroundings = bench.shards[index + 1].leader._surroundings
        surroundings.node, surroundings.place = node, (index, len(jobs))
        inputs = fields.pop("inputs", 900)
        bench.job(index + 2, shard=index + 1, **{"fanout": 1} | fields)
        bench.submit(inputs, job=index + 2)
    bench.run(2)
    return bench


def given_by_node(bench, seconds):
    workers = {node: bench.workers[at::3] for at, node in enumerate("abc")}
    before = {node: tasks_by_job(workers[node]) for node in workers}
    bench.run(seconds)
    return {node: tasks_by_job(workers[node]) - before[node] for node in workers}


def are_all_busy(given, seconds):
    return all(each.total() > 0.7 * WORKERS * seconds / WORK_S for each in given.values())


def test_each_of_three_backlogs_keeps_to_its_own_node_and_hears_little_from_the_others():
    bench = backlogs({}, {}, {})
    given = given_by_node(bench, 3)
    assert {node: list(given[node]) for node in given} == {"a": ["j2"], "b": ["j3"], "c": ["j4"]}
    assert are_all_busy(given, 3) and {seal.status for seal in bench.seals} == {"complete"}
    assert [each.name[1] for each in bench.shards[2].leader.sessions if each.is_bystander] == ["a", "c"]


def test_a_cell_is_as_large_as_its_jobs_weights():
    given = sum(given_by_node(backlogs({"weight": 2}, {}), 2).values(), Counter())
    assert 1.7 < given["j2"] / given["j3"] < 2.3


def test_a_higher_priority_takes_every_cell():
    given = sum(given_by_node(backlogs({}, {}, {"priority": 1}), 2).values(), Counter())
    assert given["j4"] > 0.9 * given.total()


def test_the_cell_of_a_backlog_that_ends_is_soon_in_use_again():
    bench = backlogs({}, {}, {"inputs": 60})
    while bench.shards[3].machine.jobs[4].queue:
        bench.run(0.05)
    bench.run(0.9)
    assert are_all_busy(given_by_node(bench, 2), 2)


def test_a_round_that_is_too_wide_for_its_share_gets_more_gateways():
    bench = backlogs({"fanout": 10, "inputs": 50}, {}, {})
    bench.run(3)
    wide = [seal for seal in bench.seals if seal.job_id == 2]
    assert len(wide) > 4 and {seal.fresh for seal in wide} == {10}


def test_the_arcs_cover_every_gateway_and_overlap_only_at_their_ends():
    rng = Random(0)
    for _ in range(500):
        workers = [rng.choice([1, 30, 1000, 1100]) for _ in range(rng.randint(1, 30))]
        claimants = [Claimant("", shard, rng.choice([0.1, 1, 1, 7])) for shard in range(rng.randint(2, 30))]
        arcs = [cells.arc(workers, claimants, each) for each in claimants]
        assert {at for first, count in arcs for at in range(first, first + count)} == set(range(len(workers)))
        assert all(count for _, count in arcs) and sum(count for _, count in arcs) < len(workers) + len(arcs)
