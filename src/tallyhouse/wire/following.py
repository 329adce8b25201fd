"""Waits for a following job's key, which has no round's number until its source has sealed it."""

import asyncio
from collections.abc import Awaitable, Callable
from time import monotonic

FIRST_PAUSE_S = 0.005
PAUSE_SHARE = 0.1  # of the wait so far
LONGEST_PAUSE_S = 1.0


async def once_fed(find: Callable[[], Awaitable[int]], wait_s: float) -> tuple[int, float]:
    """The round's number, or 0 after so long, and what is left of the wait. `find` makes a FindKey call."""
    began, paused_s = monotonic(), 0.0
    while not (number := await find()) and (waited_s := monotonic() - began) < wait_s:
        await asyncio.sleep(min(FIRST_PAUSE_S + PAUSE_SHARE * waited_s, LONGEST_PAUSE_S, wait_s - waited_s))
        paused_s = monotonic() - began
    return number, max(wait_s - paused_s, min(wait_s, FIRST_PAUSE_S))


def still_to_come(job: str, key: object) -> str:
    return f"job {job!r} has no round for key {key!r:.220} yet, as it waits for its source"
