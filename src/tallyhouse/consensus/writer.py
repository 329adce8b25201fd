"""Group commit: one write is in flight, and the next takes all that has changed since."""

import math

from msgspec.structs import replace

from tallyhouse.consensus.disk import HardState, Roll, Write
from tallyhouse.consensus.latency import Latency
from tallyhouse.consensus.log import Log
from tallyhouse.consensus.tuning import Tuning


class Writer:
    def __init__(self, state: HardState, log: Log, latency: Latency, tuning: Tuning) -> None:
        self.state = state
        self.error = ""
        self.rolled_after: int | None = None  # the entry that the file last asked for follows, once it exists
        self._roll_wanted = False
        self._log = log
        self._latency = latency
        self._tuning = tuning
        self._changes = self._changes_writing = self._changes_synced = 0
        self._started_at = math.inf
        self._retry_at = self._began_at = -math.inf

    @property
    def settled(self) -> bool:
        """Whether the state is synced. Until it is, the member must say nothing."""
        return self._changes_synced == self._changes

    @property
    def is_steady(self) -> bool:
        """Whether nothing waits for the write in flight, but for the commit of its entries."""
        return self.settled and not (self.error or self._roll_wanted) and self._log.writing == self._log.last

    def change(self, **fields: int) -> None:
        self.state = replace(self.state, **fields)
        self._changes += 1

    def roll(self) -> None:
        """Have the next write start a new file."""
        self._roll_wanted, self.rolled_after = True, None

    def alarm(self, now: float) -> str:
        stalled = now - self._started_at > self._latency.stall_s(self._latency.sync_s)
        return self.error or ("the disk has stalled" if stalled else "")

    def next_write(self, snapshot_index: int, may_wait: bool, now: float) -> Write | None:
        """With `may_wait`, a few entries gather for one write."""
        log, tuning = self._log, self._tuning
        if may_wait and now < self._began_at + tuning.reserve_s:
            is_many = log.last - log.synced >= tuning.reserve_entries
            has_entries = is_many or log.size_bytes(log.synced, log.last) >= tuning.batch_bytes
        else:
            has_entries = log.synced < log.last
        due = has_entries or not self.settled or self.error or self._roll_wanted
        if not due or self._started_at < math.inf or now < self._retry_at:
            return None
        self._started_at, self._changes_writing, log.writing = now, self._changes, log.last
        self._began_at = now
        entries = log.entries(log.synced + 1, log.last)
        cut = min(log.base, snapshot_index)
        kind = Roll if self._roll_wanted else Write
        return kind(self.state, log.synced, log.term(log.synced), entries, log.commit, cut)

    def finished(self, write: Write, error: OSError | None, now: float) -> None:
        self._started_at = math.inf
        if error:
            self.error = f"cannot write the log: {error.strerror or error}"
            self._retry_at = now + self._tuning.disk_retry_s
        else:
            self.error = ""
            self._latency.synced(now - self._began_at)
            self._changes_synced, self._log.synced = self._changes_writing, self._log.writing
            if isinstance(write, Roll):
                self._roll_wanted, self.rolled_after = False, write.prev_index
