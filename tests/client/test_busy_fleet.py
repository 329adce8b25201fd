"""Drivers on a fleet that is short of slots or loses workers, through a real cluster."""

import asyncio
import contextlib
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import tallyhouse as th
from tests.client.conftest import Crew
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow

MORTAL = """
import os, sys, time, tallyhouse as th
worker = th.Worker(sys.argv[1], slots=4)

@worker.handler(sys.argv[2])
def grade(task):
    time.sleep(0.3)
    return os._exit(1) if task.input == "poison" else 1

worker.run()
"""


def test_an_input_that_ends_workers_gets_only_its_attempts_and_is_pointed_at(shared, client, crew):
    with contextlib.ExitStack() as cleanup:
        command = [sys.executable, "-c", MORTAL, shared.profile("worker"), crew.handler]
        workers = [cleanup.enter_context(subprocess.Popen(command)) for _ in range(7)]
        for worker in workers:
            cleanup.callback(worker.kill)
        client.wait_for_workers(7, handler=crew.handler, timeout=60)
        job = crew.job(th.Sum(), fanout=2, attempts=2, deadline=8)
        good, poison = job.map({"good": "text", "poison": "poison"}, window=1)
        assert (good.value, poison.status, poison.round) == (2, "short", 2)
        assert "The workers that took this input" in poison.explain().causes[0]
        assert job.submit("text").result(30).value == 2
        assert sum(worker.poll() is not None for worker in workers) <= 4


def test_submits_wait_for_busy_slots_with_their_deadlines_not_running_and_outlast_a_close(crew):
    crew.hire(lambda task, number: asyncio.sleep(0.2, 1), 6, slots=4)
    job = crew.job(th.Sum(), fanout=3, quorum=1, deadline=2, paused=True)  # all of them take 5 s
    for number in range(200):
        job.submit(number)
    job.resume()
    job.close()
    assert job.info().state == "closed" and job.info().opened < 200
    with pytest.raises(th.JobClosed):
        job.submit(200)
    assert [(seal.status, seal.fresh) for seal in job.seals()] == [("complete", 3)] * 200


def test_a_slow_judge_with_few_slots_is_on_every_panel(crew):
    crew.hire(lambda task, number: asyncio.sleep(0.01, 8), 2)
    crew.hire(lambda task, number: asyncio.sleep(0.2, 2), 1, slots=4)
    job = crew.job(th.Stats(), fanout=3, quorum=0.9, deadline=30)
    assert [seal.value.mean for seal in job.map({str(n): n for n in range(60)}, window=22)] == [6] * 60


def test_many_drivers_backlogs_get_full_quorums_and_spoil_neither_the_count_nor_another_job(
    shared, client, crew, request
):
    bystanders = Crew(shared, client)
    request.addfinalizer(bystanders.dismiss)
    bystanders.hire(lambda task, number: 1, 3)
    crew.hire(lambda task, number: asyncio.sleep(0.2, 1), 20, slots=4)
    other = bystanders.job(th.Sum(), fanout=3, quorum=1, deadline=5)
    jobs = [crew.job(th.Sum(), fanout=5, quorum=1, deadline=120) for _ in range(40)]

    def drive(job):
        return [seal.fresh for seal in job.map({str(n): n for n in range(8)})]

    with ThreadPoolExecutor(len(jobs)) as pool:
        drivers = [pool.submit(drive, job) for job in jobs]
        while wait(drivers, timeout=0.2).not_done:
            assert other.submit(0).result(30).value == 3
            assert client.live(handler=crew.handler).count in (20, None)
    assert [driver.result() for driver in drivers] == [[5] * 8] * len(jobs)


def test_a_failed_seat_goes_to_another_worker(crew):
    """Each input fails once. No worker fails twice in a row, since four times would bench it."""
    failed, have_just_failed = set(), set()

    def answer(task, number):
        if task.input not in failed and number not in have_just_failed:
            failed.add(task.input)
            have_just_failed.add(number)
            raise RuntimeError("try again")
        have_just_failed.discard(number)
        return 1

    crew.hire(answer, 6)
    job = crew.job(th.Sum(), fanout=3, quorum=0.9, deadline=20)
    seals = list(job.map({str(n): n for n in range(90)}, retry=False))
    assert [str(seal.explain()) for seal in seals if seal.fresh < 3] == []
    assert {int(seal.key) for seal in seals if seal.record.retried} == failed and len(failed) >= 60


def test_a_round_in_which_every_judge_abstains_seals_at_once(crew):
    def answer(task, number):
        if task.input % 10 == 0:
            raise th.Abstain
        return 1

    crew.hire(answer, 5)
    job = crew.job(th.Sum(), fanout=3, deadline=600)
    seals = list(job.map({str(n): n for n in range(100)}))
    short = [(seal.key, seal.record.closed_by) for seal in seals if seal.status == "short"]
    assert short == [(str(n), "exhausted") for n in range(0, 100, 10)]


def test_one_map_fills_the_fleet_while_its_first_round_holds_up_every_seal(crew):
    running, done = set(), set()

    async def answer(task, number):
        running.add(task.input)
        while len(running) < 400 or (task.input == 0 and len(done) < 999):
            await asyncio.sleep(0.05)
        done.add(task.input)
        return 1

    crew.hire(answer, 4, slots=100)
    job = crew.job(th.Sum(), fanout=1, deadline=60)
    assert [seal.value for seal in job.map((str(n), n) for n in range(1000))] == [1] * 1000


def test_a_map_takes_few_inputs_ahead_of_a_small_fleet(crew):
    crew.hire(lambda task, number: asyncio.sleep(0.05, 1), 3, slots=2)
    job = crew.job(th.Sum(), fanout=3, deadline=30)
    for seal in job.map((str(n), n) for n in range(100_000)):
        if seal.round == 60:
            break
    assert job.info().submitted < 160


def test_a_panel_has_one_version_and_names_it_unless_the_job_mixes_them(crew):
    crew.hire(lambda task, number: 1, 3, version="old")
    crew.hire(lambda task, number: 100, 3, version="new")
    began = time.time()
    job, items = crew.job(th.Stats(), fanout=3, deadline=20), {str(n): n for n in range(10)}
    for seal in [*job.map(items, version="old"), *job.map(items, version="new")]:
        assert seal.value.mean == {"old": 1, "new": 100}[seal.version]
        assert began - 1 < seal.sealed_at < time.time() + 1 and seal.waiting == seal.unknown == 0
    mixed = crew.job(th.Stats(), fanout=6, quorum=1, deadline=20, version="*").submit(0).result()
    assert (mixed.version, mixed.value.mean) == ("*", 50.5)


def test_a_higher_priority_passes_a_backlog(crew):
    order = []
    crew.hire(lambda task, number: order.append(task.input) or asyncio.sleep(0.1, 1), 2, slots=1)
    backlog = crew.job(th.Sum(), fanout=1, deadline=60, weight=100, paused=True)
    urgent = crew.job(th.Sum(), fanout=1, deadline=60, priority=1)
    for _ in range(200):
        backlog.submit("backlog")
    backlog.resume()
    eventually(lambda: order)
    assert [seal.value for seal in urgent.map({str(n): "urgent" for n in range(10)})] == [1] * 10
    assert order.count("backlog") < 100
    backlog.delete()
