import asyncio
from types import SimpleNamespace

import pytest
from msgspec.msgpack import encode

from tallyhouse import limits
from tallyhouse.client.map_calls import MapCalls
from tallyhouse.wire.calls import BATCH_INPUTS, Submit, SubmitMany, Taken

LONG = "\U0001f600" * limits.NAME_CHARS


@pytest.mark.parametrize(
    "texts", [{"key": LONG}, {"version": LONG}, {"needs": (LONG, LONG)}], ids=lambda t: min(t)
)
def test_a_batch_with_long_texts_goes_in_calls_that_a_node_takes(texts):
    async def submit_many(call, ask):
        assert len(encode(call)) < 2 * limits.MIB
        return Taken([1] * len(call.submits), 0, 0, 0, "")

    calls = MapCalls(1, "job", SimpleNamespace(submit_many=submit_many), None, None)
    submits = [Submit(job=1, input=bytes(500), request=bytes(20), **texts)] * BATCH_INPUTS
    assert len(asyncio.run(calls.submit(SubmitMany(job=1, submits=submits))).answers) == BATCH_INPUTS
