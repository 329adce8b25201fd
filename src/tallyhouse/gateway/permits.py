"""Keeps a budget's bound for workers from before BUDGET_PROTOCOL, which retry without asking for a permit.

Once such a worker's spend has found its job's budget gone, each of its tasks that rests is cancelled, in the
rounds that were open by then. It is not running, so no paid call is cut off. Its seat stays owed, as that of
a task which waits for a permit does, but a larger budget does not resume it.
"""

from collections import deque
from typing import NamedTuple

import numpy as np

from tallyhouse.gateway.outbox import Outbox
from tallyhouse.gateway.presence.roster import Roster
from tallyhouse.gateway.seating.assignments import SeatAssignments
from tallyhouse.wire.columns import Column
from tallyhouse.wire.frames import BUDGET_PROTOCOL
from tallyhouse.wire.mesh import job_of

RECENT_RESTS = 1024  # a task whose rest has been forgotten is cancelled at its next


class _Rest(NamedTuple):
    key: int
    seat: int
    worker: int
    at: float


class Permits:
    def __init__(self, roster: Roster, outbox: Outbox, assignments: SeatAssignments) -> None:
        self._roster, self._outbox, self._assignments = roster, outbox, assignments
        self._rests: deque[_Rest] = deque(maxlen=RECENT_RESTS)
        self._denied: dict[tuple[int, int], int] = {}  # by worker and job: the last round's key

    def note_rests(self, rows: Column, now: float) -> None:
        """RESULT rows of kind RETRYING."""
        for key, seat, worker in rows[["key", "seat", "worker"]].tolist():
            if self._asks_for_none(worker):
                self._rests.append(rest := _Rest(key, seat, worker, now))
                self._stop_if_denied(rest)

    def note_spend(self, worker: int, job: int, has_budget: bool, came: float) -> None:
        """The leader's answer to a note. The run that spent may have ended since that came."""
        if has_budget:
            self._denied.pop((worker, job), None)
        elif self._asks_for_none(worker):
            if (worker, job) not in self._denied:
                self._denied = {
                    each: key for each, key in self._denied.items() if self._asks_for_none(each[0])
                }
            theirs = (key for key in self._assignments.open if job_of(key) == job)
            self._denied[worker, job] = max(theirs, default=0)
            for rest in self._rests:
                if rest.worker == worker and job_of(rest.key) == job and rest.at >= came:
                    self._stop_if_denied(rest)

    def _asks_for_none(self, worker: int) -> bool:
        connection = self._roster.connection_of.get(worker)
        return bool(connection and self._roster.hellos[connection].up_to < BUDGET_PROTOCOL)

    def _stop_if_denied(self, rest: _Rest) -> None:
        if rest.key <= self._denied.get((rest.worker, job_of(rest.key)), 0):
            connection = self._roster.connection_of[rest.worker]
            self._outbox.cancel(np.array([connection]), rest.key, np.array([rest.seat]))
