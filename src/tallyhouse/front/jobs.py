"""Creates and deletes jobs. Each takes steps in the catalog and in a shard, and anyone can finish them."""

import asyncio
import contextlib
import math
from time import monotonic

from tallyhouse import limits
from tallyhouse.catalog.commands import Listing, Mark, Relist, Weigh
from tallyhouse.catalog.state import weight_of
from tallyhouse.errors import Conflict, Invalid, NotFound, Overloaded, Unavailable
from tallyhouse.front.router import Router
from tallyhouse.model.job import JobInfo, check_name
from tallyhouse.model.view import CATALOG
from tallyhouse.wire.api import OpenJob
from tallyhouse.wire.calls import ChangeJob, CreateJob, DescribeJob, ListJobs

TRIES = 3  # an open starts over when it meets a job that is being deleted


class Jobs:
    def __init__(self, router: Router) -> None:
        self._router = router

    async def open(self, call: OpenJob) -> JobInfo:
        check_name("a job's name", call.name)
        limits.check_size("the input", len(call.input or b""), limits.INPUT_BYTES)
        if not math.isfinite(call.start_in) or call.start_in < 0:
            raise Invalid(f"start_in must be zero or more seconds, not {call.start_in}")
        since = monotonic()
        for _ in range(TRIES):
            job: Listing = await self._router.leader(CATALOG, call, Listing, since)
            if info := await self._reach(job, call, since):
                if call.spec is not None and not call.spec.attaches_to(job.spec, info.spec):
                    raise Conflict(
                        f"job {call.name!r} exists with another definition: "
                        f"{info.spec.differences(call.spec)}. Change it, or use another name"
                    )
                return info
            await self._drop(job.shard, job.name, job.id)
        raise Unavailable(f"job {call.name!r} keeps being deleted as it is opened")

    async def change(self, shard: int, call: ChangeJob) -> JobInfo:
        if call.state == "deleted":
            raise Invalid("delete a job with DeleteJob, which also frees its name")
        info: JobInfo = await self._router.leader(shard, call, JobInfo)
        if call.spec or call.state == "closed":
            with contextlib.suppress(Unavailable):  # it only tunes placement
                await self._router.leader(CATALOG, Weigh(name=info.name, job=info.id, load=_load(info)))
        return info

    async def delete(self, name: str, id: int) -> None:
        if job := await self._mark(Mark(name=name, job=id, event="deleting")):
            await self._drop(job.shard, name, id)

    async def all(self) -> list[JobInfo]:
        view = self._router.mesh.view
        shards = [shard for shard in range(1, len(view.groups)) if shard not in view.founding]
        lists = await asyncio.gather(*(self._router.leader(s, ListJobs(), list[JobInfo]) for s in shards))
        return sorted((job for jobs in lists for job in jobs), key=lambda job: job.name)

    async def relist(self, wait_s: float) -> None:
        """Tell the catalog of the jobs in each shard that finds a leader in time."""
        shards = range(1, len(self._router.mesh.view.groups))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(wait_s):
                await asyncio.gather(*map(self._relist, shards))

    async def _relist(self, shard: int) -> None:
        while True:
            with contextlib.suppress(Unavailable):
                jobs = [
                    Listing(
                        name=job.name, id=job.id, shard=shard, spec=job.spec, load=_load(job), state="made"
                    )
                    for job in await self._router.leader(shard, ListJobs(), list[JobInfo])
                ]
                await self._router.leader(CATALOG, Relist(jobs=jobs))
                return

    async def _reach(self, job: Listing, call: OpenJob, since: float) -> JobInfo | None:
        """The job as its shard has it, or None if it is deleted or about to be."""
        if job.state == "deleting":
            return None
        try:
            if job.first is not None:
                same = (call.spec, call.input) == (job.spec, job.first.input)
                return await self._create(job, call if same else job.first, since)
            info: JobInfo = await self._router.leader(job.shard, DescribeJob(job=job.id), JobInfo)
        except NotFound:
            return None
        return info

    async def _create(self, job: Listing, first: OpenJob, since: float) -> JobInfo | None:
        create = CreateJob(
            job=job.id,
            name=job.name,
            spec=job.spec,
            input=first.input,
            start_in=first.start_in,
            paused=first.paused,
        )
        try:
            info: JobInfo = await self._router.leader(job.shard, create, JobInfo, since)
        except (Invalid, Overloaded, Conflict):
            await self._mark(Mark(name=job.name, job=job.id, event="refused"))
            raise
        made = await self._mark(Mark(name=job.name, job=job.id, event="made"))
        return info if made and made.state == "made" else None

    async def _drop(self, shard: int, name: str, id: int) -> None:
        with contextlib.suppress(NotFound):
            await self._router.leader(shard, ChangeJob(job=id, client=b"delete", serial=1, state="deleted"))
        await self._mark(Mark(name=name, job=id, event="gone"))

    async def _mark(self, mark: Mark) -> Listing | None:
        job: Listing | None = await self._router.leader(CATALOG, mark, Listing | None)
        return job


def _load(job: JobInfo) -> int:
    return 0 if job.state == "closed" else weight_of(job.spec)
