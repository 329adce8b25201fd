"""The connection to a history's SQLite file, and which of its errors mean damage."""

import contextlib
import sqlite3
from collections.abc import Iterator, Sequence
from functools import cache
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import xxhash

from tallyhouse.errors import Invalid
from tallyhouse.storage.folder import DiskFolder
from tallyhouse.storage.record import is_damage

# Each statement, and each row that it gives, hands the interpreter to a busy loop for a millisecond or more.
BATCH_ROWS = 2048  # in one statement
LEAST_VALUES = 999  # that any statement may bind, as before SQLite 3.32. Use `run_on_rows` for more.

_DAMAGE = (  # any other error is trouble with the machine, and says nothing about the file
    "SQLITE_CORRUPT",
    "SQLITE_NOTADB",
    "SQLITE_IOERR_CORRUPTFS",  # a bad sector
    "SQLITE_IOERR_SHORT_READ",
    # Only a damaged schema, index or row can cause these, in a statement that the library can run at all:
    "SQLITE_ERROR",
    "SQLITE_CONSTRAINT",
    "SQLITE_MISMATCH",
    "SQLITE_TOOBIG",
    "UnicodeDecodeError",
    "OperationalError",  # with no code of SQLite's: a text that is not UTF-8
)
_NOT_DAMAGE = "too many ", "parser stack overflow"  # a limit of the library's, which has no code of its own
# All that our statements need beyond the oldest SQLite that Python takes.
_TRIAL = (
    "CREATE TABLE t (key BLOB PRIMARY KEY) WITHOUT ROWID",
    "SELECT column1 FROM (VALUES (1), (2)), json_each('[1]'), pragma_page_size",
)
_WRITE_VERSION_AT, _WAL_VERSION = 18, 2  # in the file's header. SQLite takes a higher one for read-only.

T = TypeVar("T")

_encode = msgspec.msgpack.encode


class Damaged(Exception):
    """The file is wrong: in the one row `seq`, or if that is None, in its structure."""

    def __init__(self, what: str, seq: int | None = None) -> None:
        super().__init__(what)
        self.seq = seq


class Gone(Damaged):
    """An open file was deleted, moved or replaced, so that a restart would not find what is written to it."""


class Database:
    def __init__(self, path: Path) -> None:
        _check_library()
        self._connection = _connect(path)
        self._most_values = self._connection.getlimit(sqlite3.SQLITE_LIMIT_VARIABLE_NUMBER)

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
        """In as many statements as the library's limit takes, whose results are joined.

        Give a bytearray for a blob, since `sqlite3` looks for an adapter for each `bytes`.
        """
        step = width << ((self._most_values // width).bit_length() - 1)  # which padding does not raise
        parts = (fields[at : at + step] for at in range(0, len(fields), step))
        return [row for part in parts for row in self._run_padded(template, width, part)]

    def _run_padded(self, template: str, width: int, fields: list[object]) -> list[Any]:
        """Rows of zeros pad them to one of a few counts, as compiling takes longer than running."""
        count = len(fields) // width
        count += -count % (1 << max(0, count.bit_length() - 2))
        return self.run(_statement(template, width, count), *fields, *bytes(width * count - len(fields)))


@cache
def _statement(template: str, width: int, count: int) -> str:
    return template.format(",".join([f"({','.join('?' * width)})"] * count))


def _meaning_of(error: Exception) -> Damaged | OSError:
    name = getattr(error, "sqlite_errorname", type(error).__name__)
    is_damage = name.startswith(_DAMAGE) and not str(error).startswith(_NOT_DAMAGE)
    return Damaged(name) if is_damage else OSError(str(error) or "out of memory")


@cache
def _check_library() -> None:
    """Or what it lacks would be taken for damage, on every replica."""
    with contextlib.closing(sqlite3.connect(":memory:")) as connection:
        try:
            for statement in _TRIAL:
                connection.execute(statement)
            connection.execute(_statement("SELECT * FROM (VALUES {})", 1, LEAST_VALUES), [0] * LEAST_VALUES)
        except sqlite3.OperationalError as error:
            raise Invalid(
                f"this Python's SQLite, {sqlite3.sqlite_version}, cannot hold a history ({error}); "
                "it takes 3.16 or later, with JSON"
            ) from None


@contextlib.contextmanager
def reading() -> Iterator[None]:
    """For reads that do not go through SQLite. One that the disk fails is damage, like one that does."""
    try:
        yield
    except OSError as error:
        if is_damage(error) and not isinstance(error, FileNotFoundError):
            raise Damaged(f"it cannot be read: {error.strerror}") from error
        raise


def _connect(path: Path) -> sqlite3.Connection:
    with reading(), path.open("rb", buffering=0) as file:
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
