"""One synthetic worker: its tasks, and what the plan does to it.

Most results are held for a later frame, so they get no timer. Before the core is next asked anything, it is
told of each task that has finished meanwhile, with the time at which it did. It cannot tell the difference.

While a worker is steady, native code has its tasks and its socket, until `_reclaim`.
"""

from math import inf, log1p, nan

import numpy as np

from tallyhouse.drill import records, workload
from tallyhouse.drill import scenario as keys
from tallyhouse.drill._desk import Desk
from tallyhouse.drill.fleet.answers import fail
from tallyhouse.drill.fleet.line import Line
from tallyhouse.drill.fleet.link import Link
from tallyhouse.drill.fleet.site import Site
from tallyhouse.drill.fleet.steady import EARLY_S, LendingCore
from tallyhouse.drill.plan import DRAIN_S, ENDINGS
from tallyhouse.wire.frames import HEADER, PROTOCOL, Splitter
from tallyhouse.wire.worker import Hello, Offer
from tallyhouse.worker import results
from tallyhouse.worker.core import is_plain_beat
from tallyhouse.worker.task import Task

RESEND_S = 2.0  # the longest wait before a result is sent again; most come much sooner
UNSTEADY_S = 0.3  # between a worker's tries to run natively
REAL_ONE_IN = 32  # workers, which never do
REACH = (list, Desk, Task, LendingCore, Offer, Line, Splitter)


