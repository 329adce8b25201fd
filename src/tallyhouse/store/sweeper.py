"""Deletes the objects that their shard has swept. Each node does so for the shards that it leads.

It lists what is really in the store, so one rule finds abandoned uploads, expired seals' values and deleted
jobs' alike, and a deletion that fails is simply found again.
"""

import asyncio
import contextlib
import time

from tallyhouse.errors import TallyhouseError
from tallyhouse.front.router import Router
from tallyhouse.store.backend import DRAFT, Backend, Listed, folder_of
from tallyhouse.wire.pins import SWEEP_OBJECTS, SweepObjects

KEPT_PER_S = 500  # objects of one job that are looked at in vain, on average
JOBS_PER_S = 10  # of one shard, likewise
DRAFT_S = 3600.0  # since it was last written, after which an upload has been given up


class Sweeper:
    def __init__(self, router: Router) -> None:
        self._router = router
        self._due: dict[int, dict[int, float]] = {}  # by shard and job

    async def sweep(self, backend: Backend) -> None:
        mesh = self._router.mesh
        for shard in range(1, len(mesh.view.groups)):
            if (link := mesh.leader(shard)) and link.greeting.to == mesh.config.name:
                with contextlib.suppress(TallyhouseError):
                    await self.sweep_shard(backend, shard)

    async def sweep_shard(self, backend: Backend, shard: int) -> None:
        before = self._due.get(shard, {})
        due = self._due[shard] = {job: before.get(job, 0.0) for job in await backend.jobs(shard)}
        for job in sorted(due, key=due.__getitem__):
            if due[job] <= time.monotonic():
                due[job] = time.monotonic()  # so that one that fails goes last
                kept = await self._sweep_job(backend, shard, job)
                due[job] = time.monotonic() + kept / KEPT_PER_S + len(due) / JOBS_PER_S

    async def _sweep_job(self, backend: Backend, shard: int, job: int) -> int:
        """Returns how many it kept."""
        kept = 0
        async for listed in backend.listing(shard, job, SWEEP_OBJECTS):
            began, ids = time.monotonic(), sorted({each.id for each in listed if each.id})
            swept = await self._router.leader(shard, SweepObjects(job=job, ids=ids), set[bytes])
            took_s = time.monotonic() - began
            if names := [each.name for each in listed if each.id in swept or _is_given_up(each)]:
                await backend.delete([f"{folder_of(shard, job)}/{name}" for name in names])
            kept += len(listed) - len(names)
            await asyncio.sleep(took_s)
        return kept


def _is_given_up(listed: Listed) -> bool:
    return bool(listed.id) and DRAFT in listed.name and listed.written_at < time.time() - DRAFT_S
