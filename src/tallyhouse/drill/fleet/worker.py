"""One synthetic worker: its tasks, and what the plan does to it."""

import struct
from math import inf, nan

from msgspec import Struct

from tallyhouse import limits
from tallyhouse.drill import records, workload
from tallyhouse.drill import scenario as keys
from tallyhouse.drill.fleet.answers import FAILURE, Question
from tallyhouse.drill.fleet.link import Link
from tallyhouse.drill.fleet.site import Site
from tallyhouse.drill.plan import ENDINGS
from tallyhouse.wire.frames import HEADER, PROTOCOL
from tallyhouse.wire.worker import Hello
from tallyhouse.worker import results
from tallyhouse.worker.core import is_plain_beat
from tallyhouse.worker.task import Task

DRAIN_S = 25.0  # after which a draining worker is killed
RESEND_S = 2.0  # the longest wait before a result is sent again; most come much sooner

_seat = struct.Struct("<8xI").unpack_from


class Work(Struct, gc=False):
    """The drill's notes on a task."""

    worker: "Worker"
    question: Question
    flags: int
    twice: bool
    frozen_s: float  # the worker's total when this task's timer was set
    finished: float = nan
    sent: float = nan


def finish(task: Task, now: float) -> None:
    work: Work = task.note
    worker = work.worker
    if work.frozen_s != worker.frozen_s:
        worker.site.finishing.at(now + worker.frozen_s - work.frozen_s, task)
        work.frozen_s = worker.frozen_s
    elif worker.working:
        work.finished = now
        result = FAILURE if work.flags & records.FAILED else work.question.answer(_seat(task.ticket)[0])
        core = worker.core
        core.finish(task, result, now)
        if core.wake_at < worker.armed:
            worker.arm()


