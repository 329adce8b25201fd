"""Operations on jobs. Each docstring here and in `seals` is its operation's description."""

import os
from collections.abc import Awaitable, Callable
from functools import wraps
from typing import Any

from msgspec import to_builtins
from msgspec.json import encode
from msgspec.structs import replace

from tallyhouse.errors import NotFound, Stale
from tallyhouse.model.job import JobInfo
from tallyhouse.web import tags
from tallyhouse.web.exchange import Exchange
from tallyhouse.wire.api import UNSEEN, AllJobs, DeleteJob, OpenJob
from tallyhouse.wire.calls import LAST_ROUND, ChangeJob, PlanTrim

INFO_BYTES = 600  # roughly, of one job

Operation = Callable[[Exchange], Awaitable[Any]]


async def find(x: Exchange) -> JobInfo:
    """The job that the path names, as of now."""
    job: JobInfo = await x.ask(OpenJob(name=x.path.job))
    x.site.remember((x.viewer, x.path.job), job)
    if x.query.id not in (0, job.id):
        raise NotFound(f"job {job.name!r} with id {x.query.id} is gone; that name is now job {job.id}")
    return job


def on_job(operation: Callable[[Exchange, JobInfo], Awaitable[Any]]) -> Operation:
    """Hands it the job as last seen. Ids are not reused, so NotFound tells us when that is stale."""

    @wraps(operation)
    async def run(x: Exchange) -> Any:
        known = x.site.recall((x.viewer, x.path.job))
        tagged = x.match.job if isinstance(x.match, tags.Tag) else 0
        if known is None or not {x.query.id, tagged} <= {0, known.id}:
            return await operation(x, await find(x))
        try:
            return await operation(x, known)
        except NotFound:
            x.site.jobs.pop((x.viewer, x.path.job), None)
            if (job := await find(x)).id == known.id:
                raise
        return await operation(x, job)

    return run


async def list_jobs(x: Exchange) -> bytes:
    """Every job that has not been deleted, by name."""
    jobs = await x.ask(AllJobs())
    return await x.convert(len(jobs) * INFO_BYTES, lambda: encode(jobs))


async def create_job(x: Exchange) -> JobInfo:
    """Create the job, or attach to it. Another definition under the same name is a conflict.

    It needs `If-Match` only to use the name of a deleted job again.
    """
    new = x.body
    call = OpenJob(name=x.path.job, spec=new.spec, input=new.input, start_in=new.start_in, paused=new.paused)
    if x.match != tags.ANY:
        call.follows = x.match.job if isinstance(x.match, tags.Tag) else 0
    job: JobInfo | int = UNSEEN
    while isinstance(job, int):
        try:
            job = await x.ask(replace(call, seen=job))
        except Stale:
            raise tags.stale_name(x.match) from None
    x.site.remember((x.viewer, x.path.job), job)
    return x.tagged(job)


async def get_job(x: Exchange) -> JobInfo:
    """The job's definition, state and counts. Its `ETag` is for the `If-Match` of a change."""
    return x.tagged(await find(x))


@on_job
async def change_job(x: Exchange, job: JobInfo) -> JobInfo:
    """Change settings or the standing input, or pause, resume or close the job."""
    new, spec = x.body, to_builtins(x.body.spec) or {}
    fields: dict[str, Any] = {"input": new.input, "spec": spec, "state": new.state, "start_in": new.start_in}
    if tag := tags.require(x.match):
        return await _change_as_of(tag, x, job, **fields)
    return x.tagged(await x.caller(job).change(x.shard_of(job), **fields))


@on_job
async def cancel_inputs(x: Exchange, job: JobInfo) -> JobInfo:
    """Withdraw the inputs that have not started. Their rounds seal as `cancelled`.

    With `running`, open rounds also close, with the results that they hold, and their tasks are cancelled.
    """
    keys, running = x.body.keys, x.body.running
    if tag := tags.require(x.match):
        return await _change_as_of(tag, x, job, cancel=True if keys is None else keys, running=running)
    return x.tagged(await x.caller(job).cancel(keys, x.shard_of(job), running))


@on_job
async def trim_job(x: Exchange, job: JobInfo) -> JobInfo:
    """Expire the sealed rounds that started over `before` seconds ago, or that precede `before_round`.

    Their keys would be paid for again. No round that was submitted after the `If-Match` was given is taken.
    """
    plan = PlanTrim(job=job.id, before_round=x.body.before_round or LAST_ROUND, before_s=x.body.before)
    if tag := tags.require(x.match):
        if tag.job != job.id:
            raise tags.stale()
        plan.before_round = min(plan.before_round, tag.submitted + 1)
    return x.tagged(await x.caller(job).trim(plan, x.shard_of(job)))


async def delete_job(x: Exchange) -> JobInfo:
    """Drop the job and its history, and free its name. The reply is the job as it was."""
    job = await find(x)
    call = DeleteJob(name=job.name, job=job.id, shard=job.shard)
    await x.ask(tag.date(call) if (tag := tags.require(x.match)) else call)
    return x.tagged(job)


async def _change_as_of(tag: tags.Tag, x: Exchange, job: JobInfo, **fields: Any) -> JobInfo:
    """Its own client id lets the shard know a copy that this front sends again after an election."""
    call = tag.date(ChangeJob(job=job.id, client=os.urandom(16), **fields))
    return x.tagged(await x.shard_of(job)(call, JobInfo))
