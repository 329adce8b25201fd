"""Where handlers run. The hub's thread starts and stops tasks, and is handed their results."""

import asyncio
import threading
from _queue import SimpleQueue  # gevent replaces that of `queue` with one that cannot wake another thread
from collections.abc import Callable, Coroutine
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextvars import ContextVar
from functools import partial
from typing import Any, Protocol, cast

from tallyhouse.worker import turns
from tallyhouse.worker.calls import INTERRUPTED, Finish, Handler, call_async, call_plain
from tallyhouse.worker.hub import Hub
from tallyhouse.worker.offshoots import ThreadCalls, is_the_programs, left_running, thread_calls
from tallyhouse.worker.results import Result, of_exception
from tallyhouse.worker.task import Task

NEXT_CALL_S = 0.02  # after a call on a thread, in which the code that awaited it may make another

current_task: ContextVar[Task | None] = ContextVar("current_task", default=None)  # in an async handler


class Runner(Protocol):
    async def ready(self) -> None:
        """Returns once it can start tasks. The worker does not connect before."""

    def start(self, task: Task, finish: Finish) -> None:
        """Call `finish` on the hub's thread once the task's code has stopped, even if it was told to stop."""

    def stop(self, task: Task) -> None: ...
    def drain(self) -> None:
        """The worker has been told to stop."""

    def dismiss(self, wait_s: float) -> None:
        """It will be given no more tasks, and closed in that long."""

    async def close(self, wait_s: float) -> None:
        """Called on the program's loop."""


class Coroutines:
    """An async handler, on the loop that the worker was served on."""

    def __init__(self, hub: Hub, handler: Handler) -> None:
        self._hub = hub
        self._handler = handler
        self._running: dict[Task, asyncio.Task[Result]] = {}

    async def ready(self) -> None:
        """The loop is running already."""

    def start(self, task: Task, finish: Finish) -> None:
        self._hub.on_app_loop.add(task)
        self._hub.app.post(self._spawn, task, finish)

    def stop(self, task: Task) -> None:
        self._hub.app.post(self._cancel, task)

    def drain(self) -> None:
        """Its tasks see that for themselves."""

    def dismiss(self, wait_s: float) -> None:
        """It has nothing to wind up."""

    async def close(self, wait_s: float) -> None:
        """Nothing is held but tasks, and the session has stopped those."""

    def _spawn(self, task: Task, finish: Finish) -> None:
        calls = ThreadCalls()
        self._running[task] = running = self._hub.app.loop.create_task(self._run(task, finish, calls))
        running.add_done_callback(partial(self._ended, task, finish, calls))

    async def _run(self, task: Task, finish: Finish, calls: ThreadCalls) -> Result:
        """The result goes from here, since other code may block the loop before any callback runs."""
        thread_calls.set(calls)
        current_task.set(task)
        task.begin()
        result = task.returned = await call_async(self._handler, task)
        calls.note_last_step(asyncio.current_task())
        if task in self._running:  # an eager one may end before `_spawn` has it
            self._finish(task, finish, calls, result)
        return result

    def _ended(self, task: Task, finish: Finish, calls: ThreadCalls, running: asyncio.Task[Result]) -> None:
        if self._running.get(task) is not running:
            return
        if running.cancelled():
            result = INTERRUPTED
        elif (error := running.exception()) is not None:
            result = INTERRUPTED if is_the_programs(error) else of_exception(error)
        else:
            result = running.result()
        self._finish(task, finish, calls, result)

    def _finish(self, task: Task, finish: Finish, calls: ThreadCalls, result: Result) -> None:
        del self._running[task]
        self._hub.on_app_loop.discard(task)
        _finish_after(self._hub, calls, task, finish, result)

    def _cancel(self, task: Task) -> None:
        if running := self._running.get(task):
            running.cancel()


