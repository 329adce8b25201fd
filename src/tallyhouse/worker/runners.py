"""Where handlers run. The hub's thread starts and stops tasks, and is handed their results."""

import asyncio
import threading
from collections.abc import Coroutine
from contextlib import suppress
from contextvars import ContextVar
from functools import partial
from queue import SimpleQueue
from typing import Any, Protocol, cast

from tallyhouse.worker.calls import INTERRUPTED, Finish, Handler, call_async, call_plain
from tallyhouse.worker.hub import Hub
from tallyhouse.worker.offshoots import ThreadCalls, is_the_programs, thread_calls
from tallyhouse.worker.results import Result, of_exception
from tallyhouse.worker.task import Task

NEXT_CALL_S = 0.02  # after a call on a thread, in which the code that awaited it may make another

current_task: ContextVar[Task | None] = ContextVar("current_task", default=None)  # in an async handler


class Runner(Protocol):
    def start(self, task: Task, finish: Finish) -> None:
        """Call `finish` on the hub's thread once the task's code has stopped, even if it was told to stop."""

    def stop(self, task: Task) -> None: ...
    async def close(self, wait_s: float) -> None:
        """Called on the program's loop."""


class Coroutines:
    """An async handler, on the loop that the worker was served on."""

    def __init__(self, hub: Hub, handler: Handler) -> None:
        self._hub = hub
        self._handler = handler
        self._running: dict[Task, asyncio.Task[Result]] = {}

    def start(self, task: Task, finish: Finish) -> None:
        self._hub.on_app_loop.add(task)
        self._hub.app.post(self._spawn, task, finish)

    def stop(self, task: Task) -> None:
        self._hub.app.post(self._cancel, task)

    async def close(self, wait_s: float) -> None:
        """Nothing is held but tasks, and the session has stopped those."""

    def _spawn(self, task: Task, finish: Finish) -> None:
        calls: ThreadCalls = set()
        self._running[task] = running = self._hub.app.loop.create_task(self._run(task, calls))
        running.add_done_callback(partial(self._returned, task, finish, calls))

    async def _run(self, task: Task, calls: ThreadCalls) -> Result:
        thread_calls.set(calls)
        current_task.set(task)
        return await call_async(self._handler, task)

    def _returned(
        self, task: Task, finish: Finish, calls: ThreadCalls, running: asyncio.Task[Result]
    ) -> None:
        del self._running[task]
        self._hub.on_app_loop.discard(task)
        if running.cancelled():
            result = INTERRUPTED
        elif (error := running.exception()) is not None:
            result = INTERRUPTED if is_the_programs(error) else of_exception(error)
        else:
            result = running.result()
        _finish_after(self._hub, calls, task, finish, result)

    def _cancel(self, task: Task) -> None:
        if running := self._running.get(task):
            running.cancel()


class Threads:
    """A plain handler, with a thread for each task. They are daemons, so none can hold up the exit.

    Each thread that takes a task first starts another, unless one is idle. To start a thread is to wait for
    the GIL several times, which the hub's thread cannot afford beside handlers that compute.
    """

    def __init__(self, hub: Hub, handler: Handler) -> None:
        self._hub = hub
        self._handler = handler
        self._queue: SimpleQueue[tuple[Task, Finish] | None] = SimpleQueue()
        self._idle: list[None] = []  # an item for each idle thread; unlike a number, it needs no lock
        self._awaited: dict[Task, asyncio.Task[Any]] = {}  # touched on the program's loop only
        self._add_thread()

    def start(self, task: Task, finish: Finish) -> None:
        self._queue.put((task, finish))

    def stop(self, task: Task) -> None:
        """A thread runs on, and its result is dropped. A coroutine that it has returned is cancelled."""
        self._hub.app.post(self._cancel, task)

    async def close(self, wait_s: float) -> None:
        self._queue.put(None)

    def _add_thread(self) -> None:
        self._idle.append(None)
        try:
            threading.Thread(target=self._main, name="tallyhouse-handler", daemon=True).start()
        except RuntimeError:
            self._idle.pop()
            raise

    def _main(self) -> None:
        while item := self._queue.get():
            task, finish = item
            self._idle.pop()
            if not self._idle:
                with suppress(
                    RuntimeError
                ):  # the container allows no more, so tasks wait for those there are
                    self._add_thread()
            calls: ThreadCalls = set()
            result = (
                INTERRUPTED
                if task.cancelled
                else call_plain(self._handler, partial(self._wait, task, calls), task)
            )
            self._idle.append(None)
            _finish_after(self._hub, calls, task, finish, result)
        self._queue.put(None)

    def _wait(self, task: Task, calls: ThreadCalls, handling: Coroutine[Any, Any, Result]) -> Result:
        """For an async handler behind a plain decorator."""

        async def run() -> Result:
            thread_calls.set(calls)
            current_task.set(task)
            self._awaited[task] = cast(asyncio.Task[Any], asyncio.current_task())
            if task.cancelled:
                self._cancel(task)
            try:
                return await handling
            finally:
                del self._awaited[task]

        self._hub.on_app_loop.add(task)
        try:
            return self._hub.app.wait(run())
        finally:
            self._hub.on_app_loop.discard(task)

    def _cancel(self, task: Task) -> None:
        if running := self._awaited.get(task):
            running.cancel()


def _finish_after(hub: Hub, calls: ThreadCalls, task: Task, finish: Finish, result: Result) -> None:
    """The result goes now, and the slot once the handler's calls on other threads have returned."""

    def look() -> None:
        if running := list(calls):
            running[0].add_done_callback(lambda _: hub.io.post(hub.io.loop.call_later, NEXT_CALL_S, look))
        else:
            hub.io.post(finish, task, result)

    if calls:
        hub.io.post(finish, task, result, False)
    look()