class Worker(Link):
    __slots__ = (
        "_cut_until", "_factor", "_fates", "_frozen_until", "_held_up", "_muted_until", "_resends",
        "frozen_s", "working",
    )  # fmt: skip

    def __init__(self, site: Site, number: int, now: float) -> None:
        index, zone, slow = site.plan.workers[["pool", "zone", "slow"]][number].tolist()
        pool = site.plan.scenario.workers[index]
        hello = Hello(
            protocol=PROTOCOL, token=site.profile.token, name=f"worker-{number}", slots=limits.SLOTS,
            handlers=[(workload.HANDLER, None)], tags=list(pool.tags), zone=f"zone-{zone}",
        )  # fmt: skip
        super().__init__(site, number, hello, now)
        self._fates = site.fates[index]
        self._factor = pool.slow.factor if slow else 1.0
        self.working = True
        self.frozen_s = 0.0
        self._frozen_until = self._cut_until = self._muted_until = 0.0
        self._resends: list[Task] = []
        self._held_up: list[Task] = []  # results written during a cut
        site.spell(number, records.GONE, -inf, now)

    def received(self, data: bytes, now: float) -> None:
        """A dead worker reads on, only so that the tasks wasted on it are counted."""
        started, ended = self.core.receive(data, now)
        lookup, finish_at = self.site.questions.lookup, self.site.finishing.at
        for task in started:
            work_s, flags, twice = next(self._fates)
            offer = task.offer
            question = lookup(task.ticket[:8], offer.job)
            if offer.input != question.input:
                flags |= records.WRONG_INPUT
            # Cache misses are most of this process's time, so tasks share what they can.
            offer.input, offer.job, offer.handler = question.input, question.name, workload.HANDLER
            task.note = Work(self, question, flags, twice, self.frozen_s)
            finish_at(task.starts + work_s * self._factor, task)
        for task in ended:
            self._record(task, now)
        if self.core.draining and not self.core.tasks and not self.dead:
            self.loop.at(now, self._leave)

    def _record(self, task: Task, answered: float, flags: int = 0) -> None:
        work, site, epoch = task.note, self.site, self.site.epoch
        site.tasks += records.pack_task(
            work.question.job, task.ticket[4:12], self.number, task.starts - epoch, work.finished - epoch,
            work.sent - epoch, answered - epoch, task.outcome, work.flags | flags,
        )  # fmt: skip

    def flush(self, now: float) -> None:
        core = self.core
        data = core.flush(now)
        if core.hangup:
            self.hang_up(now)
            return
        for task in core.first_sent:
            task.note.sent = now
            if task.note.twice:
                self.loop.at(now + RESEND_S * self.site.random.random() ** 2, self._want_resend, task)
        if self.cut:
            self._held_up += core.first_sent
        if self._resends and data and self.working:
            data += self._resend(HEADER.unpack_from(data)[2], now)
        if data and not (now < self._muted_until and len(data) == HEADER.size and is_plain_beat(data)):
            self.write(data, now)
        if core.draining and not core.tasks:
            self.loop.at(now, self._leave)

    def _want_resend(self, task: Task, now: float) -> None:
        self._resends.append(task)

    def _resend(self, done: int, now: float) -> bytes:
        """A result that already has its outcome becomes a task again, so that the second one is seen."""
        tasks, self._resends = self._resends, []
        for task in tasks:
            if task.outcome and task.ticket[:8] not in self.core.tasks:
                task.outcome = 0
                task.note.flags |= records.RESENT
                task.note.sent = now
                self.core.tasks[task.ticket[:8]] = task
        return b"".join(
            results.numbers_frames([task.row], done)
            if task.blob is None
            else results.values_frames([task], done)
            for task in tasks
        )

    def undergo(self, spell: keys.WorkerSpell, now: float) -> None:
        if self.dead:
            return
        until = now + spell.for_s
        match spell:
            case keys.MuteHeartbeats():
                self._muted_until = max(self._muted_until, until)
                self.site.spell(self.number, records.DOUBT, now, until)
            case keys.SlowWorkers():
                self._factor *= spell.factor
                self.loop.at(until, self._speed_up, spell.factor)
            case keys.PauseWorkers() if until > self._frozen_until:
                self.frozen_s += until - max(now, self._frozen_until)
                self._frozen_until, self.frozen = until, True
                self._vanish(now, until)
            case keys.PartitionWorkers() if until > self._cut_until:
                self._cut_until, self.cut = until, True
                self._vanish(now, until)

    def _speed_up(self, factor: float, now: float) -> None:
        self._factor /= factor

    def _vanish(self, now: float, until: float) -> None:
        self.watch()
        self.site.spell(self.number, records.GONE, now, until - 0.001)
        self.loop.at(until, self._come_back, until)

    def _come_back(self, until: float, now: float) -> None:
        self.site.spell(self.number, records.DOUBT, until - 0.001, now)
        self.frozen &= until < self._frozen_until
        self.cut &= until < self._cut_until
        if not self.cut:
            for task in self._held_up:
                task.note.sent = now
            self._held_up = []
        self.reconnect(now)

    def die(self, ending: int, now: float) -> None:
        if ENDINGS[ending] == "drain":
            self.site.spell(self.number, records.DOUBT, now, inf)
            self.core.drain(now)
            self.arm()
            self.loop.at(now + DRAIN_S, self._leave)
            return
        self._stop(now)
        if self.joined is None or ENDINGS[ending] == "reset":
            self.hang_up(now, reset=True)

    def _leave(self, _: None, now: float) -> None:
        if not self.dead:
            self._stop(now)
            self.hang_up(now)

    def _stop(self, now: float) -> None:
        self.dead, self.working = True, False
        self.site.spell(self.number, records.GONE, now, inf)
        self.forget_unsent()

    @property
    def waiting(self) -> bool:
        return not self.dead and any(task.row for task in self.core.tasks.values())

    def write_off(self) -> None:
        """Record the tasks that never got an outcome."""
        self.end_session()
        for task in self.core.tasks.values():
            self._record(task, nan, 0 if self.dead else records.STRANDED)
