"""Finds the ticks that need no entry, since the results that came can close no round.

Most of an entry's cost is the same whatever it holds. So in a **lull** results wait, undecided, for the
next entry that has a reason. Only their receipts are later. A look always comes after they are decided.
"""

import math
from collections.abc import Sequence

from tallyhouse.rounds.leading.closing import _verdicts
from tallyhouse.rounds.leading.open_rounds import OpenRounds
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.wire.mesh import RESULT, TICK_S, Report

LULL_S = 2.5 * TICK_S  # from the last entry, in which ticks may be passed over
MOST_BYTES = 6000 * RESULT.itemsize  # of results and values. More would slow the entry that takes them.


class Lulls:
    def __init__(self, machine: Machine, rounds: OpenRounds) -> None:
        self.ends_at = -math.inf
        self.reports = 0  # that have waited through a tick
        self._machine, self._rounds = machine, rounds

    def begin(self, clock: float) -> None:
        self.ends_at, self.reports = clock + LULL_S, 0

    def can_wait(self, reports: Sequence[Report]) -> bool:
        """A failure brings its round no nearer to closing than a fresh result does."""
        if sum([len(each.results) + len(each.blobs) for each in reports]) > MOST_BYTES:
            return False
        counts = _verdicts.count(tuple([(each.results, each.blobs) for each in reports]), self._machine.open)
        for key, count in counts:
            open_round = self._rounds.awake.get(key)
            if not (open_round and open_round.round.spec.every) or open_round.round.spec.wave:
                return False
            if open_round.seats.fresh.bit_count() + count >= open_round.fresh_to_close:
                return False
        return True
