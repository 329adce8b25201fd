"""The loops that make up a process."""

import asyncio
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import asynccontextmanager
from time import monotonic
from typing import Any

from tallyhouse.periods import next_multiple

POLL_S = 0.02


async def next_beat(period_s: float) -> None:
    """Sleep for that long at most, and wake along with other chores."""
    now = asyncio.get_running_loop().time()
    await asyncio.sleep(next_multiple(period_s, now) - now)


class Beats:
    """As `next_beat`, for a loop that may be needed sooner than it knew when it went to sleep."""

    def __init__(self) -> None:
        self._asleep: asyncio.Future[None] | None = None

    async def next(self, period_s: float) -> None:
        loop = asyncio.get_running_loop()
        self._asleep = loop.create_future()
        timer = loop.call_at(next_multiple(period_s, loop.time()), self.wake)
        try:
            await self._asleep
        finally:
            timer.cancel()

    def wake(self) -> None:
        if self._asleep and not self._asleep.done():
            self._asleep.set_result(None)


@asynccontextmanager
async def running(*loops: Coroutine[Any, Any, None]) -> AsyncIterator[None]:
    """Run them until the block ends. One that fails ends the block and the others."""
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(loop) for loop in loops]
        yield
        for task in tasks:
            task.cancel()


async def linger(unfinished: Callable[[], object], most_s: float) -> None:
    """Let the loops run on while something is unfinished, for so long at most."""
    ends = monotonic() + most_s
    while unfinished() and monotonic() < ends:
        await asyncio.sleep(POLL_S)
