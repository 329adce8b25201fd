import asyncio
import itertools
import json

import numpy as np
import pytest

import tallyhouse as th
from tallyhouse import limits
from tallyhouse.model.export import verify
from tallyhouse.node.local import LocalCluster
from tallyhouse.values import to_json
from tallyhouse.wire.api import IssueToken, RevokeToken
from tests.web.api import ANY_STATE, JOB, ROUND, ROUNDS, Api, events, until

EVENTS = JOB + "/events"
IDLE = {"handler": "nobody", "aggregate": {"type": "sum"}, "fanout": 1, "deadline": 0.02}


NEED_A_STORE = {"put_blob", "get_blob", "get_blob_value"}  # see tests/transfers


def test_every_operation_answers_as_it_is_described(api, crew, client, shared):
    crew.hire(lambda task, number: task.input["n"] + number, count=4)
    name = "essays/é %2F {x}?#"
    spec = IDLE | {"handler": crew.handler, "fanout": 4, "deadline": 5, "quorum": 1, "keep_values": True}
    spec["keep_inputs"] = True
    job = api("PUT", JOB, {"spec": spec}, job=name)
    assert api("PUT", JOB, {"spec": spec}, job=name)["id"] == job["id"] == client.job(name).id
    assert "fanout is 4, not 5" in api("PUT", JOB, {"spec": spec | {"fanout": 5}}, 409, job=name)["message"]

    first = api("POST", ROUNDS, {"input": {"n": 10}, "key": "k"}, job=name, wait=10)
    assert (first["round"], first["seal"]["value"]) == (1, 46)
    assert first["seal"]["digest"] == client.job(name).seal(1).digest
    assert client.job(name).submit({"n": 10}, key="k").round == 1
    api("POST", ROUNDS, {"input": {"n": 11}, "key": "k"}, 409, job=name)
    api("POST", ROUNDS, {"input": {"n": 0}, "after": 0}, 409, job=name)
    assert api("POST", ROUNDS, {"input": {"n": 0}, "after": 1}, job=name) == {"round": 2, "seal": None}
    second = api("GET", ROUND, job=name, round=2, wait=10)
    api("GET", ROUND, expect=404, job=name, round=3)
    assert api("GET", JOB + "/keys/{key}", job=name, key="k") == first["seal"]
    api("GET", JOB + "/keys/{key}", expect=404, job=name, key="a/b")
    assert api("GET", ROUNDS, job=name) == {"seals": [first["seal"], second], "ended": False}
    assert api("GET", ROUNDS, job=name, after=1, limit=1)["seals"] == [second]

    people = api("GET", ROUND + "/contributors", job=name, round=1, values="true")
    assert {each["worker"]: each["value"] for each in people} == {f"w{n}": 10 + n for n in range(4)}
    assert api("GET", ROUND + "/explanation", job=name, round=1)["zones"]["east"]["fresh"] == 2
    assert api("GET", ROUND + "/input", job=name, round=1) == {"input": {"n": 10}}
    assert sorted(seat["value"] for seat in api("GET", ROUND + "/seats", job=name, round=1)) == [
        10,
        11,
        12,
        13,
    ]
    assert verify(api("GET", ROUND + "/export", job=name, round=1)) == ["digest", "contributors", "result"]
    assert verify(api("GET", ROUND + "/export", job=name, round=1, contributors="false")) == ["digest"]

    until(lambda: api("GET", "/v1/live", handler=crew.handler)["count"] == 4)
    assert api("GET", "/v1/live", handler=crew.handler, tags=["a", "b"], detail="true")["count"] == 0
    until(lambda: api("GET", "/v1/capacity", handler=crew.handler)["workers"] == 4)
    api("GET", "/v1/capacity", expect=400, tags=[str(n) for n in range(limits.TAGS + 1)])
    assert len(api("GET", "/v1/status")["nodes"]) == 3
    assert name in [each["name"] for each in api("GET", "/v1/jobs")]
    for path in "/v1/audit", "/v1/overview", "/metrics", "/healthz", "/readyz":
        api("GET", path)

    changed = api("PATCH", JOB, {"spec": {"deadline": 3}, "state": "paused"}, job=name)
    assert (changed["spec"]["deadline"], changed["spec"]["fanout"], changed["state"]) == (3, 4, "paused")
    assert api("PATCH", JOB, {"spec": {"patience": 7}}, job=name)["spec"]["patience"] == 7
    api("PATCH", JOB, {"spec": {"patience": -1}}, 400, job=name)
    api("PATCH", JOB, {"spec": {"handler": "other"}}, 400, job=name)
    api("PATCH", JOB, {"state": "closed"}, job=name)
    assert api("GET", ROUND, expect=409, job=name, round=3)["error"] == "JobClosed"
    assert [kind for kind, *_ in events(api("GET", EVENTS, job=name))] == ["seal", "seal", "end"]
    assert api("GET", JOB, job=name)["sealed"] == api("DELETE", JOB, job=name)["sealed"] == 2
    api("GET", ROUNDS, expect=404, job=name)

    api("PUT", JOB, {"spec": IDLE}, headers=ANY_STATE, job=name)
    api("GET", JOB + "/latest-short", expect=404, job=name)
    api("POST", ROUNDS, {"input": 0}, job=name, wait=10)
    assert api("GET", JOB + "/latest-short", job=name)["round"] == 1
    api("PATCH", JOB, {"state": "paused"}, job=name)
    api("POST", ROUNDS, {"input": 0}, job=name)
    assert api("GET", ROUND + "/progress", job=name, round=2)["state"] == "queued"
    assert api("POST", JOB + "/batch", {"rounds": [{"input": 0}], "version": "1"}, job=name)["rounds"] == [3]
    api("POST", JOB + "/cancel", {"keys": ["none of these"]}, job=name)
    assert api("GET", ROUND + "/progress", job=name, round=2)["state"] == "queued"
    api("POST", JOB + "/cancel", {}, job=name)
    assert api("GET", ROUND, job=name, round=3, wait=10)["cancelled"]
    assert len(api("POST", JOB + "/answers", {}, job=name)["seals"]) == 3
    api("POST", JOB + "/answers", {"cursor": "1-2-x"}, 400, job=name)
    assert verify(api("GET", ROUND + "/export", job=name, round=3, contributors="false")) == ["digest"]
    assert api("POST", JOB + "/trim", {"before_round": 3}, job=name)["trimmed"] == 2
    table = api("GET", JOB + "/table", job=name)
    assert ([row["round"] for row in table["rows"]], table["expired"]) == ([3], 2)
    assert api("GET", ROUND + "/timeline", job=name, round=3)["workers"] < 60
    assert name in api("GET", "/v1/du")["jobs"]
    (admin := Api(shared, "admin"))("PATCH", "/v1/cluster", {"team_max_bytes": None})
    described = {each["operationId"] for path in api.described["paths"].values() for each in path.values()}
    assert "--store" in api("POST", JOB + "/blobs", b"abc", 413, job=name)["message"]
    assert api.answered | admin.answered == described - NEED_A_STORE


