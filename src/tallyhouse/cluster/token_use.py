"""Which tokens a process should report as in use. Each is reported at once, and then once a minute."""

import math
from collections.abc import Callable, Iterable

REPORT_S = 60.0


class TokenUse:
    def __init__(self, used: set[str]) -> None:
        self.connected: Callable[[], Iterable[str]] = tuple  # the ids of those that hold a connection
        self._used = used  # the ids that have been let in since they were last reported
        self._reported: set[str] = set()  # in this minute
        self._minute_ends = -math.inf

    def due(self, now: float) -> set[str]:
        if now >= self._minute_ends:
            self._minute_ends = now + REPORT_S
            self._reported.clear()
            self._used.update(self.connected())
        return self._used - self._reported

    def note_reported(self, ids: set[str]) -> None:
        self._reported |= ids
        self._used -= ids
