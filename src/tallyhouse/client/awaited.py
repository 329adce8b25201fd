"""Reads the answers of any number of one job's rounds, as they settle.

One poll asks for them all, and for any later round, so that a new round need not start it again.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from typing import Generic, TypeVar

import numpy as np

from tallyhouse.errors import Expired, JobClosed
from tallyhouse.model.seal import SealRecord
from tallyhouse.wire import bitmaps
from tallyhouse.wire.caller import Ask
from tallyhouse.wire.calls import LAST_ROUND, Seals
from tallyhouse.wire.cursor import Cursor

PAGE = 4096
POLL_S = 20.0
SPAN = 1 << 18  # of the sealed rounds that one read chooses among

T = TypeVar("T")  # what waits for a round
Answers = list[tuple[T, SealRecord | Exception]]


class Awaited(Generic[T]):
    def __init__(
        self,
        job_id: int,
        name: str,
        ask: Ask,
        deliver: Callable[[Answers[T]], Awaitable[None]],
        fail: Callable[[Exception], None],
    ) -> None:
        self._job_id, self._name, self._ask, self._deliver, self._fail = job_id, name, ask, deliver, fail
        self._items: dict[int, list[T]] = {}  # by round
        self._first, self._wanted = 1, 0  # the lowest of those rounds, and a bitmap of them from there
        self._known = self._sealed = 0  # the job's highest round, and highest sealed one, as last heard
        self._waits_after: int | None = None  # a poll is waiting, and would miss a round up to this one
        self._poll: asyncio.Task[Seals] | None = None
        self._reader: asyncio.Task[None] | None = None

    def __bool__(self) -> bool:
        return bool(self._items)

    @property
    def rounds(self) -> list[int]:
        return list(self._items)

    def give_up(self, numbers: Iterable[int]) -> list[T]:
        """Returns what was still waiting for those rounds."""
        return [item for _, item in self._pop([number for number in numbers if number in self._items])]

    def add(self, rounds: list[tuple[int, T]], submitted: int, sealed: int) -> list[T]:
        """With the job's highest round and highest sealed one. Returns the items that a recovery has lost."""
        for number, item in rounds:
            self._items.setdefault(number, []).append(item)
        lowest = min((number for number, _ in rounds), default=None)
        if lowest is not None:
            first = min(self._first, lowest) if self._wanted else lowest
            new = _bitmap([number for number, _ in rounds], lowest) << (lowest - first)
            self._first, self._wanted = first, (self._wanted and self._wanted << (self._first - first)) | new
        lost = range(submitted + 1, self._first + self._wanted.bit_length()) if self._wanted else ()
        items = self.give_up(lost)
        self._known, self._sealed = submitted, sealed
        if (
            self._poll
            and self._waits_after is not None
            and (items or (lowest and lowest <= self._waits_after))
        ):
            self._poll.cancel()
        if self._items and (self._reader is None or self._reader.done()):
            self._reader = asyncio.create_task(self._read())
        return items

    def add_one(self, number: int, item: T) -> None:
        self.add([(number, item)], max(number, self._known if self._items else 0), 0)

    def discard(self, number: int, item: T) -> None:
        if item in (items := self._items.get(number, [])):
            items.remove(item)
            self._pop([] if items else [number])
            if not self._items:
                self.clear()

    def clear(self) -> None:
        self._items, self._wanted = {}, 0
        if self._reader:
            self._reader.cancel()
            self._reader = None

    async def _read(self) -> None:
        try:
            while self._items:
                await self._deliver(await self._next())
        except Exception as error:
            self._fail(error)

    async def _next(self) -> Answers[T]:
        cursor, has_some = self._cursor(), self._first <= self._sealed
        self._waits_after = None if has_some else cursor.after + self._width()
        poll = self._poll = asyncio.ensure_future(self._ask(cursor.call(self._job_id, PAGE, POLL_S), Seals))
        try:
            await asyncio.wait([poll])
        finally:
            poll.cancel()
        try:
            page = Seals([], False) if poll.cancelled() else poll.result()
        except Expired as error:
            number = await self._first_expired(cursor)
            self._known = max(self._known, number)
            return [(item, error) for _, item in self._pop([number] if number in self._items else [])]
        if page.ended and not page.seals and cursor == self._cursor():
            closed = f"job {self._name!r} was closed before round"
            return [(item, JobClosed(f"{closed} {n} could open")) for n, item in self._pop(list(self._items))]
        seals = {seal.round: seal for seal in page.seals}
        self._known = max([self._known, *seals])
        return [(item, seals[n]) for n, item in self._pop([n for n in seals if n in self._items])]

    def _width(self) -> int:
        return max(self._known + 1 - self._first, self._wanted.bit_length())

    def _cursor(self) -> Cursor:
        width = self._width()
        if self._first <= self._sealed and width > SPAN:
            return Cursor(self._first - 1, bitmaps.every(SPAN) & ~self._wanted, self._first - 1 + SPAN)
        return Cursor(self._first - 1, bitmaps.every(width) & ~self._wanted)

    async def _first_expired(self, cursor: Cursor) -> int:
        """A read fails if the first round that it would give has expired, which is usually its lowest."""
        until = low = cursor.after + 1
        high = LAST_ROUND
        while low < high:
            try:
                await self._ask(Cursor(cursor.after, cursor.skip, until).call(self._job_id, 1, 0.0), Seals)
                low = until + 1
            except Expired:
                high = until
            until = (low + high) // 2
        return 0 if low == LAST_ROUND else low

    def _pop(self, numbers: list[int]) -> list[tuple[int, T]]:
        if not numbers:
            return []
        wanted = self._wanted & ~_bitmap(numbers, self._first)
        passed = max(0, (wanted & -wanted).bit_length() - 1)
        self._first, self._wanted = self._first + passed, wanted >> passed
        return [(number, item) for number in numbers for item in self._items.pop(number)]


def _bitmap(numbers: list[int], first: int) -> bitmaps.Bitmap:
    places = np.array(numbers) - first
    mask = np.zeros(places.max() + 1, bool)
    mask[places] = True
    return bitmaps.of_mask(mask)
