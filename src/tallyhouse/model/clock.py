"""A shard's own clock. Replicas and gateways run it on their monotonic clocks, in step with the leader's."""

DRIFT = 0.01  # how much faster than the leader's our clock may run
SETTLE_S = 0.25


class ShardClock:
    def __init__(self, offset: float) -> None:
        """The first offset may be behind. Each leader's readings replace what came before."""
        self.offset = offset
        self._term, self.heard_at = 0, 0.0
        self._best = self._settles = 0.0  # the highest offset in this term, and when it takes over

    def read(self, now: float) -> float:
        return now + self.offset

    @property
    def has_had_leader(self) -> bool:
        return self._term > 0

    def trusted(self, applied: float, now: float) -> float:
        """The time to expire history by. Nothing is deleted before a leader has confirmed the clock."""
        return self.read(now) if self.has_had_leader else applied

    def heard(self, term: int, clock: float, now: float) -> None:
        """A reading is old by its transit, so the highest is the best."""
        if term != self._term:
            self._best, self._settles = clock - now, now + SETTLE_S if self._term else now
        drift = DRIFT * (now - self.heard_at)
        self._best = max(clock - now, self._best - drift)
        # A new leader's first readings may have waited in a socket, so alone they cannot set the clock back.
        self.offset = self._best if now >= self._settles else max(self._best, self.offset)
        self._term, self.heard_at = term, now

    def at_least(self, clock: float, now: float) -> None:
        self.offset = max(self.offset, clock - now)
