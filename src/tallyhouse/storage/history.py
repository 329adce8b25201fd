"""One replica's sealed history: records waiting to be written, the file, and its recovery from damage.

Everything that this replica cannot vouch for is a gap in `held`, whatever the cause: a snapshot, an
old or missing file, a damaged row, a forced recovery. So there is one way to heal, which is to copy the gaps.
"""

import itertools
import logging
import shutil
import threading
from collections.abc import Callable, Hashable, Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from tallyhouse.consensus.ballot import epoch
from tallyhouse.formats.file_names import DAMAGED, HISTORY_FILE, beside, paths_in
from tallyhouse.storage import history_work, spans
from tallyhouse.storage.folder import sync_path
from tallyhouse.storage.history_copies import Receiver, Sender
from tallyhouse.storage.history_database import Damaged, Gone
from tallyhouse.storage.history_file import PAGE_ROWS, HistoryFile
from tallyhouse.storage.history_strays import Strays
from tallyhouse.storage.history_trims import Ranges, Trims
from tallyhouse.wire.cuts import NO_CUTS, Cuts, agreed, is_behind
from tallyhouse.wire.disks import RESERVE_BYTES
from tallyhouse.wire.history import (
    AS_STORED,
    JOB_BYTES,
    Copy,
    CopyFiles,
    HistoryCall,
    HistoryReply,
    Keeping,
    Piece,
    Record,
    Records,
    Row,
    Spans,
    one_by_one,
)

__all__ = ["History", "Record"]

MAX_PENDING_BYTES = 128 << 20
RECORD_OVERHEAD_BYTES = 256
PACKED_OVERHEAD_BYTES = 96
CROWD_NAMES = 1024  # that a write can take at once, in about 10 ms
PIECE_RECORDS = 256
_NO_JOB = bytes(JOB_BYTES)
MAX_MENDS = 64
LEAST_COPIED_BYTES = 32 << 20  # of files. Fewer are copied row by row.

log = logging.getLogger(__name__)
T = TypeVar("T")


