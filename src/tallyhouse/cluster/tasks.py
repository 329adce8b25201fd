"""The loops that make up a process."""

import asyncio
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import asynccontextmanager
from time import monotonic
from typing import Any

POLL_S = 0.02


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
