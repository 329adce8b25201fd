"""A key keeps its fullest round, and one that a cancel has cut does not use it up."""

import asyncio

import pytest

import tallyhouse as th
from tests.client.test_questions import gives, panel, release  # noqa: F401
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow
# ruff: noqa: F811


@pytest.mark.parametrize(("quorum", "status"), [(1, "partial"), (0.6, "complete")])
def test_a_vote_that_a_cancel_cut_is_asked_again(crew, quorum, status):
    async def judge(task, _):
        await asyncio.sleep(150 if task.seat > 2 and task.round == 1 else 0)
        return "pass" if task.seat < 2 else "fail"

    crew.hire(judge, 5)
    job = crew.job(th.Vote(), fanout=5, quorum=quorum, deadline=200)
    first = job.submit(0, key="k")
    eventually(lambda: len(crew.outcomes) == 3, 30)
    job.cancel(running=True)
    assert (first.result(30).status, first.result().value.winner) == (status, "pass")
    assert job.submit(0, key="k").round == job.seal(key="k").round == 1
    for _ in range(2):
        assert [(seal.round, seal.value.winner) for seal in job.map({"k": 0})] == [(2, "fail")]
    assert job.seal(key="k").round == 2


def test_a_thinner_round_does_not_take_the_place_of_a_fuller_one(crew, release):
    judges = {1: 4, 2: 3, 3: 3, 4: 5}  # that answer, by round

    def grade(task):
        if task.seat >= judges[task.round]:
            raise th.Abstain("not this time")
        return 1

    release("r1", grade, count=5)
    job = panel(crew, fanout=5, quorum=1, deadline=60)
    assert job.submit(0, key="k").result(30).fresh == 4
    assert job.submit(0, key="k", retry="thin").result(30).fresh == 3
    assert job.seal(key="k").round == job.submit(0, key="k").round == 1
    for number, submitted in (1, 3), (4, 4), (4, 4):
        assert [seal.round for seal in job.map({"k": 0}, retry="thin")] == [number]
        assert (job.seal(key="k").round, job.info().submitted) == (number, submitted)


def test_a_complete_round_that_a_cancel_closed_is_asked_again_only_for_a_follower(crew):
    crew.hire(lambda task, _: asyncio.sleep(150 if task.seat == 2 and task.round == 1 else 0, 1), 3)
    job = crew.job(th.Sum(), fanout=3, quorum=0.6, grace=100, deadline=200, keep_inputs=True)
    first = job.submit(0, key="k")
    eventually(lambda: len(crew.outcomes) == 2, 30)
    job.cancel(running=True)
    assert first.result(30).status == "complete" and job.submit(0, key="k", retry=True).round == 1
    follower = crew.job(th.Sum(), fanout=1, deadline=200, source=job)
    assert follower.seal(key="k", timeout=30).status == "short"
    assert job.submit(0, key="k", retry=True).result(30).round == 2
    assert follower.seal(key="k", timeout=30).status == "complete"


def test_a_cut_round_that_is_asked_again_in_vain_is_still_the_answer(crew):
    async def grade(task, _):
        if task.round > 1:
            raise th.Abstain("not now")
        return await asyncio.sleep(150 * (task.seat == 2), 1)

    crew.hire(grade, 3)
    job = crew.job(th.Sum(), fanout=3, quorum=1, deadline=200)
    first = job.submit(0, key="k")
    eventually(lambda: len(crew.outcomes) == 2, 30)
    job.cancel(running=True)
    assert first.result(30).status == "partial"
    assert [seal.round for seal in job.map({"k": 0})] == [1] and job.info().submitted == 2
