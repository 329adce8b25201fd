"""Submits many rounds in one request, since a request costs more than a small round does."""

from functools import partial

from msgspec.json import encode
from msgspec.structs import asdict

from tallyhouse import limits
from tallyhouse.client.stowing import most_bytes, sent_bytes
from tallyhouse.model.job import NO_VERSION, UNDECIDED, JobInfo, version_named
from tallyhouse.model.notes import meta_bytes
from tallyhouse.web.batch_shapes import Batch
from tallyhouse.web.exchange import Exchange
from tallyhouse.web.jobs import on_job
from tallyhouse.web.shapes import NewRound, Problem
from tallyhouse.wire.calls import (
    BATCH_BYTES,
    ChooseVersion,
    Chosen,
    Submit,
    SubmitMany,
    new_requests,
)


@on_job
async def submit_batch(x: Exchange, job: JobInfo) -> bytes:
    """Submit several rounds. Each is taken or refused in order. All that name no version get one."""
    submits = list(map(partial(as_submit, job), x.body.rounds, new_requests(len(x.body.rounds))))
    most = most_bytes(job.spec.fanout)
    size = sum(sent_bytes(submit.input, most) + meta_bytes(submit.meta) for submit in submits)
    limits.check_size("the total of the batch's encoded inputs", size, BATCH_BYTES)
    ask, version = x.shard_of(job), x.body.version
    unnamed = [submit for submit in submits if submit.version == UNDECIDED]
    for submit in submits:
        submit.is_backlog = True
    if unnamed and version is None:
        keys = [submit.key for submit in unnamed if submit.key]
        chosen: Chosen = await ask(ChooseVersion(job=job.id, keys=keys), Chosen)
        version = (chosen.version or NO_VERSION) if chosen.is_firm else None
        for submit in unnamed:
            submit.version, submit.is_chosen = chosen.for_queue, True
    else:
        for submit in unnamed:
            submit.version = version_named(version)
    taken = await x.caller(job).submit_many(SubmitMany(job=job.id, submits=submits), ask)
    rounds = [n if isinstance(n, int) else Problem(n.error, n.message) for n in taken.answers]
    await x.tag_anew(job)
    return encode(Batch(rounds, taken.sealed, version))


def as_submit(job: JobInfo, new: NewRound, request: bytes) -> Submit:
    """`new` is as `bodies.parse` leaves it."""
    options = asdict(new)
    data, input_hash, options["raw_hash"] = options.pop("input")
    options["version"] = version_named(new.version)
    return Submit(job=job.id, input=data, input_hash=input_hash, request=request, **options)
