"""Collects cyclic garbage a little at a time.

Python's own trigger is a burst of allocation, such as a new leader's, and it then walks everything made since
the last one. That stalled a loop for up to 60 ms just when it was most needed.
"""

import asyncio
import ctypes
import gc
import math
import sys
from time import monotonic

YOUNG_S = 1.0
GROWTH = 2  # of the heap, before all of it is searched; little here makes cycles that last
BUSY_S = 0.005  # a loop that is this late with a timer has better things to do,
MOST_PUT_OFF = 4  # but only so many times in a row
TRIM_S = 60.0


def collect_steadily(blocks: int = 0, due: float = math.inf, put_off: int = 0) -> None:
    """Takes over from the automatic collector, for as long as the running loop lasts."""
    gc.disable()
    put_off = put_off + 1 if monotonic() > due + BUSY_S and put_off < MOST_PUT_OFF else 0
    if not put_off and sys.getallocatedblocks() > GROWTH * blocks:
        gc.collect()
        blocks = sys.getallocatedblocks()
    elif not put_off:
        gc.collect(0)
    asyncio.get_running_loop().call_later(YOUNG_S, collect_steadily, blocks, monotonic() + YOUNG_S, put_off)


def trim_steadily() -> None:
    """glibc keeps what a burst has freed, so each fault would leave us larger. This takes 5 to 30 ms."""
    if trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        trim(0)
        asyncio.get_running_loop().call_later(TRIM_S, trim_steadily)
