"""The pure shard, joined to what a replica stores beside its log: the history and the clock."""

import logging
import math
from collections.abc import Callable

from msgspec.msgpack import encode

from tallyhouse.consensus.ballot import epoch
from tallyhouse.model.clock import ReplicaClock
from tallyhouse.replica.anchor import Anchor
from tallyhouse.replica.archive import Archive
from tallyhouse.replica.recent import RecentSeals
from tallyhouse.rounds.replicated.entry import FORMAT, Entry
from tallyhouse.rounds.shard import Shard
from tallyhouse.wire.cuts import began_in

log = logging.getLogger(__name__)


class StoredShard(Shard):
    """The log may be cut only once the history that it led to is on disk.

    The first leader after every machine was down logs that outage, and only then starts its term. So does the
    first of an epoch with its cut, which rids the history of what a forced recovery gave up.
    """

    clock: ReplicaClock
    anchor: Anchor
    archive: Archive
    recent: RecentSeals
    needs_purge = False
    _coming_term: int | None = None
    _disowned_epoch: int | None = None  # until the snapshot that follows

    def snapshot(self) -> Callable[[], bytes]:
        self.store()
        finish = super().snapshot()

        def flushed() -> bytes:
            self.archive.flush()
            return finish()

        return flushed

    def restore(self, data: bytes, now: float) -> None:
        self.store()
        super().restore(data, now)
        self.anchor.note_entry(self.machine.clock, bool(self.machine.open))
        self.recent.clear()
        if self._disowned_epoch is not None and not began_in(self.machine.cuts, self._disowned_epoch):
            self.archive.disown()
        self._disowned_epoch = None
        self.archive.follow(self.machine.cuts, self.machine.seq)
        self.archive.skip_to(self.machine.seq)
        self.needs_purge = True

    def disown(self, epoch: int) -> None:
        super().disown(epoch)
        self._disowned_epoch = epoch

    def store(self) -> None:
        self.archive.follow(self.machine.cuts, self.machine.seq)
        if self.machine.records:
            self.needs_purge |= any(record.drops_a_job for record in self.machine.records)
            self.archive.add(self.machine.records)
            self.recent.add(self.machine.records)
            self.machine.records = []

    def lead(self, term: int, now: float) -> None:
        if self.anchor.outage(now) or epoch(term) != self.machine.epoch:
            self._coming_term = term
        else:
            super().lead(term, now)

    def follow(self, now: float) -> None:
        self._coming_term = None
        super().follow(now)

    def propose(self, now: float) -> bytes | None:
        if self._coming_term is None:
            return super().propose(now)
        if outage := self.anchor.outage(now):
            log.warning(
                "by their wall clocks, all of the shard's machines were down for %.0f s; periodic jobs skip "
                "the starts of that time, but it counts toward no deadline or retention",
                outage,
            )
        clock = max(self.clock.read(now), self.machine.clock)
        return encode(Entry(FORMAT, clock, outage=outage, term=self._coming_term))

    def apply(self, entry: bytes, now: float) -> None:
        super().apply(entry, now)
        self.anchor.note_entry(self.machine.clock, bool(self.machine.open))
        if (term := self._coming_term) is not None:
            self._coming_term = None
            super().lead(term, now)

    def wake_at(self) -> float:
        return super().wake_at() if self._coming_term is None else -math.inf
