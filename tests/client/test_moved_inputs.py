"""A queued input that gets other judges is not paid for twice, through a real cluster."""

import pytest

import tallyhouse as th
from tests.client.test_questions import ITEMS, gives, grades, panel, release  # noqa: F401

pytestmark = pytest.mark.slow
# ruff: noqa: F811


def test_a_key_that_is_queued_for_two_versions_is_paid_for_once_after_an_update(crew, release):
    job, workers = panel(crew, deadline=20), release("r2", gives(2))
    job.pause()
    for version in "r1", "r2":
        job.enqueue(ITEMS, version=version)
    with pytest.raises(th.Conflict, match=r"pay twice.*Cancel"):
        job.update(version="r2")
    job.cancel()
    job.update(version="r2")
    job.resume()
    assert grades(job.map(ITEMS)) == {("r2", 2): 60}
    assert set(workers.inputs.values()) == {3}


def test_an_update_back_to_a_grader_is_refused_until_its_keys_are_cancelled(crew, release):
    job, workers = panel(crew, deadline=20, version="r1"), release("r1", gives(1))
    graded = list(ITEMS)[:20]
    list(job.map({key: ITEMS[key] for key in graded}))
    job.update(version="r2")
    job.enqueue(ITEMS)
    with pytest.raises(th.Conflict, match=repr(graded[0])):
        job.update(version="r1")
    job.cancel(graded)
    job.update(version="r1")
    assert grades(job.map(ITEMS)) == {("r1", 1): 60}
    assert set(workers.inputs.values()) == {3}
