"""Submits many rounds in one request, since a request costs more than a small round does."""

from collections import defaultdict
from functools import partial
from itertools import takewhile

from msgspec.json import encode
from msgspec.structs import asdict, replace

from tallyhouse import limits
from tallyhouse.client.versions import PROBES, Probed, find_for_good, lookup, on_trial, probe
from tallyhouse.errors import Overloaded
from tallyhouse.model.job import UNDECIDED, JobInfo
from tallyhouse.model.notes import meta_bytes
from tallyhouse.web.batch_shapes import Batch
from tallyhouse.web.exchange import Exchange
from tallyhouse.web.jobs import on_job
from tallyhouse.web.shapes import NewRound, Problem
from tallyhouse.web.versions import insist, name_by_round, name_of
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
    await x.check_held(job, ["cancel"], (submit.key for submit in submits))
    by_version = defaultdict[str | None, list[Submit]](list)
    for submit, new in zip(submits, x.body.rounds, strict=True):
        by_version[new.version or x.body.version].append(submit)
    for given, theirs in by_version.items():
        await insist(x, job, given, *theirs)
    caller, ask, unnamed = x.caller(job), x.shard_of(job), by_version[None]
    found = await _versions(x, job, unnamed) if unnamed else None
    probed = await _choose_version(x, job, found, submits, unnamed) if found else None
    version = name_of(unnamed[0].version) if unnamed else x.body.version
    for submit in unnamed if found and found.is_the_jobs else ():
        submit.version = UNDECIDED  # they follow the job's, which may be removed while they are queued
    answers = probed.taken.answers if probed else []
    rest = submits[len(answers) :]
    try:
        taken = await caller.submit_many(SubmitMany(job=job.id, submits=rest), ask)
    except Overloaded as error:
        if not probed:
            raise
        taken = replace(probed.taken, answers=[Refusal.of(error)] * len(rest))  # a 429 would deny the probes
    rounds = [n if isinstance(n, int) else Problem(n.error, n.message) for n in answers + taken.answers]
    if version is None:
        left = [n for n, each in zip(rounds, submits, strict=True) if each.version == UNDECIDED]
        version = name_by_round([n for n in left if isinstance(n, int)])
    return encode(Batch(rounds, taken.sealed, version))


async def _choose_version(
    x: Exchange, job: JobInfo, found: Versions, submits: list[Submit], unnamed: list[Submit]
) -> Probed | None:
    """For the unnamed submits. If no probe shows one to work, many are left to the shard's trial."""
    for submit in unnamed:
        submit.is_chosen = True
    first = list(takewhile(lambda submit: submit.version == UNDECIDED and not submit.follows, submits))
    may_probe = first and all(submit.after is None for submit in submits)
    probed = await probe(x.caller(job), x.shard_of(job), first, on_trial(found)) if may_probe else None
    if not on_trial(found) or len(unnamed) <= PROBES or (probed and probed.has_graded):
        for submit in unnamed:
            submit.version = probed.version if probed else found.served[0] if found.served else found.stored
    elif probed:
        for submit in unnamed:
            submit.favours = probed.favours
    return probed


async def _versions(x: Exchange, job: JobInfo, submits: list[Submit]) -> Versions:
    """Some are served, or one has grades stored."""
    call = lookup(job.id, [submit.key for submit in submits if submit.key], has_more=True)
    found = await find_for_good(x.shard_of(job), call)
    if not found.served and (found.stored == UNDECIDED or not found.is_proven):
        raise Overloaded(
            f"job {job.name!r} has no live worker, so no version can be chosen for the batch. "
            "Start its workers, or name a version"
        )
    return found


def as_submit(job: JobInfo, new: NewRound, request: bytes) -> Submit:
    """`new` is as `bodies.parse` leaves it. Its version is left to `insist`."""
    options = asdict(new)
    data, input_hash, options["raw_hash"] = options.pop("input")
    del options["version"]
    return Submit(job=job.id, input=data, input_hash=input_hash, request=request, **options)
