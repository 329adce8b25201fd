"""How long the preferred node must keep up as a follower before the leadership returns to it."""

from tallyhouse.consensus.tuning import Tuning


class Backoff:
    """An overloaded node follows well and leads badly, so only its record as a leader can tell.

    Every replica keeps that record for itself, since any of them may be the next leader.
    """

    def __init__(self, tuning: Tuning) -> None:
        self._tuning = tuning
        self._wait_s = 0.0
        self._led_since: float | None = None

    @property
    def wait_s(self) -> float:
        return max(self._wait_s, self._tuning.steady_s)

    def note_leader(self, is_preferred: bool, now: float) -> None:
        if is_preferred and self._led_since is None:
            self._led_since = now
        elif not is_preferred and self._led_since is not None:
            if now - self._led_since >= self._tuning.tenure_s:
                self._wait_s = 0.0
            self._led_since = None
            self.lengthen()

    def lengthen(self) -> None:
        self._wait_s = min(max(2 * self._wait_s, self._tuning.steady_s), self._tuning.longest_steady_s)
