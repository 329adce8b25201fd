"""A running cluster's explanations name the right cause: the fleet, the cluster, the handler or the input."""

import asyncio
import contextlib
import time

import tallyhouse as th
from tallyhouse.model.export import verify
from tests.web.api import ROUND, Api
from tests.worker.hosts import eventually, script


def exported(cluster, job):
    line = Api(cluster)("GET", ROUND + "/export", job=job.name, round=1)
    assert "digest" in verify(line)
    return line


def test_seats_that_waited_for_a_slot_do_not_blame_the_handler(shared, crew):
    started = []
    crew.hire(lambda task, number: started.append(number) or asyncio.sleep(60), 2, slots=1)
    crew.job(th.Sum(), fanout=1, deadline=60).submit(0)
    eventually(lambda: started)
    job = crew.job(th.Sum(), fanout=2, every=60, deadline=1, input=0)
    told = job.seal(1).explain()
    assert (told.running, told.waiting, told.unknown) == (1, 1, 0)
    causes = " ".join(told.causes)
    assert "1 seat still waiting for a free slot" in causes and "1 seat still running" in causes
    assert "handler" not in causes and exported(shared, job)["waiting"] == 1


def test_an_input_that_kills_its_workers_is_named_with_their_version(shared, client):
    body = """
        @worker.handler("fragile", version="7")
        def grade(task):
            return os._exit(1) if task.input == "poison" else 1
    """
    with contextlib.ExitStack() as fleet:
        for _ in range(4):
            fleet.enter_context(script(shared.profile("worker"), body))
        client.wait_for_workers(4, handler="fragile", timeout=60)
        job = client.job(
            "fragile", handler="fragile", aggregate=th.Sum(), fanout=1, deadline=5, patience=0.75
        )
        told = job.submit("poison", key="essay-13").result(30).explain()
        assert "input" not in str(job.submit("fine").result(30).explain())
    assert told.causes[0].startswith("The workers that took this input (key 'essay-13') kept dying")
    assert (told.seats["silent"], told.retried, told.version) == (1, 1, "7")
    assert "version '7'" in str(told) and exported(shared, job)["version"] == "7"


def test_such_an_input_is_named_at_the_default_patience_too(shared, client):
    body = """
        @worker.handler("frail")
        def grade(task):
            os._exit(1)
    """
    with contextlib.ExitStack() as fleet:
        for _ in range(4):
            fleet.enter_context(script(shared.profile("worker"), body))
        client.wait_for_workers(4, handler="frail", timeout=60)
        job = client.job("frail", handler="frail", aggregate=th.Sum(), fanout=1, deadline=5)
        told = job.submit("poison", key="essay-13").result(30).explain()
    assert told.causes[0].startswith("The workers that took this input (key 'essay-13')")
    assert "isolate=True" in told.causes[0] and told.retried == 1


def test_a_round_that_no_seat_can_add_to_says_so_and_when(shared, crew):
    def abstain(task, number):
        raise th.Abstain("not my subject")

    crew.hire(abstain, 2)
    job, began = crew.job(th.Sum(), fanout=2, deadline=60), time.time()
    assert "once no seat could add to it" in str(job.submit(0).result(30).explain())
    line = exported(shared, job)
    assert line["closed_by"] == "exhausted" and began <= line["sealed_at"] <= time.time()


def test_a_rate_limit_is_named_and_not_taken_for_slow_workers(crew):
    calls = []

    def answer(task, number):
        calls.append(number)
        if len(calls) == 1:
            raise th.Retry("429: the quota is used up", after=0.01)
        return asyncio.sleep(60)

    crew.hire(answer, 1)
    told = crew.job(th.Sum(), fanout=1, deadline=3).submit(0).result(20).explain()
    assert "after asking to retry" in told.causes[0] and "slower" not in str(told)
    assert told.errors[0].endswith("429: the quota is used up")
