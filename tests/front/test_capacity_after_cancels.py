import asyncio

import pytest

import tallyhouse as th
from tallyhouse import limits
from tests.client.conftest import client, crew, shared  # noqa: F401
from tests.web.api import until

# ruff: noqa: F811


@pytest.mark.slow
def test_withdrawn_inputs_in_memory_and_on_disk_wait_for_no_worker(client, crew):
    crew.hire(lambda task, _: asyncio.sleep(300), count=1, slots=1)
    job, keys = crew.job(th.Sum(), fanout=1, deadline=300), list(map(str, range(limits.QUEUED_INPUTS + 200)))
    job.enqueue(dict.fromkeys(keys, 0))
    until(lambda: client.capacity(handler=crew.handler).waiting == len(keys) - 1)
    job.cancel(keys[1000:1300] + keys[-50:])
    until(lambda: client.capacity(handler=crew.handler).waiting == len(keys) - 351)
