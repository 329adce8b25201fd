"""Runs one job through the client library: creates it, feeds it inputs, reads its seals and closes it."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator
from typing import Any

from tallyhouse import aio
from tallyhouse.drill import workload
from tallyhouse.drill.clock import Clock
from tallyhouse.drill.records import JobHistory
from tallyhouse.errors import JobClosed, Overloaded, TallyhouseError

AHEAD_S = 3.0  # a periodic job's inputs are submitted this long before their starts
RESUME_S = 1.0  # and it is told its schedule at most this long before the first
RETRY_S = 0.1


class JobRun:
    def __init__(
        self, history: JobHistory, run: str, on_seal: Callable[[JobHistory, aio.Seal, float], None]
    ) -> None:
        self.history, self._job, self._kind = history, history.job, history.job.kind
        self.name = workload.job_name(run, self._job.number)
        self._on_seal = on_seal
        self._submitted = 0

    async def open(self, client: aio.Client) -> aio.Job:
        """Create the job or attach to it."""
        kind = self._kind
        definition: dict[str, Any] = {
            "handler": workload.HANDLER, "aggregate": workload.aggregate(kind), "fanout": self._job.fanout,
            "deadline": kind.deadline_s, "needs": kind.needs, "quorum": kind.quorum, "floor": kind.floor,
            "every": kind.every_s or None, "late": kind.late,
        }  # fmt: skip
        return await client.job(self.name, paused=bool(kind.every_s), **definition)

    @contextlib.contextmanager
    def noting_errors(self) -> Iterator[None]:
        try:
            yield
        except JobClosed as error:
            if not self.history.closing:
                self.history.errors.append(f"JobClosed: {error}")
        except (TallyhouseError, TimeoutError) as error:
            self.history.errors.append(f"{type(error).__name__}: {error}")

    def _next_start(self) -> float:
        return self._job.first + self._submitted * self._kind.every_s

    async def _submit(self, handle: aio.Job) -> aio.Round:
        number = self._submitted + 1
        while True:
            try:
                round = await handle.submit(
                    workload.round_input(self._kind, self._job.number, number), key=str(number)
                )
            except Overloaded:
                await asyncio.sleep(RETRY_S)
            else:
                self._submitted = number
                return round

    async def stock(self, handle: aio.Job) -> None:
        """Queue a periodic job's first inputs."""
        while self._kind.every_s and self._next_start() < min(self._job.first + AHEAD_S, self._job.closes):
            await self._submit(handle)

    async def feed(self, handle: aio.Job, clock: Clock) -> None:
        """Start a periodic job, and keep it in inputs. Calls are staggered, so that they make no burst."""
        stagger = self._job.number * 0.618 % 1 / 2
        with self.noting_errors():
            await clock.until(self._job.first - RESUME_S * (1 - stagger))
            await handle.resume(start_at=clock.unix(self._job.first))
            while self._next_start() < self._job.closes:
                await clock.until(self._next_start() - AHEAD_S + stagger)
                await self._submit(handle)

    async def close(self, handle: aio.Job, clock: Clock) -> None:
        await clock.until(self._job.closes)
        self.history.closing = True
        with self.noting_errors():
            await handle.close()

    async def read(self, handle: aio.Job, reader: int, clock: Clock) -> None:
        """Follow the job to its end. A closed loop's first reader also starts its rounds."""
        with self.noting_errors():
            if self._kind.every_s or reader:
                async for seal in handle.seals():
                    self._hold(reader, seal, clock.now())
                return
            await clock.until(self._job.first)
            while (now := clock.now()) < self._job.closes:
                self.history.submitted.append(now)
                seal = await (await self._submit(handle)).result()
                self._hold(reader, seal, clock.now())

    def _hold(self, reader: int, seal: aio.Seal, now: float) -> None:
        reading = self.history.readings[reader]
        reading.seals.append(seal.record)
        reading.held.append(now)
        if not reader:
            self._on_seal(self.history, seal, now)
