"""The pure shard, joined to what a replica stores beside its log: the history and the clock."""

import logging
import math
import sys
import time
from collections.abc import Callable, Iterator, Sequence, Set
from contextlib import contextmanager
from functools import cached_property

from tallyhouse.consensus.ballot import epoch
from tallyhouse.consensus.disk import Stored
from tallyhouse.consensus.latency import Latency
from tallyhouse.consensus.machine import CORRUPT_ADVICE
from tallyhouse.consensus.service import AstrayError
from tallyhouse.errors import NotLeader
from tallyhouse.formats.numbers import FIRST_KEPT_FORMAT
from tallyhouse.model.clock import ReplicaClock
from tallyhouse.model.seal import SealRecord
from tallyhouse.replica.anchor import Anchor
from tallyhouse.replica.history.archive import Archive
from tallyhouse.replica.history.recent import RecentSeals
from tallyhouse.replica.starvation import LargeEntries, burden_s
from tallyhouse.rounds import regrouping
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.rounds.replicated.keeping.retention import Retention
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.shard import Shard
from tallyhouse.wire.cuts import NO_CUTS, Cuts, Origin, disowned_above
from tallyhouse.wire.history import Record, one_by_one

REST_TIMES = 5  # as long as a piece of a snapshot took, so that it slows the loop by a sixth at most
LONGEST_REST_S = 0.06
LIGHT_ENTRY_BYTES = 64 << 10  # a disk or a link takes about as long over these as over none
STRAIN_S = 0.4  # it leaves a failover within the second by which a seal may be late

log = logging.getLogger(__name__)


