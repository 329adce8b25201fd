"""Lets any number of calls wait for single seals of one job, while a node holds only a few calls for them.

A job's rounds seal in order, so one poll for the lowest round that is wanted serves every later one too.
"""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from tallyhouse.client.awaited import SPAN, Answers, Awaited
from tallyhouse.client.connection import Deadline
from tallyhouse.errors import TallyhouseError
from tallyhouse.model.job import JobInfo
from tallyhouse.model.seal import SealRecord
from tallyhouse.wire.caller import Ask
from tallyhouse.wire.calls import ReadSeals

PAGE = 1024
OWN_POLLS = 8  # so many calls ask for themselves, and the rest share a poll
RUNS_AT_ONCE = 128  # of rounds that have sealed, whose reads do not wait

Read = Callable[[int, int, Deadline], Awaitable[list[SealRecord]]]  # after a round, up to a limit


class Waiters:
    def __init__(self, read: Read, info: Callable[[], Awaitable[JobInfo]], unlimited: Deadline) -> None:
        """`read` waits for the next seals, and gives none if there will never be any."""
        self._read, self._info, self._shared = read, info, unlimited
        self._own_polls = 0
        self._waiting: dict[int, set[asyncio.Future[list[SealRecord]]]] = {}  # by round
        self._poll: asyncio.Task[None] | None = None
        self._first = 0  # the round that it asks for

    async def seal(self, number: int, deadline: Deadline) -> list[SealRecord]:
        """That round's alone, or none if it will never open."""
        if self._own_polls >= OWN_POLLS:
            return await self._share(number, deadline)
        self._own_polls += 1
        try:
            return await self._read(number - 1, 1, deadline)
        finally:
            self._own_polls -= 1

    async def _share(self, number: int, deadline: Deadline) -> list[SealRecord]:
        future: asyncio.Future[list[SealRecord]] = asyncio.get_running_loop().create_future()
        futures = self._waiting.setdefault(number, set())
        futures.add(future)
        if self._poll and number < self._first:
            self._stop_polling()
        if not self._poll:
            self._first, self._poll = 0, asyncio.create_task(self._serve())
        try:
            while not (await asyncio.wait([future], timeout=deadline.wait_s))[0]:
                if deadline.remaining <= 0:
                    deadline.cause = self._shared.cause
                    raise deadline.error()
            return future.result()
        finally:
            futures.discard(future)
            if not futures and self._waiting.get(number) is futures:
                del self._waiting[number]
            if not self._waiting:
                self._stop_polling()

    def _stop_polling(self) -> None:
        if self._poll:
            self._poll.cancel()
            self._poll = None

    async def _serve(self) -> None:
        while self._waiting:
            runs = self._runs()
            self._first, sealed = runs[0].start, 0
            if len(runs) > 1:
                with suppress(TallyhouseError, TimeoutError):  # the first read will meet it too
                    sealed = (await self._info()).sealed
            await asyncio.gather(
                *map(self._read_run, [run for run in runs if run.start <= sealed] or runs[:1])
            )
        self._poll = None

    def _runs(self) -> list[range]:
        """The first few runs of consecutive rounds that are wanted."""
        runs: list[range] = []
        for number in sorted(self._waiting):
            if runs and runs[-1].stop == number and len(runs[-1]) < PAGE:
                runs[-1] = range(runs[-1].start, number + 1)
            elif len(runs) < RUNS_AT_ONCE:
                runs.append(range(number, number + 1))
            else:
                break
        return runs

    async def _read_run(self, run: range) -> None:
        try:
            seals = await self._read(run.start - 1, len(run), self._shared)
        except Exception as error:
            for future in self._waiting.pop(run.start, ()):
                future.set_exception(error)
            return
        for number, found in [(seal.round, [seal]) for seal in seals] or [(run.start, [])]:
            for future in self._waiting.pop(number, ()):
                future.set_result(found)


class SettledWaiters:
    """The same for answers in any order. Only rounds that are near each other share a poll."""

    def __init__(
        self,
        job_id: int,
        name: str,
        poll: Callable[[ReadSeals, Deadline], Awaitable[list[SealRecord]]],
        ask: Ask,
    ) -> None:
        """`ask` has no deadline."""
        self._job_id, self._poll, self._own_polls = job_id, poll, 0
        self._spans = defaultdict[int, _Span](partial(_Span, job_id, name, ask))

    async def seal(self, number: int, deadline: Deadline) -> list[SealRecord]:
        if self._own_polls < OWN_POLLS:
            self._own_polls += 1
            try:
                call = ReadSeals(job=self._job_id, after=number - 1, limit=1, ordered=False, until=number)
                return await self._poll(call, deadline)
            finally:
                self._own_polls -= 1
        span = self._spans[number // SPAN]
        try:
            return await span.seal(number, deadline)
        finally:
            if not span:
                del self._spans[number // SPAN]


class _Span:
    """The calls that share one poll."""

    def __init__(self, job_id: int, name: str, ask: Ask) -> None:
        self._awaited = Awaited[asyncio.Future[list[SealRecord]]](
            job_id, name, ask, self._deliver, self._fail
        )
        self._futures: set[asyncio.Future[list[SealRecord]]] = set()

    def __bool__(self) -> bool:
        return bool(self._futures)

    async def seal(self, number: int, deadline: Deadline) -> list[SealRecord]:
        future: asyncio.Future[list[SealRecord]] = asyncio.get_running_loop().create_future()
        self._futures.add(future)
        self._awaited.add_one(number, future)
        try:
            while not (await asyncio.wait([future], timeout=deadline.wait_s))[0]:
                if deadline.remaining <= 0:
                    raise deadline.error()
            return future.result()
        finally:
            self._futures.discard(future)
            self._awaited.discard(number, future)

    async def _deliver(self, answers: Answers[asyncio.Future[list[SealRecord]]]) -> None:
        for future, answer in answers:
            if isinstance(answer, Exception):
                future.set_exception(answer)
            else:
                future.set_result([answer])

    def _fail(self, error: Exception) -> None:
        self._awaited.clear()
        for future in self._futures:
            if not future.done():
                future.set_exception(error)
