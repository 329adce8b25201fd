"""Collects cyclic garbage a little at a time.

Python's own trigger is a burst of allocation, such as a new leader's, and it then walks everything made since
the last one. That stalled a loop for up to 60 ms just when it was most needed.
"""

import asyncio
import ctypes
import gc
import sys

YOUNG_S = 1.0
GROWTH = 2  # of the heap, before all of it is searched; little here makes cycles that last
TRIM_S = 60.0


def collect_steadily(blocks: int = 0) -> None:
    """Takes over from the automatic collector, for as long as the running loop lasts."""
    gc.disable()
    if sys.getallocatedblocks() > GROWTH * blocks:
        gc.collect()
        blocks = sys.getallocatedblocks()
    else:
        gc.collect(0)
    asyncio.get_running_loop().call_later(YOUNG_S, collect_steadily, blocks)


def trim_steadily() -> None:
    """glibc keeps what a burst has freed, so each fault would leave us larger. This takes 5 to 30 ms."""
    if trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        trim(0)
        asyncio.get_running_loop().call_later(TRIM_S, trim_steadily)
