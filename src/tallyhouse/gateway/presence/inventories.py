"""Workers that have reconnected, and have yet to say all that they hold.

Such a worker is back, though the gateway does not know its seats. So no grace may end meanwhile, and every
value that it sends names a seat that it holds, as its HELD rows do.

An inventory is whole once the worker has answered its welcome, has sent as many rows as its Hello promised,
and is not in the middle of a frame. One whose Hello promises none is not awaited.

In a death wave some worker always dies just after its hello. Once it has been welcomed, its silence is its
own, so a shard whose rounds all have little patience awaits it only briefly.
"""

import math

import numpy as np

from tallyhouse.gateway.presence.roster import Roster
from tallyhouse.timers import MOST_PATIENCE_S
from tallyhouse.wire.columns import Column, true_at

BRIEF_S = 0.5


class Inventories:
    def __init__(self, roster: Roster, between_frames: Column) -> None:
        size = len(roster.worker)
        self.oldest = math.inf  # when the worker came that has been awaited longest, as of the last review
        self._oldest_stirring = math.inf  # likewise, of those that have stirred within BRIEF_S
        self.cut_short = 0  # connections that have closed with rows still due
        self._roster, self._between_frames = roster, between_frames
        self._is_awaited = np.zeros(size, bool)
        self._rows_due = np.zeros(size, "i8")
        self._came = np.zeros(size)
        self._stirred = np.zeros(size)  # when it was welcomed, or some of its inventory last came

    def expect(self, connections: Column, held: list[int | None], came: Column, now: float) -> None:
        """For workers that have just joined the roster, with `Hello.held` of each."""
        rows_due = np.array([-1 if rows is None else rows for rows in held])
        is_awaited = self._roster.has_returned[connections] & (rows_due != 0)
        self._is_awaited[connections], self._rows_due[connections] = is_awaited, rows_due
        self._came[connections], self._stirred[connections] = came, now
        first = float(came[is_awaited].min(initial=math.inf))
        self.oldest, self._oldest_stirring = min(self.oldest, first), min(self._oldest_stirring, first)

    def oldest_for(self, patience: float) -> float:
        """`oldest`, of those that a round with no more patience than this would still wait for."""
        return self._oldest_stirring if patience <= BRIEF_S else self.oldest

    def came(self, rows: Column, patience: float) -> float:
        """Likewise, of the workers of these RESULT rows. They need not answer for one that came earlier."""
        return max(self.oldest_for(patience), float(self._came.take(rows["connection"]).min()))

    def count_rows(self, connections: Column, now: float) -> None:
        """The connection of each HELD or RELEASED row that has come."""
        if self.oldest < math.inf:
            np.subtract.at(self._rows_due, connections, 1)
            self._stirred[connections] = now

    def close(self, connections: Column) -> None:
        self.cut_short += int(
            np.count_nonzero(self._is_awaited[connections] & (self._rows_due[connections] > 0))
        )
        self._is_awaited[connections] = False

    def unanswered_since(self, after: float) -> float:
        """When the first came of the returners that were welcomed after that time, and have yet to answer."""
        roster, top = self._roster, slice(self._roster.top)
        unready = true_at(roster.has_returned[top] > roster.ready[top])
        unanswered = unready[(roster.worker[unready] != 0) & (self._stirred[unready] > after)]
        return float(self._came[unanswered].min(initial=math.inf))

    def brought(self, results: Column) -> Column:
        """Those of these RESULT rows that are part of an inventory."""
        brought: Column = results[self._is_awaited.take(results["connection"])]
        return brought

    def review(self, now: float) -> None:
        """An inventory that stops coming is awaited for as long as its worker would wait for a gateway."""
        if self.oldest == math.inf:
            return
        roster = self._roster
        awaited = true_at(self._is_awaited[: roster.top])
        between_frames = self._between_frames[awaited]
        is_whole = roster.ready[awaited] & (self._rows_due[awaited] <= 0) & between_frames
        stirred = np.where(between_frames, self._stirred[awaited], roster.detector.heard[awaited])
        is_over = is_whole | (stirred < now - MOST_PATIENCE_S)
        self._is_awaited[awaited[is_over]] = False
        self.oldest = float(self._came[awaited[~is_over]].min(initial=math.inf))
        is_stirring = ~is_over & (stirred >= now - BRIEF_S)
        self._oldest_stirring = float(self._came[awaited[is_stirring]].min(initial=math.inf))
