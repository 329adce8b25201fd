"""Queues a batch of inputs whose keys are all new."""

from collections.abc import Iterator
from itertools import count, repeat
from operator import attrgetter

from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.errors import TallyhouseError
from tallyhouse.rounds.replicated.entry import CheckedSubmit, NewKeys
from tallyhouse.rounds.replicated.inputs import LABEL_COPIES
from tallyhouse.rounds.replicated.jobs import Jobs
from tallyhouse.rounds.replicated.stamps import EVERY_INPUT
from tallyhouse.rounds.replicated.state import Job, Queued
from tallyhouse.rounds.replicated.versions import binding, unchosen
from tallyhouse.wire.calls import Submit
from tallyhouse.wire.objects import has_references

_COLUMNS = "key", "input", "request", "input_hash"
_shared = attrgetter(*(name for name in Submit.__struct_fields__ if name not in _COLUMNS))


def in_columns(first: CheckedSubmit, calls: list[Submit]) -> NewKeys | None:
    """None unless they all have keys and hashes, and differ in nothing but the columns."""
    keys, inputs, requests, hashes = (list(map(attrgetter(name), calls)) for name in _COLUMNS)
    if not (all(keys) and all(hashes)) or list(map(_shared, calls)).count(_shared(first.call)) < len(calls):
        return None
    return NewKeys(replace(first, call=replace(first.call, input=b"")), keys, inputs, requests, hashes)


def one_by_one(batch: NewKeys) -> Iterator[CheckedSubmit]:
    """The commands that it stands for."""
    for row in zip(batch.keys, batch.inputs, batch.requests, batch.hashes, strict=True):
        yield replace(batch.like, call=replace(batch.like.call, **dict(zip(_COLUMNS, row, strict=True))))


def all_fit(jobs: Jobs, batch: NewKeys, labels: list[bytes]) -> bool:
    """Whether each would get a new round, and be queued in memory."""
    call, job = batch.like.call, jobs.get(batch.job)
    if job is None or job.spec.every or job.spool.rows or call.after is not None or call.withdraws:
        return False
    try:
        most = replace(call, input=max(batch.inputs, key=len), request=max(batch.requests, key=len))
        jobs.check_submit(job, replace(most, key=max(batch.keys, key=len)), "")
    except TallyhouseError:
        return False
    return (
        not job.stamps.is_stale(call.seen, [EVERY_INPUT, *labels])
        and job.retired_place <= batch.like.checked
        and "".join(batch.keys).isprintable()
        and len(job.queue) + len(labels) <= limits.QUEUED_INPUTS
        and job.submitted + len(labels) <= limits.ROUNDS
        and not jobs.held.refusal(job, _cost(jobs, batch, labels))
        and job.labels.keys().isdisjoint(labels)
        and not has_references(b"".join(batch.inputs))
    )


def queue_all(jobs: Jobs, job: Job, batch: NewKeys, labels: list[bytes]) -> range:
    """For those that `all_fit`. Returns their rounds."""
    call, first = batch.like.call, job.submitted + 1
    version = unchosen.join(job, call, jobs.format)
    shared = version, (), False, (call.owner,) if call.owner else (), False, call.meta or None, None
    kind = binding.kind_of(job, call, jobs.format)
    columns = batch.inputs, batch.keys, labels, batch.requests, batch.hashes
    job.queue += map(Queued, *columns, *map(repeat, shared + kind))
    job.labels.update(zip(labels, zip(count(first), batch.hashes), strict=True))
    jobs.held.add(job.id, _cost(jobs, batch, labels))
    jobs.unopened_bytes += sum(map(len, batch.inputs))
    return range(first, first + len(labels))


def _cost(jobs: Jobs, batch: NewKeys, labels: list[bytes]) -> int:
    each = jobs.held.cost_of(b"", b"", batch.like.call.meta)
    return sum(map(len, batch.inputs)) + LABEL_COPIES * sum(map(len, labels)) + each * len(labels)
