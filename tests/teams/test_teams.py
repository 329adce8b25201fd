"""What teams' users and their admin do, on a real cluster."""

import json

import pytest
from msgspec import Raw

import tallyhouse as th
from tallyhouse.config.profile import load_profile
from tallyhouse.wire.api import Forward
from tallyhouse.wire.calls import ChangeJob
from tests.operations.helpers import run
from tests.teams.rig import answering, id_of, profile_of, workers
from tests.web.api import Api
from tests.worker.hosts import leader_of

pytestmark = pytest.mark.slow

GRADES = {"handler": "grade", "aggregate": th.Sum(), "fanout": 6, "floor": 0.1, "quorum": 1, "deadline": 10}


def test_a_job_is_served_by_its_teams_workers_and_the_shared_pool(cluster):
    with (
        workers(cluster, "evals", 2, {"grade": answering(1)}),
        workers(cluster, "", 1, {"grade": answering(10)}),
        workers(cluster, "*", 1, {"grade": answering(100)}),
    ):
        for team, count, total in ("evals", 3, 102), ("", 2, 110), ("rl", 1, 100):
            with th.connect(profile_of(cluster, "submitter", team)) as client:
                client.wait_for_workers(count, timeout=20)
                assert client.job("grades", **GRADES).submit(0, key="k").result(20).value == total
                assert ([job.name for job in client.jobs()], client.live().count) == (["grades"], count)


def test_an_admin_finds_a_teams_job_by_its_qualified_name(cluster):
    with th.connect(profile_of(cluster, "submitter", "evals")) as evals, th.connect() as admin:
        first = evals.job("grades", **GRADES).info()
        assert admin.job("evals::grades").info().id == first.id and "evals" in run("job", "list")
        with pytest.raises(th.NotFound, match="there is no job 'grades'"):
            admin.job("grades")
        with pytest.raises(th.Invalid, match="team"):
            evals.call(Forward(shard=first.shard, call=ChangeJob(job=first.id, spec={"team": ""})), Raw)
        admin.job("evals::grades").delete()
        assert evals.jobs() == [] and evals.job("grades", **GRADES).info().id > first.id


def test_a_tokens_highest_priority_is_enforced(cluster, tmp_path):
    run("token", "issue", "submitter", "--team", "rl", "--max-priority", 5, "--out", tmp_path / "rl.toml")
    with th.connect(tmp_path / "rl.toml") as client:
        with pytest.raises(th.Unauthorized, match="priority of at most 5, not 6"):
            client.job("eager", priority=6, **GRADES)
        job = client.job("modest", priority=5, **GRADES)
        with pytest.raises(th.Unauthorized, match="priority of at most 5, not 100"):
            job.update(priority=100)
        assert [(info.name, info.spec.priority) for info in client.jobs()] == [("modest", 5)]
    http = Api(cluster)
    http.token = load_profile(tmp_path / "rl.toml").token
    refusal = http("PATCH", "/v1/jobs/{job}", {"spec": {"priority": 6}}, expect=403, job="modest")
    assert "at most 5" in refusal["message"]


def test_the_audit_names_the_token_behind_each_change_through_a_lost_leader_and_a_restart(cluster):
    maker, breaker = id_of("submitter", "evals"), id_of("admin", "evals")
    with th.connect(profile_of(cluster, "submitter", "evals")) as client:
        job = client.job("grades", **GRADES)
        job.update(deadline=5, priority=1)
        job.pause()
        job.submit(0)
        job.cancel()
        lost = leader_of(client, job.info().shard)
    cluster.kill(lost)
    with th.connect(profile_of(cluster, "admin", "evals")) as client:
        client.job("grades").delete()
    run("token", "revoke", maker)
    of_job = [
        *((maker, action) for action in ("created", "changed deadline, priority of", "paused", "cancelled")),
        (breaker, "deleted"),
    ]
    for _ in range(2):
        events = json.loads(run("audit", "--json", "--job", "grades"))
        assert [(each["token"], each["action"]) for each in events] == of_job
        assert json.loads(run("audit", "--json", "--job", "evals::grades")) == events
        assert f"revoked token {maker}" in run("audit") and "deleted job grades" in run("audit")
        for name in cluster.names:
            cluster.restart(name)
        cluster.wait()
    own = Api(cluster, breaker)("GET", "/v1/audit")
    assert [(each["token"], each["action"]) for each in own] == of_job


def test_an_admin_is_told_when_a_name_could_mean_either_of_two_jobs(cluster):
    with (
        th.connect(profile_of(cluster, "submitter", "evals")) as team,
        th.connect(cluster.profile("admin")) as admin,
    ):
        with_no_team = admin.job("evals::twofold", **GRADES)
        assert admin.job("evals::twofold").info().spec.team == ""
        teams_own = team.job("twofold", **GRADES)
        with pytest.raises(th.Conflict, match="names both"):
            admin.job("evals::twofold")
        with_no_team.delete()
        assert admin.job("evals::twofold").info().spec.team == "evals"
        teams_own.delete()
