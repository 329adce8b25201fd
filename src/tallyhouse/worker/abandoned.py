"""Keeps track of the threads that an async handler stops waiting for.

Cancelling `asyncio.to_thread`, or timing it out, leaves its thread running. That is still the task's code,
so its slot is not free. Only the loop can see such calls, so this works on the loop that `run` makes.
"""

import asyncio
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextvars import ContextVar
from typing import Any

import uvloop

# In a handler's context: its calls that run on with nobody waiting. Each is done when its thread returns.
abandoned_calls: ContextVar[list[Future[None]] | None] = ContextVar("abandoned_calls", default=None)


class WatchfulLoop(uvloop.Loop):
    def run_in_executor(self, executor: Any, func: Callable[..., Any], *args: Any) -> Any:  # type: ignore[override]
        abandoned = abandoned_calls.get()
        if abandoned is None or not isinstance(executor, ThreadPoolExecutor | None):
            return super().run_in_executor(executor, func, *args)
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

        waiter = asyncio.ensure_future(super().run_in_executor(executor, call))
        waiter.add_done_callback(note_if_abandoned)
        return waiter
