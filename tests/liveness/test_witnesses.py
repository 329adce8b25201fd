import asyncio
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
        count.hear((node, 0), census([ord(node)]), 0.0)
    return count.read(CountLive(), set("abc"), 0.0)


@pytest.mark.parametrize(("b_hears", "count"), [("bc", 2), ("abc", None), ("", None)])
def test_a_replica_that_has_just_regained_its_majority_can_confirm_that_a_node_is_gone(b_hears, count):
    async def poll(link, *_):
        return link

    router = Mock(poll=poll)
    router.mesh.config.name = "c"
    router.mesh.view.holders.return_value = list("abc")
    router.mesh.links = {(CATALOG, "b"): answer(b_hears, settled=False), (CATALOG, "c"): answer("bc", True)}
    assert asyncio.run(count_live(router, CountLive())).count == count
