"""Dates what workers have written. What lay unread while this gateway was frozen is as old as that freeze.

Its worker has hung up meanwhile, so what that worker writes now comes by another connection.
"""

import math
from collections.abc import Iterable

from tallyhouse.timers import GATEWAY_SILENT_S

READ_S = 1.0  # after a freeze, in which what was written during it is read


class Backlog:
    def __init__(self, connected: Iterable[int]) -> None:
        self._connected = connected
        self._looked_at = math.inf
        self._frozen_at = self._thawed_at = -math.inf
        self.workers: set[int] = set()  # whose connections are from before the freeze

    def look(self, now: float) -> None:
        """Before each read."""
        if now - self._looked_at > GATEWAY_SILENT_S:
            if not self.workers:
                self._frozen_at = self._looked_at
            self._thawed_at, self.workers = now, set(self._connected)
        elif now > self._thawed_at + READ_S:
            self.workers.clear()
        self._looked_at = now

    def is_outdated(self, dealt_at: float, now: float) -> bool:
        """Whether what a leader said then may have been overtaken by news that has yet to come."""
        return dealt_at < self._thawed_at and now < self._thawed_at + READ_S

    def date(self, worker: int, now: float) -> float:
        return self._frozen_at if worker in self.workers else now
