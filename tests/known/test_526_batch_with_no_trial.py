import pytest

from tests.client.test_paid_once import broken_if_asked_first
from tests.client.test_questions import panel
from tests.known.symptom import known, shows
from tests.web.api import JOB, Api


@pytest.mark.slow
@known("a batch's reply names its version, though no round can have shown by then that it works")
def test_a_paused_jobs_first_http_batch_is_not_given_to_a_broken_version(shared, crew, release):
    job, _ = panel(crew, deadline=20, paused=True), broken_if_asked_first(release)
    batch = Api(shared)("POST", JOB + "/batch", {"rounds": [{"key": "k", "input": 0}]}, job=job.name)
    job.resume()
    status = job.seal(batch["rounds"][0], timeout=30).status
    shows(status == "short")
    assert status == "complete"