class StoredShard(Shard):
    """The log may be cut, or replaced by a peer's snapshot, only once the history that it led to is on disk.

    The first leader after every machine was down logs that outage, and only then starts its term. So does the
    first of an epoch with its cut, which rids the history of what a forced recovery gave up.
    """

    clock: ReplicaClock
    anchor: Anchor
    archive: Archive
    recent: RecentSeals
    needs_purge = False
    reinstating: Sequence[Record] = ()  # for the next entry, if their keys are `unchanged`
    unchanged: Set[bytes] = frozenset()  # keys that are being looked up, less those that were stored since
    _mends = 0
    _entry_bytes = 0  # of the last
    _rested_at = 0.0  # in the CPU time of the snapshots' thread
    _followed: Cuts | None = None  # as the archive was last told
    _coming_term: int | None = None
    _origin: Origin | None = None  # for the coming term's cut
    _disowned: tuple[int, int] | None = None  # the history's epoch, and that of the snapshot that follows

    def review_log(self, stored: Stored) -> None:
        entries = [entry.data for entry in stored.entries if entry.data is not None]
        if regrouping.is_due(entries):
            log.warning(
                "checking %d entries that an earlier release logged; the replica answers nothing until "
                "that is done, which can take a few minutes",
                len(entries),
            )
        self.review = regrouping.review(stored.snapshot.data if stored.snapshot else None, entries)

    @contextmanager
    def while_sound(self) -> Iterator[None]:
        """Refuses a call if the state is corrupt at any time before its reply or its error."""
        mends = self._mends
        try:
            self._refuse_if(self.is_corrupt)
            yield
        except Exception:
            self._refuse_if(self.is_corrupt or self._mends != mends)
            raise
        self._refuse_if(self.is_corrupt or self._mends != mends)

    @staticmethod
    def _refuse_if(is_corrupt: bool) -> None:
        if is_corrupt:
            raise NotLeader("this replica's state differs from its shard's")

    def keeping(self) -> Retention:
        """A state that is corrupt lets nothing expire."""
        return Retention(Machine() if self.is_corrupt else self.machine)

    def snapshot(self) -> Callable[[], memoryview]:
        flush, finish = self.flush(), super().snapshot()

        def flushed() -> memoryview:
            flush()
            return finish()

        return flushed

    def flush(self) -> Callable[[], None]:
        self.store()
        return self.archive.flush

    def rest(self) -> None:
        worked_s, self._rested_at = time.thread_time() - self._rested_at, time.thread_time()
        time.sleep(min(LONGEST_REST_S, REST_TIMES * abs(worked_s)))

    def restore(self, data: bytes, now: float) -> None:
        self.store()
        if self.is_corrupt:
            self._mends += 1
            self.set_aside()  # again, in case it became corrupt while this snapshot was being saved
        super().restore(data, now)
        self.anchor.note_entry(self.machine.clock, bool(self.machine.open))
        self.recent.clear()
        if self._disowned:
            (own, given), self._disowned = self._disowned, None
            last = disowned_above(self.machine.cuts, Origin(given, self.machine.settled), own)
            if last is not None:
                self.archive.disown(last)
        self.archive.follow(self.machine.cuts, self.machine.seq)
        self.archive.skip_to(self.machine.seq)
        self.needs_purge = True

    def disown(self, epoch: int, next_epoch: int) -> None:
        super().disown(epoch, next_epoch)
        self._disowned = epoch, next_epoch

    def set_aside(self) -> None:
        self.archive.set_aside()

    def store(self) -> None:
        if self.machine.records or self.machine.cuts is not self._followed:
            self._followed = self.machine.cuts
            self.archive.follow(self.machine.cuts, self.machine.seq)
        if self.machine.records:
            self.needs_purge |= any(each.drops_a_job for each in self.machine.records if type(each) is Record)
            if self.unchanged:
                self.unchanged -= {each.key for each in one_by_one(self.machine.records)}
            self.archive.add(self.machine.records)
            self.recent.add(self.machine.records, len(self.machine.open))
            self.machine.records = []

    def lead(self, term: int, now: float, fed_term: int = 0) -> None:
        if self.anchor.outage(now) or epoch(term) != self.machine.epoch:
            self._coming_term = term
            is_first = self.machine.cuts == NO_CUTS
            self._origin = Origin(epoch(fed_term), self.machine.settled) if is_first else None
        else:
            super().lead(term, now)

    def follow(self, now: float) -> None:
        self._coming_term, self.reinstating = None, ()
        super().follow(now)

    def propose(self, now: float) -> bytes | None:
        if self._coming_term is None:
            entry = super().propose(now)
            self._large_entries.note(entry, now)
            return entry
        if outage := self.anchor.outage(now):
            log.warning(
                "by their wall clocks, all of the shard's machines were down for %.0f s; periodic jobs skip "
                "the starts of that time, but it counts toward no deadline or retention",
                outage,
            )
        clock = max(self.clock.read(now), self.machine.clock)
        first = Entry(self.next_format, clock, outage=outage, term=self._coming_term, origin=self._origin)
        return self._encoded(first)

    def _encoded(self, entry: Entry) -> bytes:
        if self.reinstating:
            self.store()
            entry.reinstated = [each for each in self.reinstating if each.key in self.unchanged]
            self.reinstating = ()
        return super()._encoded(entry)

    def apply(self, entry: bytes, now: float) -> None:
        self._entry_bytes = len(entry)
        before = self.machine.migrated_to
        super().apply(entry, now)
        self.needs_purge |= FIRST_KEPT_FORMAT <= before < self.machine.migrated_to
        self._large_entries.note(entry, now)
        self.anchor.note_entry(self.machine.clock, bool(self.machine.open))
        if (term := self._coming_term) is not None:
            self._coming_term = None
            super().lead(term, now)

    def overrule(self, error: AstrayError) -> None:
        cause = sys.exception()
        log.exception("the replica cannot apply its log: %s; %s", error, CORRUPT_ADVICE, exc_info=cause)
        super().overrule(error)

    def _seals_of(self, entry: Entry) -> list[SealRecord]:
        """One of each run is enough to wake its readers, who find the rest in `recent`."""
        return entry.seals

    def hardware_s(self, latency: Latency) -> float:
        """What distance and syncs added to the last entry, if a smaller one would have taken as long."""
        return latency.commit_s if self._entry_bytes <= LIGHT_ENTRY_BYTES else 0.0

    def strain_s(self) -> float:
        """An election would only add to an overload: every gateway and every reader would start afresh."""
        if self.leader and self.leader.overload.is_strained:
            return STRAIN_S
        return max(self.burden_s(), self._large_entries.wait_s)

    def burden_s(self) -> float:
        is_after_fault = self.leader is not None and self.leader.sessions.outlook.is_after_fault
        return max(burden_s(len(self.machine.open), is_after_fault), self._large_entries.burden_s)

    @cached_property
    def _large_entries(self) -> LargeEntries:
        return LargeEntries()

    def wake_at(self) -> float:
        return super().wake_at() if self._coming_term is None else -math.inf
