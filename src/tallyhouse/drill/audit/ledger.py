"""Promises 1 and 5: what workers sent and were told, held against the contributor lists."""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from tallyhouse.drill import records
from tallyhouse.drill.audit.findings import Findings
from tallyhouse.drill.audit.joins import Mask, find, name_keys, repeats, seat_keys, shared
from tallyhouse.drill.audit.timing import Schedule
from tallyhouse.drill.audit.truth import Truth
from tallyhouse.drill.records import JobHistory
from tallyhouse.model.outcome import FIRST_CODE, LAST_FAILURE, Code
from tallyhouse.model.seal import CONTRIBUTOR

LATE_WINDOW_S = 30.0
MEMORY_S = 120.0  # of outcomes, past the window
CLOCK_S = 0.25  # how far the shard's idea of a moment may be from the drill's


class Ledger:
    """One job's tasks and contributors, joined."""

    def __init__(self, history: JobHistory, schedule: Schedule, truth: Truth) -> None:
        self.job, self.schedule, self.truth = history.job, schedule, truth
        lists = history.contributors
        self.listed = np.concatenate([np.zeros(0, CONTRIBUTOR), *lists.values()])
        self.listed_in = np.repeat(np.array(list(lists), np.uint32), [len(rows) for rows in lists.values()])
        tasks = history.tasks.take(np.argsort(seat_keys(history.tasks), kind="stable"))
        resent = tasks["flags"] & records.RESENT != 0
        self.tasks, self.resends = tasks.compress(~resent), tasks.compress(resent)
        self.origin = schedule.place(self.tasks["origin"])
        self.outcome = self.tasks["outcome"]
        self.failed = self.tasks["flags"] & records.FAILED != 0
        self.sent = ~np.isnan(self.tasks["sent"])
        self.receipted = (self.outcome > 0) & (self.outcome < FIRST_CODE)
        self.refused = (self.outcome >= FIRST_CODE) & (self.outcome < Code.UNKNOWN)
        # For each task, the place in `listed` of its seat, and the round that holds its own result or 0.
        self.entry = find(seat_keys(self.tasks), seat_keys(self.listed))
        mine = np.append(self.listed["worker"], np.uint64(0))[self.entry] == truth.ids[self.tasks["worker"]]
        self.seat_in = np.append(self.listed_in, np.uint32(0))[self.entry]
        self.counted_in = np.where(mine & self.sent, self.seat_in, 0)

    def _tell_task(self, tasks: records.Rows) -> Callable[[int], str]:
        def tell(at: int) -> str:
            task = tasks[at]
            outcome = int(task["outcome"])
            told = f"round {outcome}" if outcome < FIRST_CODE else Code(outcome).reason
            times = ", ".join(f"{name} {task[name]:.3f}" for name in records.TASK_TIMES)
            return (
                f"job {self.job.number} origin {task['origin']} seat {task['seat']}: "
                f"worker {task['worker']} was told {told if outcome else 'nothing'} ({times})"
            )

        return tell

    def _tell_listed(self, at: int) -> str:
        origin, seat, worker = self.listed[at].tolist()
        return f"job {self.job.number} round {self.listed_in[at]}: origin {origin} seat {seat}, id {worker}"

    def check_once(self, found: Findings) -> None:
        listed, outcome, tell = self.listed, self.outcome, self._tell_task(self.tasks)
        again = repeats(seat_keys(listed))
        found.broke_where(1, "a seat was counted twice", again, self._tell_listed)
        twice = repeats(name_keys(listed["origin"], listed["worker"]))
        found.broke_where(1, "a worker was counted twice for one origin", twice, self._tell_listed)
        backed = np.zeros(len(listed), bool)
        backed[self.entry[(self.counted_in > 0) & ~self.failed]] = True
        unbacked = ~backed & ~again
        found.broke_where(1, "a seal holds a result that its worker never sent", unbacked, self._tell_listed)
        lost = self.receipted & (self.counted_in != outcome)
        found.broke_where(1, "a receipt names a round that does not hold the result", lost, tell)
        found.broke_where(1, "a refused result is in a seal", self.refused & (self.counted_in > 0), tell)
        for tasks in (self.tasks, self.resends):
            self._check_answered(tasks, found)
        self._check_resends(found)
        early = self.tasks["arrived"] < self.schedule.start[self.origin] - self.truth.slack_s
        found.broke_where(3, "a task came before its round's scheduled start", early, tell)
        wrong = self.tasks["flags"] & records.WRONG_INPUT != 0
        found.broke_where(2, "a task had another input than its round", wrong, tell)

    def _past_deadline(self, tasks: records.Rows, moment: str) -> NDArray[np.float64]:
        start = self.schedule.start[self.schedule.place(tasks["origin"])]
        past: NDArray[np.float64] = tasks[moment] - start - self.job.kind.deadline_s
        return past

    def _check_answered(self, tasks: records.Rows, found: Findings) -> None:
        tell = self._tell_task(tasks)
        stranded = (tasks["flags"] & records.STRANDED != 0) & ~np.isnan(tasks["sent"])
        found.broke_where(1, "a living worker's result never got an outcome", stranded, tell)
        recent = self._past_deadline(tasks, "answered") < LATE_WINDOW_S + MEMORY_S
        found.broke_where(
            1, "an outcome was forgotten too soon", (tasks["outcome"] == Code.UNKNOWN) & recent, tell
        )

    def _check_resends(self, found: Findings) -> None:
        resends = self.resends[(self.resends["outcome"] > 0) & (self.resends["outcome"] != Code.UNKNOWN)]
        firsts = self.tasks[self.sent & (self.outcome > 0) & np.isin(self.tasks["worker"], resends["worker"])]
        keys = [name_keys(seat_keys(rows), self.truth.ids[rows["worker"]]) for rows in (resends, firsts)]
        differs = np.append(firsts["outcome"], 0)[find(*keys)] != resends["outcome"]
        found.broke_where(1, "a resend got a different outcome", differs, self._tell_task(resends))
        found.tally(resends=len(resends))

    def check_late(self, found: Findings) -> None:
        tell = self._tell_task(self.tasks)
        late = self.listed["origin"] != self.listed_in
        # No two rounds of a drill ask the same question, so only "carry" lets late work in.
        barred = late if self.job.kind.late != "carry" else self.listed["origin"] > self.listed_in
        found.broke_where(5, "late work joined a round against the job's policy", barred, self._tell_listed)
        taken = np.bincount(self.schedule.place(self.listed_in[late]), minlength=len(self.schedule.start))
        found.broke_where(
            5, "a round took more than its share of late work", taken > self.job.fanout,
            lambda at: f"job {self.job.number} round {at} holds {taken[at]} late results",
        )  # fmt: skip
        too_old = (self.counted_in > self.tasks["origin"]) & (
            self._past_deadline(self.tasks, "sent") > LATE_WINDOW_S + CLOCK_S
        )
        found.broke_where(5, "late work was counted past its window", too_old, tell)
        before = np.maximum(self.schedule.place(self.counted_in) - 1, 0)
        still_open = self.tasks["answered"] < self.schedule.earliest[before] - CLOCK_S
        passed_over = self.receipted & (self.counted_in > self.tasks["origin"]) & still_open
        found.broke_where(5, "late work passed over an earlier open round", passed_over, tell)
        unjust = self._unjust_refusals(bool((taken >= self.job.fanout).any()))
        found.broke_where(5, "a refusal gave a reason that was not so", unjust, tell)

    def _unjust_refusals(self, some_round_was_full: bool) -> Mask:
        tasks, policy = self.tasks, self.job.kind.late
        sealed = tasks["answered"] >= self.schedule.earliest[self.origin] - CLOCK_S
        # A worker that runs a seat twice makes one contribution, which keeps its first outcome.
        contributions = name_keys(seat_keys(tasks), self.truth.ids[tasks["worker"]])
        failures = np.flatnonzero(self.failed & self.sent)
        failures = failures[np.argsort(tasks["sent"][failures])]
        failed_at = np.append(tasks["sent"][failures], np.inf)[find(contributions, contributions[failures])]
        just = {
            Code.HANDLER_ERROR: failed_at <= tasks["sent"],
            Code.ROUND_FULL: self.job.kind.value_bytes * self.job.fanout > 1 << 20,
            Code.TOO_LARGE: self.job.kind.value_bytes > 1 << 18,
            Code.TOO_OLD: self._past_deadline(tasks, "answered") > LATE_WINDOW_S - CLOCK_S,
            Code.LATE_SHARE: sealed & some_round_was_full,
            Code.JOB_CLOSED: tasks["answered"] >= self.job.closes - CLOCK_S,
            Code.LATE_REFUSED: sealed & (policy == "refuse"),
            Code.OTHER_QUESTION: sealed & (policy == "auto"),
            Code.SEAT_TAKEN: shared(seat_keys(tasks)),
            Code.SECOND_SEAT: shared(name_keys(tasks["origin"], self.truth.ids[tasks["worker"]])),
        }
        unjust: Mask = self.sent & self.refused
        for code, so in just.items():
            unjust &= ~((self.outcome == code) & so)
        return unjust

    @property
    def refused_as_failure(self) -> Mask:
        mask: Mask = (self.outcome >= FIRST_CODE) & (self.outcome <= LAST_FAILURE)
        return mask

    def measure(self, found: Findings) -> None:
        tasks, timed = self.tasks, self.schedule.timed[self.origin]
        fresh = self.counted_in == tasks["origin"]
        # A result whose worker died while it was on its way is late only if its round had already sealed.
        known_late = (
            (self.outcome > 0) | (self.counted_in > 0) | (tasks["sent"] > self.schedule.earliest[self.origin])
        )
        late = timed & self.sent & ~fresh & ~self.failed & ~self.refused_as_failure & known_late
        found.tally(
            tasks=timed.sum(), late_sent=late.sum(), late_counted=(late & (self.counted_in > 0)).sum(),
            audited=len(self.listed),
        )  # fmt: skip
        workers = self.truth.plan.workers
        classes = workers["pool"][tasks["worker"][timed]] * 2.0 + workers["slow"][tasks["worker"][timed]]
        found.tasks_by_class = records.histogram(classes)
        found.late_sent_cs = records.histogram(tasks["sent"][late] * 100)
        waits = (tasks["answered"] - tasks["finished"])[timed & fresh & self.receipted]
        found.receipt_ms = records.histogram(waits * 1000)
