"""Calls a handler, and turns whatever it does into a result."""

import asyncio
import concurrent.futures
import inspect
import os
from collections.abc import Callable, Coroutine
from typing import Any, Protocol

from tallyhouse.worker import tracing
from tallyhouse.worker.offshoots import is_the_programs
from tallyhouse.worker.results import Result, of_exception, of_retry, of_value
from tallyhouse.worker.task import Task

Handler = Callable[[Task], Any]
Wait = Callable[[Coroutine[Any, Any, Result]], Result]

# A task that the worker cancels has no result. If the program does it, as `asyncio.run` does to every task
# at its end, that is no fault of the handler's: the seat is kept, and given up if the worker is leaving.
INTERRUPTED = of_retry(0.25, "The program cancelled the handler.")


class Finish(Protocol):
    def __call__(self, task: Task, result: Result, stopped: bool = True) -> None:
        """Hand over a result. If some of the task's code has not `stopped`, call again when it has."""


def is_async(handler: Handler) -> bool:
    return inspect.iscoroutinefunction(handler) or inspect.iscoroutinefunction(type(handler).__call__)


def call_plain(handler: Handler, wait: Wait, task: Task) -> Result:
    """`wait` runs a coroutine, which is what an async handler behind a plain decorator gives back."""
    pid = os.getpid()
    try:
        if task.offer.extra:
            with tracing.joined(task.offer.extra.meta):
                value = handler(task)
        else:
            value = handler(task)
    except BaseException as error:
        _end_fork(pid, error)
        return of_exception(error)
    _end_fork(pid, None)
    if not hasattr(type(value), "__await__"):
        return of_value(value, task.host.has_store)
    try:
        return wait(call_async(lambda _: value, task))
    except concurrent.futures.CancelledError:
        return INTERRUPTED
    except BaseException as error:
        return of_exception(error)


async def call_async(handler: Handler, task: Task) -> Result:
    pid = os.getpid()
    try:
        if task.offer.extra:
            with tracing.joined(task.offer.extra.meta):
                value = await handler(task)
        else:
            value = await handler(task)
    except GeneratorExit:
        raise
    except BaseException as error:
        _end_fork(pid, error)
        if is_the_programs(error):
            raise
        running = asyncio.current_task()
        if isinstance(error, asyncio.CancelledError) and running and running.cancelling():
            return INTERRUPTED
        return of_exception(error)
    _end_fork(pid, None)
    return of_value(value, task.host.has_store)


def _end_fork(pid: int, error: BaseException | None) -> None:
    """A child that the handler forked ends with the handler, and must not go on as a second worker."""
    if os.getpid() != pid:
        code = error.code if isinstance(error, SystemExit) else int(error is not None)
        os._exit(code if isinstance(code, int) else int(code is not None))
