"""The bounded steps of work on a history file: answering, copying, expiring and scrubbing."""

import math
import zlib
from collections.abc import Callable

from msgspec.structs import replace

from tallyhouse.storage import spans
from tallyhouse.storage.history_bodies import LARGE_BYTES
from tallyhouse.storage.history_database import Damaged
from tallyhouse.storage.history_file import LAST_SEQ, LOOKUP_KEYS, PAGE_ROWS, HistoryFile
from tallyhouse.wire.history import (
    DROP,
    Copy,
    HistoryReply,
    Keeping,
    ListKeys,
    Lookup,
    Row,
    Spans,
)

MAX_REPLY_BYTES = 1 << 20  # passed by at most one record
STEP_BYTES = 8 << 20  # deleted in one commit, which moves as much again through the WAL. Passed by one row.
STEP_ROWS = 1024
SINGLE_ROWS = 64  # of those, that are left for large rows and drop orders
PACK_ROWS = 8  # that a pack counts as
SCRUB_ROWS = 128
ORDER_RETRY_S = 10.0
ORDER_KEPT_S = 120.0  # for replicas that are away. After longer, their sweep finds a deleted job's rows
LOOK_AGAIN_S = 2.0  # at a row that is needed for an unknown time,
OVERDUE_SHARE = 0.25  # or this much of the time that it has outlived its expiry,
LONGEST_PAUSE_S = 3600.0  # up to this
BESIDE_ROWS = 32  # on each side of a gap


class Step:
    """Counts what one commit deletes, so that it needs little time, memory and free disk."""

    def __init__(self, file: HistoryFile) -> None:
        self.file = file
        self.rows = self._bytes = 0

    @property
    def is_full(self) -> bool:
        return self.rows >= STEP_ROWS or self._bytes >= STEP_BYTES

    def count(self, rows: int, size_bytes: int) -> None:
        self.rows, self._bytes = self.rows + rows, self._bytes + size_bytes

    def delete(self, seq: int) -> None:
        self.count(1, self.file.delete(seq))


def answer(
    file: HistoryFile, call: Lookup | ListKeys | Copy, blank: HistoryReply, beyond_help: Spans
) -> HistoryReply:
    """`blank` has the replica's head and cuts."""
    held, doubted = file.state.held, file.state.doubted
    match call:
        case Lookup():
            rows, keys = _lookup(file, call)
            return replace(blank, held=held, rows=rows, keys=keys)
        case ListKeys():
            listed = file.keys(call.start, call.end, max(0, min(call.limit, PAGE_ROWS)))
            return replace(blank, held=held, keys=[key for key, _ in listed])
        case Copy() if _is_numbered_otherwise(file, call.beside):
            return replace(blank, is_numbered_otherwise=True)
        case Copy() if wanted := spans.common(call.gaps, held):
            copied, rows = copy(file, wanted, PAGE_ROWS)
            return replace(blank, held=copied, rows=rows)
        case Copy():
            missing = spans.common(call.gaps, beyond_help)
            doubts, rows = copy(file, spans.common(missing, doubted), PAGE_ROWS)
            return replace(blank, rows=rows, lacks=spans.without(missing, doubted), doubts=doubts)


def beside(file: HistoryFile, gaps: Spans) -> dict[int, int]:
    """For a Copy of these gaps. If two files number their rows differently, it shows at the gaps' edges."""
    seqs = {
        seq
        for start, stop in {*gaps[:2], *gaps[-2:]}
        for seq in (*file.seqs_below(start, BESIDE_ROWS), *file.seqs(stop, LAST_SEQ, BESIDE_ROWS))
    }
    keys = file.keys_at(sorted(seqs))
    filed = file.find_all([key for key in keys.values() if key])
    return {seq: zlib.crc32(key) for seq, key in keys.items() if filed.get(key) == seq}


def _is_numbered_otherwise(file: HistoryFile, hashes: dict[int, int]) -> bool:
    """A row may have expired or been replaced, but no other can have its number."""
    return any(
        zlib.crc32(key or b"") != hashes[seq] and zlib.crc32(file.load(seq).key) != hashes[seq]
        for seq, key in file.keys_at(list(hashes)).items()
    )


def _lookup(file: HistoryFile, call: Lookup) -> tuple[list[Row], list[bytes]]:
    """Rows for as many of the first keys as fit in a reply, with their drop orders, and those keys."""
    rows, keys = [], []
    room_bytes = min(call.max_bytes, MAX_REPLY_BYTES)
    small, large = file.get_small(wanted := call.keys[:LOOKUP_KEYS])
    for key in wanted:
        keys.append(key)
        if row := file.load_for(key, large[key]) if key in large else small.get(key):
            rows.append(row)
            room_bytes -= len(row.body)
            if room_bytes < 0:
                break
    return rows + orders(file, keys), keys


def rows_of(file: HistoryFile, keys: list[bytes]) -> list[Row]:
    """A large body is left out."""
    rows = (file.load_for(key, seq) for key, seq in file.find_all(keys).items())
    return [row if len(row.body) < LARGE_BYTES else replace(row, body=b"") for row in rows]


def orders(file: HistoryFile, keys: list[bytes]) -> list[Row]:
    """The drop orders that bear on these keys."""
    wanted = {DROP + key[:length] for length in file.state.order_lengths for key in keys}
    return [file.load_for(key, seq) for key, seq in sorted(file.find_all(list(wanted)).items())]


