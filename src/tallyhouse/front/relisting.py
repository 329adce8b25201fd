"""Makes the catalog's names agree with the shards' jobs again, after a forced recovery of either."""

import asyncio
import contextlib
import logging
import os
from time import monotonic

from tallyhouse.catalog.commands import Listing, Reconcile
from tallyhouse.errors import NotFound, Unavailable
from tallyhouse.front.jobs import Jobs, listed_as, load_of, spare_name
from tallyhouse.front.router import Router
from tallyhouse.model.teams import own_name
from tallyhouse.model.view import CATALOG
from tallyhouse.wire.calls import ChangeJob

PAGE_JOBS = 16  # in one command, since a definition can take a quarter of a megabyte
PATIENCE_S = 15.0  # for which new names wait for a shard that has no leader, since it may have them already

log = logging.getLogger(__name__)


class Relister:
    """It lasts for as long as its node leads the catalog. The next one starts over."""

    def __init__(self, router: Router) -> None:
        self._router, self._jobs = router, Jobs(router)
        self._listed: dict[int, tuple[int, int | None]] = {}  # by shard: the catalog's epoch, and its own
        self._superseded: dict[int, Listing] = {}  # by id: still to be renamed
        self._epoch, self._since = 0, monotonic()

    async def look(self) -> None:
        mesh = self._router.mesh
        if (epoch := mesh.epoch(CATALOG)) is None:
            return
        if epoch != self._epoch:
            self._epoch, self._since = epoch, monotonic()
        await asyncio.gather(*map(self._look_at, range(1, len(mesh.view.groups))))
        for job in list(self._superseded.values()):
            if mesh.leader(job.shard):
                await self._rename(job)
                del self._superseded[job.id]

    async def _rename(self, job: Listing) -> None:
        """Its shard is then listed again, which gives the catalog the new name."""
        name = spare_name(own_name(job.name), job.id)
        with contextlib.suppress(NotFound):
            await self._router.leader(
                job.shard, ChangeJob(job=job.id, client=os.urandom(16), serial=1, name=name)
            )
            log.warning("job %r is now %r, because a newer job has its name", job.name, name)
        self._listed[job.shard] = self._epoch, None

    async def _look_at(self, shard: int) -> None:
        epoch = self._router.mesh.epoch(shard)
        epochs, listed = (self._epoch, epoch), self._listed.get(shard, (0, 0))
        with contextlib.suppress(Unavailable):
            if epoch is not None and epochs != listed:
                await self._relist(shard)
                self._listed[shard] = epochs
            elif listed[0] != self._epoch and monotonic() - self._since > PATIENCE_S:
                await self._router.leader(CATALOG, Reconcile(shard=shard, jobs=[]))
                self._listed[shard] = epochs

    async def _relist(self, shard: int) -> None:
        jobs = await self._list(shard)
        for start in range(0, max(1, len(jobs)), PAGE_JOBS):
            end = start + PAGE_JOBS
            page = Reconcile(shard=shard, jobs=jobs[start:end], has_more=end < len(jobs))
            superseded = await self._router.leader(CATALOG, page, list[Listing])
            self._superseded |= {job.id: job for job in superseded}
        remaining = {job.id for job in await self._list(shard)}  # one may have been deleted meanwhile
        for job in jobs:
            if job.id not in remaining:
                await self._jobs.drop(job)

    async def _list(self, shard: int) -> list[Listing]:
        jobs = await self._jobs.named(shard)
        return [
            Listing(
                name=listed_as(job.info),
                id=job.info.id,
                shard=shard,
                spec=job.first_spec,
                load=load_of(job.info),
                state="made",
            )
            for job in jobs
        ]
