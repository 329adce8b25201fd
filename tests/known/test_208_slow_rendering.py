import time

import pytest

import tallyhouse as th
from tests.known.symptom import known, shows
from tests.web.api import Api

VALUES, ITEMS = 6, 200_000


@pytest.mark.slow
@known("a result is turned into JSON item by item, for each request", strict=False)
def test_a_seal_of_many_small_items_is_read_over_http_within_a_second(shared, crew):
    value = [{"a": 1}] * ITEMS
    crew.hire(lambda task, number: value, VALUES)
    job, api = crew.job(th.Collect(), fanout=VALUES, quorum=1, floor=1, deadline=60), Api(shared)
    assert job.submit(0).result(60).status == "complete"
    began = time.monotonic()
    reply = api.open("GET", f"/v1/jobs/{job.name}/rounds/1")
    assert reply.status == 200 and reply.read().count(b'{"a":1}') == VALUES * ITEMS
    shows(time.monotonic() - began > 1)
