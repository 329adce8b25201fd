"""Keeps scattered keys in memory for a while, and moves them into the file's index in their order.

In a large index, each random key would rewrite a page of its own. Keys that go in order share their pages.
A cursor sweeps round the table of waiting keys, and takes those that are over its limit.

The keys are safe meanwhile, since their packs hold them. Each commit lists those packs, to be read again
after a restart. A pack leaves the list at the end of the first sweep that began after it came.
"""

from collections.abc import Iterable

from tallyhouse.storage.history_database import Database

MOST_KEYS = 1 << 16
STEP_KEYS = 4096  # that move together, at least

_CREATE = "CREATE TEMP TABLE waiting (key BLOB PRIMARY KEY, seq INTEGER) WITHOUT ROWID"
_NEXT = "SELECT max(key), count(*) FROM (SELECT key FROM waiting WHERE key > ? ORDER BY key LIMIT ?)"
_INDEX = "INSERT OR IGNORE INTO packed SELECT key, seq FROM waiting WHERE key > ? AND key <= ?"
_REMOVE = "DELETE FROM waiting WHERE key > ? AND key <= ?"


class Waiting:
    """Packs go by their first numbers."""

    def __init__(self, database: Database, listed: list[int]) -> None:
        database.run(_CREATE)
        self.unread = set(listed)  # whose keys have yet to be put back
        self._db = database
        self._older, self._newer = set(listed), set[int]()  # than this sweep
        self._cursor = b""

    def __bool__(self) -> bool:
        return bool(self._older or self._newer)

    @property
    def listed(self) -> list[int]:
        return sorted(self._older | self._newer)

    def note(self, packs: Iterable[int], keys: int) -> None:
        """So many keys have just been put in the table."""
        self._newer.update(packs)
        if (excess := self._count() - MOST_KEYS) >= STEP_KEYS:
            self.move(min(excess, STEP_KEYS + 2 * keys))

    def forget(self, packs: list[int]) -> None:
        for listed in self.unread, self._older, self._newer:
            listed.difference_update(packs)

    def move(self, most: int) -> None:
        assert not self.unread
        ((last, count),) = self._db.run(_NEXT, self._cursor, most)
        if count:
            self._db.run(_INDEX, self._cursor, last)
            self._db.run(_REMOVE, self._cursor, last)
            self._cursor = last
        if count < most:
            self._older, self._newer, self._cursor = self._newer, set(), b""

    def _count(self) -> int:
        return int(self._db.run("SELECT count(*) FROM waiting")[0][0])
