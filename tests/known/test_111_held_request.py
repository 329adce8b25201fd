import http.client
import time

import pytest

import tallyhouse as th
from tests.known.symptom import known, shows
from tests.web.api import JOB, Api
from tests.web.test_held_requests import request_of
from tests.web.test_limits import rest


@pytest.mark.slow
@known("on a connection that is kept, a request that the network held whole is byte for byte a new one")
def test_a_request_that_the_network_held_does_not_undo_a_later_one(shared, crew):
    job, api = crew.job(th.Sum()), Api(shared)
    kept = http.client.HTTPConnection(*api.where, timeout=20)
    kept.request("GET", JOB.format(job=job.name), headers={"Authorization": f"Bearer {api.token}"})
    kept.getresponse().read()
    held = request_of(api, "PATCH", JOB, {"state": "paused"}, job.name)
    time.sleep(1.5)
    api("PATCH", JOB, {"state": "running"}, job=job.name)
    kept.sock.sendall(held)
    rest(kept.sock)
    shows(job.info().state == "paused")
    assert job.info().state == "running"
