"""The bounded steps of work on a history file: answering, copying, expiring and scrubbing."""

from collections.abc import Callable

from msgspec.structs import replace

from tallyhouse.storage import spans
from tallyhouse.storage.history_file import PAGE_ROWS, Damaged, HistoryFile
from tallyhouse.wire.history import DROP, Copy, HistoryCall, HistoryReply, ListKeys, Lookup, Row, Spans

MAX_REPLY_BYTES = 1 << 20  # passed by at most one record
EXPIRY_ROWS = 1024
SCRUB_ROWS = 128
ORDER_RETRY_S = 10.0
ORDER_KEPT_S = 120.0  # for replicas that are away. After longer, their sweep finds the rows to delete
LAST_SEQ = 2**63 - 1


def answer(file: HistoryFile, call: HistoryCall, head: int, held: Spans) -> HistoryReply:
    match call:
        case Lookup():
            return HistoryReply(head, held, *_lookup(file, call))
        case ListKeys():
            listed = file.keys(call.start, call.end, max(0, min(call.limit, PAGE_ROWS)))
            return HistoryReply(head, held, keys=[key for key, _ in listed])
        case Copy():
            return HistoryReply(head, *copy(file, spans.common(call.gaps, held), PAGE_ROWS))


def _lookup(file: HistoryFile, call: Lookup) -> tuple[list[Row], list[bytes]]:
    """Rows for as many of the first keys as fit in a reply, with their drop orders, and those keys."""
    rows, keys = [], []
    room_bytes = min(call.max_bytes, MAX_REPLY_BYTES)
    found = file.find_all(call.keys[:PAGE_ROWS])
    for key in call.keys[:PAGE_ROWS]:
        keys.append(key)
        if key in found:
            rows.append(file.load_for(key, found[key]))
            room_bytes -= len(rows[-1].body)
            if room_bytes < 0:
                break
    return rows + orders(file, keys), keys


def orders(file: HistoryFile, keys: list[bytes]) -> list[Row]:
    """The drop orders that bear on these keys."""
    wanted = {DROP + key[:length] for key in keys for length in file.state.order_lengths}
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


def expire(file: HistoryFile, now: float) -> int:
    """Delete some of what has expired or been dropped. Returns how many rows changed."""
    changed = 0
    while changed < EXPIRY_ROWS and (row := file.first_due(now)):
        if row.key.startswith(DROP):
            changed += _carry_out(file, row, now)
        else:
            file.delete(row.seq)
        changed += 1
    return changed


def drop(file: HistoryFile, prefix: bytes, before: int) -> int:
    """Delete about EXPIRY_ROWS at most of the rows with this prefix and a lower number. Returns how many."""
    start, deleted = prefix, 0
    while deleted < EXPIRY_ROWS and (page := file.keys(start, _after(prefix), PAGE_ROWS)):
        for seq in (seq for _, seq in page if seq < before):
            file.delete(seq)
            deleted += 1
        start = page[-1][0] + b"\0"
    return deleted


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
            drop(file, prefix, LAST_SEQ)
            file.start_wipe()
            break
        start = _after(prefix)
    return start


def _carry_out(file: HistoryFile, order: Row, now: float) -> int:
    """Delete some of an order's rows, and in the end the order."""
    deleted = drop(file, order.key[len(DROP) :], order.seq)
    if order.drops_a_job and (deleted or order.due == order.expires):  # rows that expired left copies too
        file.start_wipe()
    if deleted >= EXPIRY_ROWS:
        return deleted
    more_may_come = spans.gaps(file.state.held, order.seq)
    due = now + ORDER_RETRY_S if more_may_come else order.expires + ORDER_KEPT_S
    if due > now:
        file.put(replace(order, due=due))
    else:
        file.delete(order.seq)
    return deleted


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
