"""Teams that share workers get equal shares of them, however many jobs each has."""

import pytest

from tallyhouse.config.tokens import issue
from tests.seats.bench import Bench
from tests.seats.test_rivals import given_in


def hire_shared(bench):
    token = issue(b"secret", "cluster", "worker", team="*")
    return [each for n in range(4) for each in bench.hire("abc", work_s=0.3 + n / 30, slots=4, token=token)]


@pytest.mark.parametrize(
    ("jobs", "shards"),
    [(12, (1,)), *(pytest.param(100, each, marks=pytest.mark.slow) for each in [(2,), (1, 2)])],
)
def test_a_team_with_many_backlogged_jobs_gets_no_more_than_a_team_with_one(jobs, shards):
    bench = Bench(shards=2, team="one")
    many = range(2, 2 + jobs)
    for job in many:
        bench.job(job, shard=shards[job % len(shards)], team="many")
    workers = hire_shared(bench)
    bench.submit(1000, job=1)
    for job in many:
        bench.submit(1500 // jobs, job=job)
    bench.run(1)
    given = given_in(6, bench, workers)
    assert given.total() > 0.7 * 48 * 6 / 0.35
    assert 0.43 < given["j1"] / given.total() < 0.57
    assert len(given) == 1 + jobs


@pytest.mark.slow
def test_weights_still_divide_a_teams_own_share():
    bench = Bench(shards=2, team="one")
    bench.job(2, team="two", weight=300)
    bench.job(3, shard=2, team="two", weight=100)
    workers = hire_shared(bench)
    for job in 1, 2, 3:
        bench.submit(1000, job=job)
    bench.run(1)
    given = given_in(8, bench, workers)
    assert 0.43 < given["j1"] / given.total() < 0.57 and 2.4 < given["j2"] / given["j3"] < 3.6
