import json

import pytest

import tallyhouse as th
from tests.known.symptom import known, shows
from tests.web.api import ROUNDS, Api
from tests.web.test_limits import rest


@pytest.mark.slow
@known("over HTTP the node is the caller, and cannot tell how long a request lay unread", strict=False)
def test_a_request_that_lay_in_a_frozen_node_does_not_undo_a_later_one(shared, crew):
    """By chance, the node may answer 503 as it thaws."""
    crew.hire(lambda task, number: task.input, 1)
    job = crew.job(th.Sum(), fanout=1, deadline=20)
    frozen, well = Api(shared, node="a"), Api(shared, node="b")
    old = {"key": "k", "input": 1, "replace": True}
    body, path = json.dumps(old), ROUNDS.format(job=job.name)
    head = f"POST {path} HTTP/1.1\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n"
    shared.pause("a")
    try:
        given_up = frozen.dial(head + body)
        for request in old, old | {"input": 2}:
            job.seal(well("POST", ROUNDS, request, job=job.name)["round"], timeout=20)
        assert job.seal(key="k").value == 2
    finally:
        shared.resume("a")
    assert rest(given_up).startswith(b"HTTP/1.1 ")
    value = job.seal(key="k", timeout=20).value
    shows(value == 1)
    assert value == 2
