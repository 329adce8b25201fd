"""A round's holds as columns: see assignment.py."""

from typing import NamedTuple

import numpy as np

from tallyhouse.wire.columns import Column

NO_SEAT = -1  # in the hold of a worker that answered through another gateway


class Holds(NamedTuple):
    """Columns of 64-bit numbers."""

    workers: Column
    leases: Column
    seats: Column
    attempts: Column
    tasks: Column

    def take(self, rows: Column | slice) -> "Holds":
        return Holds(*(column[rows] for column in self))

    def named(self, rows: Column) -> bytes:
        """These as HOLDER rows."""
        return bytes(np.column_stack((self.seats[rows], self.workers[rows])).astype("<i8").tobytes())

    def packed(self) -> bytearray:
        return bytearray(np.concatenate(self, dtype="i8").data)


HOLD_BYTES = 8 * len(Holds._fields)
