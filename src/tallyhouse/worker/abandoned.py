"""Keeps track of the threads that an async handler stops waiting for.

Cancelling `asyncio.to_thread`, or timing it out, leaves its thread running. That is still the task's code,
so its slot is not free. Only the loop can see such calls, so its `run_in_executor` is wrapped.
"""

import asyncio
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextvars import ContextVar
from functools import partial
from typing import Any

# In a handler's context: its calls that run on with nobody waiting. Each is done when its thread returns.
abandoned_calls: ContextVar[list[Future[None]] | None] = ContextVar("abandoned_calls", default=None)


def watch_executor_calls(loop: asyncio.AbstractEventLoop) -> None:
    """From now on. Calls that are not made by a handler go through unchanged."""
    if getattr(loop.run_in_executor, "func", None) is not _run_in_executor:
        vars(loop)["run_in_executor"] = partial(_run_in_executor, loop.run_in_executor)


def _run_in_executor(plain: Callable[..., Any], executor: Any, func: Callable[..., Any], *args: Any) -> Any:
    abandoned = abandoned_calls.get()
    if abandoned is None or not isinstance(executor, ThreadPoolExecutor | None):
        return plain(executor, func, *args)
    running: Future[None] = Future()

    def call() -> Any:
        if not running.set_running_or_notify_cancel():
            return None
        try:
            return func(*args)
        finally:
            running.set_result(None)

    def note_if_abandoned(_: object) -> None:
        if not running.cancel() and not running.done():
            abandoned.append(running)

    waiter = asyncio.ensure_future(plain(executor, call))
    waiter.add_done_callback(note_if_abandoned)
    return waiter
