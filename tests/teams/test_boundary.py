"""Every call, route and dashboard view, with each kind of token. All that one team has is marked SECRET."""

import contextlib
import tempfile
from pathlib import Path
from typing import get_args

import pytest
from msgspec import Raw
from msgspec.msgpack import encode
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse import values
from tallyhouse.formats.numbers import OWN_RELEASE
from tallyhouse.model.job import JobSpec
from tallyhouse.web.routes import API
from tallyhouse.wire import api, backup, calls, pins
from tests.operations.helpers import restored, run
from tests.relay.rig import RelayProcess
from tests.teams.rig import answering, id_of, profile_of, workers
from tests.web.api import NO_BODY, Api, until
from tests.web.browser import CHROMIUM, open_tab
from tests.web.test_dashboard import sign_in
from tests.worker.hosts import leader_of

pytestmark = pytest.mark.slow

SECRET = "secret"
OUTSIDERS = [
    *((role, "rl") for role in ("reader", "submitter", "admin", "worker")),
    *((role, "") for role in ("reader", "submitter", "worker")),
    ("worker", "*"),
]
SPEC = JobSpec(handler="grade", aggregate=th.Collect(), fanout=1, deadline=5)
SUBMIT = {"input": values.encode(0), "request": b"r" * calls.REQUEST_BYTES}

# The other arguments of each call that names a job by its id.
JOB_CALLS = {
    calls.Submit: SUBMIT,
    calls.SubmitMany: {"submits": []},
    calls.FindKey: {"key": "k"},
    calls.FindShort: {},
    calls.ChooseVersion: {"keys": ["k"]},
    calls.ChangeJob: {"state": "paused"},
    calls.ReadCount: {},
    calls.TakeTurn: {"client": b"c", "seconds": 1.0},
    calls.DescribeJob: {},
    calls.DescribeRound: {},
    calls.ReadSeals: {"after": 0},
    calls.ReadDetail: {"round": 1},
    calls.ReadDetails: {"rounds": [1]},
    calls.ReadInputs: {"rounds": [1]},
    calls.ReadTable: {"after": 0, "until": 1, "seats": True},
    calls.ReadTimes: {"round": 1},
    calls.ReadPage: {"round": 1, "page": 0},
    calls.PlanTrim: {},
    calls.TrimJob: {"last": 1},
}
WRITES = calls.Submit, calls.SubmitMany, calls.ChooseVersion, calls.ChangeJob, calls.TakeTurn, calls.TrimJob
# These tell a caller what it may see.
SURVEYS = [
    api.AllJobs(),
    api.ReadJobs(rest={1: 0, 2: 0}),
    api.CountLive(detail=True, group_by=(f"{SECRET}-tag",)),
    api.CountLive(detail=True, viewer=SECRET),
    api.ReadCapacity(),
    api.DescribeCluster(),
    api.ReadStatus(),
    api.ReadAudit(),
    api.ReadDiskUsage(),
    api.Forward(shard=1, call=calls.ReadClock()),
]
# And these are for an admin with no team.
ADMINS_CALLS = [
    api.ReadView(),
    api.ReadUsage(),
    api.IssueToken(id="mine", role="admin"),
    api.ListTokens(),
    api.RevokeToken(id="none"),
    api.AddNode(name="d", address="127.0.0.1:1"),
    api.RemoveNode(name="none"),
    api.SetCluster(replace_after=None),
    api.SetZones(zones={"none": "z"}),
    api.SetStore(store="/none"),
    pins.PauseSweeps(shard=1, backup=b"b", seconds=0),
    api.FinalizeUpgrade(formats=OWN_RELEASE.formats),
    api.ReadSighting(),
    api.Recover(),
    backup.ReadIndex(shard=1),
    backup.ExportIds(shard=1),
    backup.ExportChanges(shard=1),
    backup.ExportMoreChanges(shard=1, capture=backup.Capture("a", b"", b""), page=1),
    backup.ExportPiece(shard=1, name=b"", offset=0),
    backup.ExportJobs(shard=1, after=0),
    backup.ExportHistory(shard=1, after=0),
    backup.ExportInputs(shard=1, after=0, until=0),
]
SURVEY_ROUTES = {
    *("/v1/jobs", "/v1/live", "/v1/capacity", "/v1/audit", "/v1/status", "/v1/overview", "/v1/du"),
    *("/metrics", "/healthz", "/readyz"),
}
BODIES = {"change_job": {"state": "paused"}, "cancel_inputs": {}, "list_answers": {}, "submit": {"input": 0}}
BODIES["submit_batch"] = {"rounds": [{"input": 0}]}
BODIES["trim_job"] = {"before": 0}
BODIES["put_blob"] = b"planted"
ADMINS_ROUTES = {"/v1/cluster"}