class History:
    """The methods before `answer` are quick, from any thread. The rest wait for the disk, on one thread."""

    def __init__(self, folder: Path, owner: str = "") -> None:
        self.head = 0
        self.doubted: Spans = ()
        self.lacks_room = False  # to salvage the files that were set aside
        self.pending_bytes = 0
        self.damage = ""
        self.sizes: dict[int, int] = {}  # bytes by job, as last measured
        self.is_counted = False  # or else those lack some older rows
        self.trims = Trims()
        self.incoming = Receiver(folder.with_suffix(".incoming"), owner)
        self.incoming.discard()  # what a crash has left
        self._sender: Sender | None = None
        self.term: Callable[[], int] = lambda: 0  # the highest that its replica has heard of
        self._folder, self._owner, self._strays = folder, owner, Strays(folder, owner)
        self._cuts = NO_CUTS  # the state machine's, or the file's while the machine replays its way to those
        self._followed = 0  # the machine's last number, as of its cuts
        self._logged = 0  # and as of its records. The log will give any above it.
        self._lock = threading.Lock()
        self._pending: list[Record | Records] = []
        self._queued: Spans = ()  # the numbers in `_pending`
        self._stored: Spans = ()
        self._shed: Spans = ()  # added while memory was full, so that only the log has them
        self._file: HistoryFile | None = None
        self._applied = 0  # how many of `_pending` are in the file's open transaction,
        self._applied_bytes = 0  # and their part of `pending_bytes`
        self._blank = HistoryReply()  # as of then: a later head would show a gap that is not there
        self._is_empty = False  # the file is known to hold nothing
        self._salvage_from: dict[Path, int] = {}  # by file set aside
        self._salvaged: set[Path] = set()  # nothing more that is wanted can be read from these
        self._skips = self._swept_skips = 0  # each skip may pass a drop order, and so calls for a sweep
        self._sweep_from: bytes | None = b""

    def follow(self, cuts: Cuts, seq: int) -> bool:
        """Take the state machine's cuts, before its records up to `seq`. If it fails, call `cut_back`."""
        with self._lock:
            shared = agreed(self._cuts, cuts)
            if not is_behind(cuts, self._cuts) or seq > shared:
                if self.head > shared:
                    return False
                self._cuts = cuts
            self._followed = seq
            return True

    def add(self, records: Sequence[Record | Records], may_shed: bool = False) -> None:
        """Only a failing disk may shed records for lack of memory: a burst would do so on every replica."""
        with self._lock:
            numbers = _spans_of(records)
            self.head = max([self.head, *(stop - 1 for _, stop in numbers)])
            self._logged = _span_of(records[-1])[1] - 1 if records else self._logged
            queued = self._shed_past_limit(list(one_by_one(records))) if may_shed else records
            self.pending_bytes += _size_bytes(queued)
            self._pending += queued
            self._queued = spans.union(self._queued, _spans_of(queued) if may_shed else numbers)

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
        """The log now starts from a snapshot, whose maker had stored every record up to `seq`."""
        with self._lock:
            self.head, self._logged, self._shed = max(self.head, seq), seq, ()
            self._skips += 1

    def gaps(self) -> Spans:
        with self._lock:
            return spans.gaps(spans.union(self._stored, self._queued), self.head)

    @property
    def last_stored(self) -> int:
        return stored[-1][1] - 1 if (stored := self._stored) else 0

    def shed(self) -> Spans:
        with self._lock:
            return spans.without(self._shed, spans.union(self._stored, self._queued))

    @property
    def has_strays(self) -> bool:
        return bool(self._strays.asides) or ((file := self._file) is not None and file.has_displaced)

    def no_evidence(self) -> HistoryReply:
        with self._lock:
            return HistoryReply(self.head, cuts=self._cuts)

    def can_use(self, reply: HistoryReply) -> bool:
        """Not if it has records of an abandoned history, nor if it is too far ahead for this one to tell."""
        cuts = self._cuts
        return not is_behind(cuts, reply.cuts) and reply.head <= agreed(cuts, reply.cuts)

    def answer(self, call: HistoryCall) -> HistoryReply:
        def step(file: HistoryFile) -> HistoryReply:
            if isinstance(call, CopyFiles):
                return HistoryReply(piece=self._piece(file, call))
            beyond_help = self.beyond_help() if isinstance(call, Copy) else ()
            return history_work.answer(file, call, self._blank, beyond_help)

        return self._use(step)

    def copy_call(self, gaps: Spans) -> Copy:
        return Copy(gaps, self._use(lambda file: history_work.beside(file, gaps)))

    def _piece(self, file: HistoryFile, call: CopyFiles) -> Piece | None:
        """Only a whole history is sent, and to one replica at a time."""
        may_begin = not (self._sender or call.piece or self.gaps() or self.has_strays or self.damage)
        if may_begin and call.least_bytes <= _bytes_in(self._folder) <= call.most_bytes:
            self._sender = Sender(call.name, self._folder, file, lambda: self._commit(file))
        return self._sender.piece(call.piece) if self._sender and self._sender.name == call.name else None

    def files_call(self, name: bytes) -> CopyFiles | None:
        """For a history that lacks more than it has, and has nothing that is in doubt."""
        missing, held = (sum(stop - start for start, stop in each) for each in (self.gaps(), self._stored))
        if missing < held or self.doubted or self.has_strays:
            return None
        least_bytes = max(LEAST_COPIED_BYTES, _bytes_in(self._folder))
        return CopyFiles(name, least_bytes, _free_bytes(self._folder.parent) - RESERVE_BYTES)

    def adopt_incoming(self) -> bool:
        """Take the copied files for its own, if their rows could be absorbed. Its newer rows are salvaged."""
        call = self.copy_call(self.gaps())
        try:
            with closing(HistoryFile(self.incoming.folder, self._owner)) as new:
                blank = HistoryReply(new.state.head, cuts=new.state.cuts)
                reply = history_work.answer(new, call, blank, ())
                if not reply.held or not self.can_use(reply) or new.state.doubted or new.has_displaced:
                    return False
                new.start_wipe()  # its pages may be from before the sender's own wipe reached them
                new.commit()
        except Damaged:
            return False
        self.close()
        self._set_aside()
        self.incoming.folder.rename(self._folder)
        self._is_empty = False
        sync_path(self._folder.parent)
        with self._lock:
            self._skips += 1
        self.take_in()
        return True

    def beyond_help(self) -> Spans:
        """The gaps that neither this replica's log nor a file that it set aside can fill."""
        if not self._salvaged.issuperset(_asides_of(self._folder)):
            return ()
        with self._lock:
            return spans.gaps(spans.union(self._stored, self._queued, self._shed), self._logged)

    def write(self, now: float, keeping: Keeping = AS_STORED) -> bool:
        """Sync what was added, and delete or wipe some of what must go. Returns whether more is due."""

        def store(file: HistoryFile) -> None:
            if has_indexed := not self._applied and bool(file.state.unindexed):
                file.packs.index_some()
            if self._applied or file.is_unclaimed or has_indexed:
                self._commit(file)

        def shrink(file: HistoryFile) -> bool:
            step = history_work.Step(file)
            if not self.incoming.has_begun:  # those files may have a row that an expired one replaced
                history_work.expire(step, now, keeping)
            if step.rows:
                self._commit(file)
            passes = self._trim_passes(keeping, now)
            may_trim = self.trims.step(
                history_work.Step(file), passes, keeping, now, lambda: self._commit(file)
            )
            if file.state.unwiped:  # after every step, since nothing else empties the WAL during a wipe
                file.wipe_some()
            if self._sender and not self._sender.tend(now):
                self._sender = None
            if file.state.sizes.uncounted:
                file.count_some()
                if not file.state.sizes.uncounted:
                    self._commit(file)
            self._note_sizes(file)
            may_wipe = file.state.unwiped and not file.is_frozen
            return step.is_full or may_wipe or may_trim or not self.is_counted

        try:
            self._use(store)
        finally:  # deleting may be what makes room for the rest
            more_due = self._use(shrink, with_pending=False)
        return more_due

    def _trim_passes(self, keeping: Keeping, now: float) -> dict[Hashable, Ranges]:
        """One is made at once, and another once every trimmed record has come, by the log or from a peer."""
        skips = None if self.gaps() else self._skips
        with self._lock:
            come = min([self._logged, *(start - 1 for start, _ in self._queued + self._shed)])
        return {(each, skips if each.seq <= come else None): each.ranges for each in keeping.trimmed(now)}

    def measure(self) -> None:
        """Bring `sizes` up to all that was added."""
        self._use(self._note_sizes)

    def _note_sizes(self, file: HistoryFile) -> None:
        self.sizes, self.is_counted = dict(file.state.sizes.by_job), not file.state.sizes.uncounted

    def take_in(self) -> None:
        """Put what was added in the file's open transaction, which the next read would have to wait for."""
        self._use(lambda file: None)

    def take_in_piece(self) -> bool:
        """Likewise for the first few, if a crowd of workers' names is waiting. Returns whether one was."""
        with self._lock:
            waiting = self._pending[self._applied : self._applied + 2 * CROWD_NAMES]
        if is_crowd := sum(map(_is_name, waiting)) > CROWD_NAMES:
            self._use(self._apply_piece, with_pending=False)
        return is_crowd

    def flush(self) -> None:
        """Sync everything that was added, or raise OSError."""
        self._use(self._commit)
        with self._lock:
            self._shed = spans.without(self._shed, self._stored)
            if self._shed:
                raise OSError("records that did not fit in memory have yet to be copied from a peer")

    def absorb(self, copied: HistoryReply) -> None:
        """Store a reply to Copy. A row that it lacks may have been replaced, at any number up to its head."""
        self._absorb(copied, doubted=())

    def distrust(self, row: Row) -> None:
        """Make a gap of a peer's row that should be here and is not, unless another has its number."""

        def step(file: HistoryFile) -> None:
            if file.keys_at([row.seq]).get(row.seq, row.key) == row.key or file.load(row.seq).key == row.key:
                self._forget(file, row.seq)

        self._use(step)

    def scrub(self) -> list[Row]:
        def step(file: HistoryFile) -> list[Row]:
            file.check_in_place()
            if len(lost := file.rows_without_bodies()) > MAX_MENDS:
                raise Damaged("files of large bodies are missing")
            if lost:
                self._note_damage("a file of large bodies is missing")
                self._forget(file, *lost)
            return history_work.scrub(file)

        return self._use(step)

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
        """Copy some of what is still sound from the files set aside. Returns whether they may have more.

        A file is deleted only when it has nothing that is wanted, since a disk's errors can pass.
        """
        asides = _asides_of(self._folder)
        wanted_bytes = sum(map(_bytes_in, asides)) - _bytes_in(self._folder)
        self.lacks_room = bool(asides and self.gaps()) and wanted_bytes > _free_bytes(self._folder.parent)
        return not self.lacks_room and any(map(self._salvage, asides))

    def discard_damaged(self) -> None:
        for aside in _asides_of(self._folder):
            shutil.rmtree(aside)
        self.lacks_room = False

    def strays(self) -> list[Row]:
        return self._use(lambda file: self._strays.next_rows(file, self._cuts))

    def strays_among(self, keys: list[bytes], with_own: bool) -> list[Row]:
        """The rows of these keys in the files that are set aside, and perhaps in its own."""
        own = self._use(lambda file: history_work.rows_of(file, keys)) if with_own else []
        return own + self._strays.among(keys)

    def pass_strays(self, rows: list[Row]) -> None:
        def step(file: HistoryFile) -> None:
            self._strays.pass_rows(file, rows)
            self._commit(file)

        self._use(step)

    def start_afresh(self, with_state: bool) -> None:
        """Set aside a file whose numbers are not the shard's, and perhaps forget its state machine too."""
        self._use(self._commit)
        if not self._is_empty:
            self.close()
            self._strays.set_aside()
            log.warning(
                "history in %s is copied afresh, and kept meanwhile as %s",
                self._folder,
                self._strays.asides[-1],
            )
        with self._lock:
            self._stored = self.doubted = ()
            if with_state:
                self._forget_above(0)
                self._cuts, self._followed = NO_CUTS, 0
        self._use(self._commit)

    def cut_back(self, cuts: Cuts, seq: int) -> None:
        """Forget the numbers that these cuts give to other records. The file does so as it next opens."""
        self.close()
        with self._lock:
            self._forget_above(int(min(self.head, agreed(self._cuts, cuts))))
            self._cuts, self._followed = cuts, seq

    def disown(self, last: int) -> None:
        """Forget the records above `last`, if there are no cuts to show where they part from the log."""
        if self._cuts != NO_CUTS:
            return
        for aside in _asides_of(self._folder):
            shutil.rmtree(aside, ignore_errors=True)
        self.close()
        if last:
            with suppress(OSError):
                self._use(lambda file: self._keep_up_to(file, last), with_pending=False)
                return
        with self._lock:
            self._forget_above(0)
        shutil.rmtree(self._folder, ignore_errors=True)

    def _keep_up_to(self, file: HistoryFile, last: int) -> None:
        if self.head > last:
            with self._lock:
                self._forget_above(last)
            self._cut_off(file, last)

    def close(self) -> None:
        """Let go of the file. Pending records stay pending, and the next use opens it again."""
        if self._file:
            self._file.close()
        self._file, self._sender, self._applied = None, None, 0

    def _is_on_its_way_to(self, cuts: Cuts) -> bool:
        """Whether the state machine may yet reach the cuts of a file that it wrote before a restart."""
        return is_behind(self._cuts, cuts) and self._followed <= agreed(self._cuts, cuts)

    def _forget_above(self, last: int) -> None:
        self._pending = [record for record in one_by_one(self._pending) if record.seq <= last]
        self.pending_bytes, self._queued = _size_bytes(self._pending), _spans_of(self._pending)
        self._shed = spans.common(self._shed, ((0, last + 1),))
        self.head, self._logged = last, min(self._logged, last)
        self._stored = self.doubted = ()

    def _absorb(self, copied: HistoryReply, doubted: Spans) -> None:
        def step(file: HistoryFile) -> None:
            file.merge_all(copied.rows)
            file.state.held = spans.union(file.state.held, copied.held)
            file.state.doubted = spans.union(file.state.doubted, doubted)
            file.start_wipe()  # a drop order may have come and gone in the gap
            self._commit(file)

        self._use(lambda file: None)  # the file's own cuts come first
        with self._lock:
            if not self.can_use(copied):
                return
            self.head = max(self.head, copied.head)
            self._skips += 1
        self._use(step)

    def _salvage(self, aside: Path) -> bool:
        try:
            with closing(HistoryFile(aside, self._owner)) as old:
                if self._is_on_its_way_to(old.state.cuts):
                    return False  # the log has yet to show whether its rows still count
                copied = self._read_aside(aside, old)
        except Damaged:
            self._salvaged.add(aside)
            if self.gaps():
                return False
            copied = None
        if copied is None:
            shutil.rmtree(aside)
        elif copied.held or copied.doubts:
            self._absorb(copied, copied.doubts)
        return True

    def _read_aside(self, aside: Path, old: HistoryFile) -> HistoryReply | None:
        """The next rows that are wanted. If the file passes a cut, those before it are only doubted."""
        state, blank = old.state, self.no_evidence()
        last = int(min(state.head, agreed(blank.cuts, state.cuts)))
        with self._lock:
            self.head = max(self.head, last)
        held = state.held if last == state.head else ()
        gaps = spans.common(self.gaps(), ((0, last + 1),))
        sure = spans.common(gaps, held)
        unsure = spans.without(spans.common(gaps, spans.union(state.held, state.doubted)), self.doubted)
        if not (sure or unsure):
            return None
        done = ((0, self._salvage_from.get(aside, 0)),)
        is_sure = bool(spans.without(sure, done))
        if not (wanted := spans.without(sure if is_sure else unsure, done)):
            raise Damaged("the rest cannot be read")
        for limit in (PAGE_ROWS, 16, 1):
            try:
                part, rows = history_work.copy(old, wanted, limit)
            except Damaged:
                continue
            blank = replace(blank, head=last, rows=rows)
            return replace(blank, held=part) if is_sure else replace(blank, doubts=part)
        self._salvage_from[aside] = wanted[0][0] + 1
        return HistoryReply()

    def _use(self, step: Callable[[HistoryFile], T], with_pending: bool = True) -> T:
        """Run a step on a file that holds everything added so far, cutting out any damage on the way."""
        bad_seq = None
        for _ in range(MAX_MENDS):
            try:
                file = self._open()
                if bad_seq is not None:
                    self._forget(file, bad_seq)
                if with_pending:
                    self._apply(file)
                return step(file)
            except Damaged as damage:
                self.close()
                self._note_damage(str(damage))
                bad_seq = damage.seq
                if isinstance(damage, Gone):  # what is there now counts, as after a restart
                    with self._lock:
                        self._stored, self._salvage_from, self._salvaged = (), {}, set()
                elif bad_seq is None:
                    self._set_aside()
            except OSError:
                self.close()
                raise
        self._set_aside()
        raise OSError(f"history is damaged in many places: {self.damage}")

    def _note_damage(self, damage: str) -> None:
        log.error("history in %s is damaged: %s", self._folder, damage)
        self.damage = damage

    def _open(self) -> HistoryFile:
        if self._file is not None:
            return self._file
        file = self._file = HistoryFile(self._folder, self._owner)
        with self._lock:
            if self._is_on_its_way_to(file.state.cuts):
                self._cuts = file.state.cuts
            last = int(min(file.state.head, agreed(self._cuts, file.state.cuts)))
            self.head = max(self.head, last)
        if last < file.state.head and self._was_recovered_since(file.state.cuts):
            self._cut_off(file, last)
        elif last < file.state.head:
            log.error("history in %s is numbered differently after %d, and keeps it all", self._folder, last)
            history_work.displace_above(file, last)
            self._commit(file)
        with self._lock:
            self._stored, self.doubted = file.state.held, file.state.doubted
        self._is_empty = not (self._stored or self.doubted)
        return file

    def _was_recovered_since(self, cuts: Cuts) -> bool:
        """Only that gives records up. It can commit one entry of the old epoch, before its own cut."""
        own = epoch(cuts[-1].term)
        return own != epoch(self._cuts[-1].term) or own < epoch(self.term())

    def _cut_off(self, file: HistoryFile, last: int) -> None:
        log.warning("history in %s drops its records after %d, which a recovery gave up", self._folder, last)
        history_work.cut_off(file, last)
        file.start_wipe()
        self._commit(file)

    def _apply(self, file: HistoryFile) -> None:
        with self._lock:
            records, queued, size = self._pending[self._applied :], self._queued, self.pending_bytes
            self._blank = HistoryReply(self.head, cuts=self._cuts)
        file.add_all(records)
        self._applied, self._applied_bytes = self._applied + len(records), size
        file.state.held = spans.union(file.state.held, queued)

    def _apply_piece(self, file: HistoryFile) -> None:
        with self._lock:
            records = self._pending[self._applied : self._applied + PIECE_RECORDS]
        file.add_all(records)
        self._applied_bytes = _size_bytes(records) + (self._applied_bytes if self._applied else 0)
        self._applied += len(records)
        file.state.held = spans.union(file.state.held, _spans_of(records))

    def _commit(self, file: HistoryFile) -> None:
        state = file.state
        with self._lock:
            state.head, state.cuts = self.head, self._cuts
        state.doubted = spans.without(state.doubted, state.held)
        file.commit()
        with self._lock:
            self.pending_bytes -= self._applied_bytes if self._applied else 0
            del self._pending[: self._applied]
            self._queued = _spans_of(self._pending)
            self._stored, self.doubted, self._applied = state.held, state.doubted, 0
        self._is_empty = not (self._stored or self.doubted)

    def _forget(self, file: HistoryFile, *seqs: int) -> None:
        gone = spans.union(map(file.discard, seqs))
        file.state.held = spans.without(file.state.held, gone)
        file.state.doubted = spans.without(file.state.doubted, gone)
        self._commit(file)

    def _set_aside(self) -> None:
        """Start a new file. The old one is kept for salvage, beside any earlier ones."""
        with self._lock:
            self._stored, self.doubted, self._salvage_from, self._salvaged = (), (), {}, set()
        if self._is_empty or not self._folder.exists():  # or a disk that goes on failing would fill with them
            with suppress(FileNotFoundError):
                shutil.rmtree(self._folder)
            return
        suffixes = (f".damaged-{number}" if number > 1 else ".damaged" for number in itertools.count(1))
        self._folder.rename(next(itertools.filterfalse(Path.exists, map(self._folder.with_suffix, suffixes))))
        self._is_empty = True


