"""Each worker's mark, made once from its name, so that a large seal need not look at any name again.

The marks are in a hash table of arrays, in which all of a round's contributors are looked up at once.
"""

import hashlib
from collections.abc import Generator, Iterable

import numpy as np
from numpy.typing import NDArray

from tallyhouse.model.seal import LISTED_NAMES, name_lines, name_mark
from tallyhouse.rounds.replicated.names import Names

PIECE_MARKS = 512
_LEAST_BITS = 10
_SPREAD = np.uint64(0x9E3779B97F4A7C15)  # Fibonacci hashing, which keeps serial numbers apart

Words = NDArray[np.uint64]


def listed_hash(workers: Iterable[int], just_told: dict[int, str], told: Names) -> bytes | None:
    """The `names_hash` of a seal with at most LISTED_NAMES contributors."""
    names = [just_told.get(each) or told.known(each) for each in workers]
    return hashlib.sha256(name_lines(names)).digest() if all(names) else None


class NameMarks:
    """It holds only names that the shard has logged, and none for longer than the shard does."""

    def __init__(self) -> None:
        self._turned = 0.0
        self._clear(_LEAST_BITS)

    def hashing(
        self, workers: Words, just_told: dict[int, str], told: Names
    ) -> Generator[bytes, None, bytes | None]:
        """A seal's `names_hash`. None if a name is unknown, since a reader might be given it later."""
        if len(workers) <= LISTED_NAMES:
            return listed_hash(workers.tolist(), just_told, told)
        if told.turned != self._turned:
            self._turned = told.turned
            self._clear(_LEAST_BITS)
        marks = self._marks[self._places(workers)]
        new = np.flatnonzero(marks == 0)
        for start in range(0, len(new), PIECE_MARKS):
            if start:
                yield b""
            piece = new[start : start + PIECE_MARKS]
            ids = workers[piece].tolist()
            logged = list(map(told.known, ids))
            names = [just_told.get(each) or name for each, name in zip(ids, logged, strict=True)]
            if not all(names):
                return None
            marks[piece] = np.frombuffer(b"".join(map(name_mark, ids, names)), "<u8")
            lasting = piece[list(map(all, zip(ids, logged, strict=True)))]
            self._add(workers[lasting], marks[lasting])
        return hashlib.sha256(marks.tobytes()).digest()

    def _clear(self, bits: int) -> None:
        self._bits, self._count = bits, 0
        self._workers, self._marks = np.zeros((2, 1 << bits), "<u8")  # 0 in both is a free place

    def _places(self, workers: Words) -> NDArray[np.int64]:
        """Where each is, or else the free place that it would take."""
        places = (workers * _SPREAD >> np.uint64(64 - self._bits)).view(np.int64)
        astray = np.flatnonzero(self._workers[places] != workers)
        while len(astray := astray[self._workers[places[astray]] != 0]):
            places[astray] = (places[astray] + 1) % len(self._workers)
            astray = astray[self._workers[places[astray]] != workers[astray]]
        return places

    def _add(self, workers: Words, marks: Words) -> None:
        if 4 * (self._count + len(workers)) > len(self._workers):
            held = np.flatnonzero(self._workers)
            workers, marks = np.append(workers, self._workers[held]), np.append(marks, self._marks[held])
            self._clear((4 * len(workers)).bit_length())
        self._count += len(workers)
        while len(workers):
            places = self._places(workers)
            self._workers[places] = workers
            has_place = self._workers[places] == workers  # several may have wanted one
            self._marks[places[has_place]] = marks[has_place]
            workers, marks = workers[~has_place], marks[~has_place]