def test_a_batch_is_answered_round_by_round_and_is_safe_to_repeat(api, crew):
    crew.hire(lambda task, _: len(task.input), count=1, slots=64)
    job, path = crew.job(th.Sum(), fanout=1, deadline=30), JOB + "/batch"
    rounds = [{"key": f"k{n}", "input": "x" * n} for n in range(256)]
    for _ in range(2):
        assert api("POST", path, {"rounds": rounds}, job=job.name)["rounds"] == list(range(1, 257))
    assert [job.seal(n + 1).value for n in range(256)] == list(range(256))

    mixed = [{"key": "k1", "input": "other"}, {"key": "new", "input": {"$bytes": "AAAA"}}]
    refused, taken = api("POST", path, {"rounds": mixed}, job=job.name)["rounds"]
    assert (refused["error"], taken, job.seal(257).value) == ("Conflict", 257, 3)

    api("POST", path, {"rounds": [{"input": 0}] * 2049}, 400, job=job.name)
    api("POST", path, {"rounds": [{"input": 0}, {"key": "no input"}]}, 400, job=job.name)
    api("POST", path, {"rounds": [{"input": "x" * 600_000}] * 2}, 413, job=job.name)
    assert job.info().submitted == 257


def test_a_short_key_is_asked_again_on_request_and_a_missing_fleet_can_refuse_it(api):
    name, asked = "retried", {"input": 1, "key": "a/b"}
    api("PUT", JOB, {"spec": IDLE}, job=name)
    assert api("POST", ROUNDS, asked, job=name, wait=10)["seal"]["status"] == "short"
    assert api("POST", ROUNDS, asked, job=name)["round"] == 1
    refused = api("POST", ROUNDS, asked | {"retry": True, "needs_workers": True}, 429, job=name)
    assert "needs 1 live worker with handler 'nobody'" in refused["message"]
    assert api("POST", ROUNDS, asked | {"retry": True}, job=name)["round"] == 2
    assert api("GET", JOB + "/keys/{key}", job=name, key="a/b", wait=10)["round"] == 2
    settings = {"priority": -5, "weight": 0.5, "attempts": 1, "version": "*"}
    assert settings.items() <= api("PATCH", JOB, {"spec": settings}, job=name)["spec"].items()


