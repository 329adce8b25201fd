import pytest

import tallyhouse as th
from tests.known.symptom import known, shows
from tests.teams.rig import profile_of

GRADES = {"handler": "grade", "aggregate": th.Sum(), "fanout": 1, "deadline": 5}


@pytest.mark.slow
@known("any text may be a job's name, and a job with no team is looked for first")
def test_an_admin_finds_a_teams_job_whatever_other_jobs_are_named(cluster):
    with (
        th.connect(profile_of(cluster, "submitter", "evals")) as team,
        th.connect(cluster.profile()) as other,
    ):
        team.job("grades", **GRADES)
        other.job("evals::grades", **GRADES)
    with th.connect(cluster.profile("admin")) as admin:
        found = admin.job("evals::grades").info().spec.team
    shows(found == "")
    assert found == "evals"
