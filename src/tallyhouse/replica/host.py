"""Runs a member on asyncio, with its disk work on threads so that the loop never waits for a disk."""

import asyncio
import contextlib
import fcntl
import logging
import math
import os
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from queue import SimpleQueue
from random import Random
from typing import Protocol, runtime_checkable

from tallyhouse.consensus.disk import Job, Read, Result, Stored, Write
from tallyhouse.consensus.member import Member
from tallyhouse.consensus.messages import Append, Message, Order
from tallyhouse.consensus.service import MemberStatus, Service
from tallyhouse.storage._append import Appender
from tallyhouse.storage.folder import DiskFolder, MemoryFolder
from tallyhouse.storage.store import Store

TIMER_RESOLUTION_S = 0.001  # a loop may round a shorter wait down to none, and spin
EARLY_TIMER_S = 0.004  # a timer that is earlier than need be by more is moved, to save a wake-up
FAR_TIMER_S = 0.035  # unless it is this far off, when the next entry will most likely come first
STOP_WAIT_S = 2.0  # for a disk thread; a stalled disk must not keep the process alive
ADDED_SYNC_VARIABLE = "TALLYHOUSE_DRILL_SYNC_MS"  # with which a drill makes the log's disk seem slower

log = logging.getLogger(__name__)


@runtime_checkable
class Reviewer(Protocol):
    def review_log(self, stored: Stored) -> None:
        """Look through all that is on disk, before being given any of it."""


