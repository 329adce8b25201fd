"""Says when a stored record really expires."""

import math
from functools import cached_property

from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.keeping import raises, trims
from tallyhouse.rounds.replicated.pages import SEALED_WITHIN_S
from tallyhouse.rounds.replicated.parts.held import held_decoder
from tallyhouse.rounds.replicated.shard_state import ShardState
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.wire.history import DROP, JOB_BYTES, Keeping, Record, Trimmed
from tallyhouse.wire.mesh import round_key


class Retention(Keeping):
    """For one read or one sweep. Another thread may ask, as a job gets a stretch before its rounds seal."""

    def __init__(self, machine: ShardState, is_sweep: bool = False) -> None:
        self._machine, self._is_sweep = machine, is_sweep

    def for_sweep(self) -> "Retention":
        return Retention(self._machine, is_sweep=True)

    def expiry(self, record: Record) -> float:
        if record.drops_a_job:
            return record.expires
        if record.seq > self._machine.seq:  # this state cannot say
            return math.inf
        expires = max(record.expires, self._needed_until(record))
        key = record.key.removeprefix(DROP)
        job = self._machine.jobs.get(records.job_of(key) or 0)
        return _raised(job, record, key, expires) if job and job.raises else expires

    def is_trimmed(self, record: Record, now: float) -> bool:
        job = self._machine.jobs.get(int.from_bytes(record.key[:JOB_BYTES]))
        return job is not None and bool(job.trims) and trims.covers(job, record, now)

    def slimmed(self, record: Record) -> bytes:
        job = self._machine.jobs.get(int.from_bytes(record.key[:JOB_BYTES]))
        return trims.slimmed(job, record) if job else record.body

    def trimmed(self, now: float) -> list[Trimmed]:
        return [trims.to_delete(job, now) for job in list(self._machine.jobs.values()) if job.trims]

    def still_needs(self, order: Record, now: float) -> bool:
        key = order.key.removeprefix(DROP)
        if order.drops_a_job or (job := self._machine.jobs.get(records.job_of(key) or 0)) is None:
            return False
        return key[4:5] != b"p" or now < order.expires + SEALED_WITHIN_S + (job.spec.keep or math.inf)

    def _needed_until(self, record: Record) -> float:
        key = record.key.removeprefix(DROP)
        if records.is_name(key):
            return max(
                (until for since, until in self._name_needs if since <= record.expires), default=-math.inf
            )
        if (job := self._machine.jobs.get(records.job_of(key) or 0)) is None:
            return -math.inf
        kind, followed = key[4:5], job.followed
        if followed and (kind in b"fi" or (kind == b"s" and self._is_sweep)):
            number = int.from_bytes(key[5:9])
            return max(followed.lingers_until(number), job.needs_until(number))
        if followed and kind == b"s" and (number := int.from_bytes(key[5:9])) <= job.sealed:
            own = job.stretched_until(number)
            if max(record.expires, own) <= followed.needed_since(number):
                return own
        match kind:
            case b"i" if not job.has_settled(int.from_bytes(key[5:9])):
                return math.inf
            case b"s" | b"q" | b"d" | b"p" | b"m" | b"c" | b"e" | b"a" | b"t":
                return job.needs_until(int.from_bytes(key[5:9]), _is_of_list(job, record, kind))
            case b"b" if not record.body:  # it is in a large pack, and must be read to be judged
                return math.inf
            case b"b":
                number = held_decoder.decode(record.body).round
                lingers = followed.lingers_until(number) if followed and self._is_sweep else -math.inf
                return max(lingers, job.needs_until(number))
            case b"o" if followed:  # a follower's seals may outlast its source's
                return math.inf
            case b"k" | b"o" if not (job.early or job.stretches or followed):
                return -math.inf
            case b"k" | b"o" if not record.body:  # likewise
                return math.inf
            case b"k":
                number = records.label_decoder.decode(record.body).round
                return math.inf if job.was_missed(number) else job.needs_until(number)
            case b"o":
                return max(map(job.needs_until, records.order_decoder.decode(record.body)), default=-math.inf)
        return -math.inf

    @cached_property
    def _name_needs(self) -> list[tuple[float, float]]:
        """Names that had not expired by the first time of a pair are needed until the second."""
        needs = []
        for job in list(self._machine.jobs.values()):
            is_restored = job.sealed < job.had_opened
            if job.early_count or (job.early and is_restored):
                head = None if is_restored else self._machine.open.get(round_key(job.id, job.sealed + 1))
                needs.append((head.started if head else 0.0, math.inf))
            needs += [(each.since, each.lists_until) for each in job.stretches]
            needs += [(each.names_since, each.lists_until) for each in job.raises if each.lists_s]
        return needs


def _is_of_list(job: Job, record: Record, kind: bytes) -> bool:
    may_hold_result = not record.key.startswith(DROP) and job.spec.aggregate.grows
    return kind == b"d" or (kind == b"p" and not may_hold_result)


def _raised(job: Job, record: Record, key: bytes, expires: float) -> float:
    """`key` is that of the record, or of what it orders to be dropped."""
    match kind := key[4:5]:
        case b"s" | b"q" | b"d" | b"p" | b"m" | b"c" | b"e" | b"a" | b"t":
            is_of_list = _is_of_list(job, record, kind) or (
                kind in (b"c", b"e") and job.spec.every is not None
            )
            return raises.extended(job, int.from_bytes(key[5:9]), expires, is_of_list)
        case b"b" | b"k" | b"o" if not record.body:
            return math.inf if expires <= job.raises[-1].seals_until + raises.LATE_S else expires
        case b"b":
            held = held_decoder.decode(record.body)
            is_readable = held.is_in_result or job.has_kept_inputs or held.kind == "put"
            return raises.extended(job, held.round, expires) if is_readable else expires
        case b"k":
            last = records.label_decoder.decode(record.body)
            return raises.extended(job, min([last.round, *(number for number, _ in last.earlier)]), expires)
        case b"o":
            return raises.extended(job, min(records.order_decoder.decode(record.body), default=0), expires)
    return expires
