"""The drill's count of a cluster's CPU."""

import asyncio
import time

import pytest

from tallyhouse.drill.clock import Clock
from tallyhouse.drill.usage import Usage
from tallyhouse.wire.api import NodeUsage, ProcessUsage


def test_a_node_that_misses_its_first_reading_is_not_charged_for_its_earlier_life():
    clock, answers = Clock(time.monotonic()), iter([False])

    async def read(node, thorough):
        one_busy_core = ProcessUsage(1, "th-gateway-0", 100 + clock.now(), 0, None)
        return NodeUsage([one_busy_core], None) if next(answers, True) else None

    usage = Usage(["a"], read)
    asyncio.run(usage.measure(clock, 2.0))
    assert usage.figures["coordinator_cores"] == pytest.approx(1, abs=0.2)
