"""The bytes that each job has in a history file. They are saved with every commit, so asking reads nothing.

A file from before they were kept is counted in the background, from its newest row down.
"""

from msgspec import Struct

from tallyhouse.wire.history import DROP, JOB_BYTES

KEY_COPIES = 3  # in indexes
ROW_BYTES = 64  # of a row's other index entries
PACKED_BYTES = 24  # likewise, of a record in a pack


class Sizes(Struct):
    by_job: dict[int, int] = {}
    uncounted: int = 2**63 - 1  # rows and packs with lower numbers are not in `by_job` yet

    def add(self, seq: int, key: bytes, size_bytes: int) -> None:
        """A negative size takes a row away."""
        if seq >= self.uncounted and key < DROP:
            job = int.from_bytes(key[:JOB_BYTES])
            if total := self.by_job.get(job, 0) + size_bytes:
                self.by_job[job] = total
            else:
                self.by_job.pop(job, None)

    def start_again(self) -> None:
        """For when a row has gone whose size could not be read."""
        self.by_job, self.uncounted = {}, Sizes().uncounted


def row_bytes(key: bytes, stored_bytes: int) -> int:
    return stored_bytes + KEY_COPIES * len(key) + ROW_BYTES
