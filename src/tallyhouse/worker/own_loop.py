"""The event loop of `Worker.run`.

It is of the kind that `asyncio.run` makes, so that handlers behave as they do there. uvloop would give a
subprocess sockets in place of pipes, and refuse options that a sandbox needs.
"""

import asyncio
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from tallyhouse.worker.offshoots import is_from_callback
from tallyhouse.worker.process import log

SPARE_THREADS = 32  # beyond one for each slot, so that calls that hang cannot take them all


def run(serving: Coroutine[Any, Any, None], slots: int, left_s: Callable[[], float]) -> None:
    """Like `asyncio.run`, but what is left running at the end is waited for only for `left_s()`."""
    runner = asyncio.Runner()
    loop = runner.get_loop()
    loop.set_default_executor(ThreadPoolExecutor(slots + SPARE_THREADS, "asyncio"))
    served = loop.create_task(serving)
    try:
        while True:
            try:
                return runner.run(_result_of(served))
            except (SystemExit, KeyboardInterrupt) as error:
                if not is_from_callback(error):
                    raise
                log.exception("a callback of a handler's tried to end the program")
    finally:
        try:
            for task in asyncio.all_tasks(loop):
                task.cancel()
            loop.run_until_complete(_clear_up(served, left_s))
        finally:
            asyncio.set_event_loop(None)
            loop.close()


async def _result_of(task: asyncio.Task[None]) -> None:
    await task


async def _clear_up(served: asyncio.Task[None], left_s: Callable[[], float]) -> None:
    await asyncio.wait([served])  # it keeps to the grace
    if tasks := asyncio.all_tasks() - {asyncio.current_task()}:
        await asyncio.wait(tasks, timeout=left_s())
    closing = asyncio.create_task(asyncio.get_running_loop().shutdown_asyncgens())
    await asyncio.wait([closing], timeout=left_s())
