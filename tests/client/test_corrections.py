"""`map` with `replace` leaves each key with its last input, whatever becomes of the earlier ones."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse.client.map_calls import MapCalls
from tallyhouse.client.retries import Retries
from tallyhouse.client.window import Window
from tallyhouse.wire.calls import BATCH_INPUTS
from tests.client.test_questions import raises, release  # noqa: F401
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow
# ruff: noqa: F811

DRAFT, CORRECTED = 1, 2
BOTH = [("k", DRAFT), ("k", CORRECTED)]


@pytest.mark.parametrize("by", ["the same map", "another driver"])
def test_a_draft_that_an_outage_spoils_does_not_undo_its_correction(crew, release, by, monkeypatch):
    async def grade(task):
        while task.round == 1 and not (workers.inputs[CORRECTED] and len(news) > 2):
            await asyncio.sleep(0.02)
        return raises(task) if task.round == 1 else task.input

    async def in_an_outage(calls, call, seen):
        news.append(call)
        return replace(await submit(calls, call, seen), slowdown="it starts only probes")

    workers, job = release("r1", grade), crew.job(th.Sum(), fanout=1, attempts=1, deadline=30)
    news, submit = [], MapCalls.submit
    monkeypatch.setattr(MapCalls, "submit", in_an_outage)
    monkeypatch.setattr(Retries, "_met_slowdown", lambda self, item: True)
    with ThreadPoolExecutor(1) as pool:
        seals = pool.submit(list, job.map(BOTH if by == "the same map" else BOTH[:1], replace=True))
        eventually(lambda: workers.inputs[DRAFT], 30)
        if by == "another driver":
            job.submit(CORRECTED, key="k", replace=True)
        draft = seals.result(40)[0]
    assert job.seal(key="k").value == CORRECTED
    assert (draft.round, draft.status) == (1, "short")


def test_a_draft_that_waited_for_workers_does_not_undo_a_correction_that_has_its_grade(crew, release, caplog):
    old, job = release("r1", lambda task: task.input), crew.job(th.Sum(), fanout=1, deadline=20)
    list(job.map(BOTH[1:]))
    old.leave()
    with ThreadPoolExecutor(1) as pool:
        seals = pool.submit(list, job.map(BOTH, replace=True, version="r1"))
        eventually(lambda: "is waiting" in caplog.text, 30)
        new = release("r1", lambda task: task.input)
        assert [seal.value for seal in seals.result(30)] == [DRAFT, CORRECTED]
    assert job.seal(key="k").value == CORRECTED and set(new.inputs) == {DRAFT}


def test_a_bad_draft_does_not_undo_its_correction(crew, release):
    release("r1", lambda task: raises(task) if task.input == DRAFT else task.input)
    job = crew.job(th.Sum(), fanout=1, attempts=1, deadline=20)
    assert [seal.status for seal in job.map(BOTH, replace=True)] == ["short", "complete"]
    assert job.seal(key="k").unchecked_value == CORRECTED


@pytest.mark.parametrize("ordered", [True, False])
def test_a_change_of_version_does_not_ask_a_draft_after_its_correction(crew, release, ordered, monkeypatch):
    broken = release("r1", lambda task: asyncio.sleep(150) if task.input == DRAFT else raises(task))
    job, finished, finish = crew.job(th.Sum(), fanout=1, deadline=200), [], Window.finish
    monkeypatch.setattr(Window, "finish", lambda self, item: finished.append(item) or finish(self, item))
    with ThreadPoolExecutor(1) as pool:
        seals = pool.submit(list, job.map(iter(BOTH), replace=True, ordered=ordered))
        eventually(lambda: finished, 30)
        broken.leave()
        sound = release("r2", lambda task: task.input)
        assert [seal.status for seal in seals.result(60)] == ["short", "short"]
    assert not sound.inputs and job.seal(key="k", ordered=False).round == 2


@pytest.mark.parametrize("how", ["map", "enqueue"])
def test_a_rerun_that_ends_before_a_correction_does_not_undo_it(crew, release, how):
    release("r1", lambda task: task.input)
    job = crew.job(th.Sum(), fanout=1, deadline=20)
    assert [seal.value for seal in job.map(BOTH, replace=True)] == [DRAFT, CORRECTED]
    between = [(n, 0) for n in range(BATCH_INPUTS)] if how == "enqueue" else []
    job.pause()
    with pytest.raises(th.Invalid):
        list(getattr(job, how)([BOTH[0], *between, ("bad", object()), BOTH[1]], replace=True))
    assert job.seal(key="k").value == CORRECTED
