"""Small numbers for things that are rows of columns."""

import heapq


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

    def give_back(self, number: int) -> None:
        heapq.heappush(self._free, number)
