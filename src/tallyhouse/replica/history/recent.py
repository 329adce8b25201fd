"""The last few seconds of seals, so that a reader who is a round or two behind needs no disk."""

from collections import deque
from collections.abc import Iterable, Sequence
from itertools import repeat

from tallyhouse import limits
from tallyhouse.rounds.replicated import records
from tallyhouse.wire.history import DROP, Record, Records

MOST_SEALS = 16_384  # and one for each open round, since a reader in order is that far behind
MOST_BYTES = 32 * limits.MIB  # and for each open round,
SEAL_BYTES = 256  # these

_SEAL = records.seal_key(0, 0)[4]


class RecentSeals:
    def __init__(self) -> None:
        self._seals: dict[bytes, tuple[bytes, float]] = {}  # each with its expiry
        self._added: deque[tuple[tuple[bytes, ...], int]] = deque()  # keys, with their seals' bytes
        self._bytes = 0

    def add(self, new: Sequence[Record | Records], open_rounds: int = 0) -> None:
        """One that gets a drop order is forgotten, since only history can judge that."""
        for each in new:
            if isinstance(each, Records):
                if each.keys[0][4] == _SEAL:
                    self._add(each.keys, each.bodies, each.expires)
            elif each.key.startswith(DROP):
                self._seals.pop(each.key[len(DROP) :], None)
            elif each.key[4] == _SEAL:
                self._add([each.key], [each.body], each.expires)
        while (
            len(self._seals) > MOST_SEALS + open_rounds or self._bytes > MOST_BYTES + SEAL_BYTES * open_rounds
        ):
            keys, size = self._added.popleft()
            self._bytes -= size
            for key in keys:
                self._seals.pop(key, None)

    def _add(self, keys: list[bytes], bodies: list[bytes], expires: float) -> None:
        self._seals.update(zip(keys, zip(bodies, repeat(expires)), strict=True))
        self._added.append((tuple(keys), size := sum(map(len, bodies))))
        self._bytes += size

    def clear(self) -> None:
        self._seals, self._added, self._bytes = {}, deque(), 0

    def read(self, job: int, numbers: Iterable[int], max_bytes: int, clock: float) -> list[bytes]:
        """These rounds' seals, as far as they are here and fit. The first always fits."""
        bodies: list[bytes] = []
        for found in map(self._seals.get, records.seal_keys(job, numbers)):
            if found is None or found[1] <= clock:
                break
            max_bytes -= len(found[0])
            if bodies and max_bytes < 0:
                break
            bodies.append(found[0])
        return bodies
