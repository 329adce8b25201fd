"""Logs the errors that a leader meets in single rounds, which it outlives."""

import logging
import math
import time

from tallyhouse.wire.mesh import job_of, round_key

GAP_S = 10.0  # between lines, as each of many rounds may fail again and again

log = logging.getLogger(__name__)


class RoundErrors:
    def __init__(self) -> None:
        self._logged_at = -math.inf

    def note(self, key: int, error: Exception) -> None:
        if (now := time.monotonic()) >= self._logged_at + GAP_S:
            self._logged_at, job = now, job_of(key)
            number = key - round_key(job, 0)
            log.error("round %d of job %d met an error, and is tried again", number, job, exc_info=error)
