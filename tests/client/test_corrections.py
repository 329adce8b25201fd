"""`map` with `replace` leaves each key with its last input, whatever becomes of the earlier ones."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest

import tallyhouse as th
from tests.client.test_questions import release  # noqa: F401
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow
# ruff: noqa: F811

DRAFT, CORRECTED = 1, 2
BOTH = [("k", DRAFT), ("k", CORRECTED)]


@pytest.mark.parametrize("by", ["the same map", "another driver"])
def test_a_draft_that_loses_its_worker_does_not_undo_its_correction(crew, release, by):
    old = release("r1", lambda task: asyncio.sleep(60 if task.input == DRAFT else 0, task.input), count=1)
    job = crew.job(th.Sum(), fanout=1, attempts=1, deadline=20)
    with ThreadPoolExecutor(1) as pool:
        seals = pool.submit(list, job.map(BOTH if by == "the same map" else BOTH[:1], replace=True))
        eventually(lambda: old.inputs[DRAFT], 30)
        if by == "another driver":
            job.submit(CORRECTED, key="k", replace=True)
        eventually(lambda: old.inputs[CORRECTED], 30)
        old.leave()
        job.seal(1, 30)
        release("r1", lambda task: task.input, count=1)
        draft = seals.result(30)[0]
    assert job.seal(key="k").unchecked_value in (CORRECTED, None)  # its result may have left with the worker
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
