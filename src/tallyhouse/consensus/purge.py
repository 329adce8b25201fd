"""Takes every entry that has been applied off this replica's disk, once the service has erased something.

The log's files are appended to, so the last one mixes old entries with new. A purge therefore has two steps:
a write starts a new file, and then a snapshot that covers every earlier file replaces them all.
"""

import math
from random import Random

from tallyhouse.consensus.log import Log
from tallyhouse.consensus.tuning import Tuning
from tallyhouse.consensus.writer import Writer


class Purge:
    def __init__(self, log: Log, writer: Writer, tuning: Tuning, random: Random) -> None:
        self._log, self._writer, self._tuning, self._random = log, writer, tuning, random
        self._due_at = math.inf  # of the next purge
        self._through: int | None = None  # the last entry that the purge under way must remove
        self._rolling = False  # it has asked for its new file

    def request(self, now: float) -> None:
        """It waits, so that many requests share one snapshot, and replicas do not take theirs together."""
        if self._due_at == math.inf:
            self._due_at = now + self._random.uniform(0.5, 1) * self._tuning.purge_s

    def step(self, applied: int, now: float) -> None:
        if self._through is None and now >= self._due_at:
            self._through, self._due_at = applied, math.inf
        if self._through is None:
            return
        rolled_after = self._writer.rolled_after
        if self._rolling and rolled_after is not None and rolled_after > self._log.last:
            self._rolling = False  # the entries before the new file were replaced, and may not come again
        if not self._rolling and self._log.synced >= min(self._through, self._log.last):
            self._rolling = True
            self._writer.roll()

    def is_ready(self, applied: int) -> bool:
        """Whether a snapshot taken now would finish it."""
        rolled_after = self._writer.rolled_after
        return self._rolling and rolled_after is not None and applied >= rolled_after

    def finished(self) -> None:
        self._through, self._rolling = None, False
