"""Lets any number of calls wait for single seals of one job, while a node holds only a few calls for them.

A job's rounds seal in order, so one poll for the lowest round that is wanted serves every later one too.
"""

import asyncio
from collections.abc import Awaitable, Callable

from tallyhouse.client.connection import Deadline
from tallyhouse.client.mapping import PAGE
from tallyhouse.model.seal import SealRecord

OWN_POLLS = 8  # so many calls ask for themselves, and the rest share a poll

Read = Callable[[int, int, Deadline], Awaitable[list[SealRecord]]]  # after a round, up to a limit


class Waiters:
    def __init__(self, read: Read, unlimited: Deadline) -> None:
        """`read` waits for the next seals, and gives none if there will never be any."""
        self._read, self._shared = read, unlimited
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
            first = self._first = min(self._waiting)
            limit = next(n for n in range(1, PAGE + 1) if n == PAGE or first + n not in self._waiting)
            try:
                seals = await self._read(first - 1, limit, self._shared)
            except Exception as error:
                for future in self._waiting.pop(first, ()):
                    future.set_exception(error)
                continue
            for number, found in [(seal.round, [seal]) for seal in seals] or [(first, [])]:
                for future in self._waiting.pop(number, ()):
                    future.set_result(found)
        self._poll = None
