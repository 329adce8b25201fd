"""Promise 3: when each round was due to start, and when its readers held its seal."""

import math
from dataclasses import dataclass
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from tallyhouse.drill.audit.findings import Findings, RoundRow
from tallyhouse.drill.audit.spans import Times
from tallyhouse.drill.audit.truth import Truth, touches
from tallyhouse.drill.records import JobHistory, Reading
from tallyhouse.model.seal import SealRecord

GRACE_S = 1.0  # past the deadline
RECOVERY_S = 5.0  # from the end of an overload to full service
COMMIT_S = 0.1  # for a submitted input's round to open
CLOSE_RACE_S = 1.0  # a start this near to the job's closing may or may not happen
CATCH_UP_S = 1.0  # for a reader to read its backlog after a stall


@dataclass
class Schedule:
    """Columns indexed by round number. Place 0, and the last, stand for rounds that should not exist."""

    start: Times
    earliest: Times  # the round sealed between these two
    latest: Times
    timed: NDArray[np.bool_]

    def place(self, rounds: NDArray[np.uint32]) -> NDArray[np.intp]:
        return np.minimum(rounds.astype(np.intp), len(self.start) - 1)


def check_timing(history: JobHistory, seals: list[SealRecord], truth: Truth, found: Findings) -> Schedule:
    job = history.job
    starts = _scheduled_starts(history, seals, truth, found)
    size = len(starts) + 2
    schedule = Schedule(
        np.full(size, np.nan), np.full(size, np.inf), np.full(size, np.inf), np.zeros(size, bool)
    )
    held = [
        dict(zip((seal.round for seal in each.seals), each.held, strict=True)) for each in history.readings
    ]
    for number, start in enumerate(starts, 1):
        times = [each.get(number, math.inf) for each in held]
        timely = [
            at for at, each in zip(times, history.readings, strict=True) if not _stalled(each, start, at)
        ]
        seal = seals[number - 1] if number <= len(seals) else None
        schedule.start[number] = start
        schedule.timed[number] = timed = truth.plan.scenario.is_timed(start)
        if seal:
            schedule.latest[number] = min(times, default=math.inf)
            schedule.earliest[number] = min(start + seal.elapsed, schedule.latest[number])
        _judge(history, number, start, timely if seal else [math.inf], truth, found, timed)
        answer_ms = (max(timely, default=math.nan) - start) * 1000
        found.rounds.append(_row(history, number, start, answer_ms, seal))
        early = min(times, default=math.inf) < start + job.kind.deadline_s - truth.slack_s - 0.05
        if seal and seal.status != "complete" and seal.closed_by != "exhausted" and early:
            example = f"job {job.number} round {number} was {seal.status} after {answer_ms:.0f} ms"
            found.broke(4, "a round closed before both its quorum and its deadline", example)
    return schedule


def _scheduled_starts(
    history: JobHistory, seals: list[SealRecord], truth: Truth, found: Findings
) -> list[float]:
    """One for each sealed round, then one for each round that should have followed."""
    job, every = history.job, history.job.kind.every_s
    if not every:
        due = [start for start in history.submitted[len(seals) :] if start < job.closes - CLOSE_RACE_S]
        return history.submitted[: len(seals)] + due
    starts, slot = [], 0
    for before, seal in pairwise(seals[:1] + seals):
        # Starts pass unreported while a job has no input. The seal's word is taken only for how many did, of
        # those for which the drill knows that it had none confirmed.
        passed = round((seal.started - before.started) / every) - 1 - seal.skipped
        while passed > 0 and _lacked_input(history, seal.round, job.first + slot * every):
            _judge_skip(history, job.first + slot * every, truth, found)
            slot, passed = slot + 1, passed - 1
        for _ in range(seal.skipped):
            _judge_skip(history, job.first + slot * every, truth, found)
            slot += 1
        starts.append(job.first + slot * every)
        slot += 1
    unsealed_skips = history.skipped - sum(seal.skipped for seal in seals)
    while (start := job.first + slot * every) < job.closes - CLOSE_RACE_S:
        if _lacked_input(history, len(starts) + 1, start):
            _judge_skip(history, start, truth, found)
        elif unsealed_skips > 0:
            _judge_skip(history, start, truth, found)
            unsealed_skips -= 1
        elif not truth.in_outage(start - GRACE_S, start + GRACE_S):
            starts.append(start)
        slot += 1
    return starts


def _lacked_input(history: JobHistory, number: int, start: float) -> bool:
    return number <= len(history.queued) and history.queued[number - 1] > start


def _judge_skip(history: JobHistory, start: float, truth: Truth, found: Findings) -> None:
    """A start that the cluster skipped or had no input for: for lack of a majority, or else as overloaded."""
    job, scenario = history.job, truth.plan.scenario
    found.tally(skipped=scenario.is_timed(start))
    if truth.in_outage(start - GRACE_S, start + GRACE_S):
        return
    found.rounds.append(
        RoundRow(job.number, 0, history.shard, start, math.nan, math.nan, "skipped", "", job.fanout)
    )
    if scenario.is_timed(start) and not scenario.starves_a_node:  # or shedding would improve the times
        found.answers_ms += [math.inf] * job.kind.readers
        found.overdue_ms = math.inf
    if not touches(truth.troubles.of_any_kind(), start - RECOVERY_S, start + GRACE_S):
        example = f"job {job.number} at {start:.2f} s"
        found.broke(3, "a start was skipped though no node was starved or lost", example)


def _stalled(reading: Reading, start: float, held: float) -> bool:
    return any(start <= end and began <= held <= end + CATCH_UP_S for began, end in reading.stalls)


def _judge(
    history: JobHistory,
    number: int,
    start: float,
    times: list[float],
    truth: Truth,
    found: Findings,
    timed: bool,
) -> None:
    deadline = start + history.job.kind.deadline_s
    due = deadline
    for outage in truth.troubles.outages:
        lost, regained = outage.start, outage.end
        if not history.job.kind.every_s and lost - COMMIT_S <= start <= regained:
            due = max(due, regained + history.job.kind.deadline_s)  # the round could not start until then
        elif lost <= due + GRACE_S:
            due = max(due, regained)
    for held in times:
        if timed:
            found.answers_ms.append((held - start) * 1000)
            found.overdue_ms = max(found.overdue_ms, (held - deadline) * 1000)
        if held > due + GRACE_S:
            lateness = (
                "never arrived" if math.isinf(held) else f"came {held - deadline:.3f} s past its deadline"
            )
            example = f"job {history.job.number} round {number}, due to start at {start:.2f} s, {lateness}"
            found.broke(3, "a seal was more than a second late", example)


def _row(
    history: JobHistory, number: int, start: float, answer_ms: float, seal: SealRecord | None
) -> RoundRow:
    job, shard, fanout = history.job.number, history.shard, history.job.fanout
    if seal is None:
        return RoundRow(job, number, shard, start, math.inf, math.nan, "missing", "", fanout)
    return RoundRow(
        job, number, shard, start, answer_ms, seal.elapsed * 1000, seal.status, seal.closed_by, fanout,
        seal.quorum, seal.fresh, seal.owed, seal.silent, seal.failed, seal.unoffered, seal.late,
        seal.waiting, seal.unknown,
    )  # fmt: skip
