"""How fast `map` begins. It is pure.

A job slows down only once its provider has refused some calls. So a run's first inputs go out in steps that
double, and the refusals are heard before the whole fleet has called.
"""

import math

FIRST_TASKS = 32
DOUBLING_S = 0.15
LONGEST_S = 3.0  # after which it holds nothing back


class Ramp:
    def __init__(self, fanout: int) -> None:
        self._first = math.ceil(FIRST_TASKS / fanout)
        self._rounds = 0
        self._age_s = self._looked_at = 0.0

    def room(self, now: float) -> int:
        """How many more rounds may be asked for now. A stall of any length counts as one step."""
        if self._rounds:
            self._age_s = min(self._age_s + min(now - self._looked_at, DOUBLING_S), LONGEST_S)
        self._looked_at = now
        allowed = int(self._first * 2 ** (self._age_s / DOUBLING_S))
        return allowed if self._age_s == LONGEST_S else allowed - self._rounds

    def spend(self, rounds: int) -> None:
        self._rounds += rounds
