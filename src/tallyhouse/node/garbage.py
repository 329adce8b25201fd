"""Collects cyclic garbage a little at a time.

Python's own trigger is a burst of allocation, such as a new leader's, and it then walks everything made since
the last one. That stalled a loop for up to 60 ms just when it was most needed.

A search of the whole heap cannot be split. Quiet rounds are hidden from it, so 100,000 take about 60 ms. Seat
tables are not, so a large heap is searched only if it has stayed over the mark for so long that it may leak.
The mark rises with the open rounds, so a leader's own work never sets off such a search.
"""

import asyncio
import ctypes
import gc
import math
import sys
from collections.abc import Callable
from time import monotonic

YOUNG_S = 1.0
BURST_OBJECTS = 30_000  # new ones, which are searched at once, as more would take over 10 ms
GROWTH = 2  # of the heap, before all of it is searched; little here makes cycles that last
SMALL_BLOCKS = 600_000  # a heap that takes about 40 ms to search
ROUND_BLOCKS = 64  # that an open round with a seat table takes
LEAK_S = 3600.0
BUSY_S = 0.005  # a loop that is this late with a timer has better things to do,
MOST_PUT_OFF = 4  # but only so many times in a row
TRIM_S = 60.0
_NEVER = 2**31 - 1

_open_rounds: list[Callable[[], int]] = []


def allow_for(open_rounds: Callable[[], int]) -> None:
    """The memory of so many is not garbage."""
    _open_rounds.append(open_rounds)


def collect_steadily() -> None:
    """Takes over from the automatic collector, for as long as the running loop lasts."""
    gc.set_threshold(BURST_OBJECTS, _NEVER)
    _Collector().step(math.inf)


class _Collector:
    def __init__(self) -> None:
        self._blocks = self._put_off = 0  # the first is as the last whole search left it
        self._grown_since = math.inf

    def step(self, due: float) -> None:
        now = monotonic()
        self._put_off = self._put_off + 1 if now > due + BUSY_S and self._put_off < MOST_PUT_OFF else 0
        if not self._put_off:
            self._collect(now)
        asyncio.get_running_loop().call_later(YOUNG_S, self.step, monotonic() + YOUNG_S)

    def _collect(self, now: float) -> None:
        blocks = sys.getallocatedblocks()
        has_grown = blocks > GROWTH * (self._blocks + ROUND_BLOCKS * sum(count() for count in _open_rounds))
        self._grown_since = min(self._grown_since, now) if has_grown else math.inf
        if has_grown and (blocks < SMALL_BLOCKS or now > self._grown_since + LEAK_S or not self._blocks):
            gc.collect()
            self._blocks, self._grown_since = sys.getallocatedblocks(), math.inf
        else:
            gc.collect(0)


def trim_steadily() -> None:
    """glibc keeps what a burst has freed, so each fault would leave us larger. This takes 5 to 30 ms."""
    if trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        trim(0)
        asyncio.get_running_loop().call_later(TRIM_S, trim_steadily)
