"""Rate limits, outages and cancelling, through a real cluster."""

import asyncio
import json
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

import tallyhouse as th
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow


def items(count):
    return {f"i{n}": n for n in range(count)}


def test_the_public_retry_is_the_one_that_handlers_raise():
    assert issubclass(th.Retry, Exception)
    assert all(getattr(th, name).__module__.startswith("tallyhouse") for name in set(th.__all__) - {"aio"})


@pytest.mark.timed(alone=True)  # a busy neighbour bunches the calls that the provider counts by the clock
def test_a_rate_limit_gives_a_slower_run_with_full_panels_and_says_why(crew, caplog):
    bucket, calls = [100.0, time.monotonic()], Counter()

    async def grade(task, number):
        now = time.monotonic()
        bucket[:] = min(100, bucket[0] + (now - bucket[1]) * 100), now
        calls[bucket[0] >= 1] += 1
        if bucket[0] < 1:
            raise th.Retry("429 <b>slow\x1b[2J down</b>", after=0.5)
        bucket[0] -= 1
        await asyncio.sleep(0.3)
        return 1

    crew.hire(grade, slots=64)
    job, reasons = crew.job(th.Sum(), fanout=5, quorum=1, deadline=10), set()
    for seal in job.map(items(200)):
        assert seal.fresh == 5
        reasons.add(job.info().blocked)
    assert calls[True] == 1000 and calls[False] < 300
    assert any("429 <b>slow" in reason for reason in reasons) and "\x1b" not in "".join(reasons)
    assert "429 <b>slow" in caplog.text


def test_an_outage_is_probed_and_costs_no_item(crew):
    calls, outage = Counter(), []

    async def grade(task, number):
        if task.input >= 60 and not outage:
            outage.append(time.monotonic() + 4)
        is_down = bool(outage) and time.monotonic() < outage[0]
        calls[is_down] += 1
        if is_down:
            raise RuntimeError("503 Service Unavailable")
        await asyncio.sleep(0.5)
        return 1

    crew.hire(grade, slots=8)
    job = crew.job(th.Sum(), fanout=5, quorum=1, deadline=10)
    with ThreadPoolExecutor() as pool:
        run = pool.submit(lambda: list(job.map(items(150))))
        eventually(lambda: "probes" in job.info().blocked)
        assert "RuntimeError: 503 Service Unavailable" in str(job.progress(job.info().submitted))
        assert sum(seal.status == "short" for seal in run.result(60)) <= 1
    assert calls[True] < 600
    assert job.info().blocked == ""


def test_a_task_that_waits_to_retry_leaves_its_slot_to_another_job(crew):
    runs = []

    def grade(task, number):
        runs.append(task.input)
        if runs == ["limited"]:
            raise th.Retry(after=3)
        return 1

    crew.hire(grade, 1, slots=1)
    waiting = crew.job(th.Sum(), fanout=1, deadline=10).submit("limited")
    eventually(lambda: runs)
    assert crew.job(th.Sum(), fanout=1, deadline=2).submit("other").result(10).status == "complete"
    assert waiting.result(10).status == "complete"
    assert runs == ["limited", "other", "limited"]


def test_cancel_withdraws_queued_inputs_and_leaves_their_keys_as_they_were(crew):
    runs = []
    crew.hire(lambda task, number: runs.append(task.input) or task.input, 1)
    job = crew.job(th.Sum(), fanout=1)
    graded = job.submit(1, key="graded").result(10)
    job.pause()
    rounds = [job.submit(2, key="graded", replace=True), job.submit(3, key="new"), job.submit(4)]
    job.cancel()
    kept, dropped = job.submit(5, key="kept"), job.submit(6, key="dropped")
    job.cancel(["dropped"])
    seals = [each.result(10) for each in rounds]
    assert [(seal.status, seal.cancelled) for seal in seals] == [("short", True)] * 3
    with pytest.raises(th.ShortRound, match="withdrawn"):
        _ = seals[1].value
    assert job.seal(key="graded") == graded
    with pytest.raises(th.NotFound):
        job.seal(key="new")
    job.resume()
    assert job.submit(7, key="new").result(10).value == 7
    assert (kept.result(10).value, dropped.result(10).cancelled) == (5, True)
    assert (runs, job.info().short) == ([1, 5, 7], 0)


def test_a_map_stops_when_someone_cancels_its_inputs(crew):
    crew.hire(lambda task, number: 1, 1)
    job = crew.job(th.Sum(), fanout=1)
    job.pause()
    with ThreadPoolExecutor() as pool:
        run = pool.submit(lambda: list(job.map(items(5))))
        eventually(lambda: job.info().submitted == 5)
        job.cancel()
        with pytest.raises(th.Cancelled):
            run.result(10)
    assert job.info().submitted == 5


def test_ctrl_c_withdraws_only_that_runs_inputs(shared, crew, tmp_path):
    runs = []

    async def grade(task, number):
        runs.append(task.key)
        await asyncio.sleep(1)
        return 1

    crew.hire(grade, 1, slots=1)
    job, file = crew.job(th.Sum(), fanout=1, deadline=10), tmp_path / "in.jsonl"
    file.write_text("".join(json.dumps({"id": key}) + "\n" for key in items(100)))
    command = [sys.executable, "-m", "tallyhouse", "submit", job.name, file, "--key", "id"]
    with subprocess.Popen(
        [*command, "--profile", shared.profile("client")],
        stderr=subprocess.PIPE,
        text=True,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.default_int_handler),
    ) as run:
        eventually(lambda: runs and job.info().submitted >= 16)
        others = job.submit(0, key="another driver's")
        run.send_signal(signal.SIGINT)
        said = run.communicate(timeout=20)[1]
    assert run.returncode == 130 and "Rounds that had started still run" in said
    assert others.result(20).status == "complete"
    assert len(runs) < 6
