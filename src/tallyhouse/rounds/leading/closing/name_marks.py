"""Each worker's mark, made once from its name, so that a large seal need not look at any name again.

Every replica makes them as names are logged, so that a new leader's first seals find them ready.
"""

import hashlib
from array import array
from collections.abc import Generator, Iterable
from itertools import chain

import numpy as np
from numpy.typing import NDArray

from tallyhouse.model.seal import LISTED_NAMES, name_lines, name_mark
from tallyhouse.rounds.leading.closing import _marks
from tallyhouse.rounds.replicated.names import Names

PIECE_MARKS = 512
MARK_BYTES = 8
ROOM_BYTES = 32  # in the table for each worker, at least, which leaves half of it free


def listed_hash(workers: Iterable[int], just_told: dict[int, str], told: Names) -> bytes | None:
    """The `names_hash` of a seal with at most LISTED_NAMES contributors."""
    names = [just_told.get(each) or told.known(each) for each in workers]
    return hashlib.sha256(name_lines(names)).digest() if all(names) else None


class NameMarks:
    """It holds only names that the shard has logged, and none for longer than the shard does."""

    def __init__(self) -> None:
        self._table, self._count, self._turned = bytearray(), 0, 0.0
        self._unmarked: dict[int, None] = {}

    def prepare(self, workers: Iterable[int], told: Names) -> None:
        """Call it for each entry, with the workers whose names it has logged. It marks a few at a time."""
        self._unmarked |= dict.fromkeys(workers)
        if self._unmarked:
            some = [self._unmarked.popitem()[0] for _ in range(min(PIECE_MARKS, len(self._unmarked)))]
            self._keep({each: name_mark(each, name) for each in some if (name := told.known(each))}, told)

    def hashing(
        self, workers: NDArray[np.uint64], just_told: dict[int, str], told: Names
    ) -> Generator[bytes, None, bytes | None]:
        """A seal's `names_hash`. None if a name is unknown, since a reader might be given it later."""
        if len(workers) <= LISTED_NAMES:
            return listed_hash(workers.tolist(), just_told, told)
        self._make_room(0, told)
        marks, missing = _marks.look_up(self._table, workers.tobytes())
        for start in range(0, len(missing), PIECE_MARKS):
            if start:
                yield b""
            places, lasting = missing[start : start + PIECE_MARKS], {}
            for place, worker in zip(places, workers[places].tolist(), strict=True):
                logged = told.known(worker)
                if not (name := just_told.get(worker) or logged):
                    return None
                mark = marks[place * MARK_BYTES : (place + 1) * MARK_BYTES] = name_mark(worker, name)
                if logged:
                    lasting[worker] = mark
            self._keep(lasting, told)
        return hashlib.sha256(marks).digest()

    def _keep(self, marks: dict[int, bytes], told: Names) -> None:
        self._make_room(len(marks), told)
        self._count += _marks.put(self._table, array("Q", marks).tobytes(), b"".join(marks.values()))

    def _make_room(self, more: int, told: Names) -> None:
        """A new table has only the workers whose names are still known."""
        if told.turned == self._turned and (self._count + more) * ROOM_BYTES <= len(self._table):
            return
        known = array("Q", chain(told.newer, told.older))
        marks, _ = _marks.look_up(self._table, known.tobytes())
        self._table, self._turned = bytearray(2 * ROOM_BYTES * (len(known) + more)), told.turned
        self._count = _marks.put(self._table, known.tobytes(), marks)
