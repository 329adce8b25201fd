"""Decides each result's outcome, a batch at a time. Reads the machine and changes nothing.

verdict_rules.py defines the rules for single results, and _verdicts.c runs them.
Here are those that hold for a whole round's.
"""

from typing import NamedTuple

from tallyhouse import limits
from tallyhouse.aggregates import Aggregate
from tallyhouse.aggregates.credentials import LEADER_CONTEXT_CHARS, without_credentials
from tallyhouse.model.job import ANY_VERSION
from tallyhouse.model.outcome import Code
from tallyhouse.rounds.leading import _verdicts
from tallyhouse.rounds.leading.allowance import Allowance, Stopwatch
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.state import ERROR_SAMPLES, UNDECIDED, Round
from tallyhouse.wire.mesh import Report, job_of, round_key


class Verdicts(NamedTuple):
    outcomes: list[bytes]  # for each report: 32 bits a result
    runs: bytes  # all that is to be logged
    errors: dict[int, list[str]]  # samples, for open rounds that want more


Routes = dict[int, dict[int, int]]  # destinations, by job and origin. Drop a job's whenever it changes.


def decide(
    machine: Machine,
    reports: list[Report],
    known: Routes,
    sealing: set[int],
    stopwatch: Stopwatch,
    clock: float,
) -> Verdicts:
    """`sealing` has the rounds whose seals were begun in earlier entries."""
    allowance = Allowance(stopwatch)

    def route(key: int) -> int:
        if origin := machine.rounds.get(key):
            goes = known.setdefault(job_of(key), {})[key] = int(destination(machine, origin))
            return goes
        job = machine.jobs.get(job_of(key))
        return Code.RETIRED if job is None or key & 0xFFFFFFFF <= job.retired else Code.UNKNOWN

    def judge(key: int, blob: bytes) -> int:
        if not allowance.has_time(job_of(key)):
            return Code.AGAIN
        began = stopwatch()
        fault = fault_in(machine.rounds[key].spec.aggregate, blob)
        allowance.charge(job_of(key), began)
        return fault

    if len(known) > len(machine.jobs):  # some are of jobs that have been forgotten
        known.clear()
    batches = tuple([(report.results, report.blobs) for report in reports])
    outcomes, runs, failures = _verdicts.decide(machine.sheets, sealing, batches, known, route, judge, clock)
    return Verdicts(outcomes, runs, _error_samples(machine, failures))


def _error_samples(machine: Machine, failures: list[tuple[int, int, bytes]]) -> dict[int, list[str]]:
    errors: dict[int, list[str]] = {}
    for key, code, blob in dict.fromkeys(failures):
        round_ = machine.open[key]
        held = round_.errors + errors.get(key, [])
        if len(held) >= ERROR_SAMPLES:
            continue
        if code in (Code.HANDLER_ERROR, Code.ABSTAINED):
            text = end_of_error(blob)
        else:
            text = f"{Code(code).reason}: the handler returned {round_.spec.aggregate.describe_refused(blob)}"
        if text not in held:
            errors.setdefault(key, []).append(text)
    return errors


def end_of_error(blob: bytes) -> str:
    """A worker in another language may send any length, and may leave credentials in."""
    before = blob[-limits.ERROR_BYTES - LEADER_CONTEXT_CHARS : -limits.ERROR_BYTES].decode(errors="replace")
    return without_credentials(before + blob[-limits.ERROR_BYTES :].decode(errors="replace"), len(before))


def fault_in(aggregate: Aggregate, blob: bytes) -> int:
    """The code that fails this value's seat, or 0."""
    if len(blob) > aggregate.max_value_bytes:
        return Code.TOO_LARGE
    fault = aggregate.check(blob)
    return Code[fault.upper()] if fault else 0


def destination(machine: Machine, origin: Round) -> int:
    """The round that a good result from a sealed origin joins, or why none, if it is not too old."""
    spec, job = origin.spec, machine.jobs[job_of(origin.key)]
    if not origin.carries:
        return Code.LATE_REFUSED if spec.late == "refuse" else Code.OTHER_QUESTION
    if job.sealed == job.opened:
        return Code.JOB_CLOSED if job.ended else Code.WAIT
    target = machine.open[round_key(job.id, job.sealed + 1)]
    if target.version == UNDECIDED:
        return Code.WAIT
    if target.version not in (origin.version, ANY_VERSION) or target.spec.need.tags != spec.need.tags:
        return Code.OTHER_QUESTION
    if spec.late == "auto" and target.question != origin.question:
        return Code.OTHER_QUESTION
    return job.sealed + 1
