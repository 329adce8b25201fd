"""A key or a read gives the right round beside cancels, waves and settled rounds, through a real cluster."""

import asyncio

import pytest

import tallyhouse as th
from tallyhouse import limits
from tallyhouse.client.sync import Run
from tests.client.test_questions import raises

pytestmark = pytest.mark.slow

MANY = list(range(10, 10 + 3 * limits.EARLIER_ROUNDS))


@pytest.fixture
def job(crew):
    """A negative input fails, and 0 takes a minute."""
    crew.hire(lambda t, _: raises(t) if t.input < 0 else asyncio.sleep(0 if t.input else 60, t.input), 2)
    return crew.job(th.Sum(), fanout=1, deadline=100, attempts=1)


@pytest.mark.parametrize("queued", [[3, 4, 3], [*MANY, MANY[-2]]], ids=["few", "many"])
@pytest.mark.parametrize("graded", [[1, -2], [1, 2, 1]], ids=["short", "gone back"])
def test_a_cancel_leaves_a_key_with_the_input_that_it_had(job, graded, queued):
    for each in graded:
        before = job.submit(each, key="k", replace=True).result(20)
    job.pause()
    for each in queued:
        job.submit(each, key="k", replace=True)
    job.cancel()
    assert job.seal(key="k") == before and job.submit(graded[-1], key="k").round == before.round


def test_a_withdrawn_input_that_a_key_went_back_to_is_not_current(job):
    job.pause()
    run = Run(job, ["k"], lambda: None)
    run.enqueue({"k": 1})
    job.submit(2, key="k", replace=True)
    run.enqueue({"k": 1}, replace=True)
    run.withdraw()
    job.resume()
    assert job.seal(2).value == job.seal(key="k").value == 2


@pytest.mark.parametrize("change", [{}, {"wave": None, "until": None}], ids=["as it was", "waves ended"])
def test_a_round_whose_waves_ran_out_of_workers_is_thin(crew, change):
    def vote(task, _):
        return "yn"[task.seat % 2]

    crew.hire(vote, 4)
    job = crew.job(th.Vote(), floor=0.3, wave=5, until=th.Lead(4), deadline=20)
    [first] = job.map({"k": 0})
    crew.hire(vote, 6)
    job.update(deadline=30, **change)
    [second], [third] = job.map({"k": 0}, retry="thin"), job.map({"k": 0}, retry="thin")
    assert (first.fresh, second.round, third.round) == (4, 2, 2)


def test_the_latest_short_round_is_the_highest_that_has_settled(job):
    job.submit(0, key="slow")
    job.submit(-1, key="bad").result(20, ordered=False)
    assert job.latest_short().round == 2
    job.cancel(running=True)
    assert job.seal(1).status == "short" and job.latest_short().round == 2


@pytest.mark.parametrize("other_inputs", [[], [1]], ids=["latest", "earlier"])
def test_a_round_is_thin_by_waves_that_its_job_had_only_for_a_while(crew, other_inputs):
    def vote(task, _):
        return "yn"[task.seat % 2]

    crew.hire(vote, 4)
    job = crew.job(th.Vote(), floor=0.3, deadline=20)
    job.update(wave=5, until=th.Lead(4))
    first = job.submit(0, key="k").result(30)
    crew.hire(vote, 6)
    job.update(wave=None, until=None)
    for each in other_inputs:
        job.submit(each, key="k", replace=True).result(30)
    second, third = (job.submit(0, key="k", retry="thin", replace=True).result(30) for _ in range(2))
    assert (first.fresh, first.record.most_seats, second.fresh, third.round) == (4, 10, 10, second.round)
