"""Submits many rounds in one request, since a request costs more than a small round does."""

from functools import partial

from msgspec.json import encode
from msgspec.structs import asdict

from tallyhouse import limits
from tallyhouse.errors import Overloaded
from tallyhouse.model.job import UNDECIDED, JobInfo
from tallyhouse.model.notes import meta_bytes
from tallyhouse.web.batch_shapes import Batch
from tallyhouse.web.exchange import Exchange
from tallyhouse.web.jobs import on_job
from tallyhouse.web.shapes import NO_VERSION, NewRound, Problem
from tallyhouse.wire.calls import (
    BATCH_BYTES,
    FindVersions,
    Submit,
    SubmitMany,
    Versions,
    new_requests,
)

SAMPLE_KEYS = 256  # whose stored grades choose a batch's version


@on_job
async def submit_batch(x: Exchange, job: JobInfo) -> bytes:
    """Submit several rounds. Each is taken or refused in order. All that name no version get one."""
    submits = list(map(partial(as_submit, job), x.body.rounds, new_requests(len(x.body.rounds))))
    size = sum(len(submit.input) + meta_bytes(submit.meta) for submit in submits)
    limits.check_size("the total of the batch's encoded inputs", size, BATCH_BYTES)
    unnamed = [submit for submit in submits if submit.version == UNDECIDED]
    version = named_version(x.body.version)
    if unnamed and version == UNDECIDED:
        version = await _version(x, job, unnamed)
    for submit in unnamed:
        submit.version, submit.is_chosen = version, x.body.version in (None, NO_VERSION)
    taken = await x.caller(job).submit_many(SubmitMany(job=job.id, submits=submits), x.shard_of(job))
    rounds = [each if isinstance(each, int) else Problem(each.error, each.message) for each in taken.answers]
    return encode(Batch(rounds, taken.sealed, None if version == UNDECIDED else version or NO_VERSION))


async def _version(x: Exchange, job: JobInfo, submits: list[Submit]) -> str | None:
    """The best that is served, or else the one whose grades are stored."""
    call = FindVersions(job=job.id, keys=[submit.key for submit in submits if submit.key][:SAMPLE_KEYS])
    found: Versions = await x.shard_of(job)(call, Versions)
    if not found.served and found.stored == UNDECIDED:
        raise Overloaded(
            f"job {job.name!r} has no live worker, so no version can be chosen for the batch. "
            "Start its workers, or name a version"
        )
    return found.served[0] if found.served else found.stored


def named_version(given: str | None) -> str | None:
    return None if given == NO_VERSION else given or UNDECIDED


def as_submit(job: JobInfo, new: NewRound, request: bytes) -> Submit:
    """`new` is as `bodies.parse` leaves it."""
    options = asdict(new)
    data, input_hash, options["raw_hash"] = options.pop("input")
    options["version"], options["is_chosen"] = named_version(new.version), new.version == NO_VERSION
    return Submit(job=job.id, input=data, input_hash=input_hash, request=request, **options)