class Worker(Link):
    __slots__ = (
        "_armed", "_cut_until", "_desk", "_factor", "_frozen_until", "_held_up", "_is_lent", "_lend_at",
        "_machine_cut_until", "_muted_until", "_resend_rate", "_resends", "_resends_planned", "_until_resend",
        "_working",
    )  # fmt: skip

    def __init__(self, site: Site, number: int, now: float) -> None:
        index, zone, slow = site.plan.workers[["pool", "zone", "slow"]][number].tolist()
        pool = site.plan.scenario.workers[index]
        hello = Hello(
            protocol=PROTOCOL, token=site.profile.token, name=f"worker-{number}", slots=pool.slots,
            handlers=[(workload.HANDLER, None)], tags=list(pool.tags), zone=f"zone-{zone}",
        )  # fmt: skip
        super().__init__(site, number, hello, now)
        known, work_out = site.questions.known, site.questions.work_out
        self._desk = Desk(number, site.tasks, site.epoch, known, work_out, site.fates[index], fail)
        self._armed = inf
        self._factor = pool.slow.factor if slow else 1.0
        self._working = True
        self._resend_rate = pool.resend_rate
        self._until_resend = self._resend_gap() - 1
        self._frozen_until = self._cut_until = self._machine_cut_until = self._muted_until = 0.0
        self._resends: list[Task] = []
        self._resends_planned = 0
        self._is_lent, self._lend_at = False, now if number % REAL_ONE_IN else inf
        self._held_up: list[Task] = []  # results written during a cut
        site.spell(number, records.GONE, -inf, now)

    def received(self, data: bytes, now: float) -> None:
        """A dead worker reads on, only so that the tasks wasted on it are counted."""
        core, desk = self.core, self._desk
        if self._working:
            desk.catch_up(now, core.finish)
        started, ended = core.receive(data, now)
        desk.start(started, self._factor, core.held_until)
        desk.answered(ended, now)  # second, since one read can both bring a task and cancel it
        if core.hurried == now:
            desk.put_off(0, core.held_until)
        if core.draining and not core.tasks and not self.dead:
            self.loop.at(now, self._leave)

    def arm(self, now: float) -> None:
        core = self.core
        wake_at = self._desk.next_due(core.wake_at, core.eager) if self._working else core.wake_at
        if wake_at < self._armed:
            self._armed = wake_at
            self.loop.waking.at(wake_at if wake_at > now else now, self)

    def wake(self, now: float) -> None:
        """A timer that an earlier one overtook still fires, and is ignored."""
        soon, core = now + EARLY_S, self.core
        if self._armed > soon:
            return
        self._armed = inf
        if self.frozen or self.dead:
            return
        if self._working:
            self._desk.catch_up(soon, core.finish)
        if core.wake_at <= soon:
            self._flush(now if now > core.wake_at else core.wake_at)
        if now < self._lend_at or not self._lend(now):
            self.arm(now)

    def take_over(self, unread: bytes | None, unsent: bytes, now: float) -> None:
        """From the native code, which has met something that it does not know. None is the line's end."""
        assert self.line
        self._reclaim(now)
        if unread != b"":
            self._post(self.line, unread or b"", now)
        elif unsent:
            self.write(unsent, now)
        else:
            self.wake(now)

    def _lend(self, now: float) -> bool:
        core, line, self._lend_at = self.core, self.line, now + UNSTEADY_S
        if (
            not (line and line.is_plain and core.is_steady and self._working)
            or line.unsent
            or self.undigested
        ):
            return False
        if self.cut_alone or self.cut_with_machine or self._resends_planned or self.dialer.probe_at < inf:
            return False
        sent = [task for task in core.tasks.values() if task.row]
        own = self._until_resend, self._factor, self._muted_until, line.tray.page if line.tray else None
        if self.loop.steady.enter(line.fd, self, self._desk, sent, core.counts, *own):
            self._is_lent, core.tasks = True, {}
        return self._is_lent

    def _reclaim(self, now: float) -> None:
        if self._is_lent:
            assert self.line
            counts, tasks, fresh, late, self._until_resend = self.loop.steady.leave(self.line.fd)
            self.core.take_back(counts, tasks, fresh, late)
            self._is_lent, self._lend_at = False, now + UNSTEADY_S
            self.arm(now)

    def stop_work(self, now: float) -> None:
        self._reclaim(now)
        self._catch_up(now)
        self._working = False

    def _catch_up(self, now: float) -> None:
        if self._working:
            self._desk.catch_up(now, self.core.finish)

    def _flush(self, now: float) -> None:
        core = self.core
        data = core.flush(now)
        if core.hangup:
            if data:
                self.write(data, now)
            self.hang_up(now)
            return
        if sent := core.first_sent:
            self._desk.sent(sent, now)
            self._until_resend -= len(sent)
            while self._until_resend < 0:
                at = now + RESEND_S * self.site.random.random() ** 2
                self.loop.at(at, self._want_resend, sent[self._until_resend])
                self._until_resend += self._resend_gap()
                self._resends_planned += 1
            if self.cut_alone or self.cut_with_machine:
                self._held_up += sent
        if self._resends and data and self._working:
            data += self._resend(HEADER.unpack_from(data)[2], now)
        if data and not (now < self._muted_until and is_plain_beat(data)):
            self.write(data, now)
        if core.draining and not core.tasks:
            self.loop.at(now, self._leave)

    def _resend_gap(self) -> int:
        """Results from one that is sent twice to the next, as if each were drawn by itself."""
        if not 0 < self._resend_rate < 1:
            return 1 if self._resend_rate else 1 << 62
        return 1 + int(log1p(-self.site.random.random()) / log1p(-self._resend_rate))

    def _want_resend(self, task: Task, now: float) -> None:
        self._resends.append(task)

    def _resend(self, done: int, now: float) -> bytes:
        """A result that already has its outcome becomes a task again, so that the second one is seen."""
        tasks, self._resends = self._resends, []
        self._resends_planned -= len(tasks)
        for task in tasks:
            if task.outcome and task.ticket[:8] not in self.core.tasks:
                self._record_again(task, now)
                task.outcome = 0
                self.core.tasks[task.ticket[:8]] = task
        return b"".join(
            results.numbers_frames([task.row], done)
            if task.blob is None
            else results.values_frames([task], done)
            for task in tasks
        )

    def _record_again(self, task: Task, now: float) -> None:
        rows, size = self.site.tasks, records.TASK.itemsize
        row = np.frombuffer(rows[task.note * size : (task.note + 1) * size], records.TASK)
        row["sent"], row["answered"], row["outcome"] = now - self.site.epoch, nan, 0
        row["flags"] |= records.RESENT
        task.note = len(rows) // size
        rows += row.tobytes()

    def undergo(self, spell: keys.WorkerSpell, now: float, until: float) -> None:
        if self.dead:
            return
        self._reclaim(now)
        match spell:
            case keys.MuteHeartbeats():
                self._muted_until = max(self._muted_until, until)
                self.site.spell(self.number, records.DOUBT, now, until)
            case keys.SlowWorkers():
                self._factor *= spell.factor
                self.loop.at(until, self._speed_up, spell.factor)
            case keys.PauseWorkers() if until > self._frozen_until:
                self._catch_up(now)
                self._desk.put_off(until - max(now, self._frozen_until), self.core.held_until)
                self._frozen_until, self.frozen = until, True
                self._vanish(now, until)
            case keys.PartitionWorkers(pick="machine"):
                self._machine_cut_until, self.cut_with_machine = max(self._machine_cut_until, until), True
                self._vanish(now, until)
            case keys.PartitionWorkers() if until > self._cut_until:
                self._cut_until, self.cut_alone = until, True
                self._vanish(now, until)

    def _speed_up(self, factor: float, now: float) -> None:
        self._reclaim(now)
        self._factor /= factor

    def _vanish(self, now: float, until: float) -> None:
        self.watch()
        self.site.spell(self.number, records.GONE, now, until - 0.001)
        self.loop.at(until, self._come_back, until)

    def _come_back(self, until: float, now: float) -> None:
        self._reclaim(now)
        self.site.spell(self.number, records.DOUBT, until - 0.001, now)
        self.frozen &= until < self._frozen_until
        self.cut_alone &= until < self._cut_until
        self.cut_with_machine &= until < self._machine_cut_until
        if not (self.cut_alone or self.cut_with_machine):
            self._desk.sent(self._held_up, now)
            self._held_up = []
        self.reconnect(now)

    def die(self, ending: int, now: float) -> None:
        self._reclaim(now)
        if ENDINGS[ending] == "drain":
            self.site.spell(self.number, records.DOUBT, now, inf)
            self._catch_up(now)
            self.core.drain(now)
            self.arm(now)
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
        self.stop_work(now)
        self.dead = True
        self.site.spell(self.number, records.GONE, now, inf)
        self.forget_unsent()

    @property
    def waiting(self) -> bool:
        return not self.dead and any(task.row for task in self.core.tasks.values())

    def write_off(self) -> list[int]:
        """The rows of the tasks that a living worker still has."""
        self.end_session(inf)
        return [] if self.dead else [task.note for task in self.core.tasks.values()]
