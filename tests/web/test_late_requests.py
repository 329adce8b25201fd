"""A request that waited in a frozen node, on a connection that was left open, undoes no later one."""

import contextlib
import json
from types import SimpleNamespace

import pytest

import tallyhouse as th
from tallyhouse.web import stalls
from tests.web.api import JOB, ROUNDS, Api
from tests.web.test_limits import rest


@contextlib.contextmanager
def given_up(cluster, method, path, request, job, again=True):
    """Its node thaws and answers it after the block, which has another node to use."""
    frozen, well, body = Api(cluster, node="a"), Api(cluster, node="b"), json.dumps(request)
    head = f"{method} {path.format(job=job)} HTTP/1.1\r\nConnection: close\r\nContent-Length: {len(body)}"
    cluster.pause("a")
    try:
        connection = frozen.dial(f"{head}\r\n\r\n{body}")
        if again:
            well(method, path, request, job=job)
        yield well
    finally:
        cluster.resume("a")
    assert rest(connection).startswith(b"HTTP/1.1 ")


@pytest.mark.slow
def test_a_submit_does_not_put_back_an_old_input(shared, crew):
    crew.hire(lambda task, number: task.input, 1)
    job = crew.job(th.Sum(), fanout=1, deadline=20)
    old = {"key": "k", "input": 1, "replace": True}
    with given_up(shared, "POST", ROUNDS, old, job.name) as api:
        job.seal(api("POST", ROUNDS, old | {"input": 2}, job=job.name)["round"], timeout=20)
        assert job.seal(key="k").value == 2
    assert job.seal(key="k", timeout=20).value == 2
    Api(shared, node="a")("POST", ROUNDS, old | {"input": 3}, job=job.name)
    assert job.seal(key="k", timeout=20).value == 3


@pytest.mark.slow
@pytest.mark.parametrize("path", [ROUNDS, JOB + "/batch"])
def test_a_replace_does_not_undo_a_keys_first_input(shared, crew, path):
    crew.hire(lambda task, number: task.input, 1, version="v")
    job = crew.job(th.Sum(), fanout=1, deadline=20)
    old = {"key": "k", "input": 1, "replace": True, "version": "v"}
    with given_up(shared, "POST", path, old if path == ROUNDS else {"rounds": [old]}, job.name, False) as api:
        job.seal(api("POST", ROUNDS, old | {"input": 2}, job=job.name)["round"], timeout=20)
    assert job.seal(key="k", timeout=20).value == 2


@pytest.mark.slow
def test_a_change_does_not_put_back_an_old_setting(shared, crew):
    job = crew.job(th.Sum())
    with given_up(shared, "PATCH", JOB, {"state": "paused"}, job.name):
        job.resume()
    assert job.info().state == "running"


@pytest.mark.slow
@pytest.mark.parametrize("request_", [{}, {"keys": ["k"]}])
def test_a_cancel_spares_later_inputs(shared, crew, request_):
    job = crew.job(th.Sum(), paused=True, deadline=0.1)
    with given_up(shared, "POST", JOB + "/cancel", request_, job.name):
        later = job.submit(0, key="k")
    job.resume()
    assert not later.result(20).cancelled


@pytest.mark.slow
def test_a_create_does_not_bring_back_a_deleted_job(shared, client, crew):
    spec = crew.definition({"type": "sum"})
    with given_up(shared, "PUT", JOB, {"spec": spec}, crew.handler):
        client.job(crew.handler).delete()
    assert crew.handler not in [job.name for job in client.jobs()]


@pytest.mark.slow
def test_a_delete_spares_a_later_job_of_that_name(shared, client, crew):
    name = crew.job(th.Sum()).name
    with given_up(shared, "DELETE", JOB, {}, name):
        later = client.job(name, **crew.definition(th.Sum()))
    assert later.info().state == "running"


def test_a_stall_with_no_signal_lasts_until_all_that_waited_has_been_read(monkeypatch):
    now, waiting = [100.0], [1]
    queue = SimpleNamespace(poll=lambda _: waiting)
    monkeypatch.setattr(stalls, "monotonic", lambda: now[0])
    monkeypatch.setattr(stalls, "select", SimpleNamespace(poll=lambda: queue))
    loop = SimpleNamespace(call_later=lambda *_: None)
    monkeypatch.setattr(stalls, "asyncio", SimpleNamespace(get_running_loop=lambda: loop))
    watch = stalls.Stalls()

    def arrival_after(ticks):
        for _ in range(ticks):
            now[0] += stalls.TICK_S
            watch.watch(SimpleNamespace(is_serving=lambda: True, sockets=[]))
        return watch.earliest_arrival()

    in_hand = arrival_after(20)
    assert not watch.has_held_up(in_hand)
    now[0] += 2 * stalls.FREEZE_S
    assert watch.has_held_up(in_hand) and arrival_after(20) == in_hand
    waiting.clear()
    assert arrival_after(1) == in_hand
    assert not watch.has_held_up(arrival_after(2)) and watch.has_held_up(in_hand)