def test_every_call_and_route_is_listed():
    others = {api.OpenJob, api.DeleteJob}
    assert set(get_args(api.ApiCall)) == {*map(type, SURVEYS + ADMINS_CALLS), *others}
    assert set(get_args(api.Forwarded)) == {*JOB_CALLS, calls.ReadClock}
    assert {route.path for route in API if "{job}" not in route.path} == SURVEY_ROUTES | ADMINS_ROUTES


async def fail(task):
    raise ValueError(f"{SECRET} error")


@contextlib.contextmanager
def fleets(cluster, folder):
    """Three workers of the secret team and two of another, behind one relay."""
    marks = {"zone": f"{SECRET}-zone", "tags": [f"{SECRET}-tag"], "version": f"{SECRET}-version"}
    handlers = {"grade": answering(f"{SECRET} result"), f"{SECRET}-handler": fail}
    with (
        tempfile.TemporaryDirectory() as short,
        RelayProcess(cluster.profile("worker"), socket := Path(short, "relay"), folder / "relay.log"),
        workers(cluster, SECRET, 3, handlers, relay=str(socket), **marks),
        workers(cluster, "rl", 2, {"grade": answering("ours")}, relay=str(socket)),
        th.connect(cluster.profile("admin")) as admin,
    ):
        until(lambda: admin.status().live.relayed == 5)
        yield


def fill(cluster):
    with th.connect(profile_of(cluster, "submitter", SECRET)) as client:
        for name, handler in ("grades", "grade"), (f"{SECRET}-job", f"{SECRET}-handler"):
            job = client.job(name, handler=handler, aggregate=th.Collect(), fanout=3, deadline=5, attempts=1)
            job.submit(f"{SECRET} input", key="k").result(20)


def check_calls(client, role, job):
    def reply(call):
        return bytes(encode(client.call(call, Raw)))

    for kind, fields in JOB_CALLS.items():
        for local in False, True:
            with pytest.raises(th.Unauthorized if role == "reader" and kind in WRITES else th.NotFound):
                reply(api.Forward(shard=job.shard, call=kind(job=job.id, **fields), local=local))
    for call in SURVEYS:
        assert SECRET.encode() not in reply(call), call
    for call in ADMINS_CALLS:
        with pytest.raises(th.Unauthorized):
            reply(call)
    for name in job.name, f"{SECRET}::{job.name}":
        with pytest.raises(th.NotFound):
            reply(api.OpenJob(name=name))
    for name in job.name, f"{SECRET}::{job.name}", f"{SECRET}\n{job.name}":
        with contextlib.suppress(th.Unauthorized, th.Invalid):
            reply(api.DeleteJob(name=name, job=job.id, shard=job.shard))
    with pytest.raises(th.Unauthorized):
        reply(api.OpenJob(name="planted", spec=replace(SPEC, team=SECRET)))


def check_survey(http, route):
    def is_answered():
        """A node is not ready for a moment after a failover or a restore."""
        status, answer = http.send(route.method, route.path)
        assert status in (200, 403, 503) and SECRET not in str(answer), route.path
        return status != 503

    until(is_answered)


