from unittest.mock import Mock

import pytest

from tallyhouse.replica.intake import Intake
from tallyhouse.wire.calls import Submit
from tests.seats.bench import Bench


@pytest.mark.parametrize("version", ["v1", "v2"])
def test_a_round_that_was_unbound_when_looked_up_answers_a_call_for_the_version_that_it_got(version):
    bench = Bench(fanout=1)
    bench.hire("a", version="v1")
    bench.submit(key="k")
    shard, call = bench.shards[1], Submit(job=1, input=b"\0", request=b"r", key="k", version=version)
    intake = Intake(shard, Mock(), lambda: shard.leader, Mock(), Mock(), Mock(), Mock())
    assert intake._may_take_unbound(shard.machine.jobs[1], call, 1) == (version == "v1")
