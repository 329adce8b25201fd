"""Either a follower's clock is ahead or its leader's readings are slow. A round trip can tell."""

import asyncio
from contextlib import suppress
from time import monotonic

from tallyhouse.errors import TallyhouseError
from tallyhouse.model.clock import ReplicaClock
from tallyhouse.replica.app import Replica
from tallyhouse.wire.calls import ReadClock

CHECK_CLOCK_S = 1.0


async def check_clock(replica: Replica, clock: ReplicaClock, is_doubted: asyncio.Event) -> None:
    while True:
        await is_doubted.wait()
        before, asked_at, offset = replica.host.status(), monotonic(), clock.offset
        if link := replica.mesh.links.get((replica.group, before.leader or "")):
            with suppress(TallyhouseError):
                reading = await link.call(ReadClock(), float)
                if replica.host.status().term == before.term:
                    clock.at_most(reading, asked_at)
        if clock.offset >= offset:  # it is the readings
            await asyncio.sleep(CHECK_CLOCK_S)
        is_doubted.clear()
