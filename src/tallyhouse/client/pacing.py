"""Bounds the single submits that one client has in flight.

A submit that has been sent again may have taken effect, so no node can refuse it quickly. After one stall or
election, a whole flood would be sent again and again until it timed out. One that waits here has never been
sent, so it can always be told `Overloaded`.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from weakref import WeakValueDictionary

from tallyhouse.client.connection import Deadline
from tallyhouse.errors import Overloaded

JOB_SUBMITS = 1024
ALL_SUBMITS = 4 * JOB_SUBMITS
LEAST_SHARE = 0.5  # of its timeout, that a submit must have left to be sent after a wait


class Pacer:
    def __init__(self) -> None:
        self._all = asyncio.Semaphore(ALL_SUBMITS)
        self._by_job: WeakValueDictionary[int, asyncio.Semaphore] = WeakValueDictionary()

    @contextlib.asynccontextmanager
    async def turn(self, job: int, deadline: Deadline) -> AsyncIterator[None]:
        """In order of arrival. The wait needs no timer, since those ahead end by their own deadlines."""
        if (own := self._by_job.get(job)) is None:
            own = self._by_job[job] = asyncio.Semaphore(JOB_SUBMITS)
        has_waited = own.locked() or self._all.locked()
        async with own, self._all:
            if has_waited and deadline.remaining < LEAST_SHARE * deadline.timeout:
                raise Overloaded(
                    "this client's earlier submits took too long to be answered, so this one was not sent. "
                    "Send fewer at once, or use `map` or `enqueue`"
                )
            yield
