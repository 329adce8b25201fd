"""Judges which of a gateway's workers are silent."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from tallyhouse.wire.worker import BEAT_S

CAP_S = 1.1  # no silence is forgiven past this, which leaves the live count its two seconds
TIMEOUT_S = 0.35
STALL_S = 0.1  # a gap in our own looking
LONG_STALL_S = 0.7


class Detector:
    def __init__(self, slots: int) -> None:
        self.heard = np.zeros(slots)
        self.current_at = 0.0  # the last verdict that rested on recent frames only
        self._looked = self._unsure_until = self._blind_until = 0.0

    def hear(self, slots: NDArray[Any], now: float) -> None:
        self.heard[slots] = now
        if now - self._looked > LONG_STALL_S:  # these frames may be old, so each worker must be heard again
            self.heard[slots] = now - CAP_S + 1.5 * BEAT_S

    def judge(self, connected: NDArray[Any], live: NDArray[Any], now: float) -> NDArray[Any]:
        """Who is live now. Call it only once everything that had arrived by `now` has been heard."""
        if now - self._looked > STALL_S:
            self._unsure_until = now + BEAT_S  # whatever stalled us may have stalled them
        if now - self._looked > LONG_STALL_S:
            self._blind_until = now + 1.5 * BEAT_S
        if now > self._blind_until:
            self.current_at = now
        self._looked = now
        silence = now - self.heard[: len(connected)]
        patience = CAP_S if now < self._unsure_until else TIMEOUT_S
        alive: NDArray[Any] = connected & ((silence <= TIMEOUT_S) | (live & (silence <= patience)))
        return alive
