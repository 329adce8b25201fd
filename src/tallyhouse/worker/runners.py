"""Where handlers run. The hub's thread starts and stops tasks, and is handed their results."""

import asyncio
import threading
from queue import SimpleQueue
from typing import Protocol

from tallyhouse.wire.worker import ERROR
from tallyhouse.worker.calls import Finish, Handler, call_async, call_plain
from tallyhouse.worker.hub import Hub
from tallyhouse.worker.results import Result, of_text
from tallyhouse.worker.task import Task


class Runner(Protocol):
    def start(self, task: Task, finish: Finish) -> None: ...
    def stop(self, task: Task) -> None: ...
    def close(self) -> None: ...


class Coroutines:
    """An async handler, on the loop that the worker was served on."""

    def __init__(self, hub: Hub, handler: Handler) -> None:
        self._hub = hub
        self._handler = handler
        self._running: dict[Task, asyncio.Task[None]] = {}

    def start(self, task: Task, finish: Finish) -> None:
        self._hub.app.post(self._spawn, task, finish)

    def stop(self, task: Task) -> None:
        self._hub.app.post(self._cancel, task)

    def close(self) -> None:
        """Nothing is held but tasks, and the session has stopped those."""

    def _spawn(self, task: Task, finish: Finish) -> None:
        self._running[task] = self._hub.app.loop.create_task(self._run(task, finish))

    async def _run(self, task: Task, finish: Finish) -> None:
        result = await call_async(self._handler, task)
        self._running.pop(task, None)
        self._hub.io.post(finish, task, result)

    def _cancel(self, task: Task) -> None:
        if running := self._running.pop(task, None):
            running.cancel()


class Threads:
    """A plain handler, on up to `slots` threads. They are daemons, so a stuck one cannot hold up the exit."""

    def __init__(self, hub: Hub, handler: Handler, slots: int) -> None:
        self._hub = hub
        self._handler = handler
        self._slots = slots
        self._queue: SimpleQueue[tuple[Task, Finish] | None] = SimpleQueue()
        self._threads = 0
        self._busy = 0  # tasks queued or on a thread, cancelled ones included

    def start(self, task: Task, finish: Finish) -> None:
        if self._busy >= 2 * self._slots:
            text = f"all {self._slots} threads of this handler are stuck in tasks that were cancelled"
            finish(task, of_text(ERROR, text))
            return
        self._busy += 1
        self._queue.put((task, finish))
        if self._threads < self._busy <= self._slots:
            self._add_thread()

    def stop(self, task: Task) -> None:
        """A thread cannot be interrupted. Its result will be dropped."""

    def close(self) -> None:
        for _ in range(self._threads):
            self._queue.put(None)

    def _add_thread(self) -> None:
        try:
            threading.Thread(target=self._main, name="tallyhouse-handler", daemon=True).start()
        except RuntimeError:  # the container allows no more: the task waits for a thread that there is
            return
        self._threads += 1

    def _main(self) -> None:
        while item := self._queue.get():
            task, finish = item
            result = None if task.cancelled else call_plain(self._handler, self._hub.app.wait, task)
            self._hub.io.post(self._done, task, finish, result)

    def _done(self, task: Task, finish: Finish, result: Result | None) -> None:
        self._busy -= 1
        if result:
            finish(task, result)
