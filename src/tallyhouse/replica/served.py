"""Logs which versions are served, for each job that has keys and names no version.

Workers that are away look just like none. Without this record, a restart or a long cut would bring back the
stored grades of a version that those workers had replaced: see leading/starting/versions.py.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from time import thread_time

from tallyhouse.errors import TallyhouseError
from tallyhouse.rounds.leading.starting.watchlist import follows_versions
from tallyhouse.rounds.replicated.entry import Command, Served
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.rounds.shard import Shard

PAUSE_S = 0.02  # between looks,
PAUSE_RATIO = 100  # or so many times as long as the last one took
IDLE_S = 1.0  # a lost gateway or a job's new floor changes what is served, with no report
STEP_JOBS = 64  # that are looked at in one turn of the loop


class ServedLog:
    def __init__(self, shard: Shard, commit: Callable[[list[Command | None]], Awaitable[object]]) -> None:
        self._shard, self._commit = shard, commit
        self._has_news = asyncio.Event()

    def wake(self) -> None:
        self._has_news.set()

    async def run(self) -> None:
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(IDLE_S):
                    await self._has_news.wait()
            self._has_news.clear()
            changes, took_s = await self._look()
            if changes:
                with contextlib.suppress(TallyhouseError):  # the next look tries again, or the next leader's
                    await self._commit([Served(jobs, versions) for versions, jobs in changes.items()])
            await asyncio.sleep(min(IDLE_S, max(PAUSE_S, PAUSE_RATIO * took_s)))

    async def _look(self) -> tuple[dict[tuple[str | None, ...], list[int]], float]:
        """The jobs that have other versions than the log says, by those, and the time that it took."""
        leader, machine = self._shard.leader, self._shard.machine
        if leader is None or machine.format < 10:
            return {}, 0.0
        began = thread_time()
        jobs = [job for job in machine.jobs.values() if follows_versions(job)]
        changes: dict[tuple[str | None, ...], list[int]] = {}
        for count, job in enumerate(jobs, 1):
            served = leader.fleet.versions.served(job)
            if served and set(served) != set(job.served or _assumed(job)):
                changes.setdefault(tuple(served), []).append(job.id)
            if not count % STEP_JOBS:
                await asyncio.sleep(0)
                if self._shard.leader is not leader:
                    return {}, 0.0
        return changes, thread_time() - began


def _assumed(job: Job) -> list[str | None]:
    """A job that has never had a version needs no entry to say so."""
    return [] if any(job.known_graders) else [None]
