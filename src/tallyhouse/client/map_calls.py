"""Why a `map` is waiting."""

from time import monotonic

from tallyhouse.client.window import log

QUIET_S = 1.0  # a shorter wait is not worth a message
REMIND_S = 60.0


class WaitNotice:
    """Tells the user why a map is waiting, through the `tallyhouse` logger."""

    def __init__(self, job: str) -> None:
        self._job = job
        self._since: float | None = None
        self._told_at: float | None = None

    def update(self, reason: str) -> None:
        """With no reason, it is not waiting."""
        now = monotonic()
        if not reason:
            self._since = self._told_at = None
            return
        if self._since is None:
            self._since = now
        is_news = self._told_at is None or now - self._told_at > REMIND_S
        if is_news and now - self._since > QUIET_S:
            self._told_at = now
            log.warning("job %r is waiting: %s", self._job, reason)
