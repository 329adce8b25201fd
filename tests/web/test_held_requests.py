"""A request that the network held, on a connection that was left open, undoes no later one."""

import contextlib
import http.client
import itertools
import json
import socket
import time

import pytest

import tallyhouse as th
from tests.web.api import JOB, ROUNDS, Api
from tests.web.test_limits import rest

pytestmark = pytest.mark.slow


def request_of(api, method, path, body, job):
    data = json.dumps(body)
    head = f"{method} {path.format(job=job)} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {api.token}"
    return f"{head}\r\nConnection: close\r\nContent-Length: {len(data)}\r\n\r\n{data}".encode()


@contextlib.contextmanager
def held(cluster, *request, sent=0):
    """All but its first `sent` bytes arrive after the block. The list then gets its status."""
    api, status = Api(cluster), []
    data = request_of(api, *request)
    with socket.create_connection(api.where, 20) as connection:
        connection.sendall(data[:sent])
        time.sleep(1.5)
        yield status
        connection.sendall(data[sent:])
        status.append(int(rest(connection).split()[1]))


@pytest.mark.parametrize("sent", [0, 20, -1])
def test_a_change(shared, crew, sent):
    job = crew.job(th.Sum())
    with held(shared, "PATCH", JOB, {"state": "paused"}, job.name, sent=sent) as status:
        job.resume()
    assert (job.info().state, status) == ("running", [503])


def test_one_that_trickles_in_with_no_long_pause(shared, crew):
    job, api = crew.job(th.Sum()), Api(shared)
    data = request_of(api, "PATCH", JOB, {"state": "paused"}, job.name)
    with socket.create_connection(api.where, 20) as connection:
        for at in range(8):
            connection.sendall(data[at : at + 1])
            time.sleep(0.2)
        job.resume()
        connection.sendall(data[8:])
        assert (int(rest(connection).split()[1]), job.info().state) == (503, "running")


def test_one_whose_senders_close_comes_just_behind_it(shared, crew):
    """As when the sender's kernel resends both after a cut."""
    job, api = crew.job(th.Sum()), Api(shared)

    def closes_at_once(key):
        with contextlib.closing(http.client.HTTPConnection(*api.where, timeout=20)) as kept:
            kept.request("GET", JOB.format(job=job.name), headers={"Authorization": f"Bearer {api.token}"})
            kept.getresponse().read()
            time.sleep(0.5)
            began = time.monotonic()
            kept.sock.sendall(request_of(api, "POST", ROUNDS, {"input": 1, "key": key}, job.name))
            while time.monotonic() < began + 0.0025:
                time.sleep(0)
        return time.monotonic() < began + 0.0035

    prompt = filter(closes_at_once, map(str, itertools.count()))  # in others this process was held up
    keys = list(itertools.islice(prompt, 3))
    time.sleep(0.5)
    for key in keys:
        with pytest.raises(th.NotFound, match="no round with key"):
            job.seal(key=key, timeout=20)


@pytest.mark.parametrize("path", [ROUNDS, JOB + "/batch"])
def test_a_replace(shared, crew, path):
    job, old = crew.job(th.Sum(), paused=True, version="v"), {"key": "k", "input": 1, "replace": True}
    with held(shared, "POST", path, old if path == ROUNDS else {"rounds": [old], "version": "v"}, job.name):
        job.submit(2, key="k", replace=True)
    assert job.info().submitted == 1


@pytest.mark.parametrize("keys", [None, ["k"]])
def test_a_submit(shared, crew, keys):
    job = crew.job(th.Sum(), paused=True)
    with held(shared, "POST", ROUNDS, {"key": "k", "input": 1}, job.name):
        job.submit(1, key="k")
        job.cancel(keys=keys)
    assert job.info().submitted == 1


@pytest.mark.parametrize("body", [{}, {"keys": ["k"]}])
def test_a_cancel(shared, crew, body):
    job = crew.job(th.Sum(), paused=True, deadline=0.1)
    with held(shared, "POST", JOB + "/cancel", body, job.name, sent=-1):
        later = job.submit(0, key="k")
    job.resume()
    assert not later.result(20).cancelled


def test_a_create(shared, client, crew):
    with held(shared, "PUT", JOB, {"spec": crew.definition({"type": "sum"})}, crew.handler, sent=-1):
        client.job(crew.handler, **crew.definition(th.Sum())).delete()
    assert crew.handler not in [job.name for job in client.jobs()]


def test_a_delete(shared, client, crew):
    with held(shared, "DELETE", JOB, {}, crew.handler):
        later = client.job(crew.handler, **crew.definition(th.Sum()))
    assert later.info().state == "running"


def test_a_slow_sender_is_obeyed_where_it_can_undo_nothing(shared, client, crew):
    def is_obeyed(*request):
        """A stall or an election on a crowded machine also gives a 503."""
        for _ in range(5):
            with held(shared, *request) as status:
                job.submit(2, key="another")
                job.update(weight=2)
            if status != [503]:
                break
        return status == [200]

    job = crew.job(th.Sum())
    spec = {"spec": crew.definition({"type": "sum"})}
    client.job(crew.handler + "-old", **crew.definition(th.Sum())).delete()
    assert is_obeyed("PUT", JOB, spec, crew.handler + "-old")
    assert is_obeyed("PUT", JOB, spec, job.name)
    assert is_obeyed("PATCH", JOB, {"state": "paused"}, job.name)
    assert is_obeyed("POST", ROUNDS, {"key": "k", "input": 1}, job.name)
    assert is_obeyed("POST", ROUNDS, {"key": "k", "input": 3, "replace": True}, job.name)
    assert is_obeyed("POST", JOB + "/batch", {"rounds": [{"input": 1}], "version": "v"}, job.name)
    assert is_obeyed("POST", JOB + "/cancel", {"keys": ["k"]}, job.name)
    assert is_obeyed("GET", JOB, {}, job.name)
    assert is_obeyed("DELETE", JOB, {}, crew.handler + "-old")
