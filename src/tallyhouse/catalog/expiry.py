"""Counts down the time that tokens have left, by no wall clock, so that none expires early.

Every replica of the catalog counts, so a failover loses no time. The leader logs the count now and then, and
a restart of all replicas goes on from there.
"""

import math
from collections.abc import Container, Iterable

from tallyhouse.wire.api import TokenInfo

LOG_S = 60.0


class Expiries:
    def __init__(self, now: float) -> None:
        self._ends: dict[str, float] = {}  # by token id
        self._logged_at = now

    def count(self, tokens: Iterable[TokenInfo], revoked: Container[str], now: float) -> None:
        self._ends = {
            token.id: min(self._ends.get(token.id, math.inf), now + token.expires_in)
            for token in tokens
            if token.expires_in is not None and token.id not in revoked
        }

    def left(self, now: float) -> dict[str, float]:
        """Seconds, by token id."""
        return {id: max(0.0, end - now) for id, end in self._ends.items()}

    def take_due(self, now: float) -> dict[str, float]:
        """What the leader should log: the tokens that have run out, and now and then all."""
        if now < self._logged_at + LOG_S:
            return {id: 0.0 for id, end in self._ends.items() if end <= now}
        self._logged_at = now
        return self.left(now)
