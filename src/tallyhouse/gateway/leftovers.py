"""Tasks that run here though their rounds are not open, and that the shard may no longer want.

They are late work, or their seals went unheard: a worker was away, a session was lost, or this gateway was a
bystander. Only the shard's state can say which, so the leader is asked. It is asked again when their job
ends, and in each new session.
"""

import math
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import islice

import numpy as np

from tallyhouse.gateway.lanes import of_rounds
from tallyhouse.gateway.outbox import Outbox
from tallyhouse.gateway.presence.roster import Roster
from tallyhouse.gateway.seating.assignment import Assignment
from tallyhouse.gateway.seating.assignments import SeatAssignments
from tallyhouse.wire.bitmaps import Bitmap
from tallyhouse.wire.columns import Column
from tallyhouse.wire.mesh import RESULT, job_of

REPORT_KEYS = 1000
TIDY_S = 5.0
KEPT_ROUNDS = 100_000  # past which the oldest is left to run to the end of its window


@dataclass(slots=True)
class _Tasks:
    """Of one round."""

    until: float = math.inf  # when their workers give them up, on the shard's clock
    holders: list[tuple[Column, Column]] = field(default_factory=list)  # connections, and the seat of each


class Leftovers:
    def __init__(self, roster: Roster, outbox: Outbox, assignments: SeatAssignments) -> None:
        self._roster, self._outbox, self._assignments = roster, outbox, assignments
        self._by_round: dict[int, _Tasks] = {}
        self._unasked: dict[int, None] = {}
        self._brought: deque[tuple[float, Column]] = deque()  # HELD rows, and when they came
        self._tidied = -math.inf

    @property
    def busy(self) -> bool:
        return bool(self._unasked)

    def keep_late(self, round_: Assignment, seats: Bitmap) -> None:
        """Its seal has said that these run on."""
        connections, theirs = self._assignments.holders(round_, seats)
        self._keep(round_.key, connections, theirs, round_.terms.expires if round_.terms else math.inf)

    def doubt(self, keys: Iterable[int]) -> None:
        """Rounds that have closed with no word of their tasks. Call it before they are forgotten."""
        for key in keys:
            if (round_ := self._assignments.get(key)) and round_.size:
                self._keep(key, *self._assignments.holders(round_, round_.held))

    def bring(self, rows: Column, now: float) -> None:
        """HELD rows."""
        self._brought.append((now, rows))
        self.sort_brought()

    def sort_brought(self) -> None:
        """Once they are adopted, a seal finds those of open rounds."""
        adopted = []
        while self._brought and self._brought[0][0] < self._assignments.joining_since:
            adopted.append(self._brought.popleft()[1].tobytes())
        if not adopted:
            return
        rows, open_rounds = np.frombuffer(b"".join(adopted), RESULT), self._assignments.open
        if not len(rows := rows[of_rounds(rows, lambda key: key not in open_rounds)]):
            return
        order = np.argsort(rows["key"])
        connections, seats = rows["connection"][order], rows["seat"][order]
        found = np.unique(rows["key"][order], return_index=True, return_counts=True)
        for key, first, count in zip(*(column.tolist() for column in found), strict=True):
            self._keep(key, connections[first : first + count], seats[first : first + count])

    def ask_again(self, jobs: Iterable[int] | None = None) -> None:
        """Of these jobs' rounds, or of all."""
        wanted = None if jobs is None else set(jobs)
        self._unasked |= {key: None for key in self._by_round if wanted is None or job_of(key) in wanted}

    def take_questions(self) -> list[int]:
        keys = list(islice(self._unasked, REPORT_KEYS))
        for key in keys:
            del self._unasked[key]
        return keys

    def settle(self, answers: list[tuple[int, float]]) -> None:
        """See `Update.wanted`."""
        for key, until in answers:
            if until > -math.inf and key in self._by_round:
                self._by_round[key].until = until
            elif tasks := self._by_round.pop(key, None):
                for connections, seats in tasks.holders:
                    are_open = self._roster.worker[connections] != 0
                    self._outbox.cancel(connections[are_open], key, seats[are_open])

    def tidy(self, clock: float) -> None:
        if clock < self._tidied + TIDY_S:
            return
        self._tidied = clock
        kept = islice(self._by_round.items(), max(0, len(self._by_round) - KEPT_ROUNDS), None)
        self._by_round = {key: tasks for key, tasks in kept if tasks.until > clock}

    def _keep(self, key: int, connections: Column, seats: Column, until: float = math.inf) -> None:
        if not len(connections):
            return
        self._by_round.setdefault(key, _Tasks(until)).holders.append((connections, seats))
        if until == math.inf:
            self._unasked[key] = None
