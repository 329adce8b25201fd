"""Promise 4: a relay's silence counts only while its gateway's other links show that the way in is clear.

A queue at the node delays many links at once, and TCP then stalls some of them for far longer than the rest.
Two things show such a queue, and neither follows from the death of some machines or a stall of a process:

- **Frames are held up.** Each has the time when it was sent, so its wait in the network is known.
- **Nothing gets through.** Relays lag, and nothing has come that anyone sent since they were due.

The gateway is then **congested**, and stays so until TCP has had time to resend. Meanwhile no patience is
counted past the moment when a relay began to lag: see rounds/leading/presence/hearing.py.
"""

import math

import numpy as np

from tallyhouse.timers import GATEWAY_SILENT_S, LONGEST_GRACE_S, UNHEARD_S
from tallyhouse.wire.columns import Column

LAG_S = 0.1  # past the time that a relay promised, its link lags
LEAST_LINKS = 2  # one link's trouble is its own
LEAST_SILENT = 3  # with no other sign. In a small fleet, a gateway's only two machines often die together.
SHARE = 0.1  # of the relays. Among hundreds, one is always late for its own reasons.
RESEND_S = GATEWAY_SILENT_S  # after the last sign of a queue
# For which total silence is such a sign. Dead machines send nothing, and live ones move within a grace.
SILENCE_S = LONGEST_GRACE_S - RESEND_S


class Congestion:
    def __init__(self) -> None:
        self.since = math.inf  # patience must not be counted past this
        self._began = self._deaf_at = self._judged = -math.inf

    def clear(self, now: float) -> None:
        """In place of `judge`, when no link lags."""
        self.since, self._judged = math.inf, now

    def judge(self, links: Column, relays: int, missed_at: Column, heard_at: float, now: float) -> None:
        """Of so many relays, those that lag were missed at these times. `heard_at` is of direct workers."""
        deaf_s = now - links["news_at"].max(initial=heard_at)
        trickling, held_up = (
            np.count_nonzero(links[sign] > now - RESEND_S) for sign in ("arrived_late", "held_up_at")
        )
        unconfirmed = np.count_nonzero(missed_at > now - deaf_s)
        is_deaf = unconfirmed >= LEAST_SILENT and deaf_s < SILENCE_S
        is_deaf |= unconfirmed >= LEAST_LINKS and trickling >= SHARE * relays
        if is_deaf and deaf_s > UNHEARD_S:  # or the others may only have had nothing due
            self._deaf_at = now
        if self.since == math.inf:
            self._began = self._judged
        self.clear(now)
        if is_deaf or now < self._deaf_at + RESEND_S or held_up >= max(LEAST_LINKS, SHARE * relays):
            self.since = max(self._began, float(missed_at.min(initial=math.inf)) + LAG_S)