class Threads:
    """A plain handler, with a thread for each task. They are daemons, so none can hold up the exit.

    A thread is added only when all are busy, since a handler may keep what only one thread can use. To start
    one is to wait for the GIL several times, which the hub's thread cannot afford beside those that compute.
    """

    def __init__(self, hub: Hub, handler: Handler) -> None:
        self._hub = hub
        self._handler = handler
        self._queue: SimpleQueue[Task | None] = SimpleQueue()
        self._queued: dict[Task, Finish] = {}  # whoever pops one has it: a thread, or `stop`
        self._threads: set[threading.Thread] = set()  # started or about to be
        self._busy: set[Task] = set()  # queued or on a thread
        self._awaited: dict[Task, asyncio.Task[Any]] = {}  # touched on the program's loop only
        self._new_thread().start()

    async def ready(self) -> None:
        """Its first thread is running already."""

    def start(self, task: Task, finish: Finish) -> None:
        self._busy.add(task)
        self._queued[task] = finish
        if len(self._busy) > len(self._threads):
            self._hub.errands.submit(self._start_thread, self._new_thread())
        self._queue.put(task)

    def stop(self, task: Task) -> None:
        """A thread runs on, and its result is dropped. A coroutine that it has returned is cancelled."""
        if finish := self._queued.pop(task, None):
            self._busy.remove(task)
            self._hub.io.post(finish, task, INTERRUPTED)
        else:
            self._hub.app.post(self._cancel, task)

    def is_queued(self, task: Task) -> bool:
        """Whether it has a slot, and waits for a thread."""
        return task in self._queued

    def drain(self) -> None:
        """Its tasks see that for themselves."""

    def dismiss(self, wait_s: float) -> None:
        """It has nothing to wind up."""

    async def close(self, wait_s: float) -> None:
        self._queue.put(None)

    def _new_thread(self) -> threading.Thread:
        self._threads.add(
            thread := threading.Thread(target=self._main, name="tallyhouse-handler", daemon=True)
        )
        return thread

    def _start_thread(self, thread: threading.Thread) -> None:
        try:
            thread.start()
        except RuntimeError:  # the container allows no more, so tasks wait for those there are
            self._threads.remove(thread)
        turns.fit()

    def _main(self) -> None:
        while task := self._queue.get():
            if not (finish := self._queued.pop(task, None)):
                continue
            calls = ThreadCalls()
            if task.cancelled:
                result = INTERRUPTED
            else:
                task.is_deaf = True
                task.begin()
                result = task.returned = call_plain(self._handler, partial(self._wait, task, calls), task)
            self._busy.remove(task)
            _finish_after(self._hub, calls, task, finish, result)
        self._queue.put(None)

    def _wait(self, task: Task, calls: ThreadCalls, handling: Coroutine[Any, Any, Result]) -> Result:
        """For an async handler behind a plain decorator. Its result goes as in `Coroutines._run`."""
        returned: Future[Result] = Future()

        async def run() -> Result:
            thread_calls.set(calls)
            current_task.set(task)
            self._awaited[task] = cast(asyncio.Task[Any], asyncio.current_task())
            if task.cancelled:
                self._cancel(task)
            try:
                result = await handling
            finally:
                del self._awaited[task]
            calls.note_last_step(asyncio.current_task())
            returned.set_result(result)
            return result

        self._hub.on_app_loop.add(task)
        try:
            ended = asyncio.run_coroutine_threadsafe(run(), self._hub.app.loop)
            return wait([returned, ended], return_when=FIRST_COMPLETED).done.pop().result()
        finally:
            self._hub.on_app_loop.discard(task)

    def _cancel(self, task: Task) -> None:
        if running := self._awaited.get(task):
            running.cancel()


def _finish_after(hub: Hub, calls: ThreadCalls, task: Task, finish: Finish, result: Result) -> None:
    """The result goes now, and the slot once the handler's calls on other threads have returned."""
    if running := left_running(calls) if calls else []:
        hub.io.post(finish, task, result, False)
    _follow(hub, calls, running, partial(finish, task, result))


def _follow(hub: Hub, calls: ThreadCalls, running: list[Future[None]], stopped: Callable[[], None]) -> None:
    """No closure here may refer to itself: such a cycle would keep each task until the collector ran."""
    if not running:
        hub.io.post(stopped)
        return

    def look() -> None:
        _follow(hub, calls, left_running(calls), stopped)

    running[0].add_done_callback(lambda _: hub.io.post(hub.io.loop.call_later, NEXT_CALL_S, look))
