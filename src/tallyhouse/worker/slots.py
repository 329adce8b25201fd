"""Starts and stops one worker's tasks, so that its code never runs in more than `slots` places.

A task takes a slot when its runner is started, and gives it back only when the runner says that its code
has stopped. That can be long after the task ended, since a thread cannot be interrupted and a coroutine can
put off its cancellation. Until then the node is told that the slot is busy, so it offers seats elsewhere.
A task that waits to run again after a `Retry` has no slot meanwhile. All of this runs on the hub's thread.
"""

import asyncio
import random
from collections.abc import Callable, Container
from math import inf
from time import monotonic

from tallyhouse.model.notes import NO_SLOT
from tallyhouse.wire.worker import ERROR
from tallyhouse.worker.calls import INTERRUPTED
from tallyhouse.worker.core import WorkerCore
from tallyhouse.worker.results import RETRY, Result, of_text, retry_parts
from tallyhouse.worker.runners import Runner
from tallyhouse.worker.task import Host, Task

LEAST_RETRY_S = 0.01  # so that `Retry(after=0)` cannot spin
BACKOFF_S = 3.0  # the most that is added to the wait of a task that is refused again,
BACKOFF_SHARE = 1 / 3  # and the most of its spare time
CROWDED_S = 0.5  # for which a task has waited for a slot to run again in, before its seat may move
MOVING_S = 0.5  # after it has asked to, in which it may be recalled, and so makes no call
STUCK_S = 2.0  # after a task has ended, when its code is worth a warning

Runners = dict[tuple[str, str | None], Runner]  # by handler and version

_random = random.SystemRandom()  # a handler may seed the shared one


def most_backoff_s(wait_s: float, retries: int, remaining_s: float) -> float:
    """Tasks that were refused together would otherwise keep calling together."""
    return min(wait_s * 2 * retries, BACKOFF_S, (remaining_s - wait_s) * BACKOFF_SHARE)


