"""Signed notes that a client carries between fronts, when none reaches both the catalog and a job's shard.

One side asks whether a listed job is deleted, and the other says that it is. That stays true, so a note may
arrive at any time.
"""

import hmac
from typing import NamedTuple

from msgspec.msgpack import decode, encode

SIGNATURE_BYTES = 32


class Note(NamedTuple):
    job: int
    shard: int
    is_deleted: bool = False  # otherwise it only asks


def write(secret: bytes, note: Note) -> bytes:
    return _signed(secret, encode(note))


def read(secret: bytes, data: bytes | None) -> Note | None:
    if data and hmac.compare_digest(data, _signed(secret, body := data[SIGNATURE_BYTES:])):
        return decode(body, type=Note)
    return None


def _signed(secret: bytes, body: bytes) -> bytes:
    return hmac.digest(secret, b"note of a job " + body, "sha256") + body
