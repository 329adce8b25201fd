"""Deletes the rows that trims have expired, a bounded step at a time.

Such a row's own expiry may be never, so it is found by its key. Progress is kept only in memory, since a
replay of the log or a copy from a peer can bring rows back. A range that is already empty costs little.
"""

from collections import Counter
from collections.abc import Callable, Hashable

from msgspec.structs import replace

from tallyhouse.storage.history_file import PAGE_ROWS
from tallyhouse.storage.history_packs import Pack
from tallyhouse.storage.history_work import PACK_ROWS, STEP_BYTES, Step
from tallyhouse.wire.history import Keeping, KeyRange, Row

EMPTY_PAGE_ROWS = 16  # that the search of an empty range counts as

Ranges = tuple[KeyRange, ...]


class Trims:
    def __init__(self) -> None:
        self.freed: Counter[int] = Counter()  # bytes by job, since the process started
        self._left: dict[Hashable, Ranges] = {}

    def step(
        self,
        step: Step,
        passes: dict[Hashable, Ranges],
        keeping: Keeping,
        now: float,
        commit: Callable[[], None],
    ) -> bool:
        """Goes on with these passes, each of which is made once. Returns whether more is due."""
        left = {name: self._left.get(name, ranges) for name, ranges in passes.items()}
        file, was_due = step.file, any(left.values())
        before = Counter(file.state.sizes.by_job if was_due else ())
        for name, ranges in left.items():
            while ranges and not step.is_full:
                start = _trim_page(step, ranges[0], keeping, now)
                ranges = ranges[1:] if start is None else (ranges[0]._replace(start=start), *ranges[1:])
            left[name] = ranges
        if was_due:
            commit()
            freed = before - Counter(file.state.sizes.by_job)
            self.freed = self.freed + freed  # not in place, as the loop's thread reads it
        self._left = left
        if was_due and not any(left.values()):
            file.give_back_space()
        return any(left.values())


def _trim_page(step: Step, keys: KeyRange, keeping: Keeping, now: float) -> bytes | None:
    """Returns the key to go on from, if any."""
    file, page = step.file, step.file.keys(keys.start, keys.end, PAGE_ROWS)
    if not page:
        step.count(EMPTY_PAGE_ROWS, 0)
        return None
    packs = file.packs.holding_all([seq for _, seq in page])
    small = {} if keys.is_whole else file.load_small([seq for _, seq in page if seq not in packs])
    cut = _Cut(step, keeping, now)
    for key, seq in page:
        if seq in packs:
            cut.judge_pack(packs[seq])
        elif keys.is_whole:
            cut.drop_row(key, seq)
        else:
            cut.judge_row(small.get(seq) or file.load_for(key, seq))
        if step.is_full:
            break
    return cut.carry_out() or key + b"\0"


class _Cut:
    """What is to go of one page of keys, so that it takes only a few statements."""

    def __init__(self, step: Step, keeping: Keeping, now: float) -> None:
        self._step, self._keeping, self._now = step, keeping, now
        self._rows: dict[int, bytes] = {}  # keys, by number
        self._packs: list[Pack] = []
        self._survivors: list[Row] = []  # of those packs
        self._judged: set[int] = set()  # packs

    def drop_row(self, key: bytes, seq: int) -> None:
        self._step.count(1, 0)
        self._rows[seq] = key

    def judge_row(self, row: Row) -> None:
        self._step.count(1, len(row.body))
        if not (left := self._left_of([row])):
            self._rows[row.seq] = row.key
        elif left != [row]:
            self._step.file.delete(row.seq)
            self._step.file.put(*left)

    def judge_pack(self, pack: Pack) -> None:
        if pack.first in self._judged:
            return
        self._judged.add(pack.first)
        self._step.count(PACK_ROWS, 0)
        if all(self._keeping.is_trimmed(record, self._now) for record in pack.outline()):
            self._packs.append(pack)
            return
        self._step.count(0, pack.size_bytes)
        rows = list(map(self._step.file.packs.read(pack).row, pack.seqs))
        if (left := self._left_of(rows)) != rows:
            self._packs.append(pack)
            self._survivors += left

    def carry_out(self) -> bytes | None:
        """Returns the first key that had to be left for another step, if any."""
        file, keys = self._step.file, list(self._rows.values())
        file.packs.delete(self._packs)
        file.put(*self._survivors)
        sizes = file.delete_rows(list(self._rows), STEP_BYTES)
        self._step.count(len(self._survivors), sum(sizes))
        return keys[len(sizes)] if len(sizes) < len(keys) else None

    def _left_of(self, rows: list[Row]) -> list[Row]:
        kept = (row for row in rows if not self._keeping.is_trimmed(row, self._now))
        return [replace(row, body=self._keeping.slimmed(row)) for row in kept]
