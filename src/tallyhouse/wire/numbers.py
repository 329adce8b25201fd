"""Small numbers for things that are rows of columns."""

import heapq
from itertools import repeat


class Numbers:
    """Hands out the lowest free number from 1 to under `limit`, which keeps the columns short."""

    def __init__(self, limit: int) -> None:
        self.limit = limit
        self.top = 1  # no number from here up has been used
        self._free: list[int] = []

    def take(self) -> int:
        """0 when none is left."""
        if self._free:
            return heapq.heappop(self._free)
        if self.top == self.limit:
            return 0
        self.top += 1
        return self.top - 1

    def take_many(self, count: int) -> list[int]:
        """None at all, if fewer are left."""
        reused = min(count, len(self._free))
        if self.top + count - reused > self.limit:
            return []
        first, self.top = self.top, self.top + count - reused
        return [*map(heapq.heappop, repeat(self._free, reused)), *range(first, self.top)]

    def give_back(self, number: int) -> None:
        heapq.heappush(self._free, number)
