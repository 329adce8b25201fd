"""An HTTP batch that no probe can choose a version for gets the shard's trial."""

import pytest

from tests.client.test_paid_once import broken_if_asked_first
from tests.client.test_questions import gives, panel, release  # noqa: F401
from tests.web.api import JOB, ROUNDS, Api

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
