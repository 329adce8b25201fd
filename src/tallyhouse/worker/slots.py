"""Starts and stops one worker's tasks, so that its code never runs in more than `slots` places.

A task takes a slot when its runner is started, and gives it back only when the runner says that its code
has stopped. That can be long after the task ended, since a thread cannot be interrupted and a coroutine can
put off its cancellation. Until then the node is told that the slot is busy, so it offers seats elsewhere.
A task that waits to run again after a `Retry` has no slot meanwhile. If it has spent, it also waits until
that is counted, and for as long as its job's budget is gone. All of this runs on the hub's thread.
"""

import asyncio
import random
from collections.abc import Callable, Container
from math import inf
from time import monotonic

from tallyhouse.model.notes import NO_SLOT
from tallyhouse.wire.objects import OUTAGE
from tallyhouse.wire.worker import ERROR
from tallyhouse.worker.calls import INTERRUPTED
from tallyhouse.worker.carrier import FETCHED, Carrier, names_objects
from tallyhouse.worker.core import WorkerCore
from tallyhouse.worker.results import RETRY, Result, of_text, retry_parts
from tallyhouse.worker.runners import Runner, Threads
from tallyhouse.worker.task import Host, Task

LEAST_RETRY_S = 0.01  # so that `Retry(after=0)` cannot spin
BACKOFF_S = 3.0  # the most that is added to the wait of a task that is refused again,
BACKOFF_SHARE = 1 / 3  # and the most of its spare time
CROWDED_S = 0.5  # for which a task has waited for a slot to run again in, before its seat may move
MOVING_S = 0.5  # after it has asked to, in which it may be recalled, and so makes no call
PERMIT_POLL_S = 0.005, 0.5  # the least and the most between looks at whether a task may run again
SEALING_S = 1.0  # past its deadline, by when a round has sealed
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
        carrier: Carrier,
        host: Host,
        changed: Callable[[], None],
        complain: Callable[[str, str], None],
    ) -> None:
        self._loop = loop
        self._core = core
        self._runners = {(name, None): runner for (name, _), runner in runners.items()} | runners
        self._carrier, self._host = carrier, host
        self._changed = changed  # called when the core may have more to send
        self._complain = complain
        self._running: dict[Task, Runner | Carrier] = {}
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
        """Those that wait for a larger budget are among them."""
        left_s = moment - monotonic()
        later = (task for task, timer in self._timers.items() if timer.when() - self._loop.time() > left_s)
        broke = [task for task in self._timers if task.lacks_budget]
        return list(dict.fromkeys(task for task in (*later, *broke) if task not in self._waiting))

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
        runner = self._runners.get((task.offer.handler, task.offer.version))
        is_carried = runner is not None and self._carrier.has_work(task, runner)
        if task.offer.extra and task.offer.extra.timeout_ms and task not in self._timeouts and not is_carried:
            limit_s = task.offer.extra.timeout_ms / 1000
            self._timeouts[task] = self._loop.call_later(limit_s, self._time_out, task, limit_s)
        if runner is None:
            self._answer(task, of_text(ERROR, "this worker does not have that handler"))
        elif len(self._running) + len(self._reserved) >= self._core.hello.slots:
            self._waiting[task] = 0.0
            if task in self._retries:
                self._timers[task] = self._loop.call_later(CROWDED_S, self._ask_to_move, task, monotonic())
        elif is_carried:
            self._running[task], task.host = self._carrier, self._host
            self._carrier.start(task, runner, self._finish)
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
        if self._awaits_a_thread(task):
            self._timeouts[task] = self._loop.call_later(limit_s, self._time_out, task, limit_s)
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

    def _awaits_a_thread(self, task: Task) -> bool:
        """The system allows no more, and one of those that there are is not held by a hung call."""
        threads = self._running.get(task)
        return (
            isinstance(threads, Threads)
            and threads.is_queued(task)
            and any(
                runner is threads and not (threads.is_queued(other) or other in self._lingering)
                for other, runner in self._running.items()
            )
        )

    def _forget(self, task: Task) -> None:
        task.parcel = task.held = task.saved_parcel = None
        self._retries.pop(task, None)
        if timer := self._timeouts.pop(task, None):
            timer.cancel()

    def _finish(self, task: Task, result: Result, stopped: bool = True) -> None:
        if not stopped:
            if task not in self._lingering and result[0] != RETRY and not names_objects(result):
                self._answer(task, result)
                self._linger(task)
            return
        runner = self._running.pop(task)
        parcel = self._carrier.pack(result) if names_objects(result) and runner is not self._carrier else None
        if task in self._lingering:
            self._lingering.remove(task)
            self._core.free_slot(monotonic())
            self._changed()
        elif result[0] == RETRY:
            self._retry(task, result)
        elif parcel:
            self._forget(task)
            task.parcel = parcel
            self._start(task)
        elif result is FETCHED:
            self._start(task)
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
            wait_s += _random.uniform(0, most_backoff_s(wait_s, before, task.remaining))
            self._timers[task] = self._loop.call_later(wait_s, self._run_again, task, PERMIT_POLL_S[0])
            self._core.rest(task, b"" if before else failure[2] or b"", monotonic())
            self._changed()
        elif OUTAGE.encode() in (failure[2] or b""):
            self._hold(task, failure)
        else:
            self._answer(task, failure)

    def _hold(self, task: Task, failure: Result) -> None:
        """An outage of the store says nothing of the worker, so its round must not be complete without it.

        The task fails only once no round would take its result. Its own may seal late, as after an election.
        """
        expires = task.starts + task.offer.expires_ms / 1000
        self._timers[task] = self._loop.call_later(
            expires + SEALING_S - monotonic(), self._fail, task, failure
        )
        self._core.rest(task, failure[2] or b"", monotonic())
        self._changed()

    def _fail(self, task: Task, failure: Result) -> None:
        del self._timers[task]
        self._answer(task, failure)

    def _run_again(self, task: Task, poll_s: float) -> None:
        """One that may not keeps its seat to the deadline, so that its round is not complete without it."""
        if task.parcel or self._core.may_run_again(task, monotonic()):
            self._start(task)
        elif task.remaining:
            later_s = min(1.5 * poll_s, PERMIT_POLL_S[1])
            self._timers[task] = self._loop.call_later(poll_s, self._run_again, task, later_s)
            self._changed()
        else:
            why = "its job had no budget left" if task.lacks_budget else "its spend was not confirmed"
            self._fail(task, of_text(ERROR, f"The task could not run again by the deadline: {why}."))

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
