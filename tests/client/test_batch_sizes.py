"""`map`'s batches grow on a quick link, whatever the inputs' size."""

import asyncio

import pytest

from tallyhouse.wire.calls import Taken
from tests.client.scripted import scripted_map


@pytest.mark.parametrize("size", [64 << 10, 100 << 10, 256 << 10])
def test_a_hundred_large_inputs_take_few_calls(size):
    async def run():
        batches = []

        async def submit(call):
            before = sum(batches)
            batches.append(len(call.submits))
            return Taken(list(range(before + 1, sum(batches) + 1)), 0, 0, sum(batches), "")

        async with scripted_map(submit, lambda after: asyncio.Event().wait()) as mapper:
            for key in range(100):
                mapper.add(mapper.window.add((f"key-{key:03}", bytes(size))))
            mapper.nudge()
            await mapper.until(lambda: sum(batches) == 100)
        return batches

    assert len(asyncio.run(run())) <= 10  # of 1, 2, 4, 8 and then the ramp's 16
