"""The end of a worker's tasks, once it has been told to stop. It runs on the hub's thread.

A seat's next worker is dealt whatever state the shard has by then. So a seat is handed back only once its
task's code has stopped and its last save is confirmed, or else when the time is up. A thread that never
looks for its cancel has no clean-up to wait for.

A node that is frozen or cut off would keep the last notes from the shard, and the grace may end before the
worker would notice. So if all has stopped and its node says nothing, it takes them to another node too.
"""

import asyncio
from collections.abc import Callable
from math import inf
from time import monotonic

from tallyhouse.model.outcome import Code
from tallyhouse.worker.core import WorkerCore
from tallyhouse.worker.hub import Hub
from tallyhouse.worker.slots import Runners, Slots
from tallyhouse.worker.task import Task

POLL_S = 0.05  # also the time that tasks on their way have to arrive and be released
LAST_POLL_S = 0.01
LEAST_S = 0.4  # for last saves and spend, even with no grace
QUIET_S = 0.25  # of its node, with notes unconfirmed. It allows as long to reach another.
DOUBTFUL_S = 1.0  # for what may never come: the end of a thread, or a connection


class Drain:
    def __init__(
        self,
        hub: Hub,
        core: WorkerCore,
        slots: Slots,
        runners: Runners,
        ended: Callable[[list[Task]], None],
        changed: Callable[[], None],
        move: Callable[[], None],
    ) -> None:
        self.stirred_at = -inf  # when some task's code last ran. The owner sets it as its node is heard.
        self._move, self._has_moved = move, False
        self._hub, self._core, self._slots, self._runners = hub, core, slots, runners
        self._ended = ended  # stops tasks that the core has dropped
        self._changed = changed  # called when the core may have more to send
        self._stop_at = self._end_at = inf
        self._parting: list[Task] = []  # stopped, with seats that have yet to be handed back

    def limit(self, stop_at: float, end_at: float) -> None:
        """When tasks are cancelled, and when the worker leaves, at the latest."""
        self._stop_at, self._end_at = min(self._stop_at, stop_at), min(self._end_at, end_at)

    async def run(self) -> None:
        while (left_s := self._stop_at - monotonic()) > 0:
            await asyncio.sleep(min(left_s, POLL_S))
            self._give_up(self._slots.starting_after(self._stop_at))
            self._hand_back(self._is_settled)
            if not (self._core.tasks or self._parting or self._owes_notes):
                break
        self._give_up([task for task in self._core.tasks.values() if not task.row])
        await self._wait_for_last_answers()

    async def part(self, wait_s: float, send_all: Callable[[], None]) -> None:
        """After `run`. Unconfirmed notes get the time that is kept for closing.

        A closed socket drops what it has yet to deliver as soon as its node writes to it.
        """
        until = min(monotonic(), self._end_at) + wait_s
        if self._owes_notes:
            send_all()
        while self._owes_notes and monotonic() < until:
            await asyncio.sleep(LAST_POLL_S)
        if self._owes_notes:
            name = self._core.hello.name
            self._hub.warn("worker %r is leaving before its last saves or spend were confirmed", name)
        self._hand_back(lambda _: True)

    async def _wait_for_last_answers(self) -> None:
        """To results too, which a gateway drops with their worker.

        An async handler that was cancelled before the drain may also be cleaning up.
        """
        stopped_at = self.stirred_at = monotonic()
        end_at = max(self._end_at, stopped_at + LEAST_S)
        for runner in self._runners.values():
            runner.dismiss(end_at - stopped_at)
        while (now := monotonic()) < end_at:
            self._hand_back(self._is_settled)
            is_owed = self._owes_notes or any(task.deadline > now for task in self._core.tasks.values())
            if self._slots.runs_any(self._hub.on_app_loop) or (is_owed and self._core.welcome):
                stopped_at = now
            elif not (self._parting or is_owed or self._core.tasks) or now > stopped_at + DOUBTFUL_S:
                break
            if now < end_at - QUIET_S:
                self._move_if_unanswered(now)
            await asyncio.sleep(LAST_POLL_S)

    def _move_if_unanswered(self, now: float) -> None:
        if any(map(self._is_cleaning_up, self._parting)):
            self.stirred_at = now
        elif (
            self._owes_notes
            and self._core.welcome
            and now > self.stirred_at + QUIET_S
            and not self._has_moved
        ):
            self._has_moved = True
            self._move()

    def _is_cleaning_up(self, task: Task) -> bool:
        return self._slots.is_running(task) and not task.is_deaf

    @property
    def _owes_notes(self) -> bool:
        return bool(self._core.notes) and (self._core.welcome is None or self._core.welcome.notes)

    def _is_settled(self, task: Task) -> bool:
        notes = self._core.notes if self._owes_notes else None
        return not (self._is_cleaning_up(task) or (notes and notes.has_save(task.ticket)))

    def _give_up(self, tasks: list[Task]) -> None:
        for task in tasks:
            self._core.drop(task, Code.CANCELLED)
        self._parting += tasks
        self._ended(tasks)

    def _hand_back(self, is_ready: Callable[[Task], bool]) -> None:
        parting, self._parting = self._parting, []
        for task in parting:
            if is_ready(task):
                never_began = task.began == inf and not self._slots.is_running(task)
                self._core.hand_back(task, monotonic(), never_began)
            else:
                self._parting.append(task)
        self._changed()
