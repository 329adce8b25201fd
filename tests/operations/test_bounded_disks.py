"""`du`, `job trim` and teams' shares, on real processes, through Python, HTTP and the command line."""

import json
import time
from datetime import timedelta
from random import Random

import pytest

import tallyhouse as th
from tallyhouse.limits import MIB
from tests.operations.helpers import fleet, job_of, restored, run
from tests.teams.rig import profile_of, workers
from tests.web.api import JOB, Api, until

pytestmark = pytest.mark.slow

LARGE = {"aggregate": th.Collect(), "deadline": 20, "keep_values": True, "keep_inputs": True}


def rows(first, stop, size_bytes=20_000):
    return {f"k{n}": Random(n).randbytes(size_bytes) for n in range(first, stop)}


def on_disk(cluster, node):
    while True:
        try:
            return sum(path.stat().st_size for path in (cluster.config(node).data / "history").rglob("*"))
        except FileNotFoundError:
            continue


def test_a_trim_frees_every_disk_and_lasts_through_restarts_and_a_restore(cluster, tmp_path):
    with fleet(cluster.profile("worker"), 2), th.connect() as client:
        job, other = job_of(client, "j", 2, **LARGE), job_of(client, "other", 2)
        kept = other.submit(1).result(30)
        seals = list(job.map(rows(1, 401)))
        before = json.loads(run("du", "--json"))["jobs"]
        assert list(before) == ["j", "other"] and before["j"] > 400 * 100_000
        cluster.kill("c")
        assert "paid for again" in run("job", "trim", "j", "--before-round", 381, status=1)  # nobody says yes
        assert "nothing was trimmed" in run("job", "trim", "j", "--before", "1h", "--yes")
        assert job.trim(before_round=381, dry_run=True) == 380 and job.seal(1).digest == seals[0].digest
        assert "Trimmed 380 rounds" in run("job", "trim", "j", "--before-round", 381, "--yes")
        with pytest.raises(th.Expired, match="oldest round kept is 381"):
            job.seal(380)
        assert [each is None for each in job.contributors([380, 381])] == [True, False]
        again = list(job.map(rows(380, 382)))
        assert [(seal.round, seal.reused) for seal in again] == [(401, False), (381, True)]
        for node in "cab":
            cluster.restart(node)
        until(lambda: all(on_disk(cluster, node) < before["j"] / 3 for node in "abc"), 60)
        assert client.du().jobs["j"] < before["j"] / 10 and other.seal(1).digest == kept.digest
        assert "trimmed" in [event.action for event in client.audit(job="j")]
        run("backup", backup := tmp_path / "backup")
    with restored(backup, tmp_path / "new") as new:
        new.start()
        with th.connect(new.profile()) as client:
            job = client.job("j")
            assert [seal.digest for seal in job.seals(380, follow=False)][:20] == [
                s.digest for s in seals[380:]
            ]
            with pytest.raises(th.Expired):
                job.seal(380)


def test_a_trim_by_age_takes_only_older_rounds_and_over_http_only_those_that_were_seen(cluster):
    http = Api(cluster, "admin")
    with fleet(cluster.profile("worker"), 1), th.connect() as client:
        job = job_of(client, "j", 1, deadline=20)
        list(job.map({n: n for n in range(5)}))
        between = time.monotonic()
        http("GET", JOB, job="j")
        seen = {"If-Match": http.tag}
        time.sleep(3)
        list(job.map({n: n for n in range(5, 8)}))
        assert job.trim(before=timedelta(days=1)) == 0
        assert job.trim(before=time.monotonic() - between - 0.1, dry_run=True) == 5
        http("POST", JOB + "/trim", {"before": 0}, expect=428, job="j", headers={"If-Match": None})
        http("POST", JOB + "/trim", {}, expect=400, job="j", headers=seen)
        assert http("POST", JOB + "/trim", {"before": 0}, job="j", headers=seen)["trimmed"] == 5
        http("GET", JOB + "/rounds/{round}", expect=410, job="j", round=5)
        assert job.trim(before_round=10**12) == 8 and job.submit(1).result(30).round == 9
        for bad in {}, {"before": -1}, {"before": "7d"}, {"before": time.time()}, {"before_round": 0}:
            with pytest.raises(th.Invalid):
                job.trim(**bad)
        assert "with its unit" in run("job", "trim", "j", "--before", "7", status=1)
        assert until(lambda: "j" in (usage := http("GET", "/v1/du"))["growth"] and usage, 60)["nodes"]["a"]
        assert "days left" in run("du")


def test_a_team_that_fills_its_share_is_refused_until_it_trims_and_others_go_on(cluster):
    async def echo(task):
        return task.input

    assert "from 1K" in run("cluster", "set", "--team-max-bytes", "lots", status=1)
    assert "8 MiB" in run("cluster", "set", "--team-max-bytes", "8M")
    with (
        workers(cluster, "*", 1, {"h": echo}),
        th.connect(profile_of(cluster, "submitter", "big")) as big,
        th.connect(profile_of(cluster, "submitter", "small")) as small,
        th.connect() as admin,
    ):
        jobs, other = [job_of(big, name, 1, **LARGE) for name in "jk"], job_of(small, "j", 1, deadline=20)
        assert len({job.info().shard for job in jobs}) == 2
        waiting = job_of(big, "waiting", 1, deadline=20, paused=True)
        queued = waiting.submit(1)
        for job in jobs:
            list(job.map(rows(0, 1, 900_000) | rows(1, 2, 600_000)))
        until(lambda: "team 'big' has filled" in waiting.info().blocked and jobs[0].info().blocked)
        with pytest.raises(th.Overloaded, match="8 MiB; see `tallyhouse du`"):
            jobs[0].submit(0)
        waiting.resume()
        assert [other.submit(n).result(30).value for n in range(5)] == list(range(5))
        assert waiting.info().opened == 0 and jobs[1].seal(1).status == "complete"
        assert "These are full: big" in run("status") and not small.status().full_teams
        assert list(small.du().teams) == ["small"] and admin.du().jobs["big::j"] > 4 * MIB
        jobs[0].trim(before=0)
        assert queued.result(30).value == 1

        assert Api(cluster, "admin")("PATCH", "/v1/cluster", {"team_max_bytes": MIB})["replace_after"] is None
        until(lambda: waiting.info().blocked)
        admin.set_cluster(team_max_bytes=None)
        until(lambda: not waiting.info().blocked and not admin.status().full_teams)