def _asides_of(folder: Path) -> list[Path]:
    """The folders of this history's damaged files."""
    return beside(folder, DAMAGED)


def _free_bytes(folder: Path) -> int:
    return shutil.disk_usage(folder).free


def _bytes_in(folder: Path) -> int:
    return sum(path.stat().st_size for path in paths_in(folder, HISTORY_FILE))


def _is_name(each: Record | Records) -> bool:
    """Only those belong to no job."""
    return isinstance(each, Record) and each.key.startswith(_NO_JOB)


def _span_of(each: Record | Records) -> tuple[int, int]:
    return each.seq, each.seq + (len(each.keys) if isinstance(each, Records) else 1)


def _spans_of(records: Sequence[Record | Records]) -> Spans:
    starts, stops = zip(*map(_span_of, records), strict=True) if records else ((), ())
    if starts and starts[1:] == stops[:-1]:  # as the state machine makes them
        return ((starts[0], stops[-1]),)
    return spans.union(zip(starts, stops, strict=True))


def _size_bytes(records: Sequence[Record | Records]) -> int:
    size = 0
    for each in records:
        if isinstance(each, Records):
            size += sum(map(len, each.bodies)) + (len(each.keys[0]) + PACKED_OVERHEAD_BYTES) * len(each.keys)
        else:
            size += len(each.key) + len(each.body) + RECORD_OVERHEAD_BYTES
    return size