class Slots:
    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        core: WorkerCore,
        runners: Runners,
        host: Host,
        changed: Callable[[], None],
        complain: Callable[[str, str], None],
    ) -> None:
        self._loop = loop
        self._core = core
        self._runners = {(name, None): runner for (name, _), runner in runners.items()} | runners
        self._host = host
        self._changed = changed  # called when the core may have more to send
        self._complain = complain
        self._running: dict[Task, Runner] = {}
        self._lingering: set[Task] = set()  # running, though the task has ended
        self._waiting: dict[Task, float] = {}  # for a slot, oldest first, with when each may start
        self._reserved: set[Task] = set()  # that have a slot, and wait for that time
        self._retries: dict[Task, int] = {}  # how many each has had
        self._timers: dict[Task, asyncio.TimerHandle] = {}  # of tasks that are to start later
        self._timeouts: dict[Task, asyncio.Handle] = {}

    def add(self, task: Task) -> None:
        if task.outcome:  # one read can both bring a task and cancel it
            return
        if task.offer.start_ms:
            self._start_later(task, task.offer.start_ms / 1000)
        else:
            self._start(task)

    def stop(self, task: Task) -> None:
        """Call this as soon as the core has dropped the task, before the next flush."""
        self._waiting.pop(task, None)
        self._forget(task)
        self._cancel_timer(task)
        if task in self._reserved:
            self._reserved.remove(task)
            self._loop.call_soon(self._fill)
        if runner := self._running.get(task):
            self._linger(task)
            runner.stop(task)

    def is_running(self, task: Task) -> bool:
        """Whether any of its code is."""
        return task in self._running

    def runs_any(self, tasks: Container[Task]) -> bool:
        return any(task in tasks for task in self._running)

    def starting_after(self, moment: float) -> list[Task]:
        left_s = moment - monotonic()
        later = (task for task, timer in self._timers.items() if timer.when() - self._loop.time() > left_s)
        return [task for task in later if task not in self._waiting]

    def _cancel_timer(self, task: Task) -> None:
        if timer := self._timers.pop(task, None):
            timer.cancel()

    def _start_later(self, task: Task, wait_s: float) -> None:
        self._cancel_timer(task)
        self._timers[task] = self._loop.call_later(wait_s, self._start, task)

    def _start(self, task: Task) -> None:
        self._cancel_timer(task)
        self._reserved.discard(task)
        self._core.wake(task)
        if task.offer.extra and task.offer.extra.timeout_ms and task not in self._timeouts:
            limit_s = task.offer.extra.timeout_ms / 1000
            self._timeouts[task] = self._loop.call_later(limit_s, self._time_out, task, limit_s)
        runner = self._runners.get((task.offer.handler, task.offer.version))
        if runner is None:
            self._answer(task, of_text(ERROR, "this worker does not have that handler"))
        elif len(self._running) + len(self._reserved) >= self._core.hello.slots:
            self._waiting[task] = 0.0
            if task in self._retries:
                self._timers[task] = self._loop.call_later(CROWDED_S, self._ask_to_move, task, monotonic())
        else:
            self._running[task] = runner
            task.host = self._host
            runner.start(task, self._finish)

    def _ask_to_move(self, task: Task, since: float) -> None:
        """Another task has taken the slot that it freed. The shard deals its seat if some worker is idle."""
        now = monotonic()
        if self._core.welcome and self._core.welcome.protocol > 1:
            self._waiting[task] = now + MOVING_S
            self._core.rest(task, NO_SLOT, now)
            self._core.wake(task)
            self._changed()
        gap_s = max(CROWDED_S, (now - since) / 4)
        self._timers[task] = self._loop.call_later(gap_s, self._ask_to_move, task, since)

    def _time_out(self, task: Task, limit_s: float) -> None:
        """A task has its whole limit once it begins. It waits no longer than that behind a hung call."""
        if task.returned and task.returned[0] != RETRY:
            self._finish(task, task.returned, stopped=False)
            return
        if task.began == inf:
            what = "never began, as other code held its worker for"
        elif (left_s := task.began + task.loading_s + limit_s - monotonic()) > 0:
            self._timeouts[task] = self._loop.call_later(left_s, self._time_out, task, limit_s)
            return
        else:
            what = "ran past"
        task.is_timed_out = True
        self._answer(task, of_text(ERROR, f"The task {what} the job's task_timeout of {limit_s:g} s."))
        self.stop(task)

    def _forget(self, task: Task) -> None:
        self._retries.pop(task, None)
        if timer := self._timeouts.pop(task, None):
            timer.cancel()

    def _finish(self, task: Task, result: Result, stopped: bool = True) -> None:
        if not stopped:
            if task not in self._lingering and result[0] != RETRY:
                self._answer(task, result)
                self._linger(task)
            return
        del self._running[task]
        if task in self._lingering:
            self._lingering.remove(task)
            self._core.free_slot(monotonic())
            self._changed()
        elif result[0] == RETRY:
            self._retry(task, result)
        else:
            self._answer(task, result)
        self._fill()

    def _fill(self) -> None:
        while self._waiting and len(self._running) + len(self._reserved) < self._core.hello.slots:
            oldest = next(iter(self._waiting))
            if (wait_s := self._waiting.pop(oldest) - monotonic()) > 0:
                self._reserved.add(oldest)
                self._start_later(oldest, wait_s)
            else:
                self._start(oldest)

    def _retry(self, task: Task, result: Result) -> None:
        after_s, failure = retry_parts(result)
        wait_s = max(after_s, LEAST_RETRY_S)
        if result == INTERRUPTED and task.offer.once:
            self._answer(task, of_text(ERROR, "The program cancelled the handler."))
        elif wait_s < task.remaining:
            task.forget_input()
            before = self._retries.get(task, 0)
            self._retries[task] = before + 1
            self._start_later(
                task, wait_s + _random.uniform(0, most_backoff_s(wait_s, before, task.remaining))
            )
            self._core.rest(task, b"" if before else failure[2] or b"", monotonic())
            self._changed()
        else:
            self._answer(task, failure)

    def _answer(self, task: Task, result: Result) -> None:
        self._forget(task)
        self._core.finish(task, result, monotonic())
        self._changed()

    def _linger(self, task: Task) -> None:
        self._lingering.add(task)
        self._core.keep_slot()
        self._loop.call_later(STUCK_S, self._warn_if_stuck, task)

    def _warn_if_stuck(self, task: Task) -> None:
        if task in self._lingering:
            self._complain(
                "stuck",
                f"has {len(self._lingering)} of its {self._core.hello.slots} slots held by code whose "
                f"task is over, such as {task.offer.handler!r} in round {task.round} of job {task.job!r}; "
                "give its calls a timeout, or use isolate=True so that it can be killed",
            )
