"""Answers in any order, time budgets and stopped rounds, by each interface."""

import asyncio
import itertools
import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import tallyhouse as th
from tallyhouse.client import map_calls
from tests.client.test_questions import tallyhouse
from tests.web.api import JOB, ROUNDS, Api
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow

HUNG = -1


@pytest.fixture
def job(crew):
    """One of its two seats hangs on a negative input."""
    crew.hire(
        lambda task, _: asyncio.sleep(600 if task.input < 0 and task.seat else 0, task.input), 2, slots=32
    )
    return crew.job(th.Sum(), fanout=2, quorum=1, deadline=100)


def in_async(shared, job, drive):
    async def main():
        async with asyncio.timeout(60), th.aio.connect(shared.profile()) as client:
            return await drive(await client.job(job.name))

    return asyncio.run(main())


def test_a_hung_input_hides_no_answer_and_a_cancel_keeps_its_receipt(client, crew, job):
    answers = job.map(enumerate([HUNG, *range(1, 100)]), ordered=False)
    early = {answer.key: answer for answer in itertools.islice(answers, 99)}
    assert {key: answer.value for key, answer in early.items()} == {n: 2 * n for n in range(1, 100)}
    assert job.info().sealed == 0 and len(early[7].contributors()) == 2
    assert job.seal(key=7, ordered=False) == early[7]
    eventually(lambda: len(crew.outcomes) == 199)
    job.cancel([0], running=True)
    [last] = answers
    assert (last.key, last.status, last.closed_by, last.value) == (0, "partial", "cancelled", HUNG)
    assert list(job.seals(follow=False)) == [last, *map(early.get, range(1, 100))]
    eventually(lambda: client.capacity(handler=crew.handler).free == 64)


def test_many_results_are_awaited_out_of_order(shared, job):
    async def drive(job):
        await job.pause()
        hung, *rounds = [await job.submit(n, key=n) for n in range(HUNG, 40)]
        results = asyncio.gather(*(round.result(ordered=False) for round in reversed(rounds)))
        with pytest.raises(TimeoutError, match="round 1 "):
            await asyncio.ensure_future(hung.result(0.1, ordered=False))
        await job.resume()
        return [seal.value for seal in await results]

    assert in_async(shared, job, drive) == list(range(78, -1, -2))


@pytest.mark.parametrize("ordered", [True, False])
def test_a_timeout_answers_every_input_that_was_taken_and_spares_other_drivers(job, ordered):
    def endless():
        for n in itertools.count():
            taken.append(n)
            yield n, HUNG if n % 2 else n

    taken, other = [], job.submit(HUNG, key="another driver's")
    answers = list(job.map(endless(), ordered=ordered, timeout=2))
    assert sorted(answer.key for answer in answers) == taken
    assert all(answer.closed_by == "cancelled" or answer.cancelled for answer in answers if answer.key % 2)
    assert job.info().settled == len(taken)
    with pytest.raises(TimeoutError):
        other.result(0.1, ordered=False)


def test_a_timeout_ends_a_map_behind_another_drivers_backlog(job):
    for number in range(80):
        job.submit(HUNG, key=f"other {number}")
    began = time.monotonic()
    answers = list(job.map({"a": 1, "b": 2}, timeout=0.5))
    assert time.monotonic() - began < 19  # its read would end by itself after 20 s
    assert [(each.key, each.cancelled, each.contributors()) for each in answers] == [
        ("a", True, []),
        ("b", True, []),
    ]
    assert job.info().opened < 80 and not job.info().sealed


def test_a_timeout_ends_a_map_that_has_no_workers_and_an_idle_source(shared, crew):
    async def idle():
        yield "a", 1
        await asyncio.Future()

    async def drive(job):
        return [(answer.key, answer.status) async for answer in job.map(idle(), timeout=0.5)]

    assert in_async(shared, crew.job(th.Sum(), deadline=100), drive) == [("a", "short")]


@pytest.mark.parametrize("bad", [0, -1, "5", True, float("nan")])
def test_a_bad_timeout(job, bad):
    with pytest.raises(th.Invalid, match="timeout"):
        next(job.map({"a": 1}, timeout=bad))


def test_over_http(shared, job):
    api = Api(shared)
    api("POST", ROUNDS, {"key": "hung", "input": HUNG}, job=job.name)
    first = api("POST", ROUNDS, {"key": "a", "input": 1}, job=job.name, wait=20, ordered="false")["seal"]
    assert first == api("GET", JOB + "/keys/{key}", job=job.name, key="a", ordered="false")
    page = api("POST", JOB + "/answers", {}, job=job.name)
    assert page["seals"] == [first] and first["value"] == 2
    assert api("POST", JOB + "/answers", {"cursor": page["cursor"]}, job=job.name)["seals"] == []
    api("POST", JOB + "/cancel", {"running": True}, job=job.name)
    [last] = api("POST", JOB + "/answers", {"cursor": page["cursor"]}, job=job.name, wait=20)["seals"]
    assert last["closed_by"] == "cancelled" and api("GET", ROUNDS, job=job.name)["seals"] == [last, first]


def test_from_the_command_line(shared, job, tmp_path):
    (file := tmp_path / "in.jsonl").write_text("-1\n1\n2\n")
    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(tallyhouse, shared, "submit", job.name, file, "--unordered", "--json")
        eventually(lambda: job.info().settled == 2, 30)
        assert tallyhouse(shared, "job", "cancel", job.name, "--running").returncode == 0
        assert json.loads(running.result().stdout.splitlines()[-1])["round"] == 1
    file.write_text("-2\n")
    assert (
        '"closed_by":"cancelled"'
        in tallyhouse(shared, "submit", job.name, file, "--timeout=2", "--json").stdout
    )


def test_a_map_outlasts_its_clients_timeout_without_a_cluster_and_says_so(shared, job, caplog, monkeypatch):
    monkeypatch.setattr(map_calls, "SLOW_CALL_S", 0.6)
    with th.connect(shared.profile(), timeout=1) as client, ThreadPoolExecutor(1) as pool:
        answers = client.job(job.name).map(enumerate(range(50)), window=2)
        next(answers)
        for name in shared.names:
            shared.kill(name)
        rest = pool.submit(list, answers)
        try:
            eventually(lambda: "is waiting: the cluster does not answer" in caplog.text, 20)
            time.sleep(1)
        finally:
            shared.start()
        assert [answer.value for answer in rest.result(60)] == list(range(2, 100, 2))
