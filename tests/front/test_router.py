"""Routing through elections, against a scripted mesh."""

import asyncio

import pytest

from tallyhouse.errors import NotLeader, Unavailable
from tallyhouse.front.router import PATIENCE_S, Router
from tallyhouse.wire.calls import DescribeJob, ReadSeals


class Elections:
    """Each leader holds a call for its time and is deposed. The last one answers."""

    def __init__(self, *terms_s):
        self.terms_s = list(terms_s)

    def leader(self, group):
        return True

    async def call(self, group, call, reply, patience):
        if not self.terms_s:
            return "answer"
        await asyncio.sleep(self.terms_s.pop(0))
        raise NotLeader("deposed")


def test_a_long_poll_outlasts_any_number_of_elections():
    router = Router(Elections(0, 2 * PATIENCE_S, 2 * PATIENCE_S))
    assert asyncio.run(router.leader(1, ReadSeals(job=1, after=0, wait=30))) == "answer"


@pytest.mark.parametrize("call", [DescribeJob(job=1), ReadSeals(job=1, after=0)])
def test_any_other_call_is_handed_back_to_its_client(call):
    with pytest.raises(Unavailable):
        asyncio.run(Router(Elections(0, 2 * PATIENCE_S)).leader(1, call))
