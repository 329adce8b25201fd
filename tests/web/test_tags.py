"""An overwrite names the state that its sender saw, so one that was held on its way undoes no later one."""

import contextlib
import json
from concurrent.futures import ThreadPoolExecutor

import pytest

import tallyhouse as th
from tallyhouse.node.local import LocalCluster
from tests.web.api import JOB, ROUNDS, Api
from tests.web.test_limits import rest

BATCH, CANCEL = JOB + "/batch", JOB + "/cancel"
REPLACE = {"key": "k", "input": 1, "replace": True, "version": "v"}
OVERWRITES = [
    ("PATCH", JOB, {"state": "running"}),
    ("PATCH", JOB, {"state": "closed"}),
    ("PATCH", JOB, {"spec": {"weight": 3}}),
    ("POST", CANCEL, {}),
    ("POST", CANCEL, {"keys": ["k"]}),
    ("POST", ROUNDS, REPLACE),
    ("POST", BATCH, {"rounds": [REPLACE]}),
    ("DELETE", JOB, {}),
]


def tag_of(api, name):
    api("GET", JOB, job=name)
    return {"If-Match": api.tag}


@contextlib.contextmanager
def held(cluster, method, path, body, name, expect=412):
    """Its sender reads the tag, and its request reaches another node after the block."""
    tag = tag_of(Api(cluster), name)
    yield
    Api(cluster, node="b")(method, path, body, expect, headers=tag, job=name)


@pytest.mark.parametrize("request_", OVERWRITES)
def test_an_overwrite_needs_the_present_tag(api, client, crew, request_):
    earlier = crew.job(th.Sum(), paused=True, version="v")
    of_earlier = tag_of(api, earlier.name)
    earlier.delete()
    job = client.job(earlier.name, **crew.definition(th.Sum(), paused=True, version="v"))
    api(*request_, 412, headers=of_earlier, job=job.name)
    queued = job.submit(0, key="k")
    if request_[2] == {"state": "closed"}:  # which a paused job refuses while it has a queue
        job.cancel()
        queued.result(20)
    stale = tag_of(api, job.name)
    job.update(priority=1)
    before, present = job.info(), tag_of(api, job.name)
    for tag, status in (None, 428), (stale["If-Match"], 412), ("nonsense", 412):
        assert "If-Match: *" in api(*request_, status, headers={"If-Match": tag}, job=job.name)["message"]
    assert client.job(job.name).info() == before
    api(*request_, headers=present, job=job.name)
    assert api.tag and (api.tag != present["If-Match"] or request_[0] == "DELETE")


def test_a_change_does_not_undo_one_that_changed_nothing(shared, crew):
    job = crew.job(th.Sum())
    with held(shared, "PATCH", JOB, {"state": "paused"}, job.name):
        job.resume()
    assert job.info().state == "running"


@pytest.mark.parametrize("inputs", [([], [2]), ([0], [2]), ([1, 2], [2]), ([2, 1], [2])], ids=str)
@pytest.mark.parametrize("request_", OVERWRITES[5:7])
def test_a_replace_does_not_undo_a_later_input(shared, crew, request_, inputs):
    crew.hire(lambda task, number: task.input, 1, version="v")
    job = crew.job(th.Sum(), fanout=1, deadline=20)
    for each in inputs[0]:
        job.submit(each, key="k", replace=True).result(20)
    with held(shared, *request_, job.name):
        job.submit(2, key="k", replace=bool(inputs[0])).result(20)
    assert job.seal(key="k", timeout=20).value == 2


@pytest.mark.parametrize("request_", [OVERWRITES[n] for n in (1, 3, 4, 7)])
def test_a_cancel_a_close_or_a_delete_spares_a_later_input(shared, crew, request_):
    job = crew.job(th.Sum(), paused=True, deadline=0.1)
    with held(shared, *request_, job.name):
        later = job.submit(0, key="k")
    job.resume()
    assert not later.result(20).cancelled


