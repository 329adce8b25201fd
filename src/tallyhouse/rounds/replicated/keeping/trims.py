"""A **trim** expires a job's oldest rounds now, whatever expiry their records were stored with.

Seals, inputs and values go at once. Promise 1 needs contributor lists to answer a resend, and a repeated
submit needs its key, so those stay until the job's outcomes, as of the trim, may be forgotten.
"""

import math
from functools import lru_cache

from msgspec.msgpack import encode
from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.errors import Conflict
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.job_table import JobTable
from tallyhouse.rounds.replicated.parts.held import held_decoder
from tallyhouse.rounds.replicated.state import Job, Trim
from tallyhouse.wire.calls import TrimJob
from tallyhouse.wire.history import KeyRange, Record, Trimmed

MOST_TRIMS = 8  # of one job, whose outcomes are still needed. A further one takes the place of the last.


def check(job: Job, last: int) -> None:
    if last > job.sealed:
        raise Conflict(f"round {last} of job {job.name!r} has not sealed, so it cannot be trimmed")
    if last > job.trimmed and job.needs_until(last) == math.inf:
        raise Conflict(
            f"a job that follows {job.name!r} has yet to be given round {job.needed_from:.0f}; "
            "let it catch up, delete it, or trim only before that round"
        )


def apply(jobs: JobTable, call: TrimJob, clock: float, seq: int) -> Job:
    """`seq` is the shard's last record."""
    job = jobs.find(call.job)
    check(job, call.last)
    if call.last > job.trimmed:
        passed = [each for each in job.trims if each.outcomes_until <= clock]
        earlier = [*passed[-1:], *job.trims[len(passed) :]][: MOST_TRIMS - 1]
        until = max(job.retire_at, job.late_until) + records.OUTCOME_MEMORY_S
        job.trims = (*earlier, Trim(call.last, until, seq))
        jobs.audit.record(call.author, "trimmed", job.name, job.spec.team, job.id)
    return job


def covers(job: Job, record: Record, now: float) -> bool:
    """Whether one of the job's records has gone. One that needs its missing body to be judged has not."""
    key = record.key
    match key[4:5]:
        case b"s" | b"q" | b"p" | b"f" | b"m" | b"c" | b"e" | b"a" | b"t":
            return int.from_bytes(key[5:9]) <= job.trimmed
        case b"b" if record.body:
            return held_decoder.decode(record.body).round <= job.trimmed
        case b"d":
            return int.from_bytes(key[5:9]) <= _forgotten(job.trims, now)
        case b"k" if record.body:
            number = records.label_decoder.decode(record.body).round
            return number <= _forgotten(job.trims, now) and not job.was_missed(number)
        case b"o" if record.body and not job.followed:
            return max(records.order_decoder.decode(record.body), default=0) <= _forgotten(job.trims, now)
    return False


def slimmed(job: Job, record: Record) -> bytes:
    """The body that a record still needs. No reader is given the detail of a trimmed round."""
    if record.body and record.key[4:5] == b"d" and int.from_bytes(record.key[5:9]) <= job.trimmed:
        detail = records.detail_decoder.decode(record.body)
        if detail.values is not None or detail.trail is not None:
            return encode(replace(detail, values=None, trail=None))
    return record.body


def to_delete(job: Job, now: float) -> Trimmed:
    trims = job.trims  # which the loop's thread may replace
    return Trimmed(trims[-1].seq, _ranges(job.id, trims[-1].last, _forgotten(trims, now)))


def _forgotten(trims: tuple[Trim, ...], now: float) -> int:
    """The last trimmed round whose outcomes nobody may ask for."""
    return max([each.last for each in trims if each.outcomes_until <= now], default=0)


@lru_cache(2 * limits.JOBS)
def _ranges(job: int, last: int, forgotten: int) -> tuple[KeyRange, ...]:
    """Those that free most come first."""
    whole = [
        (records.pages_prefix, last),
        (records.kept_input_key, last),
        (records.handover_key, last),
        (records.meta_key, last),
        (records.wait_key, last),
        (records.stall_key, last),
        (records.spend_key, last),
        (records.shared_spend_key, last),
        (records.detail_key, forgotten),
        (records.seal_key, last),
    ]
    ranges = [KeyRange(key_of(job, 0), key_of(job, end + 1), is_whole=True) for key_of, end in whole]
    ranges.append(KeyRange(records.detail_key(job, forgotten + 1), records.detail_key(job, last + 1)))
    ranges.append(KeyRange(records.object_key(job, b""), records.label_key(job, b"c")))
    for start, end in ((b"k", b"l"), (b"o", b"p")) if forgotten else ():
        ranges.append(KeyRange(records.label_key(job, start), records.label_key(job, end)))
    return tuple(ranges)