def check_routes(http, job, blob):
    for route in API:
        if route.path in SURVEY_ROUTES:
            check_survey(http, route)
        elif route.path in ADMINS_ROUTES:
            assert http.send(route.method, route.path, {})[0] == 403
        elif route.operation.__name__ != "create_job":  # which makes a job of the caller's own team
            body = BODIES[route.operation.__name__] if route.body else NO_BODY
            parts = {"round": 1, "key": "k", "blob": blob}
            path = {name: value for name, value in parts.items() if f"{{{name}}}" in route.path}
            for name in job.name, f"{SECRET}::{job.name}":
                assert http.send(route.method, route.path, body, job=name, **path)[0] in (403, 404), (
                    route.path
                )


def check_boundary(cluster, node="a"):
    with th.connect(profile_of(cluster, "reader", SECRET)) as own:
        before = own.jobs()
        assert [job.name for job in before] == ["grades", f"{SECRET}-job"]
        assert [each.item for each in own.job("grades").seal(1).value] == [f"{SECRET} result"] * 3
        profile_of(cluster, "submitter", SECRET)  # which a restored cluster has yet to issue
        http, blobs = Api(cluster, id_of("submitter", SECRET), node), {}
        for job in before:  # so that the node has them at hand
            http("GET", "/v1/jobs/{job}/rounds", job=job.name)
            blobs[job.name] = http("POST", "/v1/jobs/{job}/blobs", SECRET.encode(), job=job.name)["$blob"][
                "id"
            ]
        for role, team in OUTSIDERS:
            profile = profile_of(cluster, role, team)
            for job in before:
                check_routes(Api(cluster, id_of(role, team), node), job, blobs[job.name])
            if role == "worker":
                with pytest.raises(th.Unauthorized):
                    th.connect(profile)
                continue
            with th.connect(profile) as client:
                for job in before:
                    check_calls(client, role, job)
                count = 2 if team else 0
                until(lambda client=client, count=count: client.live(handler="grade").count == count)
                until(lambda client=client, count=count: client.capacity().workers == count)
                until(lambda client=client, count=count: sum(client.status().live.nodes.values()) == count)
        assert own.jobs() == before


def sees_every_mark(client):
    seen = b"".join(bytes(encode(client.call(call, Raw))) for call in SURVEYS)
    return all(f"{SECRET}-{what}".encode() in seen for what in ("job", "zone", "tag", "handler"))


def test_no_team_sees_or_changes_anothers_through_a_failover_and_a_restore(cluster, tmp_path):
    with fleets(cluster, tmp_path):
        fill(cluster)
        check_boundary(cluster)
        with th.connect() as admin:
            until(lambda: sees_every_mark(admin))  # a count of workers is unknown just after a stall
            lost = leader_of(admin, admin.job(f"{SECRET}::grades").info().shard)
        run("backup", tmp_path / "backup")
        cluster.kill(lost)
        cluster.wait()
        check_boundary(cluster, min(set(cluster.names) - {lost}))
    cluster.stop()
    with restored(tmp_path / "backup", tmp_path / "new", "--store", tmp_path / "store") as new:
        new.start()
        with fleets(new, tmp_path):
            check_boundary(new, "x")


@pytest.mark.skipif(not CHROMIUM, reason="no Chromium is on PATH")
def test_the_dashboard_shows_a_team_its_own_and_an_admin_all(cluster, tmp_path):
    with fleets(cluster, tmp_path), open_tab() as tab:
        fill(cluster)
        with th.connect(profile_of(cluster, "submitter", "rl")) as client:
            job = client.job(
                "grades", handler="grade", aggregate=th.Collect(), fanout=5, floor=0.2, deadline=5
            )
            assert [each.item for each in job.submit(0, key="our key").result(20).value] == ["ours"] * 2
        sign_in(tab, Api(cluster, id_of("submitter", "rl")))
        until(lambda: "our key" in tab.text("#round") and tab.text("#tiles b") == "2")
        assert SECRET not in tab.run("document.body.textContent")
        sign_in(tab, Api(cluster, "admin"))
        until(lambda: f"{SECRET} error" in tab.text("#round") and tab.text("#tiles b") == "5")
        until(lambda: "rl::grades" in tab.text("#jobs") and f"{SECRET}::grades" in tab.text("#jobs"))
