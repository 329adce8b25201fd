import json

import pytest

import tallyhouse as th
from tests.known.symptom import known, shows
from tests.web.api import JOB, Api
from tests.web.test_limits import rest


@pytest.mark.slow
@known("a request that the network held is byte for byte a new one")
def test_a_request_that_the_network_held_does_not_undo_a_later_one(shared, crew):
    job, body = crew.job(th.Sum()), json.dumps({"state": "paused"})
    head = f"PATCH {JOB.format(job=job.name)} HTTP/1.1\r\nConnection: close\r\nContent-Length: {len(body)}"
    held = Api(shared).dial(f"{head}\r\n\r\n")
    Api(shared)("PATCH", JOB, {"state": "running"}, job=job.name)
    held.sendall(body.encode())
    rest(held)
    shows(job.info().state == "paused")
    assert job.info().state == "running"
