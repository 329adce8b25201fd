"""Which periodic starts go ahead, when only a share of them can.

Each start that falls due earns its job that share of a start, and a job starts once it has earned a whole
one. By itself that is fair but bursty: hundreds of jobs reach their turns at random, and the bursts look like
changes of capacity. So the price of a start falls while the jobs together have started less than they have
earned, and rises while they have started more.
"""

import random

EVEN_ROUNDS = 4  # that all jobs together are ahead or behind, when the price has moved by a whole start


class Turns:
    def __init__(self, rng: random.Random) -> None:
        self._rng = rng
        self._credits: dict[int, float] = {}  # by job, in starts
        self._owed_seats = 0.0  # to all jobs together
        self._largest = 1  # of their rounds, in seats

    def take(self, job: int, seats: int, share: float) -> bool:
        """Whether this start goes ahead. Ask once for each."""
        if not 0 < share < 1:
            return share > 0
        self._largest = max(self._largest, seats)
        credit = self._credits.get(job, self._rng.random()) + share
        self._owed_seats += share * seats
        goes = credit >= 1 - self._owed_seats / (EVEN_ROUNDS * self._largest)
        self._credits[job] = credit - goes
        self._owed_seats -= goes * seats
        return goes
