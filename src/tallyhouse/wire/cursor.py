"""A reader's place among rounds that settle in any order.

The reader alone keeps it, so it holds through any failover, and on any node.
"""

from collections.abc import Iterable

import numpy as np
from msgspec import Struct

from tallyhouse.model.witness import Witness
from tallyhouse.wire import bitmaps
from tallyhouse.wire.bitmaps import Bitmap
from tallyhouse.wire.calls import ReadSeals


class Cursor(Struct):
    after: int = 0  # it wants no round up to this one,
    skip: Bitmap = 0  # nor these, counting from the next,
    until: int | None = None  # nor any past this one
    witness: Witness | None = None  # of what it has read

    @classmethod
    def of(cls, rounds: Iterable[int]) -> "Cursor":
        """One that wants only these rounds, of which there is at least one."""
        numbers = np.fromiter(rounds, np.int64)
        first, last = int(numbers.min()), int(numbers.max())
        return cls(first - 1, bitmaps.every(last + 1 - first) & ~bitmaps.of_numbers(numbers - first), last)

    def call(self, job: int, limit: int, wait: float) -> ReadSeals:
        call = ReadSeals(job=job, after=self.after, limit=limit, wait=wait, ordered=False, until=self.until)
        call.skip, call.witness = bitmaps.pack(self.skip), self.witness
        return call

    def take(self, rounds: Iterable[int]) -> None:
        """Note that these have been read."""
        places = np.fromiter(rounds, np.int64) - self.after - 1
        skip = self.skip | bitmaps.of_numbers(places[places >= 0])
        passed = (skip ^ (skip + 1)).bit_length() - 1
        self.after, self.skip = self.after + passed, skip >> passed
