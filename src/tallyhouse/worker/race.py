"""Starts one attempt after another until the first of them ends."""

import asyncio
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any, TypeVar

T = TypeVar("T")


async def race(
    attempt: Callable[[], Coroutine[Any, Any, T]], gap_s: float | None, discard: Callable[[T], object]
) -> T:
    """The first to end decides, even by failing. `discard` gets any other's result. With no gap, one runs."""
    if gap_s is None:
        return await attempt()
    running: set[asyncio.Task[T]] = set()
    try:
        while True:
            running.add(asyncio.create_task(attempt()))
            done, _ = await asyncio.wait(running, timeout=gap_s, return_when=asyncio.FIRST_COMPLETED)
            if done:
                running.remove(first := min(done, key=lambda task: task.exception() is not None))
                return first.result()
    finally:
        for task in running:
            task.cancel()
            task.add_done_callback(partial(_discard, discard))


def _discard(discard: Callable[[T], object], task: asyncio.Task[T]) -> None:
    if not task.cancelled() and not task.exception():
        discard(task.result())
