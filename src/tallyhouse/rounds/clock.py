"""A shard's own clock. Each replica runs it on its monotonic clock, in step with the leader's."""

DRIFT_S = 0.00005  # how far one reading from the leader may pull it back


class ShardClock:
    def __init__(self, offset: float) -> None:
        """The first offset is a guess. The first reading from each leader replaces what came before."""
        self.offset = offset
        self._term = 0

    def read(self, now: float) -> float:
        return now + self.offset

    def trusted(self, applied: float, now: float) -> float:
        """The time to expire history by. The first guess must not delete anything."""
        return self.read(now) if self._term else applied

    def heard(self, term: int, clock: float, now: float) -> None:
        """A reading is old by its transit, so the highest is the best."""
        self.offset = max(clock - now, self.offset - DRIFT_S) if term == self._term else clock - now
        self._term = term

    def at_least(self, clock: float, now: float) -> None:
        self.offset = max(self.offset, clock - now)
