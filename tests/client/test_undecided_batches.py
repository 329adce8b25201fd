"""An HTTP batch that no probe can choose a version for gets the shard's trial."""

import asyncio
import threading
import time

import pytest

from tests.client.test_paid_once import broken_if_asked_first
from tests.client.test_questions import gives, panel, release  # noqa: F401
from tests.web.api import JOB, ROUNDS, Api
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow
# ruff: noqa: F811


def send(api, job, numbers, has_after=False, **more):
    rounds = [
        {"key": str(n), "input": n, "retry": True} | ({"after": n} if has_after else {}) for n in numbers
    ]
    return api("POST", JOB + "/batch", {"rounds": rounds} | more, job=job.name)


def seals_of(job, *batches):
    return [job.seal(number, timeout=30) for batch in batches for number in batch["rounds"]]


@pytest.mark.parametrize("why", ["paused", "after"])
def test_a_broken_version_spoils_only_the_trial(shared, crew, release, why):
    api, job = Api(shared), panel(crew, deadline=20, paused=why == "paused")
    is_broken = broken_if_asked_first(release)
    batch = send(api, job, range(40), has_after=why == "after")
    job.resume()
    assert {(seal.status, is_broken[seal.version]) for seal in seals_of(job, batch)[8:]} == {
        ("complete", False)
    }
    again = send(api, job, range(40), version=batch["version"])
    assert {(seal.status, is_broken[seal.version]) for seal in seals_of(job, again)} == {("complete", False)}
    assert again["rounds"][8:] == batch["rounds"][8:]


def test_its_replys_version_keeps_a_file_to_one(shared, crew, release):
    api, job = Api(shared), panel(crew, deadline=20, paused=True)
    workers = {version: release(version, gives(1)) for version in ("r1", "r2")}
    first = send(api, job, range(12))
    second = send(api, job, range(12, 16), version=first["version"])
    assert send(api, job, range(12)) == first
    job.resume()
    [version] = {seal.version for seal in seals_of(job, first, second)}
    assert api("GET", JOB + "/keys/{key}", job=job.name, key="0", version=first["version"])["round"] == 1
    workers[version].leave()
    late = {"rounds": [{"key": "late", "input": 0, "needs_workers": True}], "version": first["version"]}
    assert api("POST", JOB + "/batch", late, job=job.name)["rounds"][0]["error"] == "Overloaded"
    assert (
        api("POST", ROUNDS, {"key": "0", "input": 0, "version": first["version"]}, job=job.name)["round"] == 1
    )


def test_a_withdrawn_round_names_no_version(shared, crew):
    job = panel(crew, paused=True)
    job.submit(0, key="k")
    job.cancel(["k"])
    assert job.seal(1).cancelled
    Api(shared)("POST", ROUNDS, {"input": 0, "version": "(as round 1)"}, 409, job=job.name)


@pytest.mark.parametrize("state", ["open", "queued"])
def test_an_unsettled_round_names_its_version_though_another_has_graded_since(shared, crew, release, state):
    api, job, gate = Api(shared), panel(crew, deadline=60, paused=True), threading.Event()

    async def last_waits(task):
        while task.input == 11 and not gate.is_set():
            await asyncio.sleep(0.02)
        return 1

    release("r1", last_waits), release("r2", last_waits)
    name = send(api, job, range(12))["version"]
    job.resume()
    own = job.seal(11, timeout=30).version
    job.submit(0, key="other", version="r1" if own == "r2" else "r2").result(30, ordered=False)
    if state == "queued":
        job.pause()
        name = f"(as round {send(api, job, [50], version=name)['rounds'][0]})"
    second = send(api, job, range(12, 24), version=name)
    job.resume()
    assert {job.seal(n, timeout=30, ordered=False).version for n in second["rounds"]} == {own}
    gate.set()


def test_a_batch_keeps_to_a_version_that_its_job_no_longer_names(shared, crew, release):
    api, job = Api(shared), panel(crew, deadline=20, version="r1")
    release("r1", gives(1)), release("r2", gives(2))
    seals_of(job, send(api, job, range(20)))
    job.update(version=None)
    job.submit(0, version="r2").result(30)
    batch = send(api, job, range(40))
    assert {seal.version for seal in seals_of(job, batch)} == {batch["version"]} == {"r1"}


@pytest.mark.parametrize("call", ["enqueue", "batch"])
def test_a_run_whose_probes_are_slow_keeps_to_their_version(shared, crew, release, call):
    job, gate = panel(crew, deadline=60), threading.Event()

    async def waits(task):
        while task.input != "other" and not gate.is_set():
            await asyncio.sleep(0.02)
        return 1

    releases = release("r1", waits), release("r2", waits)
    job.enqueue({n: n for n in range(24)}) if call == "enqueue" else send(Api(shared), job, range(24))
    other, own = sorted(releases, key=lambda each: len(each.inputs))
    job.pause()
    gate.set()
    job.seal(8, timeout=30)
    own.leave()
    time.sleep(3.5)  # after which it is no longer awaited
    job.resume()
    eventually(lambda: job.info().opened > 8)
    release(own.version, waits)
    assert {job.seal(n, timeout=60).version for n in range(1, 25)} == {own.version} and not other.inputs


def test_a_queued_rounds_version_gets_no_grade_that_may_be_anothers(shared, crew, release):
    api, job = Api(shared), panel(crew, deadline=20)
    release("r1", gives(1)), release("r2", gives(2))
    job.submit(12, key=12, version="r1").result(30)
    job.submit(0, version="r2").result(30)
    job.pause()
    name = send(api, job, range(12))["version"]
    assert send(api, job, [12], version=name)["rounds"][0]["error"] == "Overloaded"
    job.cancel(["0"])
    api("POST", ROUNDS, {"input": 0, "version": "(as round 3)"}, 409, job=job.name)
    job.cancel(["5"])
    api("POST", ROUNDS, {"input": 0, "version": "(as round 8)"}, 409, job=job.name)
    job.resume()
    assert (
        job.seal(14, timeout=30).version
        == seals_of(job, send(api, job, [12], version=name))[0].version
        == "r2"
    )


@pytest.mark.parametrize("fate", ["stopped", "empty", "never submitted"])
def test_a_round_that_got_no_version_names_none(shared, crew, release, fate):
    job = panel(crew, deadline=60 if fate == "stopped" else 0.5)
    job.submit(0, key="k")
    if fate == "stopped":
        eventually(lambda: job.info().opened)
        job.cancel(["k"], running=True)
    assert not job.seal(1).cancelled
    release("r1", gives(1))
    name = f"(as round {2 if fate == 'never submitted' else 1})"
    Api(shared)("POST", ROUNDS, {"input": 0, "version": name}, 409, job=job.name)
    Api(shared)("POST", JOB + "/batch", {"rounds": [{"input": 0}], "version": name}, 409, job=job.name)
