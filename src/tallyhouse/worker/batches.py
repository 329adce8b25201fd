"""A handler that takes a list of tasks.

Each task is an ordinary coroutine that waits for its place in a call, so it is cancelled, timed out and
drained by itself. All of this runs on the program's loop, but for a plain handler's calls.
"""

import asyncio
import inspect
import threading
from _queue import SimpleQueue  # see runners.py
from collections import deque
from collections.abc import Callable, Iterable, Mapping, Set
from concurrent.futures import Future
from contextvars import copy_context
from functools import partial, wraps
from itertools import islice
from math import inf
from time import monotonic
from typing import Any, NamedTuple

from tallyhouse.errors import Invalid, Unavailable
from tallyhouse.worker.calls import is_async
from tallyhouse.worker.hub import Hub
from tallyhouse.worker.offshoots import is_the_programs
from tallyhouse.worker.process import log
from tallyhouse.worker.results import RETRY, of_exception
from tallyhouse.worker.runners import Coroutines
from tallyhouse.worker.task import Retry, Task, TaskNote

WAIT_S = 0.01

BatchHandler = Callable[[list[Task]], Any]


class Batching(NamedTuple):
    size: int
    wait_s: float

    def check(self, slots: int) -> None:
        if type(self.size) is not int or self.size < 1:
            raise Invalid(f"batch must be a whole number from 1, not {self.size!r}")
        if self.size > slots:
            raise Invalid(f"a batch of {self.size} needs as many slots, and the worker has {slots}")
        if not isinstance(self.wait_s, int | float) or not 0 <= self.wait_s < inf:
            raise Invalid(f"batch_wait must be a number of seconds, not {self.wait_s!r}")


def _watched(change: Any) -> Callable[..., Any]:
    @wraps(change)
    def watched(given: "_Given", *args: Any, **options: Any) -> Any:
        returned = change(given, *args, **options)
        given.is_reordered |= not given.is_in_order()
        return returned

    return watched


class _Given(list[Task]):
    """A call's tasks. It notes any change but taking from its front, since emptying it would hide that."""

    def __init__(self, tasks: list[Task]) -> None:
        super().__init__(tasks)
        self._tasks, self.is_reordered = tasks, False

    def is_in_order(self) -> bool:
        """Padding behind the tasks moves none of them."""
        own = self[: len(self._tasks)]
        return len(self._tasks) == 1 or own == self._tasks[len(self._tasks) - len(own) :]

    sort, reverse, pop, remove = map(_watched, (list.sort, list.reverse, list.pop, list.remove))
    insert, __setitem__, __delitem__ = map(_watched, (list.insert, list.__setitem__, list.__delitem__))


