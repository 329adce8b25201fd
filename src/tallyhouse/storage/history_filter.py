"""A Bloom filter of a history file's keys, so that a new key is known to be new without a search.

It is only in memory. It is told of each key that is stored, and reads the earlier ones a few at a time. Until
it has read them all, it rules out none.
"""

from array import array
from collections import deque
from collections.abc import Iterable
from functools import cache
from random import Random

from tallyhouse.storage.history_database import Database

WORDS = 1 << 21  # 16 MiB, which let through 2% of new keys once they hold 15 million
KEY_BITS = 4  # all in one word
PATTERN_BITS = 12
READ_KEYS = 8192  # at a time
STALE_KEYS = 16 * WORDS  # of which many may have been deleted

# A key that moves on from the first table goes to the second. Any other move stores it again.
_TABLES = (
    ("waiting", "waiting"),
    ("packed INDEXED BY sqlite_autoindex_packed_1", "packed INDEXED BY packed_again"),
    ("records INDEXED BY by_key", "records INDEXED BY by_key_again"),
)
_NEXT = "SELECT group_concat(hex(key)) FROM (SELECT key FROM {} WHERE key >= ? ORDER BY key LIMIT ?)"


class KeyFilter:
    def __init__(self, database: Database) -> None:
        self._db = database
        self._words = array("Q", [0]) * WORDS
        self._unread, self._read_from = deque(_TABLES), b""
        self._added = self._read = 0

    @property
    def is_whole(self) -> bool:
        return not self._unread

    @property
    def is_stale(self) -> bool:
        return self.is_whole and self._added > max(STALE_KEYS, 2 * self._read)

    def add(self, keys: list[bytes]) -> None:
        words, patterns = self._words, _patterns()
        for code in map(hash, keys):
            words[code % WORDS] |= patterns[code >> 64 - PATTERN_BITS]
        self._added += len(keys)

    def possible(self, keys: Iterable[bytes]) -> list[bytes]:
        """Those that the file may have."""
        if not self.is_whole:
            return list(keys)
        words, patterns = self._words, _patterns()
        return [
            key
            for key in keys
            if not patterns[(code := hash(key)) >> 64 - PATTERN_BITS] & ~words[code % WORDS]
        ]

    def read_some(self) -> None:
        """In one row, since each row hands the interpreter to the loop."""
        if self._unread:
            ((listed,),) = self._db.agreed(_NEXT, *self._unread[0], self._read_from, READ_KEYS)
            keys = [] if listed is None else list(map(bytes.fromhex, listed.split(",")))
            self.add(keys)
            self._read += len(keys)
            if len(keys) < READ_KEYS:
                self._unread.popleft()
            self._read_from = max(keys) + b"\0" if len(keys) == READ_KEYS else b""


@cache
def _patterns() -> list[int]:
    rng = Random(0)
    return [sum(1 << bit for bit in rng.sample(range(64), KEY_BITS)) for _ in range(1 << PATTERN_BITS)]
