"""A shard's own clock. Replicas and gateways run it on their monotonic clocks, in step with the leader's."""

DRIFT = 0.01  # how much faster than the leader's our clock may run


class ShardClock:
    def __init__(self, offset: float) -> None:
        """The first offset is a guess. The first reading from each leader replaces what came before."""
        self.offset = offset
        self._term, self._heard = 0, 0.0

    def read(self, now: float) -> float:
        return now + self.offset

    def trusted(self, applied: float, now: float) -> float:
        """The time to expire history by. The first guess must not delete anything."""
        return self.read(now) if self._term else applied

    def heard(self, term: int, clock: float, now: float) -> None:
        """A reading is old by its transit, so the highest is the best."""
        least = self.offset - DRIFT * (now - self._heard)
        self.offset = max(clock - now, least) if term == self._term else clock - now
        self._term, self._heard = term, now

    def at_least(self, clock: float, now: float) -> None:
        self.offset = max(self.offset, clock - now)
