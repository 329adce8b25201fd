"""A key that has no version yet shows nothing about which one a call should take."""

import pytest

from tests.client.test_questions import gives, grades, panel, release  # noqa: F401
from tests.web.api import JOB, Api

pytestmark = pytest.mark.slow
# ruff: noqa: F811


def test_map_collects_a_closed_jobs_queued_keys(crew, release):
    job, items = panel(crew, deadline=20, paused=True), {str(n): n for n in range(12)}
    job.enqueue(items)
    release("r1", gives(1, 1), slots=3)
    job.resume()
    job.close()
    assert grades(job.map(items)) == {("r1", 1): 12}


@pytest.mark.parametrize("is_queued", [True, False], ids=["queued", "short with no workers"])
def test_a_batch_with_such_a_key_waits_for_workers(shared, crew, is_queued):
    job = panel(crew, deadline=0.2, paused=is_queued)
    first = job.submit(0, key="0")
    assert is_queued or first.result(20).status == "short"
    rounds = [{"key": str(n), "input": n} for n in range(2)]
    batch = Api(shared)("POST", JOB + "/batch", {"rounds": rounds}, job=job.name)
    assert (batch["rounds"], batch["version"]) == ([1, 2], None) and job.info().opened == (not is_queued)


@pytest.mark.parametrize("by", ["enqueue", "batch"])
def test_a_queue_does_not_keep_a_version_that_its_job_drops(shared, client, crew, release, by):
    job, _ = panel(crew, version="r1", paused=True), release("r2", gives(2))
    if by == "enqueue":
        client.job(job.name).enqueue({"k": 0})
    else:
        assert (
            Api(shared)("POST", JOB + "/batch", {"rounds": [{"input": 0}]}, job=job.name)["version"] == "r1"
        )
    job.update(version=None)
    job.resume()
    assert grades([job.seal(1, timeout=30)]) == {("r2", 2): 1}
