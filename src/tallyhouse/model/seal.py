"""The unchangeable record of a round, and its contributor list."""

import hashlib
from typing import Literal

import msgspec
import numpy as np
import zstandard
from msgspec import Struct
from numpy.typing import NDArray

Status = Literal["complete", "partial", "short"]
SEAT_STATES = ("fresh", "owed", "silent", "failed", "unoffered")
CONTRIBUTOR = np.dtype([("origin", "<u4"), ("seat", "<u4"), ("worker", "<u8")])
SERIAL_BITS = 20  # a worker's id is a gateway's random prefix, then a serial number
_SERIAL = (1 << SERIAL_BITS) - 1


class SealRecord(Struct, frozen=True, kw_only=True, array_like=True):
    cluster: str  # the id of the cluster that sealed it, which a restored cluster does not share
    job: str
    job_id: int
    round: int
    key: str | None
    question: bytes  # a hash of the input, key and handler version
    status: Status
    closed_by: Literal["quorum", "deadline", "decided"]
    fanout: int
    floor: int
    quorum: int
    fresh: int  # fresh + owed + silent + failed + unoffered == fanout
    owed: int
    silent: int
    failed: int
    unoffered: int
    late: int
    started: float  # the scheduled start, on the shard's clock
    elapsed: float  # seconds from then until the leader sealed it
    deadline: float
    skipped: int  # starts missed just before this round
    eligible: int  # live workers that had the handler and tags, free or not
    arrivals: list[int]  # fresh results in each twentieth of the deadline
    zones: dict[str, list[int]]  # seats in the order of SEAT_STATES; zone "" is unknown or none
    failures: dict[str, int]  # failed seats by reason
    errors: list[str]  # a few of the handlers' error texts
    result: bytes | None  # as the aggregate encodes it; None for an empty round
    names: dict[int, str]  # of the workers that the result names
    contributors: bytes  # SHA-256 of the CONTRIBUTOR rows, sorted by origin and seat
    digest: bytes = b""  # see digest_of


def digest_of(seal: SealRecord) -> bytes:
    """SHA-256 over every other field of the seal."""
    fields = msgspec.structs.astuple(seal)[:-1]
    return hashlib.sha256(msgspec.msgpack.encode(fields)).digest()


def pack_rows(rows: NDArray[np.void]) -> bytes:
    """Compress rows of two 32-bit numbers that mostly rise slowly, and a worker's id.

    Ids share a few prefixes, which go in a table. Each byte of the rows is then compressed as a column.
    """
    words = rows.view("<u4").reshape(len(rows), 4).copy()
    words[1:, :2] -= words[:-1, :2]
    workers = words.view("<u8")[:, 1]
    prefix = workers >> SERIAL_BITS
    ordered = np.sort(prefix)
    prefixes = np.concatenate((ordered[:1], ordered[1:][ordered[1:] != ordered[:-1]]))
    workers[:] = np.searchsorted(prefixes, prefix).astype("u8") << 24 | workers & _SERIAL
    planes = words.view(np.uint8).T.copy()
    used, compress = planes.max(axis=1, initial=0).tolist(), zstandard.ZstdCompressor(1).compress
    packed = [compress(plane.data) if any_set else b"" for plane, any_set in zip(planes, used, strict=True)]
    return msgspec.msgpack.encode((len(rows), prefixes.tobytes(), packed))


def unpack_rows(data: bytes, dtype: np.dtype[np.void]) -> NDArray[np.void]:
    count, prefixes, packed = msgspec.msgpack.decode(data, type=tuple[int, bytes, list[bytes]])
    raw = np.zeros((count, 16), np.uint8)
    for column, plane in enumerate(packed):
        if plane:
            raw[:, column] = np.frombuffer(zstandard.decompress(plane), np.uint8)
    words, workers = raw.view("<u4"), raw.view("<u8")[:, 1]
    words[:, :2] = np.cumsum(words[:, :2], axis=0, dtype=np.uint32)
    workers[:] = np.frombuffer(prefixes, "<u8")[workers >> 24] << SERIAL_BITS | workers & _SERIAL
    return raw.view(dtype).reshape(-1)


class KeptValues(Struct, array_like=True):
    """Each contributor's value, in the contributors' order."""

    kinds: bytes  # one byte each
    words: bytes  # eight bytes each
    blobs: list[bytes]  # one for each BLOB kind


class Detail(Struct, array_like=True):
    packed: bytes
    values: KeptValues | None = None
    names: dict[int, str] = {}  # filled in when read

    def rows(self) -> NDArray[np.void]:
        return unpack_rows(self.packed, CONTRIBUTOR)
