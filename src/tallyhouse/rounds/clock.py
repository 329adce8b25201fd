"""A shard's own clock. Each replica runs it on its monotonic clock, in step with the leader's."""

DRIFT_S = 0.00005  # how far one reading from the leader may pull it back


class ShardClock:
    def __init__(self, offset: float) -> None:
        """The first offset is a guess, which the first reading from a leader replaces."""
        self.offset = offset
        self._guessed = True

    def read(self, now: float) -> float:
        return now + self.offset

    def heard(self, clock: float, now: float) -> None:
        """A reading is old by its transit, so the highest is the best."""
        self.offset = clock - now if self._guessed else max(clock - now, self.offset - DRIFT_S)
        self._guessed = False

    def at_least(self, clock: float, now: float) -> None:
        self.offset = max(self.offset, clock - now)

    def lead(self) -> None:
        self._guessed = False
