"""Tells which tasks may never have reached a worker whose direct connection has closed.

Their seats are dealt again, since that loss is the gateway's doing. Relays acknowledge their tasks instead.
"""

import math
from collections.abc import Sequence

THAW_S = 0.3  # after a long stall, in which connections are found closed that workers left during it


class Deliveries:
    def __init__(self) -> None:
        self._stalled = self._thawed = -math.inf  # when the last long stall began and ended
        self._backlogs: dict[int, float] = {}  # by connection: all that was given until then has been sent
        self._sent_until = self._sending = -math.inf  # when the last two turns began to make frames

    def note_stall(self, began: float, now: float) -> None:
        self._stalled, self._thawed = began, now

    def note_backlogs(self, connections: Sequence[int], now: float) -> None:
        """Call it in each turn, before making frames. A new backlog holds what the last turn made."""
        if connections or self._backlogs:
            self._backlogs = {each: self._backlogs.get(each, self._sent_until) for each in connections}
        self._sent_until, self._sending = self._sending, now

    def sure_until(self, connection: int, now: float) -> float:
        """A task given later than this may be lost with the connection. Infinite if none is in doubt."""
        stalled = self._stalled if now < self._thawed + THAW_S else math.inf
        return min(stalled, self._backlogs.get(connection, math.inf))
