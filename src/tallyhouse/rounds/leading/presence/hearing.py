"""The clock on which patience is counted. It stops while the cluster cannot hear its workers.

It runs no further than the greeted time (see outlook.py), and three things hold it back from that:

- It leaves out the times in which some gateway heard none of its workers, most nodes took none, or the
  shard had no running leader.
- A patience that covers every way back also leaves out the times in which some gateway heard many of them
  late, as when its network loses packets. A shorter one cannot afford to, since a busy fleet looks the same.
- After an **upset** it waits for a grace. A gateway was lost, or gave no welcome, so a worker that was back
  in time may have to find its way again. Upsets that never end hold it for three graces at most.
"""

import math
from collections import deque

from tallyhouse.timers import LONGEST_GRACE_S, grace_s
from tallyhouse.wire.mesh import Briefing

MOST_STOPS = 64  # that are kept apart,
BRIEFED_STOPS = 4  # and in a briefing
MOST_GRACES = 3
UPSET_STEP_S = 0.05  # upsets this close together are remembered as one


class Stops:
    """Intervals of time, in order and apart."""

    def __init__(self) -> None:
        self._stops: list[tuple[float, float]] = []

    def add(self, start: float, end: float) -> None:
        if end <= start:
            return
        stops, later = self._stops, []
        while stops and stops[-1][1] >= start:
            first, last = stops.pop()
            if first > end:
                later.append((first, last))
            else:
                start, end = min(start, first), max(end, last)
        stops += [(start, end), *reversed(later)]
        self._stops = _at_most(MOST_STOPS, stops)

    @property
    def last_end(self) -> float:
        return self._stops[-1][1] if self._stops else -math.inf

    def after(self, time: float) -> list[tuple[float, float]]:
        return _at_most(BRIEFED_STOPS, [stop for stop in self._stops if stop[1] > time])

    def before(self, time: float, seconds: float) -> float:
        """The latest moment from which the clock had run for so long by that time."""
        for start, end in reversed(self._stops):
            if end <= time - seconds:
                break
            if start < time:
                time, seconds = start, seconds - max(0.0, time - end)
        return time - seconds


def _at_most(most: int, stops: list[tuple[float, float]]) -> list[tuple[float, float]]:
    """The oldest move up to the next, which shortens no wait."""
    if len(stops) <= most:
        return stops
    (start, end), *rest = stops[-most:]
    return [(start - sum(last - first for first, last in stops[:-most]), end), *rest]


class Hearing:
    def __init__(self) -> None:
        self._deaf, self._lossy = Stops(), Stops()  # the second includes the first
        self._upsets: deque[tuple[float, float]] = deque()  # the greeted time at each, and its own time

    def stop(self, start: float, end: float, is_deaf: bool = True) -> None:
        self._lossy.add(start, end)
        if is_deaf:
            self._deaf.add(start, end)

    @property
    def deaf_until(self) -> float:
        return self._deaf.last_end

    def upset(self, greeted: float, at: float) -> None:
        upsets = self._upsets
        if upsets and at < upsets[-1][0] + UPSET_STEP_S:
            greeted, earlier = upsets.pop()
            at = max(at, earlier)
        upsets.append((greeted, max(at, upsets[-1][1]) if upsets else at))
        while upsets[0][1] < greeted - (MOST_GRACES + 1) * LONGEST_GRACE_S:
            upsets.popleft()

    def holding_upset(self, greeted: float) -> tuple[float, float] | None:
        """One that would hold the clock as long as all of them do."""
        heard = self._held_at(LONGEST_GRACE_S, greeted)
        return (heard, self._upsets[-1][1]) if heard < math.inf else None

    def stops_after(self, time: float) -> tuple[tuple[float, float, bool], ...]:
        if self._lossy.last_end <= time:
            return ()
        deaf = self._deaf.after(time)
        return tuple((*stop, stop in deaf) for stop in dict.fromkeys(deaf + self._lossy.after(time)))

    def go_on(self, earlier: Briefing, led_at: float) -> None:
        """From where an earlier leader's clock stood."""
        for stop in (*earlier.stops, (earlier.heard_until, led_at, True)):
            self.stop(*stop)
        if earlier.upset:
            self._upsets.appendleft(earlier.upset)

    def has_run(self, seconds: float, since: float, greeted: float) -> bool:
        """For so long, whatever the upsets."""
        return self._deaf.before(greeted, seconds) >= since

    def ran_out(self, patience: float, greeted: float, minds_loss: bool = True) -> float:
        """Every wait of this length that began by the time returned is over."""
        grace = grace_s(patience)
        heard = max(min(greeted, self._held_at(grace, greeted)), greeted - MOST_GRACES * grace)
        if minds_loss and patience >= LONGEST_GRACE_S:
            return self._lossy.before(heard, patience)
        return self._deaf.before(heard, patience)

    def all_back(self, greeted: float) -> float:
        """Every live worker that was stranded by the time returned has found its way back."""
        return self.ran_out(LONGEST_GRACE_S, greeted, minds_loss=False)

    def _held_at(self, grace: float, greeted: float) -> float:
        held = math.inf
        for began, at in reversed(self._upsets):
            if at + grace <= min(held, greeted):
                break
            held = min(held, began)
        return held
