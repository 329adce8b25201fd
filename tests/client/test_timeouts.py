"""`map(timeout=)` holds, through a real cluster."""

import asyncio

import pytest

import tallyhouse as th
from tallyhouse.client import ramp

pytestmark = pytest.mark.slow


def test_inputs_that_are_still_in_hand_call_no_judge(crew, monkeypatch):
    monkeypatch.setattr(ramp.Ramp, "room", lambda self, now: 4 - self._rounds)
    called = set()
    crew.hire(lambda task, _: called.add(task.input) or asyncio.sleep(60, 1), 1, slots=64)
    job = crew.job(th.Sum(), fanout=1, deadline=100)
    seals = list(job.map({n: n for n in range(50)}, window=50, timeout=2))
    assert len(seals) == 50 and all(seal.cancelled for seal in seals[4:]) and called <= set(range(4))


def test_it_stops_the_rounds_of_a_driver_that_has_left(shared, crew):
    crew.hire(lambda task, _: asyncio.sleep(task.input, 1), 1, slots=8)
    job = crew.job(th.Sum(), fanout=1, deadline=200)
    with th.connect(shared.profile()) as client:
        next(client.job(job.name).map(iter([("quick", 0), ("slow", 150)]), timeout=4))
    seal = job.seal(2, timeout=30)
    assert seal.closed_by == "cancelled" or seal.cancelled
    assert "left a timeout with" in [event.action for event in crew._client.audit(job=job.name)]


def test_with_no_workers_its_inputs_are_withdrawn_and_count_as_no_short_round(crew):
    job = crew.job(th.Sum(), fanout=1, deadline=100)
    assert [seal.cancelled for seal in job.map({"a": 0, "b": 1}, timeout=1)] == [True, True]
    assert job.info().short == 0


def test_it_does_not_wait_for_rounds_that_another_call_has_asked_for(crew):
    crew.hire(lambda task, _: asyncio.sleep(task.input, 1), 1, slots=1)
    job = crew.job(th.Sum(), fanout=1, deadline=200)
    job.submit(0, key="graded").result(30)
    others = {"open": 150, "queued": 150}
    job.enqueue(others)
    seals = list(job.map(others | {"own": 150, "graded": 0}, timeout=1))
    assert [(seal.round, seal.status) for seal in seals] == [(0, "short")] * 2 + [
        (4, "short"),
        (1, "complete"),
    ]
    left = seals[0]
    assert (left.key, left.contributors(), left.values(), left.to_dict()["value"]) == ("open", [], [], None)
    with pytest.raises(th.ShortRound, match="short"):
        left.value  # noqa: B018
    assert "withdrawn" in str(left.explain()) and [job.progress(n).round for n in (2, 3)] == [2, 3]


def test_it_does_not_wait_for_a_followers_source(crew):
    crew.hire(lambda task, _: asyncio.sleep(0 if task.source else task.input, 1), 1, slots=4)
    source = crew.job(th.Sum(), fanout=1, deadline=200)
    follower = crew.job(th.Sum(), fanout=1, deadline=200, source=source)
    source.enqueue({"a": 0, "b": 0, "slow": 150})
    follower.seal(key="b", timeout=30)
    seals = follower.map({"a": 0, "slow": 150, "b": 0}, timeout=1)
    assert [(seal.key, seal.round) for seal in seals] == [("a", 1), ("slow", 0), ("b", 2)]