class Host:
    """Creating one opens the disk and restores the service. `run` then drives it until cancelled.

    A file `found-<group>` in `data`, naming the founding nodes one a line, starts a new group once.
    """

    def __init__(
        self,
        data: Path,
        marks: Path,
        cluster: str,
        group: int,
        me: str,
        nodes: Sequence[str],
        service: Service,
        send: Callable[[str, Message], None],
        after_step: Callable[[], None],
    ) -> None:
        self._send = send
        self._after_step = after_step
        folder = self._folder = data / f"group-{group}"
        folder.mkdir(parents=True, exist_ok=True)
        self._data = DiskFolder(data)
        self._data.sync()
        self._lock = _lock(folder)
        token = data / f"found-{group}"
        self._token = token.name if token.exists() else None
        founders = token.read_text().split() if self._token else []
        self._store = Store(DiskFolder(folder), MemoryFolder(marks), cluster, group, me)
        stored = self._store.open()
        if stored.damage:
            log.warning("group %d: %s", group, stored.damage)
        elif not stored.proven and not founders:
            log.info("group %d: the disk may be new or old, so it votes once its peers confirm it", group)
        if isinstance(service, Reviewer):
            service.review_log(stored)
        self._member = Member(me, group, nodes, service, stored, Random(), time.monotonic(), founders)
        self.stalls, self.term = self._member.stalls, self._member.term
        self.uncompared = self._member.uncompared
        self.latency = self._member.latency
        # The member has at most one job of each kind in flight, which bounds these queues.
        self._write: Write | None = None  # with the appender, or in `_log_jobs`
        self._appender = Appender()
        self._added_sync_s = float(os.environ.get(ADDED_SYNC_VARIABLE, 0)) / 1000
        self._log_jobs: SimpleQueue[Job | None] = SimpleQueue()
        self._read_jobs: SimpleQueue[Job | None] = SimpleQueue()
        self._snapshot_jobs: SimpleQueue[Job | None] = SimpleQueue()
        self._ended: asyncio.Future[None] | None = None
        self._step_is_due = False
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = math.inf

    async def run(self) -> None:
        """Raises whatever the member or the service raises, since their state is then unknown."""
        self._loop = asyncio.get_running_loop()
        self._ended = self._loop.create_future()
        queues = (self._log_jobs, self._read_jobs, self._snapshot_jobs)
        threads = [threading.Thread(target=self._work, args=(jobs,), daemon=True) for jobs in queues]
        threads.append(threading.Thread(target=self._appender.serve, daemon=True))
        for thread in threads:
            thread.start()
        self._loop.add_reader(self._appender.fileno(), self._guard, self._appended)
        self.poke()
        try:
            await self._ended
        finally:
            self._loop.remove_reader(self._appender.fileno())
            self._appender.stop()
            for jobs in queues:
                jobs.put(None)
            for thread in threads:
                await asyncio.to_thread(thread.join, STOP_WAIT_S)
            if not any(thread.is_alive() for thread in threads):
                os.close(self._lock)

    def receive(self, node: str, message: Message) -> None:
        self._guard(self._member.receive, node, message, time.monotonic())
        if not self._member.is_waiting:
            self.poke()

    def disconnected(self, node: str) -> None:
        self._member.disconnected(node, time.monotonic())
        self.poke()

    def set_nodes(self, nodes: Sequence[str]) -> None:
        """The leader adds and removes replicas until these are the members."""
        self._member.set_nodes(nodes)
        self.poke()

    def set_shortage(self, shortage: int) -> None:
        """While it is short of disk or CPU, leave the leadership to a replica that is better off."""
        self._member.set_shortage(shortage)

    def set_slowness(self, slowness: Mapping[str, float]) -> None:
        """Replicas on these nodes stand for election after the others."""
        self._member.set_slowness(slowness)

    def hold_back(self, is_held_back: bool) -> None:
        """While it is, its service does not lead."""
        self._member.hold_back(is_held_back)
        self.poke()

    def fence(self, is_fenced: bool) -> None:
        """Likewise, for as long as its epoch is refused."""
        self._member.fence(is_fenced)
        self.poke()

    def hear_of(self, later_epoch: int, now: float) -> None:
        """If its log is of an earlier epoch, it then leads no more by a quorum."""
        self._member.hear_of(later_epoch, now)
        self.poke()

    @property
    def forced(self) -> tuple[int, str] | None:
        """The last epoch that it began, and the token that ordered it."""
        return self._member.forced

    def purge(self, now: float) -> None:
        """Soon take the entries that have been applied off the disk."""
        self._member.purge(now)

    def hand_over(self) -> None:
        """Pass on the leadership if it is here, and never take it again."""
        self._member.hand_over()
        self.poke()

    def pass_lead(self, heir: str, now: float) -> None:
        """Hand over to that node, if the leadership is here and that node is soon ready."""
        self._member.pass_lead(heir, now)
        self.poke()

    def beat(self, now: float) -> None:
        """If it leads, beat at the next step, so that `confirmed_at` soon passes `now`."""
        self._member.beat(now)

    def force_recover(self, order: Order, now: float) -> None:
        """Go on from the best log within reach, though confirmed entries may be lost."""
        self._member.force_recover(order, now)
        self.poke()

    def status(self) -> MemberStatus:
        return self._member.status(time.monotonic())

    def overdue_leader(self, now: float) -> str | None:
        """The leader whose beat is late, if the group is busy and nothing of late excuses that."""
        return self._member.overdue_leader(now)

    def jam(self, now: float) -> str:
        """Whose failed writes keep it from committing, or from being elected. Empty if nobody's do."""
        return self._member.jam(now)

    @property
    def confirmed_at(self) -> float:
        """While it leads: a time at which no later leader can have existed."""
        return self._member.confirmed_at

    @property
    def unapplied(self) -> bytes | None:
        """While it leads: its own large entry that has committed, if the state before it was confirmed."""
        return self._member.unapplied

    @property
    def slack_s(self) -> float:
        """More than 0 while the group rests."""
        return self._member.slack_s

    def poke(self) -> None:
        """Step soon, once for any number of calls."""
        if self._ended and not self._step_is_due:
            self._step_is_due = True
            self._loop.call_soon(self._guard, self._step)

    def soon(self, action: Callable[[], None]) -> None:
        """Work on the service's state, in the loop's next turn. An error in it ends `run`, as in a step."""
        self._loop.call_soon(self._guard, action)

    def _guard(self, action: Callable[..., None], *arguments: object) -> None:
        if not self._ended or self._ended.done():
            return
        try:
            action(*arguments)
        except Exception as error:
            self._ended.set_exception(error)

    def _step(self) -> None:
        self._step_is_due = False
        output = self._member.step(time.monotonic())
        for_reserves = []  # for whom no commit waits
        for node, message in output.sends:
            if isinstance(message, Append) and message.may_wait:
                for_reserves.append((node, message))
            else:
                self._send(node, message)
        for job in output.jobs:
            if isinstance(job, Write):
                self._begin(job)
            else:
                (self._read_jobs if isinstance(job, Read) else self._snapshot_jobs).put(job)
        for node, message in for_reserves:
            self._send(node, message)
        if not output.is_routine:
            self._after_step()
        self._set_timer(self._member.wake_at)

    def _set_timer(self, wake_at: float) -> None:
        now = time.monotonic()
        delay_s = wake_at - now
        if delay_s <= 0:
            self.poke()
        elif not min(wake_at - EARLY_TIMER_S, now + FAR_TIMER_S) < self._timer_at <= wake_at:
            if self._timer:
                self._timer.cancel()
            self._timer_at = wake_at
            self._timer = self._loop.call_later(max(delay_s, TIMER_RESOLUTION_S), self._guard, self._ring)

    def _ring(self) -> None:
        self._timer, self._timer_at = None, math.inf
        self._step()

    def _begin(self, job: Write) -> None:
        self._write = job
        if self._added_sync_s:
            self._loop.call_later(self._added_sync_s, self._guard, self._dispatch, job)
        else:
            self._dispatch(job)

    def _dispatch(self, job: Write) -> None:
        if self._token or not self._store.begin(job, self._appender):
            self._log_jobs.put(job)

    def _appended(self) -> None:
        assert self._write
        if self._store.finish(self._appender):
            self._finish(self._write, None)
        else:
            self._log_jobs.put(self._write)

    def _finish(self, job: Job, result: Result | Exception) -> None:
        if isinstance(result, Exception) and not isinstance(result, OSError):
            raise result
        if job is self._write:
            self._write = None
        self._member.finished(job, result, time.monotonic())
        if not self._member.is_waiting:
            self._step()

    def _work(self, jobs: SimpleQueue[Job | None]) -> None:
        while job := jobs.get():
            self._loop.call_soon_threadsafe(self._guard, self._finish, job, self._perform(job))
            del job  # a snapshot is too large to hold while waiting

    def _perform(self, job: Job) -> Result | Exception:
        try:
            result = self._store.perform(job)
            if isinstance(result, FileNotFoundError):  # the scrub then replaces whatever was in it
                with contextlib.suppress(OSError):
                    self._folder.mkdir()
                    self._data.sync()
            if self._token and isinstance(job, Write) and result is None:
                self._data.remove(self._token)
                self._data.sync()
                self._token = None
        except Exception as error:
            return error
        return result


def _lock(folder: Path) -> int:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(descriptor)
        raise OSError(f"{folder} is in use by another process") from None
    return descriptor
