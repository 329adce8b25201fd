import asyncio
import contextlib

import pytest

import tallyhouse as th
from tests.known.symptom import known, shows
from tests.seats.bench import Bench, counts
from tests.seats.test_lines import seals_of, with_wide_inputs_waiting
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


@known("a stuck worker counts as busy while a round that it has answered is open")
def test_an_input_does_not_wait_for_the_deadline_of_a_task_that_was_answered():
    bench = Bench(deadline=1, late="carry")
    bench.job(2, deadline=600)
    hung, slow, well = bench.hire("abc", work_s=0, slots=2)
    hung.work_s = None
    bench.submit()
    slow.work_s = None
    bench.submit(job=2)
    hung.answer()
    bench.run(0.2)
    bench.submit()
    slow.answer()
    bench.run(2)
    assert len(bench.seals) == 2 and len(hung.tasks) == 3
    bench.submit()
    bench.run(5)
    shows(len(well.tasks) == 3)
    assert len(well.tasks) == 4


@known("the head of a line starts once others have taken as many slots as it needs")
def test_a_wide_input_that_others_pass_still_waits_for_its_busy_slots():
    bench, holders = with_wide_inputs_waiting()
    bench.submit(20, job=2)
    bench.run(35)
    for worker in holders:
        worker.work_s = 0.05
    bench.run(1)
    [seal] = [seal for seal in bench.seals if seal.job_id == 10]
    shows((seal.status, counts(seal)) == ("partial", {"fresh": 8, "waiting": 2}))
    assert seals_of(bench, 10) == [{"fresh": 10}]


@known("slots are saved for the first in line for only 0.75 s")
def test_a_wide_job_with_a_tight_deadline_gets_slots_before_a_lower_priority():
    given = tasks_given_to_a_backlog_of_each_priority({}, fanout=10, slots=2, work_s=2.5, deadline=6)
    share = given["j2"] / given.total()
    shows(0.45 < share <= 0.9)
    assert share > 0.9
