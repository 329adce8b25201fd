"""A run of new keys begins while only a broken version is served."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import tallyhouse as th
from tests.client.test_questions import ITEMS, gives, grades, panel, raises, release  # noqa: F401
from tests.web.api import JOB, Api

pytestmark = pytest.mark.slow
# ruff: noqa: F811


@pytest.mark.parametrize("call", ["map", "enqueue", "resume"])
def test_it_waits_for_the_last_grades_workers_who_have_just_dropped_out(crew, release, call):
    job, own = panel(crew, deadline=20), release("r1", gives(1))
    job.submit(0).result(20)
    broken = release("r2", raises)
    if call == "resume":
        job.pause()
        own.leave(), broken.leave()
        job.enqueue(ITEMS)
        own, broken = release("r1", gives(1)), release("r2", raises)
        time.sleep(1)  # for the shard to count them
    calls = {"map": lambda: list(job.map(ITEMS)), "enqueue": lambda: job.enqueue(ITEMS), "resume": job.resume}
    own.leave()
    with ThreadPoolExecutor(1) as pool:
        done = pool.submit(calls[call])
        time.sleep(0.3)
        release("r1", gives(1))
        done.result(30)
    assert not broken.inputs and grades(job.map(ITEMS, retry=False)) == {("r1", 1): 60}


@pytest.mark.parametrize("call", ["enqueue", "batch"])
def test_in_a_job_with_no_grade_it_waits_for_any_version_that_has_just_dropped_out(
    shared, crew, release, call
):
    api, job, sound = Api(shared), panel(crew, deadline=20, paused=True), release("r1", gives(1))
    release("r2", raises)
    time.sleep(1)  # for the shard to count them
    rounds = [{"key": key, "input": value} for key, value in ITEMS.items()]
    calls = {
        "enqueue": lambda: job.enqueue(ITEMS),
        "batch": lambda: api("POST", JOB + "/batch", {"rounds": rounds}, 409, job=job.name),
    }
    sound.leave()
    with ThreadPoolExecutor(1) as pool:
        done = pool.submit(calls[call])
        time.sleep(0.5)
        release("r1", gives(1))
        assert isinstance(done.exception(30), th.Conflict if call == "enqueue" else type(None))
    assert not job.info().submitted
