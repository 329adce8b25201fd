"""The last few seconds of seals, so that a reader who is a round or two behind needs no disk."""

from collections import deque
from collections.abc import Iterable

from tallyhouse import limits
from tallyhouse.rounds.replicated import records
from tallyhouse.wire.history import DROP, Record

MOST_SEALS = 32_768
MOST_BYTES = 32 * limits.MIB


class RecentSeals:
    def __init__(self) -> None:
        self._seals: dict[bytes, Record] = {}
        self._added: deque[tuple[dict[bytes, Record], int]] = deque()  # together, with their bytes
        self._bytes = 0

    def add(self, new: list[Record]) -> None:
        """They are forgotten together too, unless one gets a drop order, which only history can judge."""
        if seals := {each.key: each for each in new if each.key[4:5] == b"s"}:
            self._added.append((seals, size := sum([len(each.body) for each in seals.values()])))
            self._seals |= seals
            self._bytes += size
        for order in [each for each in new if not each.body and each.key.startswith(DROP)]:
            self._seals.pop(order.key[len(DROP) :], None)
        while len(self._seals) > MOST_SEALS or self._bytes > MOST_BYTES:
            seals, size = self._added.popleft()
            self._bytes -= size
            for key in seals:
                self._seals.pop(key, None)

    def clear(self) -> None:
        self._seals, self._added, self._bytes = {}, deque(), 0

    def read(self, job: int, numbers: Iterable[int], max_bytes: int, clock: float) -> list[bytes]:
        """These rounds' seals, as far as they are here and fit. The first always fits."""
        bodies: list[bytes] = []
        for record in map(self._seals.get, records.seal_keys(job, numbers)):
            if record is None or record.expires <= clock:
                break
            max_bytes -= len(record.body)
            if bodies and max_bytes < 0:
                break
            bodies.append(record.body)
        return bodies
