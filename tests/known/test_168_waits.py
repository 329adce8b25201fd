import asyncio
import contextlib

import pytest

import tallyhouse as th
from tests.known.symptom import known, shows
from tests.seats.test_rivals import tasks_given_to_a_backlog_of_each_priority
from tests.worker.hosts import eventually


@pytest.mark.slow
@known("a job's rounds open in order, since they must seal in order")
def test_an_input_does_not_wait_behind_its_jobs_inputs_for_another_version(crew, release):
    busy = release("v1", lambda task: asyncio.sleep(3600), count=1, slots=1)
    idle = release("v2", lambda task: 1, count=1)
    job = crew.job(th.Sum(), fanout=1, deadline=600)
    for number in range(5):
        job.submit(number, version="v1")
    job.submit(9, version="v2")
    eventually(lambda: busy.inputs)
    with contextlib.suppress(AssertionError):
        eventually(lambda: idle.inputs, 3)
    shows(not idle.inputs)


@known("slots are saved for the first in line for only 0.75 s")
def test_a_wide_job_with_a_tight_deadline_gets_slots_before_a_lower_priority():
    given = tasks_given_to_a_backlog_of_each_priority({}, fanout=10, slots=2, work_s=2.5, deadline=6)
    share = given["j2"] / given.total()
    shows(0.45 < share <= 0.9)
    assert share > 0.9
