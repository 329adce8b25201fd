"""Where handlers run. The hub's thread starts and stops tasks, and is handed their results."""

import asyncio
import threading
from concurrent.futures import Future
from contextvars import ContextVar
from functools import partial
from queue import SimpleQueue
from typing import Protocol

from tallyhouse.wire.worker import ERROR
from tallyhouse.worker.abandoned import abandoned_calls
from tallyhouse.worker.calls import INTERRUPTED, Finish, Handler, call_async, call_plain
from tallyhouse.worker.hub import Hub
from tallyhouse.worker.results import Result, of_text
from tallyhouse.worker.task import Task

current_task: ContextVar[Task | None] = ContextVar("current_task", default=None)  # in an async handler


class Runner(Protocol):
    def start(self, task: Task, finish: Finish) -> None:
        """Call `finish` on the hub's thread once the task's code has stopped, even if it was told to stop."""

    def stop(self, task: Task) -> None: ...
    def close(self) -> None: ...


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

    def close(self) -> None:
        """Nothing is held but tasks, and the session has stopped those."""

    def _spawn(self, task: Task, finish: Finish) -> None:
        abandoned: list[Future[None]] = []
        self._running[task] = running = self._hub.app.loop.create_task(self._run(task, abandoned))
        running.add_done_callback(partial(self._returned, task, finish, abandoned))

    async def _run(self, task: Task, abandoned: list[Future[None]]) -> Result:
        abandoned_calls.set(abandoned)
        current_task.set(task)
        return await call_async(self._handler, task)

    def _returned(
        self, task: Task, finish: Finish, abandoned: list[Future[None]], running: asyncio.Task[Result]
    ) -> None:
        del self._running[task]
        self._hub.on_app_loop.discard(task)
        result = INTERRUPTED if running.cancelled() or running.exception() else running.result()
        if abandoned:
            self._hub.io.post(finish, task, result, False)
        self._finish_after(abandoned, task, finish, result)

    def _finish_after(self, calls: list[Future[None]], task: Task, finish: Finish, result: Result) -> None:
        if calls:
            calls.pop().add_done_callback(lambda _: self._finish_after(calls, task, finish, result))
        else:
            self._hub.io.post(finish, task, result)

    def _cancel(self, task: Task) -> None:
        if running := self._running.get(task):
            running.cancel()


class Threads:
    """A plain handler, with a thread for each task. They are daemons, so none can hold up the exit."""

    def __init__(self, hub: Hub, handler: Handler) -> None:
        self._hub = hub
        self._handler = handler
        self._queue: SimpleQueue[tuple[Task, Finish] | None] = SimpleQueue()
        self._threads = 0
        self._busy = 0  # tasks queued or on a thread

    def start(self, task: Task, finish: Finish) -> None:
        try:
            if self._busy >= self._threads:
                threading.Thread(target=self._main, name="tallyhouse-handler", daemon=True).start()
                self._threads += 1
        except RuntimeError as error:  # the container allows no more: wait for a thread that there is
            if not self._threads:
                self._hub.io.post(finish, task, of_text(ERROR, f"the handler has no thread: {error}"))
                return
        self._busy += 1
        self._queue.put((task, finish))

    def stop(self, task: Task) -> None:
        """A thread cannot be interrupted. Its result will be dropped."""

    def close(self) -> None:
        for _ in range(self._threads):
            self._queue.put(None)

    def _main(self) -> None:
        while item := self._queue.get():
            task, finish = item
            result = INTERRUPTED if task.cancelled else call_plain(self._handler, self._hub.app.wait, task)
            self._hub.io.post(self._done, task, finish, result)

    def _done(self, task: Task, finish: Finish, result: Result) -> None:
        self._busy -= 1
        finish(task, result)
