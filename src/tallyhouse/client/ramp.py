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
        self._began: float | None = None
        self._rounds = 0

    def room(self, now: float) -> int:
        """How many more rounds may be asked for now."""
        age_s = 0.0 if self._began is None else min(now - self._began, LONGEST_S)
        allowed = int(self._first * 2 ** (age_s / DOUBLING_S))
        return allowed if age_s == LONGEST_S else allowed - self._rounds

    def spend(self, rounds: int, now: float) -> None:
        self._rounds += rounds
        if rounds and self._began is None:
            self._began = now
