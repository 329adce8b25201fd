"""Operations on jobs. Each docstring here and in `seals` is its operation's description."""

from collections.abc import Awaitable, Callable
from functools import wraps
from typing import Any

from msgspec import to_builtins
from msgspec.json import encode
from msgspec.structs import replace

from tallyhouse.errors import NotFound
from tallyhouse.model.job import JobInfo
from tallyhouse.web.exchange import Exchange
from tallyhouse.wire.api import UNSEEN, AllJobs, DeleteJob, OpenJob
from tallyhouse.wire.calls import ChangeJob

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
        if known is None or x.query.id not in (0, known.id):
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
    """Create the job, or attach to it. Another definition under the same name is a conflict."""
    new = x.body
    call = OpenJob(name=x.path.job, spec=new.spec, input=new.input, start_in=new.start_in, paused=new.paused)
    job: JobInfo | int = UNSEEN
    while isinstance(job, int):
        if job != UNSEEN:  # which only attaches
            await x.check_held_create()
        x.check_prompt()
        job = await x.ask(replace(call, seen=job))
    x.site.remember((x.viewer, x.path.job), job)
    return job


async def get_job(x: Exchange) -> JobInfo:
    """The job's definition, state and counts."""
    return await find(x)


@on_job
async def change_job(x: Exchange, job: JobInfo) -> Any:
    """Change settings or the standing input, or pause, resume or close the job."""
    new, spec = x.body, to_builtins(x.body.spec) or {}
    fields: dict[str, Any] = {"input": new.input, "spec": spec, "state": new.state, "start_in": new.start_in}
    await x.check_held(job, ChangeJob(job=job.id, **fields).settings)
    return await x.caller(job).change(x.shard_of(job), **fields)


@on_job
async def cancel_inputs(x: Exchange, job: JobInfo) -> Any:
    """Withdraw the inputs that have not started. Their rounds seal as `cancelled`.

    With `running`, open rounds also close, with the results that they hold, and their tasks are cancelled.
    """
    await x.check_held(job, ["submit"] * (x.body.keys is None), x.body.keys or ())
    x.check_prompt()  # another request's call may carry its keys
    return await x.caller(job).cancel(x.body.keys, x.shard_of(job), x.body.running)


async def delete_job(x: Exchange) -> JobInfo:
    """Drop the job and its history, and free its name. The reply is the job as it was."""
    job = await find(x)
    await x.check_held(job, None)
    x.check_prompt()
    await x.ask(DeleteJob(name=job.name, job=job.id, shard=job.shard))
    return job
