"""A process's one record of the times when it did not run. Another's silence meanwhile proves nothing.

A gateway, a replica and a front each have one, which their main loop looks at and every other part asks.
A **freeze** is a stall so long that peers may have given the process up.

A process that keeps stalling is **starved**, and waits longer before it acts on any silence.
Whatever starves it is likely to be starving its peers. Each remedy for a silence (an election, a new route, a
resend, a reconnect) is more work for both, so timeouts that suit a healthy cluster would keep a starved one
from ever catching up. One stall earns little, however long it is, so a failover after a freeze stays quick.
"""

import math

STALL_S = 0.08  # between two looks of a loop that means to look more often
FREEZE_S = 0.5
MOST_EACH_S = 0.15  # that one stall earns,
MOST_S = 0.8  # and all together
FADE = 0.3  # seconds lost each second
STALLS_ASKED = 2  # times its longest recent stall, that it asks others to wait


class Stalls:
    def __init__(self) -> None:
        self.extra_s = 0.0  # as of the last look
        self.slack_s = 0.0  # how much longer the loop means to sleep, while it has nothing to watch
        self._stalled_at = self._frozen_at = -math.inf
        self._longest_s = 0.0  # of the stalls that earned `extra_s`
        self._looked = math.inf

    @property
    def is_starved(self) -> bool:
        return self.extra_s > 2 * MOST_EACH_S

    @property
    def asked_s(self) -> float:
        """How much longer others should wait for this process. They need only outlast its stalls."""
        return min(self.extra_s, STALLS_ASKED * self._longest_s) if self.is_starved else 0.0

    def stalled_at(self, now: float) -> float:
        """When the last stall ended. That is now, if the caller runs before the main loop does."""
        return now if now - self._looked > STALL_S + self.slack_s else self._stalled_at

    def frozen_at(self, now: float) -> float:
        """Likewise."""
        return now if now - self._looked > FREEZE_S + self.slack_s else self._frozen_at

    def look(self, now: float) -> bool:
        """Call it more often than STALL_S and the slack. Returns whether a stall has just ended."""
        self._stalled_at, self._frozen_at = self.stalled_at(now), self.frozen_at(now)
        gap_s, self._looked = max(0.0, now - self._looked), now
        if has_stalled := gap_s > STALL_S + self.slack_s:
            self._longest_s = max(self._longest_s, gap_s - self.slack_s)
            self.extra_s = min(MOST_S, self.extra_s + min(gap_s - self.slack_s, MOST_EACH_S))
        else:
            self.extra_s = max(0.0, self.extra_s - FADE * gap_s)
            self._longest_s = min(self._longest_s, self.extra_s)
        return has_stalled
