"""Reads what a job keeps beside its seals: contributors, values and inputs."""

import asyncio
import contextlib
import itertools
from collections.abc import Awaitable, Callable, Iterable
from typing import Any, TypeVar

from tallyhouse.client.connection import Deadline
from tallyhouse.errors import Expired, NotFound
from tallyhouse.model.explaining.timeline import Times
from tallyhouse.model.seal import Detail, SealRecord
from tallyhouse.model.witness import latest
from tallyhouse.rounds.replicated import pages
from tallyhouse.transfers.blobs import Blobs
from tallyhouse.wire.calls import ReadDetail, ReadDetails, ReadInputs, ReadPage, ReadTimes, RoundRead
from tallyhouse.wire.pages import read_all

DETAILS = 256  # in one read
READS_AT_ONCE = 4

T = TypeVar("T")


class Details:
    def __init__(self, job_id: int, name: str, forward: Callable[..., Awaitable[Any]], blobs: Blobs) -> None:
        self._id, self._name, self._forward, self.blobs = job_id, name, forward, blobs

    def of(self, seal: SealRecord) -> "Details":
        """For that very seal, and not for another that has taken its number."""

        def forward(call: RoundRead, *more: Any) -> Awaitable[Any]:
            call.witness = latest([seal])
            return self._forward(call, *more)

        return Details(self._id, self._name, forward, self.blobs)

    async def one(self, round: int, names: bool, values: bool) -> Detail:
        call = ReadDetail(job=self._id, round=round, names=names, values=values)
        detail: Detail = await self._forward(call, Detail)
        if detail.values and detail.values.is_stored_apart:
            stored = await self.pages(round)
            detail.values = await asyncio.to_thread(pages.kept_values, self._id, round, stored)
        return detail

    async def many(self, rounds: Iterable[int], values: bool) -> list[Detail | None]:
        async def read(some: list[int]) -> list[Detail | None]:
            call = ReadDetails(job=self._id, rounds=some, values=values)
            found: list[Detail | None] = await self._forward(call, list[Detail | None])
            for at, detail in enumerate(found):
                if detail and detail.values and detail.values.is_stored_apart:
                    found[at] = None
                    with contextlib.suppress(Expired):
                        found[at] = await self.one(some[at], names=True, values=True)
            return found

        return await self._read_all(rounds, read)

    async def inputs(self, rounds: Iterable[int]) -> list[bytes | None]:
        """Encoded. None for one that was not kept, or has expired."""

        def read(some: list[int]) -> Awaitable[list[bytes | None]]:
            return self._forward(ReadInputs(job=self._id, rounds=some), list[bytes | None])

        return await self._read_all(rounds, read)

    async def times(self, round: int) -> Times:
        times: Times = await self._forward(ReadTimes(job=self._id, round=round), Times)
        return times

    async def pages(self, round: int, deadline: Deadline | None = None) -> list[bytes]:
        def read(page: int) -> Awaitable[bytes]:
            return self._forward(ReadPage(job=self._id, round=round, page=page), bytes, deadline)

        return [body async for body in read_all(read)]

    async def _read_all(
        self, rounds: Iterable[int], read: Callable[[list[int]], Awaitable[list[T]]]
    ) -> list[T]:
        """`read` gives the first of some rounds, or more."""
        numbers, turns = list(map(int, rounds)), asyncio.Semaphore(READS_AT_ONCE)

        async def read_part(some: list[int]) -> list[T]:
            found: list[T] = []
            async with turns:
                while len(found) < len(some):
                    found += await read(some[len(found) :])
            return found

        if min(numbers, default=1) < 1:
            raise NotFound(f"job {self._name!r} has not sealed round {min(numbers)}")
        parts = (numbers[at : at + DETAILS] for at in range(0, len(numbers), DETAILS))
        return list(itertools.chain(*await asyncio.gather(*map(read_part, parts))))
