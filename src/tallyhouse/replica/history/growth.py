"""How fast each job's history grows. It leaves out what trims free, since nobody may trim again."""

from collections import deque
from collections.abc import Mapping

from tallyhouse.model.job import DAY

SAMPLE_S = 3600.0
LEAST_S = 10.0  # of watching, before a rate is given


class Growth:
    def __init__(self) -> None:
        self._samples: deque[tuple[float, Mapping[int, int]]] = deque(maxlen=round(DAY / SAMPLE_S) + 1)
        self._latest: tuple[float, Mapping[int, int]] = 0.0, {}

    def note(self, totals: Mapping[int, int] | None, now: float) -> None:
        """`totals` are bytes by job, with those that were trimmed. None while some are unknown."""
        if totals is None:
            self._samples.clear()
            return
        self._latest = now, totals
        if not self._samples or now >= self._samples[-1][0] + SAMPLE_S:
            self._samples.append(self._latest)

    def per_day(self, job: int) -> int | None:
        """Bytes, over the last day or as much of it as was watched."""
        now, totals = self._latest
        since, before = self._samples[0] if self._samples else self._latest
        if now < since + LEAST_S:
            return None
        return round((totals.get(job, 0) - before.get(job, 0)) * DAY / (now - since))
