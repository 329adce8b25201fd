"""Bounds what HTTP requests take from the front: its memory, and its loop, which carries readers' seals."""

import asyncio
import weakref
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from tallyhouse import limits
from tallyhouse.config.tokens import Token
from tallyhouse.errors import Unavailable
from tallyhouse.front.shares import Holdings, Places
from tallyhouse.model.teams import Viewer
from tallyhouse.web import bodies

HELD_BYTES = 96 * limits.MIB  # bodies and replies of all requests together
FREE_BYTES = 16 << 10  # of each request, outside that bound, so that large ones cannot crowd out small ones
INLINE_BYTES = 4 << 10  # converting more than this is left to a thread
LARGE_BYTES = 256 << 10  # and more than this to another, so that a seal never queues behind an export
THREADS = 4  # of each of those kinds. One job uses one at a time, as bytes say little of what a result costs.
THREAD_BODY_BYTES = 32 << 10  # a larger body is left to another process
DETAILS = 2  # contributor lists that a team reads at once; their size is not known until they are here
LARGE_SEALS = 2  # being rendered or sent to a team at once, each by a process of its own
TRANSFERS = 8  # to or from the store, for a team at once

T = TypeVar("T")


class Load:
    def __init__(self) -> None:
        self.details, self.large_seals = Places(DETAILS), Places(LARGE_SEALS)
        self.transfers, self.transferring = Places(TRANSFERS), ThreadPoolExecutor(2 * TRANSFERS)
        self._held, self._parsing = Holdings(), Places(1)
        self._usual, self._large = ThreadPoolExecutor(THREADS), ThreadPoolExecutor(THREADS)
        self._turns = weakref.WeakValueDictionary[tuple[str, bool], asyncio.Lock]()  # by job and kind
        self.parser, self._piping = bodies.Parser(), ThreadPoolExecutor(1)

    @property
    def held_bytes(self) -> int:
        return self._held.total

    def resize(self, token: Token, old: int, new: int) -> None:
        """Change what one request holds, or refuse."""
        more = _counted(new) - _counted(old)
        if more > 0 and not self._held.has_room(token, more, HELD_BYTES):
            raise Unavailable("this node holds too many large HTTP requests; try again")
        self._held.add(token, more)

    async def parse(self, team: Viewer, job: str, data: bytearray, shape: type) -> Any:
        if len(data) <= THREAD_BODY_BYTES:
            return await self.convert(job, len(data), lambda: bodies.parse(data, shape))
        async with self._parsing.take(team):
            return await asyncio.get_running_loop().run_in_executor(
                self._piping, self.parser.parse, data, shape
            )

    async def convert(self, job: str, size: int, work: Callable[[], T]) -> T:
        """Do work whose cost grows with `size` bytes."""
        if size <= INLINE_BYTES:
            return work()
        is_large = size > LARGE_BYTES
        turn = self._turns.setdefault((job, is_large), asyncio.Lock())
        await turn.acquire()
        done = asyncio.get_running_loop().run_in_executor(self._large if is_large else self._usual, work)
        done.add_done_callback(lambda _: turn.release())  # the work goes on even if its request is dropped
        return await asyncio.shield(done)


def _counted(size: int) -> int:
    """A legal reply can be larger than the whole bound. It then goes alone."""
    return min(max(0, size - FREE_BYTES), HELD_BYTES)
