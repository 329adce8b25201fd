"""How fast `map` begins. It is pure.

A job slows down only once its provider has refused some calls. So a run's first inputs go out in steps that
double, and the refusals are heard before the whole fleet has called.

On a busy host refusals are heard late, and batches are answered late too. So a doubling also takes several
batches, and room that a run leaves unused is not saved up for one burst.

A grade shows that the provider took its calls, so each makes room for two more rounds. A lull ends that,
and the ramp goes on from the rounds that are still out.
"""

import math
import sys

FIRST_TASKS = 32
DOUBLING_S = 0.25
LOOKS = 4  # that a doubling takes at least
LULL_S = 0.5  # in which a run asks for no round
LONGEST_S = 3.0  # after which it holds nothing back


class Ramp:
    def __init__(self, fanout: int) -> None:
        self._first = math.ceil(FIRST_TASKS / fanout)
        self._rounds, self._allowed = 0, float(self._first)
        self._age_s = self._looked_at = 0.0
        self._graded, self._idle_since = 0, math.inf

    def room(self, now: float) -> int:
        """How many more rounds may be asked for now. A stall of any length counts as one look."""
        step_s = min(now - self._looked_at, DOUBLING_S / LOOKS) if self._rounds else 0.0
        self._age_s, self._looked_at = self._age_s + step_s, now
        if self._age_s >= LONGEST_S:
            return sys.maxsize
        self._idle_since = min(self._idle_since, now)
        if self._graded and now >= self._idle_since + LULL_S:
            self._rounds, self._graded = max(0, self._rounds - self._graded), 0
            self._allowed = self._rounds + self._first
        most = max(self._rounds + self._first, self._rounds * 2 ** (1 / LOOKS))
        self._allowed = min(most, self._allowed * 2 ** (step_s / DOUBLING_S))
        return int(self._allowed) + 2 * self._graded - self._rounds

    def earn(self, graded: int) -> None:
        self._graded += graded

    def spend(self, rounds: int) -> None:
        self._rounds += rounds
        if rounds:
            self._idle_since = math.inf
