"""One replica's sealed history: records waiting to be written, the file, and its recovery from damage.

Everything that this replica cannot vouch for is a gap in `held`, whatever the cause: a snapshot, an
old or missing file, a damaged row. So there is one way to heal, which is to copy the gaps.
"""

import logging
import shutil
import threading
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from tallyhouse.storage import history_work, spans
from tallyhouse.storage.history_file import PAGE_ROWS, Damaged, HistoryFile
from tallyhouse.wire.history import HistoryCall, HistoryReply, Record, Row, Spans

__all__ = ["History", "Record"]

MAX_PENDING_BYTES = 128 << 20
RECORD_OVERHEAD_BYTES = 256
MAX_MENDS = 64

log = logging.getLogger(__name__)
T = TypeVar("T")


class History:
    """`add`, `skip_to` and `gaps` are quick, from any thread. The rest wait for the disk, on one thread."""

    def __init__(self, folder: Path) -> None:
        self.head = 0
        self.pending_bytes = 0
        self.damage = ""
        self._folder = folder
        self._aside = folder.with_name(folder.name + ".damaged")
        self._lock = threading.Lock()
        self._pending: list[Record] = []
        self._queued: Spans = ()  # the numbers in `_pending`
        self._stored: Spans = ()
        self._shed: Spans = ()  # added while memory was full, so that only the log has them
        self._file: HistoryFile | None = None
        self._applied = 0  # how many of `_pending` are in the file's open transaction
        self._applied_head = 0  # `head` as of then: a later one would show a gap that is not there
        self._salvage_from = 0
        self._skips = self._swept_skips = 0  # each skip may pass a drop order, and so calls for a sweep
        self._sweep_from: bytes | None = b""

    def add(self, records: list[Record], may_shed: bool = False) -> None:
        """Only a failing disk may shed records for lack of memory: a burst would do so on every replica."""
        with self._lock:
            self.head = max([self.head, *(record.seq for record in records)])
            queued = self._shed_past_limit(records) if may_shed else records
            self.pending_bytes += _size_bytes(queued)
            self._pending += queued
            self._queued = spans.union(self._queued, _spans_of(queued))

    def _shed_past_limit(self, records: list[Record]) -> list[Record]:
        """Returns the first ones, for which there is memory."""
        held = self.pending_bytes
        for at, record in enumerate(records):
            if held >= MAX_PENDING_BYTES:
                self._shed = spans.union(self._shed, _spans_of(records[at:]))
                return records[:at]
            held += _size_bytes([record])
        return records

    def skip_to(self, seq: int) -> None:
        with self._lock:
            self.head = max(self.head, seq)
            self._skips += 1

    def gaps(self) -> Spans:
        with self._lock:
            return spans.gaps(spans.union(self._stored, self._queued), self.head)

    def answer(self, call: HistoryCall) -> HistoryReply:
        return self._use(lambda file: history_work.answer(file, call, self._applied_head, file.state.held))

    def write(self, now: float) -> bool:
        """Sync what was added, and delete or wipe some of what must go. Returns whether more is due."""

        def step(file: HistoryFile) -> bool:
            changed = history_work.expire(file, now)
            if changed or self._applied:
                self._commit(file)
            if changed >= history_work.EXPIRY_ROWS:
                return True
            if file.state.unwiped:
                file.wipe_some()
            return file.state.unwiped

        return self._use(step)

    def flush(self) -> None:
        """Sync everything that was added, or raise OSError."""
        self._use(self._commit)
        with self._lock:
            self._shed = spans.without(self._shed, self._stored)
            if self._shed:
                raise OSError("records that did not fit in memory have yet to be copied from a peer")

    def absorb(self, copied: HistoryReply) -> None:
        """Store a reply to Copy. A row that it lacks may have been replaced, at any number up to its head."""

        def step(file: HistoryFile) -> None:
            file.merge_all(copied.rows)
            file.state.held = spans.union(file.state.held, copied.held)
            file.start_wipe()  # a drop order may have come and gone in the gap
            self._commit(file)

        self.skip_to(copied.head)
        self._use(step)

    def distrust(self, seq: int) -> None:
        """Make a gap of a number whose row should be here and is not."""
        self._use(lambda file: self._forget(file, seq))

    def scrub(self) -> list[Row]:
        return self._use(history_work.scrub)

    def sweep(self, prefix_bytes: int, is_orphan: Callable[[Row], bool]) -> bool:
        """Delete some rows whose drop order came and went while this replica was away.

        Orders are for prefixes of `prefix_bytes`. Returns whether more is due.
        """
        if self._swept_skips != self._skips:
            self._swept_skips, self._sweep_from = self._skips, b""
        start = self._sweep_from
        if start is None or self.gaps():  # with gaps, the order may yet come, and not be due
            return False

        def step(file: HistoryFile) -> bytes | None:
            rest = history_work.sweep(file, start, prefix_bytes, is_orphan)
            if file.state.unwiped:  # it has deleted rows
                self._commit(file)
            return rest

        self._sweep_from = self._use(step)
        return self._sweep_from is not None

    def salvage(self) -> bool:
        """Copy some of what is still sound from a file that was set aside. Returns whether it may have more.

        The file is deleted only when it has nothing that is wanted, since a disk's errors can pass.
        """
        if not self._aside.exists():
            return False
        try:
            copied = self._read_aside()
        except Damaged:
            if self.gaps():
                return False
            copied = None
        if copied is None:
            shutil.rmtree(self._aside)
        elif copied.held:
            self.absorb(copied)
        return True

    def erase(self) -> None:
        self.close()
        with self._lock:
            self.head = self.pending_bytes = 0
            self._pending, self._queued, self._stored, self._shed = [], (), (), ()
        for folder in self._folder, self._aside:
            shutil.rmtree(folder, ignore_errors=True)

    def close(self) -> None:
        """Let go of the file. Pending records stay pending, and the next use opens it again."""
        if self._file:
            self._file.close()
        self._file, self._applied = None, 0

    def _read_aside(self) -> HistoryReply | None:
        old = HistoryFile(self._aside)
        try:
            self.skip_to(old.state.head)
            if not (lacking := spans.common(self.gaps(), old.state.held)):
                return None
            if not (wanted := spans.without(lacking, ((0, self._salvage_from),))):
                raise Damaged("the rest cannot be read")
            for limit in (PAGE_ROWS, 16, 1):
                try:
                    return HistoryReply(old.state.head, *history_work.copy(old, wanted, limit))
                except Damaged:
                    continue
            self._salvage_from = wanted[0][0] + 1
            return HistoryReply()
        finally:
            old.close()

    def _use(self, step: Callable[[HistoryFile], T]) -> T:
        """Run a step on a file that holds everything added so far, cutting out any damage on the way."""
        bad_seq = None
        for _ in range(MAX_MENDS):
            try:
                file = self._open()
                if bad_seq is not None:
                    self._forget(file, bad_seq)
                self._apply(file)
                return step(file)
            except Damaged as damage:
                self.close()
                log.error("history in %s is damaged: %s", self._folder, damage)
                self.damage, bad_seq = str(damage), damage.seq
                if bad_seq is None:
                    self._set_aside()
            except OSError:
                self.close()
                raise
        self._set_aside()
        raise OSError(f"history is damaged in many places: {self.damage}")

    def _open(self) -> HistoryFile:
        if self._file is None:
            self._file = HistoryFile(self._folder)
            with self._lock:
                self._stored = self._file.state.held
                self.head = max(self.head, self._file.state.head)
        return self._file

    def _apply(self, file: HistoryFile) -> None:
        with self._lock:
            records, queued = self._pending[self._applied :], self._queued
            self._applied_head = self.head
        file.merge_all([Row(each.seq, each.key, each.body, each.expires, each.expires) for each in records])
        self._applied += len(records)
        file.state.held = spans.union(file.state.held, queued)

    def _commit(self, file: HistoryFile) -> None:
        file.state.head = self.head
        file.commit()
        with self._lock:
            self.pending_bytes -= _size_bytes(self._pending[: self._applied])
            del self._pending[: self._applied]
            self._queued = _spans_of(self._pending)
            self._stored, self._applied = file.state.held, 0

    def _forget(self, file: HistoryFile, seq: int) -> None:
        file.delete(seq)
        file.state.held = spans.without(file.state.held, ((seq, seq + 1),))
        self._commit(file)

    def _set_aside(self) -> None:
        """Start a new file. The old one is kept for salvage if the disk has room for both."""
        with self._lock:
            self._stored, self._salvage_from = (), 0
        if _bytes_in(self._aside) > _bytes_in(self._folder):  # a disk that goes on failing must not cost both
            shutil.rmtree(self._folder)
            return
        shutil.rmtree(self._aside, ignore_errors=True)
        self._folder.rename(self._aside)
        if _bytes_in(self._aside) > shutil.disk_usage(self._aside).free:
            shutil.rmtree(self._aside)


def _bytes_in(folder: Path) -> int:
    return sum(path.stat().st_size for path in folder.glob("*"))


def _spans_of(records: list[Record]) -> Spans:
    seqs = [record.seq for record in records]
    if seqs and seqs == list(range(seqs[0], seqs[0] + len(seqs))):  # as the state machine makes them
        return ((seqs[0], seqs[-1] + 1),)
    return spans.union([(seq, seq + 1) for seq in seqs])


def _size_bytes(records: list[Record]) -> int:
    content_bytes = sum([len(record.key) + len(record.body) for record in records])
    return content_bytes + RECORD_OVERHEAD_BYTES * len(records)
