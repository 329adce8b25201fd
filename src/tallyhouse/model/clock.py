"""A shard's own clock. Replicas and gateways run it on their monotonic clocks, in step with the leader's."""

DRIFT = 0.01  # how much faster than the leader's our clock may run
SETTLE_S = 0.25
STEADY_S = 1.0  # for which readings must keep coming before they set a replica's clock back,
STEADY_GAP_S = 0.5  # with no longer gap than this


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
        self._settles = self._settling_time(term, now)
        if term != self._term:
            self._best = clock - now
        drift = DRIFT * (now - self.heard_at)
        self._best = max(clock - now, self._best - drift)
        self.offset = self._best if now >= self._settles else max(self._best, self.offset)
        self._term, self.heard_at = term, now

    def at_least(self, clock: float, now: float) -> None:
        self.offset = max(self.offset, clock - now)

    def _settling_time(self, term: int, now: float) -> float:
        """A new leader's first readings may have waited in a socket, so alone they cannot set it back."""
        return now + SETTLE_S if self._term and term != self._term else self._settles


class ReplicaClock(ShardClock):
    """Its owner may win the next election, and then any time that it has lost is lost to the whole shard.

    Readings that waited in a socket through a freeze or a cut come in a burst, and their leader may have died
    since. So only a steady run of readings sets it back, even when they are the first that it hears.
    """

    _has_settled = False

    def trusted(self, applied: float, now: float) -> float:
        """The time to expire history by. Nothing is deleted before a leader has confirmed the clock."""
        if not self.has_had_leader:
            return applied
        return self.read(now) if self._has_settled else now + self._best

    def heard(self, term: int, clock: float, now: float) -> None:
        super().heard(term, clock, now)
        self._has_settled |= now >= self._settles

    def _settling_time(self, term: int, now: float) -> float:
        is_steady = term == self._term and now - self.heard_at <= STEADY_GAP_S
        return self._settles if is_steady else now + STEADY_S
