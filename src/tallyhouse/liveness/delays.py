"""Measures how long workers' frames have queued on their way, from the times at which they were written.

A pause, or a beat that was never sent, makes a gap between two frames. Only a full link makes a frame old.
No two clocks are compared: a delay grows by as much as the gap at the gateway exceeds that at the worker.
It also fades, since a queue that stays as long as it is makes no gaps, and clocks drift.
"""

import math

import numpy as np

from tallyhouse.timers import BEAT_S, LONGEST_GRACE_S
from tallyhouse.wire.columns import Column

HALF_LIFE_S = 1.0
REMEMBERED_S = 60.0  # within which a link that has twice held up a beat may do so again


class Delays:
    def __init__(self, connections: int) -> None:
        self.stamps = np.full(connections, -1, "i4")  # each one's first since it was last heard, if any
        self._stamp = np.zeros(connections, "u2")  # the last that was measured,
        self._at = np.full(connections, math.inf)  # when,
        self._most_s = np.zeros(connections)  # and the bounds on its delay
        self._least_s = np.zeros(connections)
        self._held_at = np.full(connections, -math.inf)  # when one was last delayed by a whole beat,
        self._held_before = np.full(connections, -math.inf)  # and the time before, at least a grace earlier
        self._any_at = self._any_held_at = -math.inf

    def open(self, connections: Column) -> None:
        self.stamps[connections], self._least_s[connections] = -1, 0.0
        self._at[connections] = math.inf
        self._held_at[connections] = self._held_before[connections] = -math.inf

    def hear(self, connections: Column, came_after: float, now: float) -> None:
        """Their frames arrived between these times. A wait to be read is not the link's doing."""
        if not len(timed := connections[self.stamps[connections] >= 0]):
            return
        stamps, gaps = self.stamps[timed].astype("u2"), now - self._at[timed]
        faded = self._most_s[timed] * 0.5 ** (gaps.clip(min=0) / HALF_LIFE_S)
        most = (faded + gaps - (stamps - self._stamp[timed]) / 1000).clip(min=0)
        self._most_s[timed], self._least_s[timed] = most, most - (now - came_after)
        self.stamps[timed], self._stamp[timed] = -1, stamps
        self._at[timed] = self._any_at = now
        if len(held := timed[self._least_s[timed] > BEAT_S]):
            held = held[self._held_at[held] < now - LONGEST_GRACE_S]
            self._held_before[held] = self._held_at[held]
            self._held_at[held] = self._any_held_at = now

    def shared_by(self, workers: int, connected: Column, now: float) -> float:
        """The delay that the frames of so many have just had."""
        if self._any_at <= now - BEAT_S:
            return 0.0
        top = slice(len(connected))
        delays = self._least_s[top][connected & (self._at[top] > now - BEAT_S)]
        return float(np.partition(delays, -workers)[-workers]) if len(delays) >= workers else 0.0

    def lately_held(self, workers: Column, now: float) -> Column | None:
        """Those of a mask whose links keep holding up beats. None if there are none."""
        if self._any_held_at <= now - REMEMBERED_S:
            return None
        held = workers & (self._held_before[: len(workers)] > now - REMEMBERED_S)
        return held if held.any() else None
