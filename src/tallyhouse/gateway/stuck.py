"""Promise 3: no input waits for a slot that is held only by a task past its deadline.

`Roster.busy_until` is cheap to keep, but it still has the deadlines of tasks that have ended. So for the few
workers that stay full and end nothing, it is worked out again from the rounds that are open.
"""

from collections.abc import Iterable

import numpy as np

from tallyhouse.gateway.assignment import Assignment
from tallyhouse.gateway.leases import Leases, connections_of
from tallyhouse.gateway.roster import Roster
from tallyhouse.wire.columns import true_at

LOOK_S = 0.25


class StuckWorkers:
    def __init__(self, roster: Roster, leases: Leases) -> None:
        self._roster, self._leases = roster, leases
        self._done = np.zeros_like(roster.done)  # as of the last look,
        self._lease = np.zeros_like(leases.of_connection)  # and under which lease
        self._looked = -np.inf

    def review(self, rounds: Iterable[Assignment], now: float) -> None:
        """`rounds` are all that are not known to have sealed."""
        if now < self._looked + LOOK_S:
            return
        roster, top = self._roster, slice(self._roster.top)
        is_still = (roster.done[top] == self._done[top]) & (self._leases.live[top] == self._lease[top])
        stuck = true_at(is_still & ~roster.free(top) & (roster.busy_until[top] > now))
        self._looked, self._done[top], self._lease[top] = now, roster.done[top], self._leases.live[top]
        if not len(stuck):
            return
        timed = [round_ for round_ in rounds if now < round_.due < np.inf]
        leases = np.concatenate([np.zeros(0, "i8"), *(round_.holds.leases for round_ in timed)])
        dues = np.repeat([round_.due for round_ in timed], [len(round_.holds.leases) for round_ in timed])
        is_open, latest = self._leases.is_open(leases), np.full(roster.top, now)
        np.maximum.at(latest, connections_of(leases[is_open]), dues[is_open])
        roster.busy_until[stuck] = np.minimum(roster.busy_until[stuck], latest[stuck])