@pytest.mark.parametrize("keys", [None, ["k"]])
def test_a_submit_with_a_tag_does_not_undo_a_cancel(shared, crew, keys):
    job = crew.job(th.Sum(), paused=True)
    with held(shared, "POST", ROUNDS, {"key": "k", "input": 1}, job.name):
        job.submit(1, key="k")
        job.cancel(keys=keys)
    assert job.info().submitted == 1


def test_only_a_deleted_jobs_own_tag_creates_it_again(api, crew):
    def create(tag, expect=200):
        body = {"spec": crew.definition({"type": "sum"})}
        return api("PUT", JOB, body, expect, headers={"If-Match": tag}, job=crew.handler)

    def delete():
        api("DELETE", JOB, headers={"If-Match": api.tag}, job=crew.handler)
        return api.tag

    assert create(None)["id"] == create(None)["id"]
    first = delete()
    assert "If-Match: *" in create(None, 428)["message"]
    assert create(first)["id"] == create(first)["id"] == create(None)["id"]
    assert delete() != first
    create(first, 412)
    api("GET", JOB, expect=404, job=crew.handler)
    create("*")


def test_what_a_request_cannot_undo_does_not_make_it_stale(shared, api, crew):
    job = crew.job(th.Sum(), paused=True, version="v")
    job.submit(0, key="k")
    for request in (OVERWRITES[n] for n in (5, 4, 2)):
        with held(shared, *request, job.name, expect=200):
            job.submit(job.info().submitted, key="another", replace=True)
    periodic = crew.job(th.Sum(), every=0.05, deadline=0.05, input=0)
    with held(shared, "DELETE", JOB, {}, periodic.name, expect=200):
        periodic.seal(periodic.info().submitted + 2)


def test_a_batch_is_not_stale_by_its_own_rounds_and_is_refused_from_its_first_stale_one(api, crew):
    job = crew.job(th.Sum(), paused=True, version="v")
    tag, rounds = tag_of(api, job.name), [REPLACE | {"input": n} for n in (1, 2, 1, 3)]
    assert api("POST", BATCH, {"rounds": rounds}, headers=tag, job=job.name)["rounds"] == [1, 2, 1, 3]
    body = {"rounds": [REPLACE | {"key": "new"}, REPLACE]}
    taken, refused = api("POST", BATCH, body, headers=tag, job=job.name)["rounds"]
    assert (taken, refused["error"]) == (4, "Conflict")


def test_of_several_changes_with_one_tag_one_is_made(shared, api, crew):
    job, apis = crew.job(th.Sum()), [Api(shared, node=name) for name in "abcabc"]
    tag = tag_of(api, job.name)

    def change(number):
        return apis[number].send("PATCH", JOB, {"spec": {"budget": {f"n{number}": 1}}}, tag, job=job.name)[0]

    with ThreadPoolExecutor(6) as pool:
        statuses = list(pool.map(change, range(6)))
    assert [f"n{n}" for n in range(6) if statuses[n] == 200] == list(job.info().spec.budget)


@pytest.mark.slow
def test_a_tag_holds_through_a_frozen_node_and_a_restart_of_every_node():
    with LocalCluster(shards=1, gateways=1) as cluster, th.connect(cluster.profile()) as client:
        job = client.job("j", handler="h", aggregate=th.Sum(), fanout=1, deadline=1)
        api, body = Api(cluster), json.dumps({"state": "paused"})
        stale = tag_of(api, "j")
        head = f"PATCH /v1/jobs/j HTTP/1.1\r\nConnection: close\r\nIf-Match: {stale['If-Match']}"
        cluster.pause("a")
        waiting = api.dial(f"{head}\r\nContent-Length: {len(body)}\r\n\r\n{body}")
        job.resume()
        cluster.resume("a")
        assert rest(waiting).split()[1] in (b"412", b"503")
        present = tag_of(api, "j")
        for name in cluster.names:
            cluster.restart(name)
            cluster.wait()
        api("PATCH", JOB, {"state": "paused"}, 412, headers=stale, job="j")
        assert job.info().state == "running"
        assert api("PATCH", JOB, {"state": "paused"}, headers=present, job="j")["state"] == "paused"
