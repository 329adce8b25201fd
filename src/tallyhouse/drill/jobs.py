"""Runs one job through the client library: creates it, feeds it inputs, reads its seals and closes it."""

import asyncio
import contextlib
import math
from collections.abc import Callable, Iterator
from typing import Any

from tallyhouse import aio
from tallyhouse.drill import workload
from tallyhouse.drill.clock import Clock
from tallyhouse.drill.records import JobHistory
from tallyhouse.errors import Conflict, JobClosed, Overloaded, TallyhouseError

AHEAD_S = 3.0  # a periodic job's inputs are submitted this long before their starts
RESUME_S = 1.0  # and it is told its schedule at most this long before it or the drill begins
FEED_S = 0.25  # a driver tops up all its jobs together, this often
RETRY_S = 0.1
AT_ONCE = 32  # submissions of one job


class JobRun:
    def __init__(
        self, history: JobHistory, run: str, on_seal: Callable[[JobHistory, aio.Seal, float], None]
    ) -> None:
        self.history, self._job, self._kind = history, history.job, history.job.kind
        self.name = workload.job_name(run, self._job.number)
        self._on_seal = on_seal
        self._submitted = 0
        self._clock: Clock | None = None  # once it is being fed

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

    def _start_of(self, number: int) -> float:
        return self._job.first + (number - 1) * self._kind.every_s

    async def _submit(self, handle: aio.Job, number: int) -> aio.Round:
        input = workload.round_input(self._kind, self._job.number, number)
        while True:
            try:
                round = await handle.submit(input, key=str(number), after=number - 1)
            except Overloaded:
                await asyncio.sleep(RETRY_S)
            else:
                now = self._clock.now() if self._clock else -math.inf
                self.history.queued += [now] * (number - self._submitted)  # they are queued in order
                self._submitted = max(self._submitted, number)
                return round

    async def _top_up(self, handle: aio.Job, until: float) -> None:
        """Queue the inputs that start by then, several at once so that short periods cannot outrun it."""
        while True:
            numbers = range(self._submitted + 1, self._submitted + 1 + AT_ONCE)
            due = [n for n in numbers if self._start_of(n) <= until and self._start_of(n) < self._job.closes]
            if not due:
                return
            await asyncio.gather(self._submit(handle, due[0]), *(self._follow(handle, n) for n in due[1:]))

    async def _follow(self, handle: aio.Job, number: int) -> None:
        """A call that overtook the one before it is refused. The next batch, which starts at once, has it."""
        with contextlib.suppress(Conflict):
            await self._submit(handle, number)

    async def stock(self, handle: aio.Job) -> None:
        if self._kind.every_s:
            await self._top_up(handle, self._job.first + AHEAD_S)

    async def feed(self, handle: aio.Job, clock: Clock, begin: float) -> None:
        """Start a periodic job, and keep it in inputs. Starts are staggered, so that they make no burst.

        Its schedule is set before `begin`, while the trip to its leader is at its quickest.
        """
        self._clock = clock
        stagger = self._job.number * 0.618 % 1 / 2
        with self.noting_errors():
            await clock.until(begin - RESUME_S * (1 - stagger))
            await handle.resume(start_at=clock.unix(self._job.first))
            while (start := self._start_of(self._submitted + 1)) < self._job.closes:
                await clock.until(math.ceil((start - AHEAD_S) / FEED_S) * FEED_S)
                await self._top_up(handle, max(start, clock.now() + AHEAD_S))

    async def close(self, handle: aio.Job, clock: Clock) -> None:
        await clock.until(self._job.closes)
        self.history.closing = True
        with self.noting_errors():
            if self._kind.every_s:
                await handle.pause()
            await clock.until(self._job.closes + self._job.lingers_s)
            while not await self._try_closing(handle):
                await handle.cancel()  # the inputs that its skipped starts left queued

    async def _try_closing(self, handle: aio.Job) -> bool:
        try:
            await handle.close()
        except Conflict:
            return False
        return True

    async def read(self, handle: aio.Job, reader: int, clock: Clock) -> None:
        """Follow the job to its end. A closed loop's first reader also starts its rounds."""
        with self.noting_errors():
            if self._kind.every_s or reader:
                async for seal in handle.seals():
                    if not seal.cancelled:
                        self._hold(reader, seal, clock.now())
                return
            await clock.until(self._job.first)
            while (now := clock.now()) < self._job.closes:
                self.history.submitted.append(now)
                seal = await (await self._submit(handle, self._submitted + 1)).result()
                self._hold(reader, seal, clock.now())

    def _hold(self, reader: int, seal: aio.Seal, now: float) -> None:
        reading = self.history.readings[reader]
        reading.seals.append(seal.record)
        reading.held.append(now)
        if not reader:
            self._on_seal(self.history, seal, now)