class Batches(Coroutines):
    """A plain handler has one call at a time, as a model needs. An async one's calls overlap."""

    def __init__(self, hub: Hub, handler: BatchHandler, batching: Batching) -> None:
        super().__init__(hub, self._handle)
        self._batch_handler, self._batching = handler, batching
        self._context = copy_context()  # so that a call has none of its first task's
        self._answers: dict[Task, asyncio.Future[object]] = {}
        self._gathered: dict[Task, float] = {}  # for a call, with since when
        self._halves: deque[list[Task]] = deque()  # of calls that raised
        self._timed_from: dict[Task, float] = {}
        self._has_warned = False
        self._calls: dict[asyncio.Task[None], list[Task]] = {}
        self._timer: asyncio.Handle | None = None
        self._work: SimpleQueue[tuple[list[Task], Future[object]] | None] | None = None
        if not is_async(handler):  # type: ignore[arg-type]
            self._work = SimpleQueue()
            threading.Thread(target=self._main, name="tallyhouse-handler", daemon=True).start()

    def drain(self) -> None:
        """No more tasks will come, so none waits for them."""
        self._batching = self._batching._replace(wait_s=0.0)
        self._hub.app.post(self._start_calls)

    async def close(self, wait_s: float) -> None:
        if self._work:
            self._work.put(None)

    async def _handle(self, task: Task) -> object:
        self._gathered[task] = self._timed_from[task] = monotonic()
        self._answers[task] = answer = self._hub.app.loop.create_future()
        self._start_calls()
        try:
            result = await answer
        finally:
            del self._answers[task], self._timed_from[task]
            self._gathered.pop(task, None)
            if answer.cancelled() and self._work:
                await self._outlast_call(task)
            elif answer.cancelled():
                self._cancel_unwanted()
        if isinstance(result, BaseException):
            raise result
        return result

    async def _outlast_call(self, task: Task) -> None:
        """An ended task keeps its slot while a plain call runs for it, or for nobody: that may have hung."""
        for call, tasks in list(self._calls.items()):
            if task in tasks or not any(map(self._is_wanted, tasks)):
                await asyncio.wait([call])

    def _start_calls(self) -> None:
        while not (self._work and self._calls) and (tasks := self._next_batch()):
            call = self._hub.app.loop.create_task(self._answer(tasks), context=self._context.copy())
            self._calls[call] = tasks
            call.add_done_callback(self._end_call)

    def _next_batch(self) -> list[Task]:
        if self._halves:
            return self._halves.popleft()
        size, wait_s = self._batching
        if 0 < len(self._gathered) < size:
            left_s = next(iter(self._gathered.values())) + wait_s - monotonic()
            if left_s > 0:
                self._timer = self._timer or self._hub.app.loop.call_later(left_s, self._end_wait)
                return []
        tasks = list(islice(self._gathered, size))
        for task in tasks:
            del self._gathered[task]
        return tasks

    def _end_wait(self) -> None:
        self._timer = None
        self._start_calls()

    def _end_call(self, call: asyncio.Task[None]) -> None:
        tasks = self._calls.pop(call)
        if call.cancelled() or call.exception():  # the program is ending
            for task in filter(self._is_wanted, tasks):
                self._answers[task].cancel()
        self._start_calls()

    def _cancel_unwanted(self) -> None:
        for call, tasks in self._calls.items():
            if not any(map(self._is_wanted, tasks)):
                call.cancel()

    def _is_wanted(self, task: Task) -> bool:
        return task in self._answers and task not in self._gathered and not self._answers[task].done()

    async def _answer(self, tasks: list[Task]) -> None:
        """A call that raises is made again for each half, until the tasks that raise are alone."""
        if not (tasks := list(filter(self._is_wanted, tasks))):
            return
        self._excuse(self._answers if self._work else tasks)
        for task in tasks:
            task.forget_input()
        try:
            results = _listed(await self._call(given := _Given(tasks)), len(tasks))
            self._check_order(given)
        except BaseException as error:
            if is_the_programs(error) or _is_cancelled():
                raise
            if len(tasks) > 1 and of_exception(error)[0] != RETRY:
                tasks = await self._within_budget(tasks)
                self._halves.extendleft(filter(None, (tasks[len(tasks) // 2 :], tasks[: len(tasks) // 2])))
                return
            results = [error] * len(tasks)
        for task, result in zip(tasks, results, strict=True):
            if self._is_wanted(task):
                self._answers[task].set_result(result)

    async def _within_budget(self, tasks: list[Task]) -> list[Task]:
        """Those that may be called again at once. One that has spent the budget waits as after a Retry."""
        permits = {task: task._send(TaskNote(task.ticket)) for task in tasks if task.is_paid_for}
        for task, permit in permits.items():
            try:
                may_go_on = await permit is not False
            except Unavailable:
                may_go_on = False
            if not may_go_on and self._is_wanted(task):
                self._answers[task].set_result(Retry("its call failed, and its budget is spent", after=0))
        return list(filter(self._is_wanted, tasks))

    def _excuse(self, tasks: Iterable[Task]) -> None:
        """A call is starting, so these have waited for none that hung. That time is not their own."""
        now = monotonic()
        for task in tasks:
            if not self._answers[task].done():
                task.loading_s += now - self._timed_from[task]
                self._timed_from[task] = now

    def _check_order(self, given: _Given) -> None:
        """If the handler has sorted its list, its results could be in either order."""
        if given.is_reordered or not given.is_in_order():
            why = "a handler with batch= reordered its list of tasks, so it is called again for each half"
            if not self._has_warned:
                self._has_warned = True
                log.warning("%s; sort a copy, and return the results in the list's own order", why)
            raise Invalid(why)

    async def _call(self, tasks: list[Task]) -> object:
        if not self._work:
            return await self._batch_handler(tasks)
        ended: Future[object] = Future()
        self._work.put((tasks, ended))
        returned = await asyncio.wrap_future(ended)
        if isinstance(returned, BaseException):
            raise returned
        return await returned if inspect.isawaitable(returned) else returned

    def _main(self) -> None:
        while self._work and (work := self._work.get()):
            tasks, ended = work
            if ended.set_running_or_notify_cancel():
                ended.set_result(_caught(partial(self._batch_handler, tasks)))


def _caught(call: Callable[[], object]) -> object:
    """A future cannot carry every exception as one, such as StopIteration."""
    try:
        return call()
    except BaseException as error:
        return error


def _is_cancelled() -> bool:
    running = asyncio.current_task()
    return bool(running and running.cancelling())


def _listed(returned: Any, count: int) -> list[object]:
    if isinstance(returned, str | bytes | Mapping | Set) or not hasattr(returned, "__len__"):
        raise Invalid(f"a handler with batch= must return a list, not {type(returned).__name__}")
    if len(results := list(returned)) != count:
        raise Invalid(
            f"a handler with batch= must return a result for each task: {count}, not {len(results)}"
        )
    return results
