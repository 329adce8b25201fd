"""What all requests share. However many ask, each survey of the cluster is made once a second at most."""

import asyncio
import contextlib
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Coroutine
from functools import lru_cache, partial
from typing import Any, Generic, TypeVar

from msgspec.json import encode

from tallyhouse.errors import Unavailable
from tallyhouse.front.api import Front
from tallyhouse.front.status import read_status
from tallyhouse.model.job import JobInfo
from tallyhouse.model.teams import Viewer, name_for, sees_job
from tallyhouse.web.connection import Connections
from tallyhouse.web.load import Load
from tallyhouse.web.renderings import Renderings
from tallyhouse.web.shapes import JobBrief, Overview
from tallyhouse.wire.api import Status
from tallyhouse.wire.caller import Caller

FRESH_S = 0.9  # a little under the dashboard's period
JOBS_PER_S = 1000  # the most that overviews ask the shard leaders to list
KNOWN_JOBS = 4096
KNOWN_VIEWERS = 256
BRIEF_BYTES = 200

T = TypeVar("T")
JobName = tuple[Viewer, str]


class Shared(Generic[T]):
    """One answer for all who ask while it is being made, or is fresh."""

    def __init__(self, make: Callable[[], Coroutine[Any, Any, T]]) -> None:
        self.fresh_s = FRESH_S
        self._make = make
        self._task: asyncio.Task[T] | None = None
        self._begun = self._date = 0.0

    async def get(self) -> T:
        return (await self.dated())[1]

    async def dated(self) -> tuple[float, T]:
        """With the Unix time at which it was asked for."""
        if self._task is None or (self._task.done() and time.monotonic() - self._begun > self.fresh_s):
            self._task, self._begun = asyncio.create_task(self._make()), time.monotonic()
            self._date = time.time()
        return self._date, await asyncio.shield(self._task)


class Site:
    def __init__(self, front: Front) -> None:
        self.front = front
        self.load = Load()
        self.connections = Connections()
        self.renderings = Renderings()
        self.answered: Counter[tuple[str, int]] = Counter()  # by operation and status
        self.answered_teams: dict[str, Counter[tuple[str, int]]] = defaultdict(Counter)
        self.jobs: dict[
            JobName, tuple[JobInfo, float]
        ] = {}  # and when each was found, which takes two commits
        self.caller: Callable[[int, str], Caller] = lru_cache(KNOWN_JOBS)(lambda job, token: Caller(job))
        self.status: Callable[[Viewer], Shared[Status]] = _for_each_viewer(partial(read_status, front.router))
        self.overview: Callable[[Viewer], Shared[bytes]] = _for_each_viewer(self._overview)
        self.listing: Shared[list[JobInfo] | None] = Shared(self._list_jobs)

    def recall(self, name: JobName) -> JobInfo | None:
        """After a forced recovery a job may be renamed at any time, and no call by its id would show that."""
        job, found_at = self.jobs.get(name, (None, 0.0))
        mesh = self.front.mesh
        is_recovered = any(map(mesh.epoch, range(len(mesh.view.groups))))
        return None if is_recovered and time.monotonic() > found_at + FRESH_S else job

    def remember(self, name: JobName, job: JobInfo) -> None:
        self.jobs[name] = job, time.monotonic()
        if len(self.jobs) > KNOWN_JOBS:
            del self.jobs[next(iter(self.jobs))]

    async def _list_jobs(self) -> list[JobInfo] | None:
        jobs = None
        with contextlib.suppress(Unavailable):
            jobs = await self.front.jobs.all(None)
        self.listing.fresh_s = max(FRESH_S, len(jobs or ()) / JOBS_PER_S)
        return jobs

    async def _overview(self, viewer: Viewer) -> bytes:
        (now, status), jobs = await asyncio.gather(self.status(viewer).dated(), self.listing.get())
        self.overview(viewer).fresh_s = self.listing.fresh_s

        def render() -> bytes:
            briefs = [_brief(job, viewer) for job in jobs or () if sees_job(viewer, job.spec.team)]
            return encode(Overview(now, status, None if jobs is None else briefs))

        return await self.load.convert("", len(jobs or ()) * BRIEF_BYTES, render)


def _for_each_viewer(make: Callable[[Viewer], Coroutine[Any, Any, T]]) -> Callable[[Viewer], Shared[T]]:
    return lru_cache(KNOWN_VIEWERS)(lambda viewer: Shared(partial(make, viewer)))


def _brief(job: JobInfo, viewer: Viewer) -> JobBrief:
    copied = {
        name: getattr(job, name) for name in JobBrief.__struct_fields__ if name in job.__struct_fields__
    }
    copied["name"] = name_for(viewer, job.spec.team, job.name)
    is_at_rate = bool(job.blocked) and job.blocked == job.spec.rate_limit
    copied |= {"handler": job.spec.handler, "needs": job.spec.need.tags, "budget": job.spec.budget or {}}
    return JobBrief(deadline=job.spec.deadline, is_at_rate=is_at_rate, **copied)
