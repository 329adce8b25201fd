import asyncio
import time
from unittest.mock import Mock

import pytest

from tallyhouse.front.live import count_live
from tallyhouse.liveness.count import SETTLE_S, LiveCount
from tallyhouse.model.view import CATALOG
from tallyhouse.wire.api import CountLive
from tests.liveness.test_count import census


def answer(hears, settled):
    count = LiveCount(-SETTLE_S if settled else 0.0)
    for node in hears:
        count.hear(node, (node, 0), census([ord(node)]), 0.0)
    return count.read(CountLive(), set("abc"), (), 0.0)


def count_at_c(*answers_of_b, trip_s=0.0):
    """Node a is away, and b's replica gives these answers in turn, and then the last for ever."""
    answers = list(answers_of_b)

    async def poll(link, query, reply, wait_s):
        if link == "b":
            await asyncio.sleep(min(trip_s, wait_s))
            if trip_s > wait_s:
                return None
        return answer("bc", True) if link == "c" else answers.pop(0) if answers[1:] else answers[0]

    router = Mock(poll=poll)
    router.mesh.config.name = "c"
    router.mesh.view.holders.return_value = list("abc")
    router.mesh.links = {(CATALOG, name): name for name in "bc"}
    return asyncio.run(count_live(router, CountLive())).count


@pytest.mark.parametrize(("b_hears", "count"), [("bc", 2), ("abc", None), ("", None)])
def test_a_replica_that_has_just_regained_its_majority_can_confirm_that_a_node_is_gone(b_hears, count):
    assert count_at_c(answer(b_hears, settled=False)) == count


@pytest.mark.parametrize(("trip_s", "count"), [(0.15, 2), (60, None)])
def test_the_only_replica_that_can_confirm_a_count_is_awaited_however_far_but_not_for_ever(trip_s, count):
    assert count_at_c(answer("bc", settled=True), trip_s=trip_s) == count


def test_replicas_that_disagree_as_a_cut_heals_are_asked_again():
    assert count_at_c(answer("abc", settled=False), answer("abc", settled=True)) == 3


def test_replicas_that_never_agree_give_an_unknown_count_within_the_promised_time():
    began = time.monotonic()
    assert count_at_c(answer("abc", settled=False)) is None
    assert time.monotonic() - began < 2
