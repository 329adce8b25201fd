"""Runs `map` against a scripted shard."""

import asyncio
import contextlib
from types import SimpleNamespace

from tallyhouse.client.judges import Named
from tallyhouse.client.mapping import Mapper, Options
from tallyhouse.client.window import Window
from tallyhouse.wire.calls import Chosen, Seals


@contextlib.asynccontextmanager
async def scripted_map(submit, read):
    """`read(after)` gives the next seals."""

    async def ask(call, reply):
        return Chosen("v", (), 0)

    async def poll(call, reply):
        return Seals(await read(call.after), False)

    calls = SimpleNamespace(job_id=1, name="job", seen=0, ask=ask, poll=poll, note_wait=lambda reason: None)
    calls.submit = lambda call, seen: submit(call)
    ramp = SimpleNamespace(room=lambda now: 16, spend=lambda rounds: None, earn=lambda rounds: None)
    mapper = Mapper(calls, Window(16), ramp, Options(Named("v"), True, False, b"", ["known"]))
    running = asyncio.create_task(mapper.run(lambda: asyncio.sleep(0), lambda: None))
    try:
        async with asyncio.timeout(10):
            yield mapper
    finally:
        running.cancel()


def add(mapper, key):
    mapper.add(item := mapper.window.add((key, 0)))
    mapper.nudge()
    return item
