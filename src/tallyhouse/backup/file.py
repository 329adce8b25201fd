"""The backup file: a line that names the format, then checksummed parts, the last of which is End.

Each checksum is seeded with the one before, so a part that is missing, repeated or moved shows too. The first
is seeded with the format.
"""

import os
import stat
import struct
import sys
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, BinaryIO

from msgspec import Struct
from msgspec.msgpack import Decoder, encode
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from tallyhouse.config.private import ignore_in_checkout
from tallyhouse.errors import Conflict, Invalid, Unavailable
from tallyhouse.storage.folder import DiskFolder
from tallyhouse.text import counted
from tallyhouse.wire.api import TokenInfo
from tallyhouse.wire.backup import HistoryPage, InputPage, JobIds, JobPage

# 1 has no InputPage. 1 and 2 have no JobIds, and their first checksum is seeded with 0.
# From 4 a part may be over 80 MiB.
VERSION = 5  # which has ObjectPiece and Tokens
MAGIC = b"tallyhouse backup "
_FRAME = struct.Struct("<IQ")  # the part's length and checksum


class Head(Struct, tag=True):
    cluster: str
    shards: int
    taken: str  # when it began, in ISO 8601
    fixed_shards: bool = False  # adding a node brings no more
    ends_with_ids: bool = False  # and every HistoryPage is there, and says what it follows


class ObjectPiece(Struct, tag=True):
    """The next bytes of a stored object. Each object's come together."""

    shard: int
    reference: bytes
    data: bytes


class Tokens(Struct, tag=True):
    """What the catalog knows of them, which is no secret."""

    listed: list[TokenInfo]
    revoked: list[str]  # in order
    read_at: float  # in Unix time
    revoked_by: float  # when the last of those was first seen
    unchanged_until: float = 0.0  # if it was read again


class Loss(Struct, tag=True):
    """Seals that expired or were trimmed before a continuous backup could copy them."""

    job: int
    name: str
    count: int
    first: int
    last: int

    def after(self, earlier: "Loss | None") -> "Loss":
        return replace(self, count=earlier.count + self.count, first=earlier.first) if earlier else self

    def __str__(self) -> str:
        return (
            f"job {self.name!r} lost {counted(self.count, 'seal')} of rounds {self.first:,} to {self.last:,} "
            "to a trim or to its `keep` before they were copied"
        )


class End(Struct, tag=True):
    pass


Part = Head | InputPage | JobPage | HistoryPage | JobIds | ObjectPiece | Tokens | Loss


def write(path: Path, parts: Iterable[Part]) -> None:
    """The file gets its name only when it is whole and synced, and never replaces another."""
    try:
        _check_free(path)
        ignore_in_checkout(path)
        descriptor, draft = tempfile.mkstemp(".partial", f".{path.name}.", path.parent)
        try:
            with open(descriptor, "wb") as file:
                write_to(file, parts)
                file.flush()
                os.fsync(file)
            _check_free(path)
            os.rename(draft, path)
        finally:
            Path(draft).unlink(missing_ok=True)
        DiskFolder(path.parent).sync()
    except TimeoutError as error:  # of a call to the cluster, though it is an OSError too
        raise Unavailable(f"{path} was not written: {error}") from None
    except OSError as error:
        raise Invalid(f"cannot write {path}: {error.strerror}") from None


def read(path: Path) -> Iterator[Part]:
    """Raises Invalid on reaching damage, so read to the end before trusting any of it."""
    try:
        with path.open("rb") as file:
            status = os.fstat(file.fileno())
            size = status.st_size if stat.S_ISREG(status.st_mode) else sys.maxsize
            yield from read_from(str(path), file, size, Part)
    except OSError as error:
        raise Invalid(f"cannot read {path}: {error.strerror}") from None


def _check_free(path: Path) -> None:
    if os.path.lexists(path):
        raise Conflict(f"{path} already exists, and is never overwritten; choose another name")


def write_to(file: BinaryIO, parts: Iterable[Struct]) -> None:
    file.write(MAGIC + b"%d\n" % VERSION)
    checksum = VERSION
    for some in parts, [End()]:
        for body in map(encode, some):
            checksum = xxh3_64_intdigest(body, checksum)
            file.writelines((_FRAME.pack(len(body), checksum), body))


def _version_in(path: str, line: bytes) -> int:
    version = line.removeprefix(MAGIC).removesuffix(b"\n")
    if not line.startswith(MAGIC) or not version.isdigit():
        raise Invalid(f"{path} is not a Tallyhouse backup")
    if not 1 <= int(version) <= VERSION:
        raise Invalid(f"{path} has backup format {int(version)}, and this release reads {VERSION}")
    return int(version)


def read_from(path: str, file: BinaryIO, file_bytes: int, kinds: Any) -> Iterator[Any]:
    """No part is taken to be larger than `file_bytes`, since its size may be damaged."""
    version, decoder = _version_in(path, file.readline(64)), Decoder(kinds | End)
    last = version if version > 2 else 0
    while len(frame := file.read(_FRAME.size)) == _FRAME.size:
        size, checksum = _FRAME.unpack(frame)
        body = file.read(min(size, file_bytes))
        if len(body) != size or xxh3_64_intdigest(body, last) != checksum:
            break
        part, last = decoder.decode(body), checksum
        if isinstance(part, End):
            return
        yield part
    raise Invalid(f"{path} is cut short or damaged, before byte {file.tell():,}")
