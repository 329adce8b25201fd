"""Shows that the path from workers is clear, when all that a gateway hears is uploads.

A task that was given after some moment, and has been acknowledged, has passed whatever was queued before.
"""

import math

import numpy as np

from tallyhouse.gateway.presence.roster import Roster


class RoundTrips:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._mark(-math.inf)

    def clear_at(self, now: float) -> float:
        """Such a moment, or minus infinity if there has been no new one since the last call."""
        roster, top, marked_at = self._roster, slice(len(self._given)), self._marked_at
        is_same = (roster.worker[top] == self._workers) & (self._workers != 0)
        is_acknowledged = (roster.received[top] - self._given).view("i2") > 0
        if (is_same & is_acknowledged).any():
            self._mark(now)
            return marked_at
        if not (is_same & roster.live[top] & (roster.given[top].astype(np.uint16) != self._given)).any():
            self._mark(now)
        return -math.inf

    def _mark(self, now: float) -> None:
        roster, top = self._roster, slice(self._roster.top)
        self._marked_at, self._workers = now, roster.worker[top].copy()
        self._given = roster.given[top].astype(np.uint16)
