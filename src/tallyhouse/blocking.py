"""Keeps the blocking client from starving a worker that is served on the caller's event loop.

The client would wait for a round whose tasks are waiting for that very loop. Workers register here, so that
neither library has to import the other.
"""

import asyncio
import concurrent.futures
import weakref
from typing import Any, Protocol

from tallyhouse.errors import Invalid

PATIENCE_S = 0.75  # more than a call takes that needs no worker, and less than a round usually has


class Guest(Protocol):
    def waits_for(self, loop: asyncio.AbstractEventLoop) -> bool:
        """Whether it has work that cannot go on while the caller blocks this loop."""


guests: weakref.WeakSet[Guest] = weakref.WeakSet()


def running_loop() -> asyncio.AbstractEventLoop | None:
    try:
        return asyncio.get_running_loop()
    except RuntimeError:
        return None


def wait_unless_starving(future: concurrent.futures.Future[Any]) -> None:
    """On an event loop's thread, wait for `future`, but raise once that holds up a worker."""
    loop = running_loop()
    while loop and not concurrent.futures.wait([future], PATIENCE_S).done and not future.done():
        if any(guest.waits_for(loop) for guest in list(guests)):
            raise Invalid(
                "this call blocks the event loop that a worker in this program needs; use the async client "
                "from th.aio.connect(), or serve the worker on a thread of its own with "
                "threading.Thread(target=worker.run, daemon=True).start()"
            )
