import select

import pytest

import tallyhouse as th
from tests.known.symptom import known, shows
from tests.web.api import JOB, Api, events


@pytest.mark.slow
@known("a stream is one connection, and only its own node can write to it or end it")
def test_a_stream_gives_a_seal_or_ends_while_its_node_is_frozen(cluster):
    with th.connect(cluster.profile(), node="b") as client:
        job = client.job("j", handler="h", aggregate=th.Sum(), fanout=1, deadline=0.1)
        with Api(cluster)("GET", JOB + "/events", job="j") as stream:
            next(events(stream))
            cluster.pause("a")
            job.submit(0).result(60)
            shows(not select.select([stream], [], [], 1)[0])
