"""The roll call of a round whose job has `seats_per_worker`, where a worker's name may stand several times.

A worker has so many **places** in the round: see gateway/seating/places.py. One is used up by each seat that
it has answered, failed or let go. The roll call's rules then hold for places as they do for workers, except
that a spare place is of no use to a seat that its worker has had.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable

from tallyhouse.wire.bitmaps import Bitmap

Pair = tuple[int, int]  # a seat, and a worker's id


class Places:
    def __init__(self, places: dict[int, int], done: Iterable[Pair]) -> None:
        """`places` has those of each worker on the roll."""
        self._had: dict[int, Bitmap] = defaultdict(int)
        for seat, worker in done:
            self._had[worker] |= 1 << seat
        self.left = +Counter({worker: n - self._had[worker].bit_count() for worker, n in places.items()})

    def unheld(self, holders: Iterable[Pair]) -> int:
        """How many are left, besides those of these owed seats. A seat accounts for only one."""
        held = self._held(holders)
        by_worker = Counter(worker for _, worker in held) & self.left
        return self.left.total() - min(by_worker.total(), len({seat for seat, _ in held}))

    def barred(self, holders: Iterable[Pair]) -> Bitmap:
        """The seats that every worker has had which may have a place left, besides those of these."""
        held = self._held(holders)
        sharers = Counter(seat for seat, _ in held)
        spare = self.left - Counter(worker for seat, worker in held if sharers[seat] == 1)
        barred = -1 if spare else 0
        for worker in spare:
            barred &= self._had[worker]
        return barred

    def _held(self, holders: Iterable[Pair]) -> set[Pair]:
        return {
            (seat, worker)
            for seat, worker in holders
            if worker in self.left and not self._had[worker] >> seat & 1
        }