def copy(file: HistoryFile, wanted: Spans, limit: int) -> tuple[Spans, list[Row]]:
    """The first part of `wanted`, and every row in that part."""
    rows: list[Row] = []
    room_bytes = MAX_REPLY_BYTES
    for start, stop in wanted:
        for seq in file.seqs(start, stop, limit - len(rows)):
            rows.append(file.load(seq))
            room_bytes -= len(rows[-1].body)
            if room_bytes <= 0 or len(rows) == limit:
                return spans.common(wanted, ((0, seq + 1),)), rows
    return wanted, rows


def expire(step: Step, now: float, keeping: Keeping) -> None:
    """Delete what has expired or been dropped, until the step is full."""
    file, spent = step.file, []
    for pack in file.packs.due(now, STEP_ROWS // PACK_ROWS):
        if all(keeping.has_expired(record, now) for record in pack.outline()):
            spent.append(pack)
            step.rows += PACK_ROWS
        elif not step.is_full:
            file.unpack(pack)
            step.rows += len(pack.keys)
    file.packs.delete(spent)
    step.rows += file.delete_small_due(now, STEP_ROWS - SINGLE_ROWS, keeping)
    while not step.is_full and (row := file.first_due(now)):
        if (expiry := keeping.expiry(row)) > now:
            pause_s = min(max(LOOK_AGAIN_S, OVERDUE_SHARE * (now - row.expires)), LONGEST_PAUSE_S)
            step.delete(row.seq)
            file.put(replace(row, due=expiry if expiry < math.inf else now + pause_s))
        elif row.key.startswith(DROP):
            _carry_out(step, row, now, keeping)
        else:
            step.delete(row.seq)


def drop(step: Step, prefix: bytes, before: int) -> None:
    """Delete the rows with this prefix and a lower number, until the step is full."""
    start = prefix
    while page := step.file.keys(start, _after(prefix), PAGE_ROWS):
        seqs = [seq for _, seq in page if seq < before]
        packs = {pack.first: pack for pack in step.file.packs.holding_all(seqs).values()}.values()
        whole = [each for each in packs if each.stop <= before and each.is_under(prefix)]
        step.file.packs.delete(whole)
        step.rows += PACK_ROWS * len(whole)
        gone = {seq for pack in whole for seq in pack.seqs}
        for seq in seqs:
            if seq not in gone:
                step.delete(seq)
            if step.is_full:
                return
        start = page[-1][0] + b"\0"


def cut_off(file: HistoryFile, last: int) -> None:
    """Delete the rows above `last`, and doubt the rest. If it is interrupted, the head still shows them."""
    state = file.state
    state.doubted = spans.common(spans.union(state.held, state.doubted), ((0, last + 1),))
    state.held = state.unscrubbed = ()
    step = Step(file)
    while seqs := file.seqs(last + 1, LAST_SEQ, PAGE_ROWS):
        for seq in seqs:
            step.delete(seq)
            if step.is_full:
                file.commit()
                step = Step(file)
    state.head = last


def displace_above(file: HistoryFile, last: int) -> None:
    """Keep the rows above `last` as strays. If it is interrupted, the head still shows the rest."""
    state, below = file.state, ((0, last + 1),)
    state.held, state.doubted = spans.common(state.held, below), spans.common(state.doubted, below)
    state.unscrubbed = ()
    while rows := copy(file, ((last + 1, LAST_SEQ),), PAGE_ROWS)[1]:
        for row in rows:
            file.displace(row.seq)
        file.commit()
    state.head = last


def _after(prefix: bytes) -> bytes:
    """The first key past all that have this prefix."""
    stem = prefix.rstrip(b"\xff")
    return min(stem[:-1] + bytes([stem[-1] + 1]), DROP) if stem else DROP


def sweep(
    file: HistoryFile, start: bytes, prefix_bytes: int, is_orphan: Callable[[Row], bool]
) -> bytes | None:
    """Drop the next few prefixes whose order came and went unseen. Returns where to go on, if anywhere."""
    for _ in range(SCRUB_ROWS):
        if not (first := file.keys(start, DROP, 1)):
            return None
        row = file.load(first[0][1])
        prefix = row.key[:prefix_bytes]
        if is_orphan(row) and not orders(file, [row.key]):  # an order that is here may not be due
            drop(Step(file), prefix, LAST_SEQ)
            file.start_wipe()
            break
        start = _after(prefix)
    return start


def _carry_out(step: Step, order: Row, now: float, keeping: Keeping) -> None:
    """Delete some of an order's rows, and in the end the order."""
    file, before = step.file, step.rows
    drop(step, order.key[len(DROP) :], order.seq)
    # Rows that expired left copies too.
    if order.drops_a_job and (step.rows > before or order.due == order.expires):
        file.start_wipe()
    if step.is_full:
        return
    more_may_come = spans.gaps(file.state.held, order.seq)
    due = now + ORDER_RETRY_S if more_may_come else order.expires + ORDER_KEPT_S
    if due <= now and keeping.still_needs(order, now):
        due = now + LONGEST_PAUSE_S
    step.delete(order.seq)
    if due > now:
        file.put(replace(order, due=due))


def scrub(file: HistoryFile) -> list[Row]:
    """Read the next few rows through every tree, so that damage is found while peers can still mend it.

    A pass covers what was held when it began. One that ran on to the newest row would never end.
    """
    if not file.state.unscrubbed:
        file.forget_cache()
        file.state.unscrubbed = file.state.held
    done, rows = copy(file, file.state.unscrubbed, SCRUB_ROWS)
    if file.find_all([row.key for row in rows]) != {row.key: row.seq for row in rows}:
        raise Damaged("a row is missing from the key indexes")
    file.state.unscrubbed = spans.without(file.state.unscrubbed, done)
    return rows
