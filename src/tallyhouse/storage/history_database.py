"""The connection to a history's SQLite file, and which of its errors mean damage."""

import contextlib
import sqlite3
from collections.abc import Sequence
from functools import cache
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import xxhash

from tallyhouse.storage.folder import DiskFolder

# Each statement, and each row that it gives, hands the interpreter to a busy loop for a millisecond or more.
BATCH_ROWS = 2048  # in one statement

_DAMAGE = (  # any other error is trouble with the machine, and says nothing about the file
    "SQLITE_CORRUPT",
    "SQLITE_NOTADB",
    "SQLITE_IOERR_CORRUPTFS",  # a bad sector
    "SQLITE_IOERR_SHORT_READ",
    # Our statements are fixed, so only a damaged schema, index or row can cause these:
    "SQLITE_ERROR",
    "SQLITE_CONSTRAINT",
    "SQLITE_MISMATCH",
    "SQLITE_TOOBIG",
    "UnicodeDecodeError",
    "OperationalError",  # with no code of SQLite's: a text that is not UTF-8
)
_WRITE_VERSION_AT, _WAL_VERSION = 18, 2  # in the file's header. SQLite takes a higher one for read-only.

T = TypeVar("T")

_encode = msgspec.msgpack.encode


class Damaged(Exception):
    """The file is wrong: in the one row `seq`, or if that is None, in its structure."""

    def __init__(self, what: str, seq: int | None = None) -> None:
        super().__init__(what)
        self.seq = seq


class Database:
    def __init__(self, path: Path) -> None:
        self._connection = _connect(path)

    def close(self) -> None:
        self._connection.close()

    def run(self, statement: str, *arguments: object) -> list[Any]:
        try:
            return self._connection.execute(statement, arguments).fetchall()
        except (sqlite3.Error, UnicodeDecodeError, MemoryError) as error:
            raise _meaning_of(error) from error

    def agreed(self, query: str, tree: str, other_tree: str, *arguments: object) -> list[Any]:
        found = self.run(query.format(tree), *arguments)
        if found != self.run(query.format(other_tree), *arguments):
            raise Damaged("two indexes differ")
        return found

    def run_on_rows(self, template: str, width: int, fields: list[object]) -> list[Any]:
        """Rows of zeros pad them to one of a few counts, as a statement takes longer to compile than to run.

        Give a bytearray for a blob, since `sqlite3` looks for an adapter for each `bytes`.
        """
        count = len(fields) // width
        count += -count % (1 << max(0, count.bit_length() - 2))
        return self.run(_statement(template, width, count), *fields, *bytes(width * count - len(fields)))


@cache
def _statement(template: str, width: int, count: int) -> str:
    return template.format(",".join([f"({','.join('?' * width)})"] * count))


def _meaning_of(error: Exception) -> Damaged | OSError:
    name = getattr(error, "sqlite_errorname", type(error).__name__)
    return Damaged(name) if name.startswith(_DAMAGE) else OSError(str(error) or "out of memory")


def _connect(path: Path) -> sqlite3.Connection:
    with path.open("rb") as file:
        if file.read(100)[_WRITE_VERSION_AT:][:1] > bytes([_WAL_VERSION]):
            raise Damaged("the header is wrong")
    with contextlib.suppress(FileNotFoundError):  # a commit whose sync failed may be whole in the cache alone
        DiskFolder(path.parent).uncache(f"{path.name}-wal")
    try:
        return sqlite3.connect(path, timeout=1, isolation_level=None, check_same_thread=False)
    except (sqlite3.Error, MemoryError) as error:
        raise _meaning_of(error) from error


def batches(items: Sequence[T]) -> list[Sequence[T]]:
    return [items[at : at + BATCH_ROWS] for at in range(0, len(items), BATCH_ROWS)]


def checked(item: msgspec.Struct) -> bytearray:
    data = _encode(item)
    return bytearray(xxhash.xxh3_64_digest(data) + data)


def verified(stored: object, kind: type[T], seq: int | None) -> T:
    if not isinstance(stored, bytes) or xxhash.xxh3_64_digest(stored[8:]) != stored[:8]:
        raise Damaged("a checksum is wrong", seq)
    try:
        return msgspec.msgpack.decode(stored[8:], type=kind)
    except msgspec.ValidationError:
        raise Damaged("one table leads to another's row") from None
