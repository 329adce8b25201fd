"""History's large bodies, in plain files beside its database. SQLite would write each twice, 2 KiB at a time.

A file is written once, just before the commit that refers to it, and is removed once its last row has gone.
So it holds only bodies that will go together: those of one commit, with neighbouring keys and a like expiry.
"""

from pathlib import Path
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from tallyhouse.formats.file_names import BODIES, own
from tallyhouse.storage.folder import DiskFolder, inode_of
from tallyhouse.storage.history_database import Database, batches, reading
from tallyhouse.wire.history import Row

LARGE_BYTES = 32 << 10
FILE_BYTES = 8 << 20  # passed by one body
ALIKE_S = 10.0  # of expiries
SOUGHT_FILES = 256  # in one step of the scrub
PREFIX = "bodies-"

_NOTE = "INSERT INTO apart SELECT * FROM (VALUES {}) WHERE column1"
_FILES = "SELECT DISTINCT CAST(ifnull(file, 0) AS INTEGER) FROM apart NOT INDEXED WHERE seq IN (VALUES {})"
_RELEASE = "DELETE FROM apart WHERE seq IN (VALUES {})"
_IN_FILE = "SELECT seq FROM apart WHERE file = ? LIMIT 1"
_NEXT_FILES = """WITH RECURSIVE next (n) AS (VALUES (?) UNION ALL
    SELECT (SELECT CAST(min(file) AS INTEGER) FROM apart WHERE file > n) FROM next WHERE n IS NOT NULL
    LIMIT ?) SELECT group_concat(n) FROM next"""
_ROWS_IN = "SELECT seq FROM apart WHERE file IN (VALUES {})"


class Place(NamedTuple):
    file: int
    offset: int
    size: int
    checksum: int


class Bodies:
    def __init__(self, folder: Path, database: Database, count: int) -> None:
        """`count` files have been committed so far."""
        self.count, self._db = count, database
        self._thinned: set[int] = set()  # files that have lost rows since the last commit
        self._sought = 0  # the last file that was looked for
        self._folder = DiskFolder(folder)
        self._unwritten: dict[int, dict[int, bytes]] = {}  # by file and offset
        self._ends: dict[tuple[bytes, float], tuple[int, int]] = {}  # a file and offset, by kind of body

    def remove_uncommitted(self) -> None:
        for file in numbers_in(self._folder):
            if file > self.count:
                self._folder.remove(name_of(file))

    def seek_some(self) -> list[int]:
        """Looks for the next few files that are in use. Returns the rows of those that are gone."""
        if not self.count:
            return []
        ((listed,),) = self._db.run(_NEXT_FILES, self._sought, 1 + SOUGHT_FILES)
        files = list(map(int, listed.split(",")))[1:]
        self._sought = files[-1] if len(files) == SOUGHT_FILES else 0
        gone: list[object] = [file for file in files if file not in self._unwritten and self._is_gone(file)]
        return [seq for (seq,) in self._db.run_on_rows(_ROWS_IN, 1, gone)]

    def _is_gone(self, file: int) -> bool:
        return inode_of(self._folder.path_of(name_of(file))) is None

    def add(self, rows: list[Row]) -> list[Place]:
        """They can be read at once."""
        places = list(map(self._place, rows))
        for some in batches([(row.seq, at.file, at.size) for row, at in zip(rows, places, strict=True)]):
            self._db.run_on_rows(_NOTE, 3, [field for fields in some for field in fields])
        return places

    def release(self, seqs: list[int]) -> None:
        """Of rows that are going, which may have no body here."""
        if self.count and seqs and (files := self._db.run_on_rows(_FILES, 1, [*seqs])):
            self._thinned.update(file for (file,) in files)
            self._db.run_on_rows(_RELEASE, 1, [*seqs])

    def take_unused(self) -> list[int]:
        """The files that can be removed after the next commit."""
        thinned, self._thinned = sorted(self._thinned), set()
        return [file for file in thinned if not self._db.run(_IN_FILE, file)]

    def _place(self, row: Row) -> Place:
        kind = row.key[:-2], min(row.due, 1e18) // ALIKE_S
        file, offset = self._ends.get(kind, (0, FILE_BYTES))
        if offset >= FILE_BYTES:
            file, offset = self.count + 1, 0
            self.count, self._unwritten[file] = file, {}
        self._unwritten[file][offset], self._ends[kind] = row.body, (file, offset + len(row.body))
        return Place(file, offset, len(row.body), xxh3_64_intdigest(row.body))

    def sync(self) -> None:
        for file, bodies in self._unwritten.items():
            self._folder.write(name_of(file), 0, list(bodies.values()))
        if self._unwritten:
            self._folder.sync()
        self._unwritten, self._ends = {}, {}

    def read(self, place: Place) -> bytes | None:
        """None if it is wrong or gone. A disk's error may pass, so it has the whole history set aside."""
        if place.file in self._unwritten:
            return self._unwritten[place.file].get(place.offset)
        try:
            with reading():
                body = self._folder.read(name_of(place.file), place.offset, place.size)
        except FileNotFoundError:
            return None
        return body if xxh3_64_intdigest(body) == place.checksum else None

    def remove(self, files: list[int]) -> None:
        for file in files:
            self._folder.remove(name_of(file))
        if files:
            self._folder.sync()


def name_of(file: int) -> str:
    return f"{PREFIX}{file:012d}"


def numbers_in(folder: DiskFolder) -> list[int]:
    return [int(name.removeprefix(PREFIX)) for name in own(folder.names(), BODIES)]