def test_each_operation_needs_the_role_that_it_names(shared):
    callers = {role: Api(shared, role) for role in ("worker", "reader")}
    for path, operations in callers["reader"].described["paths"].items():
        for method, operation in operations.items():
            arguments = {p["name"]: 1 for p in operation["parameters"] if p["in"] == "path"}
            for (role,) in (scheme["token"] for scheme in operation["security"]):
                ask = method.upper(), path, b"{}"
                for header in "", "Bearer nonsense", "Basic " + callers["reader"].token:
                    callers["reader"](*ask, 401, headers={"Authorization": header}, **arguments)
                callers["worker"](*ask, 403, **arguments)
                status, _ = callers["reader"].send(*ask, **arguments)
                assert (
                    (status == 403)
                    == (role != "reader")
                    == (method != "get" and not path.endswith("/answers"))
                )


def test_arrays_and_bytes_cross_as_tagged_json_up_to_the_limit(api, crew):
    crew.hire(lambda task, _: task.input["x"][:3] * len(task.input["b"]), count=1)
    job = crew.job(th.VectorMean(3), fanout=1, deadline=10)
    x = np.arange(limits.INPUT_BYTES // 4, dtype=np.float32)
    fits = to_json({"x": x[:-20], "b": b"\0\xff"})
    seal = api("POST", ROUNDS, {"input": fits}, job=job.name, wait=10)["seal"]
    assert seal["value"]["$array"]["data"] == [0, 2, 4]
    assert "1,048,576" in api("POST", ROUNDS, {"input": to_json(x)}, 413, job=job.name)["message"]


def test_a_short_round_has_no_value(api, crew):
    crew.hire(lambda task, _: 7, count=1)
    job = crew.job(th.Sum(), deadline=0.5)
    seal = api("POST", ROUNDS, {"input": None}, job=job.name, wait=10)["seal"]
    assert (seal["status"], seal["value"], seal["unchecked_value"]) == ("short", None, 7)


def test_a_name_follows_a_recreated_job_and_an_id_does_not(shared, api):
    other = Api(shared, node="b")
    old = api("PUT", JOB, {"spec": IDLE}, job="again")["id"]
    api("POST", ROUNDS, {"input": 1}, job="again", wait=5)
    other("DELETE", JOB, job="again")
    other("PUT", JOB, {"spec": IDLE}, headers=ANY_STATE, job="again")
    assert api("POST", ROUNDS, {"input": 1}, job="again")["round"] == 1
    api("GET", ROUNDS, expect=404, job="again", id=old)
    api("DELETE", JOB, expect=404, job="again", id=old)
    api("GET", EVENTS, expect=404, job="again", headers={"Last-Event-ID": f"{old}-1"})
    api("GET", EVENTS, expect=400, job="again", headers={"Last-Event-ID": "1"})
    api("GET", EVENTS, expect=404, job="again", headers={"Last-Event-ID": "4000000000-4000000000"})
    api("GET", EVENTS, expect=400, job="again", headers={"Last-Event-ID": "1-5000000000"})


def test_a_revoked_token_ends_its_stream_and_is_refused(shared, client):
    api = Api(shared)
    api("PUT", JOB, {"spec": IDLE}, job="quiet")
    api.token = client.call(IssueToken(id="gone", role="reader"), str)
    stream = events(api("GET", EVENTS, job="quiet"))
    assert next(stream) == (None, None, None)
    client.call(RevokeToken(id="gone"), None)
    assert list(stream) == [
        (
            "error",
            None,
            {"error": "Unauthorized", "message": "the token gone has been revoked, or has expired"},
        )
    ]
    api("GET", "/v1/live", expect=401)


@pytest.mark.parametrize(
    ("method", "url", "status"),
    [
        ("GET", "/v2/jobs", 404),
        ("GET", "/../node.key", 404),
        ("POST", "/v1/jobs", 405),
        ("GET", "/v1/jobs/%ff", 400),
        ("GET", "/v1/jobs/j/rounds/0", 400),
        ("GET", "/v1/jobs/j/rounds?wait=nan", 400),
        ("GET", "/v1/jobs/j/rounds?limt=3", 400),
        ("GET", "/v1/jobs/j/rounds?limit=3&limit=4", 400),
        ("GET", "/v1/jobs/" + "j" * 5000, 413),
        ("GET", "/v1/jobs/" + "j" * 9000, 400),
    ],
)
def test_a_bad_url_is_refused_in_json(api, method, url, status):
    reply = api.open(method, url)
    assert (reply.status, json.load(reply).keys()) == (status, {"error", "message"})


def test_a_stream_in_any_order_gives_answers_behind_a_slow_round_and_resumes_with_no_gap(api, crew):
    async def answer(task, number):
        await asyncio.sleep(600 * (task.input == 2))
        return task.input

    def stream(**headers):
        reply = api("GET", EVENTS, job=job.name, ordered="false", headers=headers)
        return (each for each in events(reply) if each[0])

    crew.hire(answer, count=1)
    job = crew.job(th.Sum(), fanout=1, deadline=600)
    first = stream()
    for number in range(1, 5):
        job.submit(number, key=number)
    early = list(itertools.islice(first, 3))
    assert sorted((seal["round"], seal["value"]) for _, _, seal in early) == [(1, 1), (3, 3), (4, 4)]
    assert early[-1][1].rpartition("-")[0] == f"{job.id}-1"
    job.cancel(running=True)
    job.close()
    assert [(name, data.get("round")) for name, _, data in first] == [("seal", 2), ("end", None)]
    resumed = stream(**{"Last-Event-ID": early[-1][1]})
    assert [data.get("round") for _, _, data in resumed] == [2, 3, 4, None]


def test_a_stream_over_tls_resumes_on_other_nodes_with_no_gap_or_repeat():
    with LocalCluster(tls=True, shards=1, gateways=1) as cluster:
        apis = {name: Api(cluster, node=name) for name in cluster.names}
        apis["a"]("PUT", JOB, {"spec": IDLE | {"every": 0.05}, "input": 0}, job="j")
        rounds, headers = [], {}
        for name in cluster.names:  # one of them leads
            stream = (each for each in events(apis[name]("GET", EVENTS, job="j", headers=headers)) if each[1])
            for _, headers["Last-Event-ID"], seal in itertools.islice(stream, 8):
                rounds.append(seal["round"])
            cluster.restart(name)
            cluster.wait()
        assert rounds == list(range(1, 25))
