"""Submits many rounds in one request, since a request costs more than a small round does."""

from functools import partial
from itertools import takewhile

from msgspec.json import encode
from msgspec.structs import asdict, replace

from tallyhouse import limits
from tallyhouse.client.versions import lookup, on_trial, probe
from tallyhouse.errors import Overloaded
from tallyhouse.model.job import UNDECIDED, JobInfo
from tallyhouse.model.notes import meta_bytes
from tallyhouse.web.batch_shapes import Batch
from tallyhouse.web.exchange import Exchange
from tallyhouse.web.jobs import on_job
from tallyhouse.web.shapes import NO_VERSION, NewRound, Problem
from tallyhouse.wire.calls import (
    BATCH_BYTES,
    Refusal,
    Submit,
    SubmitMany,
    Versions,
    new_requests,
)


@on_job
async def submit_batch(x: Exchange, job: JobInfo) -> bytes:
    """Submit several rounds. Each is taken or refused in order. All that name no version get one."""
    submits = list(map(partial(as_submit, job), x.body.rounds, new_requests(len(x.body.rounds))))
    size = sum(len(submit.input) + meta_bytes(submit.meta) for submit in submits)
    limits.check_size("the total of the batch's encoded inputs", size, BATCH_BYTES)
    unnamed = [submit for submit in submits if submit.version == UNDECIDED]
    version = named_version(x.body.version)
    caller, ask, probed = x.caller(job), x.shard_of(job), None
    for submit in unnamed:
        submit.is_chosen = x.body.version in (None, NO_VERSION)
    if unnamed and version == UNDECIDED:
        found = await _versions(x, job, unnamed)
        first = list(takewhile(lambda submit: submit.version == UNDECIDED, submits))
        may_probe = first and all(submit.after is None for submit in submits)
        probed = await probe(caller, ask, first, on_trial(found)) if may_probe else None
        version = probed.version if probed else found.served[0] if found.served else found.stored
    for submit in unnamed:
        submit.version = version
    answers = probed.taken.answers if probed else []
    rest = submits[len(answers) :]
    try:
        taken = await caller.submit_many(SubmitMany(job=job.id, submits=rest), ask)
    except Overloaded as error:
        if not probed:
            raise
        taken = replace(probed.taken, answers=[Refusal.of(error)] * len(rest))  # a 429 would deny the probes
    rounds = [n if isinstance(n, int) else Problem(n.error, n.message) for n in answers + taken.answers]
    return encode(Batch(rounds, taken.sealed, None if version == UNDECIDED else version or NO_VERSION))


async def _versions(x: Exchange, job: JobInfo, submits: list[Submit]) -> Versions:
    """Some are served, or one has grades stored."""
    call = lookup(job.id, [submit.key for submit in submits if submit.key], has_more=True)
    found: Versions = await x.shard_of(job)(call, Versions)
    if not found.served and found.stored == UNDECIDED:
        raise Overloaded(
            f"job {job.name!r} has no live worker, so no version can be chosen for the batch. "
            "Start its workers, or name a version"
        )
    return found


def named_version(given: str | None) -> str | None:
    return None if given == NO_VERSION else given or UNDECIDED


def as_submit(job: JobInfo, new: NewRound, request: bytes) -> Submit:
    """`new` is as `bodies.parse` leaves it."""
    options = asdict(new)
    data, input_hash, options["raw_hash"] = options.pop("input")
    options["version"], options["is_chosen"] = named_version(new.version), new.version == NO_VERSION
    return Submit(job=job.id, input=data, input_hash=input_hash, request=request, **options)
