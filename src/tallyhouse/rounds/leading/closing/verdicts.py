"""Decides each result's outcome, a batch at a time. Reads the machine and changes nothing.

verdict_rules.py defines the rules for single results, and _verdicts.c runs them.
Here are those that hold for a whole round's.
"""

from collections.abc import Callable
from typing import NamedTuple

from tallyhouse.aggregates import Aggregate
from tallyhouse.model.job import ANY_VERSION
from tallyhouse.model.outcome import FIRST_CODE, Code
from tallyhouse.rounds.leading.closing import _verdicts
from tallyhouse.rounds.leading.closing.allowance import Allowance, Stopwatch
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.objects import pins
from tallyhouse.rounds.replicated.state import UNDECIDED, Job, Round
from tallyhouse.wire.mesh import Report, job_of, round_key
from tallyhouse.wire.objects import has_references


class Verdicts(NamedTuple):
    outcomes: list[bytes]  # for each report: 32 bits a result
    runs: bytes  # all that is to be logged
    failures: list[tuple[int, int, bytes]]  # some of each open round's: see samples.py
    sizes: dict[int, list[int]]  # of the values that were checked, by job


Routes = dict[int, dict[int, int]]  # destinations, by job and origin. Drop a job's whenever it changes.


def decide(
    machine: Machine,
    reports: list[Report],
    known: Routes,
    sealing: set[int],
    stopwatch: Stopwatch,
    take_room: Callable[[Job, int], bool],
    clock: float,
) -> Verdicts:
    """`sealing` has the rounds whose seals were begun in earlier entries."""
    allowance, sizes = Allowance(stopwatch), dict[int, list[int]]()
    cannot_wait = {job for report in reports for job in report.cannot_wait}
    for job_id in cannot_wait:
        known.pop(job_id, None)

    def route(key: int) -> int:
        if origin := machine.rounds.get(key):
            goes = int(destination(machine, origin))
            if job_of(key) in cannot_wait:
                return Code.LATE_SHARE if goes == Code.WAIT else goes
            known.setdefault(job_of(key), {})[key] = goes
            return goes
        job = machine.jobs.get(job_of(key))
        return Code.RETIRED if job is None or key & 0xFFFFFFFF <= job.retired else Code.UNKNOWN

    def judge_bare(key: int) -> int:
        """For a value that its gateway has kept back, as late work past its job's share there."""
        if not (origin := machine.rounds[key]).sealed:
            return Code.AGAIN
        goes = Code.TOO_OLD if clock > origin.expires else route(key)
        return goes if goes >= FIRST_CODE else Code.LATE_SHARE

    def judge(key: int, blob: bytes) -> int:
        if not blob and job_of(key) in cannot_wait:
            return judge_bare(key)
        if not allowance.has_time(job_of(key)):
            return Code.AGAIN
        began = stopwatch()
        sizes.setdefault(job_of(key), []).append(len(blob))
        fault = fault_in(machine.rounds[key].spec.aggregate, blob)
        if not fault and has_references(blob) and pins.unusable(machine.jobs[job_of(key)], blob):
            fault = Code.WRONG_TYPE
        if not fault and not take_room(machine.jobs[job_of(key)], len(blob)):
            fault = Code.ROUND_FULL
        allowance.charge(job_of(key), began)
        return fault

    if len(known) > len(machine.jobs):  # some are of jobs that have been forgotten
        known.clear()
    batches = tuple([(report.results, report.blobs) for report in reports])
    outcomes, runs, failures = _verdicts.decide(machine.sheets, sealing, batches, known, route, judge, clock)
    return Verdicts(outcomes, runs, failures, sizes)


def fault_in(aggregate: Aggregate, blob: bytes) -> int:
    """The code that fails this value's seat, or 0."""
    if len(blob) > aggregate.max_value_bytes:
        return Code.TOO_LARGE
    fault = aggregate.check(blob)
    return Code[fault.upper()] if fault else 0


def destination(machine: Machine, origin: Round) -> int:
    """The round that a good result from a sealed origin joins, or why none, if it is not too old.

    The job may have been changed between the two rounds, so each one's policy must allow it.
    """
    job = machine.jobs[job_of(origin.key)]
    if not origin.carries:
        return origin.policy_refusal
    if job.sealed == job.opened:
        return Code.JOB_CLOSED if job.ended else Code.WAIT
    target = machine.open[round_key(job.id, job.sealed + 1)]
    if target.asked.is_withdrawn or target.stopped_with:  # it is about to seal
        return Code.AGAIN
    if not target.carries:
        return target.policy_refusal
    if target.version == UNDECIDED:
        return Code.WAIT
    if target.version not in (origin.version, ANY_VERSION) or target.spec.need.tags != origin.spec.need.tags:
        return Code.OTHER_QUESTION
    if "auto" in (origin.spec.late, target.spec.late) and target.question != origin.question:
        return Code.OTHER_QUESTION
    return job.sealed + 1
