"""What a gateway knows of each connection, as columns in one block of memory. table.h lists them.

An ordinary step passes the whole table to native code, and calls NumPy hardly at all: after a sleep, each
kind of call costs as much as a pass over thousands of rows. Rarer work sees the same columns as arrays.

There is a row for every 16-bit number, so no native pass can read past one. Unused rows take no memory.
"""

import mmap

import numpy as np

from tallyhouse.gateway.presence import _scans
from tallyhouse.wire.columns import Column


class Table(mmap.mmap):
    rows: int  # that Python sees

    def __new__(cls, rows: int) -> "Table":
        table = super().__new__(cls, -1, _scans.TABLE_BYTES, mmap.MAP_PRIVATE)
        table.rows = rows
        return table

    def column(self, name: str, first: float = 0) -> Column:
        """Its owner asks once, and gives the value with which it starts."""
        offset, form = _scans.COLUMNS[name]
        column: Column = np.frombuffer(self, form, self.rows, offset)
        if first:
            column[:] = first
        return column
