"""Calls a handler, and turns whatever it does into a result."""

import inspect
import os
from collections.abc import Callable, Coroutine
from typing import Any

from tallyhouse.worker.results import Result, of_exception, of_value
from tallyhouse.worker.task import Task

Handler = Callable[[Task], Any]
Finish = Callable[[Task, Result], None]
Wait = Callable[[Coroutine[Any, Any, Result]], Result]


def is_async(handler: Handler) -> bool:
    return inspect.iscoroutinefunction(handler) or inspect.iscoroutinefunction(type(handler).__call__)


def call_plain(handler: Handler, wait: Wait, task: Task) -> Result:
    """`wait` runs a coroutine, which is what an async handler behind a plain decorator gives back."""
    pid = os.getpid()
    try:
        value = handler(task)
    except BaseException as error:
        _end_fork(pid, error)
        return of_exception(error)
    if hasattr(type(value), "__await__"):
        return wait(call_async(lambda _: value, task))
    return of_value(value)


async def call_async(handler: Handler, task: Task) -> Result:
    pid = os.getpid()
    try:
        return of_value(await handler(task))
    except (KeyboardInterrupt, GeneratorExit):
        raise
    except BaseException as error:
        _end_fork(pid, error)
        return of_exception(error)


def _end_fork(pid: int, error: BaseException) -> None:
    """A child that the handler forked means its `sys.exit`, and must not go on as a second worker."""
    if os.getpid() != pid:
        code = error.code if isinstance(error, SystemExit) else 1
        os._exit(code if isinstance(code, int) else int(code is not None))
