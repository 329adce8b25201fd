"""Submits many rounds in one request, since a request costs more than a small round does.

Only rounds show whether a version works, and a batch has no later step. So where it has a choice of versions
and the best has yet to grade anything, its first rounds go ahead as **probes**.
"""

import asyncio
import contextlib
from functools import partial

from msgspec.json import encode
from msgspec.structs import asdict, replace

from tallyhouse import limits
from tallyhouse.errors import Expired, Overloaded, Unavailable
from tallyhouse.model.job import UNDECIDED, JobInfo
from tallyhouse.web.batch_shapes import Batch
from tallyhouse.web.exchange import Exchange
from tallyhouse.web.jobs import find, on_job
from tallyhouse.web.shapes import NO_VERSION, NewRound, Problem
from tallyhouse.wire.calls import (
    BATCH_BYTES,
    FindVersions,
    ReadSeals,
    Refusal,
    Seals,
    Submit,
    SubmitMany,
    Taken,
    Versions,
    new_requests,
)

PROBES = 3
PROBING_S = 5.0  # in all. A version that takes longer to fail is kept.


@on_job
async def submit_batch(x: Exchange, job: JobInfo) -> bytes:
    """Submit several rounds. Each is taken or refused in order. All that name no version get one."""
    submits = list(map(partial(as_submit, job), x.body.rounds, new_requests(len(x.body.rounds))))
    size = sum(len(submit.input) for submit in submits)
    limits.check_size("the total of the batch's encoded inputs", size, BATCH_BYTES)
    unnamed = [submit for submit in submits if submit.version == UNDECIDED]
    version = named_version(x.body.version)
    probed: Taken | None = None
    if unnamed and version == UNDECIDED:
        version, *spares = await _versions(x, job, unnamed)
        if spares and len(unnamed) == len(submits) and all(_may_repeat(job, s) for s in submits):
            version, probed = await _probe(x, job, submits[:PROBES], [version, *spares])
    for submit in unnamed:
        submit.version, submit.is_chosen = version, x.body.version in (None, NO_VERSION)
    taken = await (_submit_rest(x, job, submits, probed) if probed else _submit(x, job, submits))
    rounds = [each if isinstance(each, int) else Problem(each.error, each.message) for each in taken.answers]
    return encode(Batch(rounds, taken.sealed, None if version == UNDECIDED else version or NO_VERSION))


def _may_repeat(job: JobInfo, submit: Submit) -> bool:
    """A key names a question that each version may be asked. Without one, `attempts=1` must run it once."""
    return submit.after is None and (submit.key is not None or job.spec.attempts > 1)


async def _submit(x: Exchange, job: JobInfo, submits: list[Submit]) -> Taken:
    return await x.site.caller(job.id).submit_many(SubmitMany(job=job.id, submits=submits), x.shard_of(job))


async def _submit_rest(x: Exchange, job: JobInfo, submits: list[Submit], probed: Taken) -> Taken:
    """A 429 would say that nothing was changed."""
    rest = submits[len(probed.answers) :]
    try:
        taken = await _submit(x, job, rest)
    except Overloaded as error:
        taken = replace(probed, answers=[Refusal.of(error) for _ in rest])
    return replace(taken, answers=probed.answers + taken.answers)


async def _probe(
    x: Exchange, job: JobInfo, probes: list[Submit], versions: list[str | None]
) -> tuple[str | None, Taken]:
    """The first version that does not fail them all, or else the very first, and its answers."""
    ends, tried = asyncio.get_running_loop().time() + PROBING_S, list[Taken]()
    for version in versions:
        submits = [
            replace(probe, request=request, version=version, is_chosen=True)
            for probe, request in zip(probes, new_requests(len(probes)), strict=True)
        ]
        try:
            tried.append(await _submit(x, job, submits))
        except Overloaded:
            if not tried:
                raise
            break
        if not await _are_short(x, job, tried[-1], ends):
            return version, tried[-1]
    return versions[0], tried[0]


async def _are_short(x: Exchange, job: JobInfo, taken: Taken, ends: float) -> bool:
    """Whether that is known by then. Nothing waits for a paused job, or one with a backlog."""
    numbers = [number for number in taken.answers if isinstance(number, int)]
    if not numbers or min(numbers) > taken.sealed + 1 or (await find(x)).state == "paused":
        return False
    with contextlib.suppress(TimeoutError, Unavailable, Expired):
        async with asyncio.timeout_at(ends):
            for number in numbers:
                call = ReadSeals(job=job.id, after=number - 1, limit=1, wait=PROBING_S)
                page: Seals = await x.shard_of(job)(call, Seals)
                if not any(seal.status == "short" and not seal.cancelled for seal in page.seals):
                    return False
            return True
    return False


async def _versions(x: Exchange, job: JobInfo, submits: list[Submit]) -> list[str | None]:
    """The best that is served, with the others if it is unproven, or else the one whose grades are stored."""
    call = FindVersions(job=job.id, keys=[submit.key for submit in submits if submit.key])
    found: Versions = await x.shard_of(job)(call, Versions)
    if not found.served and found.stored == UNDECIDED:
        raise Overloaded(
            f"job {job.name!r} has no live worker, so no version can be chosen for the batch. "
            "Start its workers, or name a version"
        )
    return found.served[: 1 if found.is_proven else None] or [found.stored]


def named_version(given: str | None) -> str | None:
    return None if given == NO_VERSION else given or UNDECIDED


def as_submit(job: JobInfo, new: NewRound, request: bytes) -> Submit:
    """`new` is as `bodies.parse` leaves it."""
    options = asdict(new)
    data, input_hash, options["raw_hash"] = options.pop("input")
    options["version"], options["is_chosen"] = named_version(new.version), new.version == NO_VERSION
    return Submit(job=job.id, input=data, input_hash=input_hash, request=request, **options)
