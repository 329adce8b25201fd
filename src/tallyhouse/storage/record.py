"""The checksummed, versioned record that the log, the snapshot and the mark are all made of."""

import errno
import struct
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from tallyhouse.errors import TallyhouseError
from tallyhouse.storage.folder import Buffer

MAGIC = b"\xf7TH\x9c"
VERSION = 1
_FIELDS = struct.Struct("<4sHQQQ")  # magic, version, owner, count, length of the body
_CHECKSUM = struct.Struct("<Q")  # of the fields and the body
HEADER_BYTES = _FIELDS.size + _CHECKSUM.size
_LOST_BYTES = (
    errno.ENOENT,
    errno.EIO,
    errno.EBADMSG,
    errno.EUCLEAN,
)  # the last two from a file system's checks


class ForeignDataError(TallyhouseError):
    """A sound file of another format or another group. It is neither used nor touched."""


class DamageError(OSError):
    """A stored file fails its checksum."""


def is_damage(error: OSError) -> bool:
    """Whether stored bytes are wrong or gone. A lack of memory, descriptors or rights is not that."""
    return isinstance(error, DamageError) or error.errno in _LOST_BYTES


class Stamp(NamedTuple):
    """Names one write among all that any copy of a disk has seen."""

    number: int
    checksum: int


class Record(NamedTuple):
    stamp: Stamp
    body: Buffer

    @property
    def size(self) -> int:
        return HEADER_BYTES + len(self.body)


def claimed_size(data: bytes, offset: int = 0) -> int:
    """The size of the record at `offset`, on the word of its unverified header."""
    return HEADER_BYTES + int(_FIELDS.unpack_from(data, offset)[-1])


def claimed_number(header: bytes) -> int:
    """Likewise."""
    return int(_FIELDS.unpack_from(header)[-2])


def owner_of(cluster: str, group: int) -> str:
    """What a stored file names, so that no other group takes it for its own."""
    return f"{cluster}/{group}"


class Format:
    """Records of one group of one cluster."""

    def __init__(self, cluster: str, group: int) -> None:
        self._owner = xxh3_64_intdigest(owner_of(cluster, group).encode())

    def header(self, number: int, body: Buffer) -> tuple[bytes, Stamp]:
        fields = _FIELDS.pack(MAGIC, VERSION, self._owner, number, len(body))
        checksum = xxh3_64_intdigest(body, xxh3_64_intdigest(fields))
        return fields + _CHECKSUM.pack(checksum), Stamp(number, checksum)

    def parse(self, data: bytes, offset: int = 0) -> Record | None:
        """The record at `offset`, or None if it is cut short or damaged."""
        start = offset + HEADER_BYTES
        if start > len(data):
            return None
        return self.check(data[offset:start], memoryview(data)[start : offset + claimed_size(data, offset)])

    def check(self, header: bytes, body: Buffer) -> Record | None:
        if len(header) != HEADER_BYTES:
            return None
        _, version, owner, number, _ = _FIELDS.unpack_from(header)
        (checksum,) = _CHECKSUM.unpack_from(header, _FIELDS.size)
        if checksum != xxh3_64_intdigest(body, xxh3_64_intdigest(header[: _FIELDS.size])):
            return None
        if version != VERSION:
            raise ForeignDataError(f"the data is in format {version}, and this release reads {VERSION}")
        if owner != self._owner:
            raise ForeignDataError("the data belongs to another cluster or group")
        return Record(Stamp(number, checksum), body)

    def has_record_after(self, data: bytes, offset: int) -> bool:
        while (offset := data.find(MAGIC, offset + 1)) >= 0:
            try:
                if self.parse(data, offset):
                    return True
            except ForeignDataError:  # a user's value that only looks like a record
                continue
        return False
