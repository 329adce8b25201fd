"""The last few seconds of seals, so that a reader who is a round or two behind needs no disk."""

from collections import OrderedDict
from collections.abc import Iterable

from tallyhouse import limits
from tallyhouse.rounds.replicated import records
from tallyhouse.wire.history import Record

MOST_SEALS = 16_384
MOST_BYTES = 8 * limits.MIB


class RecentSeals:
    def __init__(self) -> None:
        self._seals: OrderedDict[bytes, Record] = OrderedDict()
        self._bytes = 0

    def add(self, new: list[Record]) -> None:
        for record in new:
            if record.key[4:5] == b"s" and records.is_seal(record.key) and record.key not in self._seals:
                self._seals[record.key] = record
                self._bytes += len(record.body)
        while len(self._seals) > MOST_SEALS or self._bytes > MOST_BYTES:
            self._bytes -= len(self._seals.popitem(last=False)[1].body)

    def clear(self) -> None:
        self._seals.clear()
        self._bytes = 0

    def read(self, job: int, numbers: Iterable[int], max_bytes: int, clock: float) -> list[bytes]:
        """These rounds' seals, as far as they are here and fit. The first always fits."""
        bodies: list[bytes] = []
        for number in numbers:
            record = self._seals.get(records.seal_key(job, number))
            if record is None or record.expires <= clock:
                break
            max_bytes -= len(record.body)
            if bodies and max_bytes < 0:
                break
            bodies.append(record.body)
        return bodies
