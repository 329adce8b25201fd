"""Holds back the results that can close no round yet, so that a leader meets each round less often.

A leader pays for each round that an entry touches, however few results it has. With hundreds of rounds open,
every entry would touch them all. So a busy gateway sorts results into **lanes** by job, and each tick's
report takes one lane, besides all the results of rounds that may soon close. Late work goes in the lanes too.

Workers hold such results for up to a beat themselves, which is twice as long as a lane's wait.
"""

from collections.abc import Callable, Set

import numpy as np

from tallyhouse.gateway import _results
from tallyhouse.gateway.batches import Batch, as_batch
from tallyhouse.wire.columns import Column
from tallyhouse.wire.mesh import TICK_S

LANES = 5
WAIT_S = LANES * TICK_S
LEAST_ROWS = 500  # in a tick, under which there is too little to save


class Lanes:
    def __init__(self) -> None:
        self._early: list[list[bytes]] = [[] for _ in range(LANES)]  # RESULT rows, none with a blob
        self._late: list[list[bytes]] = [[] for _ in range(LANES)]
        self._turn = 0

    def __bool__(self) -> bool:
        return any(self._early) or any(self._late)

    def sort(self, batch: Batch, open_rounds: Set[int], distant: Set[int]) -> Batch:
        """Returns the results that cannot wait. `distant` are open rounds that will not close meanwhile."""
        urgent, *parts = _results.sort_into_lanes(*batch, open_rounds, distant, LANES)
        for lane, (part, _) in zip((*self._early, *self._late), parts, strict=True):
            if part:
                lane.append(part)
        return as_batch(*urgent)

    def take_next(self) -> tuple[list[Batch], list[Batch]]:
        """The fresh work and the late work of the lane whose turn it is."""
        self._turn = (self._turn + 1) % LANES
        return _empty(self._early[self._turn]), _empty(self._late[self._turn])


def of_rounds(rows: Column, is_wanted: Callable[[int], bool]) -> Column:
    """Which of these RESULT rows are of wanted rounds. Each key is asked about once."""
    keys, places = _results.rounds_of(rows)
    return np.fromiter(map(is_wanted, keys), bool, len(keys)).take(np.frombuffer(places, np.intp))


def _empty(lane: list[bytes]) -> list[Batch]:
    rows = b"".join(lane)
    lane.clear()
    return [as_batch(rows, [])] if rows else []
