"""Starts one attempt after another, until one of them decides."""

import asyncio
from collections.abc import Callable, Coroutine, Iterable, Sequence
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
        _cancel(running, discard)


async def first_answered(
    attempts: Sequence[tuple[float, Callable[[], Coroutine[Any, Any, T]]]],
    is_final: Callable[[BaseException], bool],
    discard: Callable[[T], object],
) -> T:
    """Each starts after its delay. The first of them decides by a final failure, or once all have failed."""
    tasks = [asyncio.create_task(_after(*attempt)) for attempt in attempts]
    first, running = tasks[0], set(tasks)
    try:
        while running:
            done, running = await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED)
            if winner := next((task for task in tasks if task in done and not task.exception()), None):
                tasks.remove(winner)
                return winner.result()
            if first in done and (error := first.exception()) and is_final(error):
                break
        return first.result()
    finally:
        _cancel(tasks, discard)


async def _after(delay_s: float, attempt: Callable[[], Coroutine[Any, Any, T]]) -> T:
    await asyncio.sleep(delay_s)
    return await attempt()


def _cancel(tasks: Iterable[asyncio.Task[T]], discard: Callable[[T], object]) -> None:
    for task in tasks:
        task.cancel()
        task.add_done_callback(partial(_discard, discard))


def _discard(discard: Callable[[T], object], task: asyncio.Task[T]) -> None:
    if not task.cancelled() and not task.exception():
        discard(task.result())
