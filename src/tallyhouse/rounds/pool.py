"""Columns with one cell for each seat of many rounds, so that a mixed batch is one array operation."""

from collections.abc import Callable

import numpy as np
import zstandard
from msgspec import Struct

from tallyhouse.wire.columns import Column, true_at

Cells = slice | Column
Undo = list[tuple[Cells, list[Column]]]  # cells, and what each column held there

PIECE_CELLS = 1 << 19  # part of the stored format


class Image(Struct, array_like=True):
    top: int
    free: dict[int, list[int]]
    pieces: list[list[bytes]]  # each column of each stretch, compressed


class Pool:
    """Hands out zeroed stretches. Untouched cells cost no memory, so start large to avoid copying."""

    def __init__(self, cells: int, **dtypes: str) -> None:
        self._columns = {name: np.zeros(cells, dtype) for name, dtype in dtypes.items()}
        self._cells = cells
        self._top = 0
        self._free: dict[int, list[int]] = {}
        self._undo: Undo | None = None  # while an image is being made

    def __getitem__(self, column: str) -> Column:
        return self._columns[column]

    def take(self, count: int) -> int:
        size = _size_class(count)
        if free := self._free.get(size):
            base = free.pop()
            self.write(slice(base, base + size), *[0] * len(self._columns))
            return base
        self._grow(self._top + size)
        self._top += size
        return self._top - size

    def give_back(self, base: int, count: int) -> None:
        self._free.setdefault(_size_class(count), []).append(base)

    def write(self, cells: Cells, *values: Column | int) -> None:
        """Set these cells of every column."""
        if (undo := self._undo) is not None:
            undo.append((cells, [column[cells].copy() for column in self._columns.values()]))
        for column, value in zip(self._columns.values(), values, strict=True):
            column[cells] = value

    def freeze(self) -> Callable[[], Image]:
        """A function that gives the pool as it is now, from another thread, while `write` goes on.

        Copying it here would stall the loop, so the thread copies and then takes back the later writes.
        """
        undo: Undo = []
        self._undo, columns, top = undo, list(self._columns.values()), self._top
        free = {size: list(bases) for size, bases in self._free.items()}

        def piece(start: int) -> list[bytes]:
            stop = min(top, start + PIECE_CELLS)
            copies = [column[start:stop].copy() for column in columns]
            for cells, olds in reversed(undo[:]):
                at = np.arange(cells.start, cells.stop) if isinstance(cells, slice) else cells
                if len(inside := true_at((at >= start) & (at < stop))):
                    for copy, old in zip(copies, olds, strict=True):
                        copy[at[inside] - start] = old[inside]
            return [zstandard.compress(copy.data, 1) for copy in copies]

        def image() -> Image:
            try:
                return Image(top, free, [piece(start) for start in range(0, top, PIECE_CELLS)])
            finally:
                if self._undo is undo:
                    self._undo = None

        return image

    def load(self, image: Image) -> None:
        """Fill an unused pool."""
        self._grow(image.top)
        self._top, self._free = image.top, image.free
        for number, piece in enumerate(image.pieces):
            for column, packed in zip(self._columns.values(), piece, strict=True):
                cells = np.frombuffer(zstandard.decompress(packed), column.dtype)
                column[number * PIECE_CELLS :][: len(cells)] = cells

    def _grow(self, top: int) -> None:
        if top > self._cells:
            self._cells = 2 * top
            for name, old in self._columns.items():
                self._columns[name] = np.zeros(self._cells, old.dtype)
                self._columns[name][: self._top] = old[: self._top]


def _size_class(count: int) -> int:
    """Round up by at most a quarter, so that similar fan-outs reuse each other's stretches."""
    step = 1 << max(0, count.bit_length() - 3)
    return -(-count // step) * step
