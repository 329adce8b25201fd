import numpy as np
import pytest

import tallyhouse as th
from tallyhouse.web import load
from tests.web.api import ROUND, until
from tests.web.test_limits import api  # noqa: F401


@pytest.mark.slow
def test_a_reply_that_is_larger_than_the_nodes_bound_goes_alone(api, crew, monkeypatch):  # noqa: F811
    monkeypatch.setattr(load, "HELD_BYTES", 100_000)
    crew.hire(lambda task, _: np.full(10_000, 0.1, "f2"), count=2)
    job = crew.job(th.Collect(), fanout=2, quorum=1, deadline=30, keep_values=True)
    job.submit(0).result(30)
    assert len(api("GET", ROUND + "/export", job=job.name, round=1)["value"]) == 2
    until(lambda: api.site.load.held_bytes == 0)
