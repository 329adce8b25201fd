"""Notes the times in which a shard could not move its rounds on, until an entry takes them to history.

Every replica notes each **sign** that a leader ran: its entries, and the readings of its clock. So whichever
leads next knows since when there has been none. In the calm nothing is logged. See journal/timeline.md.
"""

import math

from tallyhouse.model.explaining.timeline import LONG_S, SLOW_COMMIT_S, Stall, Trouble

GAP_S = 0.6  # between signs. A leader that runs gives one every 0.2 s.
RELAPSE_S = 2.0  # a leader that lasts no longer after a gap may have logged nothing
GATHER_S = 1.0  # for which short stalls wait, so that slow disks and failovers are given little more to do
MOST_WAITING = 256
JUST_AFTER_S = 0.001  # so that a stall that follows an entry is not taken to have held up its seals


class StallLog:
    """Its times are on the shard's clock, plus any time for which that stood still."""

    def __init__(self) -> None:
        self.last_ran = 0.0  # before a restart, which stands in for a sign if all restarted
        self._waiting: list[Stall] = []
        self._sign = -math.inf
        self._gap = -math.inf, -math.inf  # the latest between signs
        self._late = math.inf, -math.inf  # when the last entry was made and applied, if it was late
        self._unheard_since = math.inf  # some gateway,
        self._cut_off_since = math.inf  # and all of them

    def known(self, now: float) -> list[Stall]:
        """Those that history lacks."""
        unheard = [Stall(self._unheard_since, now, "unheard")] * (self._unheard_since < now)
        cut_off = [Stall(self._cut_off_since, now, "no_gateway")] * (self._cut_off_since < now - LONG_S)
        return self._waiting + unheard + cut_off

    def sign(self, at: float, is_own: bool) -> None:
        """An old one, as from a log that is being caught up on, shows that a gap was this replica's alone."""
        if at > self._sign:
            if self._sign > -math.inf and at - self._sign > GAP_S:
                self._gap = self._sign, at
                if is_own:
                    self._add(self._sign, at, "paused")
            self._sign = at
        elif self._gap[0] + GAP_S < at < self._gap[1] - GAP_S:
            self._gap = -math.inf, -math.inf

    def applied(self, made_at: float, now: float, is_own: bool, logged: list[Stall]) -> None:
        self.sign(made_at + JUST_AFTER_S, is_own=False)
        is_slow = now - made_at > SLOW_COMMIT_S
        self._late = (made_at, now) if is_slow and not is_own else (math.inf, -math.inf)
        if logged:
            self._waiting = [each for each in self._waiting if each not in logged]
        if is_own:
            self.sign(now, is_own=True)
            if is_slow:
                self._add(made_at, now, "slow_commit")

    def lead(self, now: float, logged_at: float = 0.0) -> None:
        """There has been none since the last one's last sign, or since an entry that it left uncommitted.

        `logged_at` is when the last entry was made. The clock is seldom saved while entries carry it.
        """
        start, (gap_start, gap_end), (made_at, applied_at) = self._sign, self._gap, self._late
        if start < gap_end + RELAPSE_S:
            start = gap_start
        if applied_at >= self._sign:
            self._add(made_at, applied_at, "no_leader")
        if start > -math.inf:
            self._add(start, now, "no_leader")
        elif self.last_ran:
            self._add(max(self.last_ran, logged_at + JUST_AFTER_S), now, "no_leader")
        self._sign, self._late = max(self._sign, now), (math.inf, -math.inf)

    def follow(self) -> None:
        """Another replica may have led while this one did not run."""
        self._waiting = [each for each in self._waiting if each.trouble in ("no_leader", "slow_commit")]
        self._unheard_since = self._cut_off_since = math.inf

    def hear(self, lacks_gateway: bool, lacks_all: bool, now: float) -> None:
        """One that was given up is not lacked, since its workers move, unless they have nowhere to go."""
        if lacks_gateway:
            self._unheard_since = min(self._unheard_since, now)
        elif self._unheard_since < math.inf:
            self._add(self._unheard_since, now, "unheard")
            self._unheard_since = math.inf
        if not lacks_all and self._cut_off_since < now - LONG_S:
            self._add(self._cut_off_since, now, "no_gateway")
        self._cut_off_since = min(self._cut_off_since, now) if lacks_all else math.inf

    def due(self, now: float) -> list[Stall]:
        """For an entry that is being made anyway."""
        if any(each.end < now - GATHER_S or each.end - each.start > LONG_S for each in self._waiting):
            return self._waiting.copy()
        return []

    def _add(self, start: float, end: float, trouble: Trouble) -> None:
        if end - start > SLOW_COMMIT_S:
            self._waiting = [*self._waiting[1 - MOST_WAITING :], Stall(start, end, trouble)]
