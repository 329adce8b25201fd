import numpy as np
import pytest

import tallyhouse as th
from tests.web.api import Api

VALUES, ITEMS = 20, 30_000


@pytest.mark.slow
def test_a_seal_of_many_small_arrays_is_read_whole_over_http(shared, crew):
    """tests/aggregates/test_extensions_as_json.py shows, without a clock, that no Python runs for each."""
    value = [np.ones(1, "u1")] * ITEMS
    crew.hire(lambda task, number: value, VALUES)
    job, api = crew.job(th.Collect(), fanout=VALUES, quorum=1, floor=1, deadline=60), Api(shared)
    assert job.submit(0).result(60).status == "complete"
    reply = api.open("GET", f"/v1/jobs/{job.name}/rounds/1")
    assert reply.status == 200 and reply.read().count(b"$array") == VALUES * ITEMS
