"""An export's reads spare the leader."""

import asyncio
from unittest import mock

import pytest

from tallyhouse.front.api import BULK_ROUNDS, Front
from tallyhouse.wire.api import Forward
from tallyhouse.wire.calls import ReadDetails, ReadInputs


@pytest.mark.parametrize("kind", [ReadDetails, ReadInputs])
@pytest.mark.parametrize(("rounds", "replica"), [(1, "leader"), (BULK_ROUNDS, "follower")])
def test_only_a_read_of_many_rounds_goes_to_a_follower(kind, rounds, replica):
    front = Front(mock.Mock())
    front.router = mock.AsyncMock()
    call = kind(job=1, rounds=list(range(1, rounds + 1)))
    asyncio.run(front._forward(mock.Mock(), Forward(shard=1, call=call)))
    assert front.router.method_calls == [getattr(mock.call, replica)(1, call)]
