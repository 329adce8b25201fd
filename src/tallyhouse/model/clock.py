"""A shard's own clock. Replicas and gateways run it on their monotonic clocks, in step with the leader's."""

DRIFT = 0.01  # how much faster than the leader's our clock may run
SETTLE_S = 0.25  # a new leader's first readings may have waited in a socket, so alone they set nothing back
IN_STEP_S = 0.005  # a replica that is no further ahead of a reading does not ask why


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

    def heard(self, term: int, clock: float, now: float) -> None:
        """A reading is old by its transit, so the highest is the best."""
        if term != self._term:
            self._settles = now + SETTLE_S if self._term else self._settles
            self._best = clock - now
        drift = DRIFT * (now - self.heard_at)
        self._best = max(clock - now, self._best - drift)
        self.offset = self._best if now >= self._settles else max(self._best, self.offset)
        self._term, self.heard_at = term, now

    def at_least(self, clock: float, now: float) -> None:
        self.offset = max(self.offset, clock - now)


class ReplicaClock(ShardClock):
    """Its owner may win the next election, and then any time that it has lost is lost to the whole shard.

    A reading may have waited for any length of time, so it only ever moves this clock forward. To go back
    takes proof: the leader's answer to a question, which was read after that question was sent.
    """

    _is_confirmed = False

    def trusted(self, applied: float, now: float) -> float:
        """The time to expire history by. Nothing is deleted before a leader has confirmed the clock."""
        if not self.has_had_leader:
            return applied
        return self.read(now) if self._is_confirmed else now + self._best

    @property
    def may_be_ahead(self) -> bool:
        return self.offset - self._best > IN_STEP_S

    def heard(self, term: int, clock: float, now: float) -> None:
        self._term, self.heard_at, self._best = term, now, clock - now
        self.at_least(clock, now)
        self._is_confirmed |= not self.may_be_ahead

    def at_most(self, clock: float, asked_at: float) -> None:
        self.offset, self._is_confirmed = min(self.offset, clock - asked_at), True
