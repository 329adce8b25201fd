"""What history keeps for rounds' timelines: when inputs that had to wait were queued, and the shard's stalls.

A record is filed under the last round that it bears on, so it is trimmed and kept with that. A job whose
rounds start at once on a shard that never stalls has none.
"""

import struct
from bisect import bisect_right
from itertools import pairwise

from msgspec.msgpack import encode

from tallyhouse.model.explaining.timeline import LEAST_QUEUED_S, Stall
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.state import Job

Mark = tuple[int, float]  # a round, and when it and those up to the next mark were queued

MOST_MARKS = 512  # with more, each may be out by this share of its age:
MARK_ERROR = 1 / 12


def note_arrival(job: Job, now: float) -> None:
    """Before a command that may queue inputs."""
    marks, first = job.arrivals, job.submitted + 1
    marks = marks[max(0, _place(marks, job.sealed + 1)) : _place(marks, first - 1) + 1]
    if not marks or now - marks[-1][1] >= LEAST_QUEUED_S / 2:
        marks = (*marks, (first, now))
    job.arrivals = _thinned(marks, now) if len(marks) > MOST_MARKS else marks


def waits(job: Job, count: int, started: float) -> dict[bytes, bytes]:
    """The record, if any, for so many queued inputs that are about to start."""
    marks, first, last = job.arrivals, job.opened + 1, min(job.opened + count, job.submitted)
    theirs = marks[max(0, _place(marks, first)) : _place(marks, last) + 1]
    if last < first or not theirs or started - theirs[0][1] < LEAST_QUEUED_S:
        return {}
    return {records.wait_key(job.id, last): encode([(max(number, first), at) for number, at in theirs])}


def queued_at(marks: list[Mark], number: int) -> float | None:
    return marks[place][1] if (place := _place(marks, number)) >= 0 else None


def stalls(job: Job, some: list[Stall], stood_still: float, serial: float) -> dict[bytes, bytes]:
    """Its record of them, if it may have had a round meanwhile. `serial` puts such records in order."""
    has_had_rounds = job.submitted > job.settled or job.retire_at + stood_still >= min(some).start
    if job.state == "deleted" or not (has_had_rounds or (job.spec.every and job.runs and job.has_input)):
        return {}
    return {records.stall_key(job.id, job.submitted) + struct.pack(">d", serial): encode(some)}


def _place(marks: tuple[Mark, ...] | list[Mark], number: int) -> int:
    """Of the mark that covers this round, or -1."""
    return bisect_right(marks, (number, float("inf"))) - 1


def _thinned(marks: tuple[Mark, ...], now: float) -> tuple[Mark, ...]:
    kept = [marks[0]]
    for mark, (_, next_at) in pairwise(marks[1:]):
        if next_at - kept[-1][1] >= MARK_ERROR * (now - next_at):
            kept.append(mark)
    return *kept, marks[-1]
