import pytest

import tallyhouse as th
from tallyhouse.limits import NAME_CHARS
from tests.teams.rig import profile_of
from tests.web.api import JOB, Api


@pytest.mark.slow
def test_an_admin_finds_a_teams_job_with_the_longest_name(cluster):
    name, api = "j" * NAME_CHARS, Api(cluster, "admin")
    with th.connect(profile_of(cluster, "submitter", "evals")) as client:
        job = client.job(name, handler="h", aggregate=th.Sum(), fanout=1, deadline=1)
    assert api("GET", JOB, job=f"evals::{name}")["id"] == job.id
    assert [event["action"] for event in api("GET", "/v1/audit", job=f"evals::{name}")] == ["created"]
    with th.connect(cluster.profile("admin")) as admin:
        admin.job(f"evals::{name}").delete()
        assert admin.jobs() == []
