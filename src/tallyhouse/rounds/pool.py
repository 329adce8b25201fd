"""Columns with one cell for each seat of many rounds, so that a mixed batch is one array operation."""

from typing import Any

import numpy as np
from numpy.typing import NDArray


class Pool:
    """Hands out zeroed stretches. Untouched cells cost no memory, so start large to avoid copying."""

    def __init__(self, cells: int, **dtypes: str) -> None:
        self._columns = {name: np.zeros(cells, dtype) for name, dtype in dtypes.items()}
        self._cells = cells
        self._top = 0
        self._free: dict[int, list[int]] = {}

    def __getitem__(self, column: str) -> NDArray[Any]:
        return self._columns[column]

    def take(self, count: int) -> int:
        size = _size_class(count)
        if free := self._free.get(size):
            base = free.pop()
            for column in self._columns.values():
                column[base : base + size] = 0
            return base
        base = self._top
        self._top += size
        if self._top > self._cells:
            self._cells = 2 * self._top
            for name, old in self._columns.items():
                self._columns[name] = np.zeros(self._cells, old.dtype)
                self._columns[name][:base] = old[:base]
        return base

    def give_back(self, base: int, count: int) -> None:
        self._free.setdefault(_size_class(count), []).append(base)


def _size_class(count: int) -> int:
    """Round up by at most a quarter, so that similar fan-outs reuse each other's stretches."""
    step = 1 << max(0, count.bit_length() - 3)
    return -(-count // step) * step
