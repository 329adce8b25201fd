"""References to stored objects, and the HTTP calls by which drivers and workers reach the store.

A value that names an object holds its reference verbatim, in a blob. Nodes pin what they find by MARK, so
they seldom parse a value, and no message has a list of references. docs/protocol.md describes the calls.
"""

import re
import struct
from functools import partial
from typing import Annotated, NamedTuple

import numpy as np
from msgspec import DecodeError, Meta, Struct
from msgspec.msgpack import decode

from tallyhouse import limits
from tallyhouse.blobs import EXT_BLOB, Stub
from tallyhouse.values import EXT_SCORED, EXT_WEIGHTED, MAX_DEPTH

MARK = bytes.fromhex("c1f7d09be35a86c1")  # it is neither UTF-8 nor MessagePack
ID_BYTES = 16
_LAYOUT = struct.Struct(f">{len(MARK)}sI{ID_BYTES}sQ32s")
REFERENCE_BYTES = _LAYOUT.size
# It looks ahead, so that a mark in a user's data cannot hide a reference that follows it closely.
_AFTER_MARK = re.compile(re.escape(MARK) + b"(?=(.{%d}))" % (REFERENCE_BYTES - len(MARK)), re.DOTALL)
_MARK_WORDS = [np.frombuffer(MARK, "<u4", 1, start)[0] for start in range(4)]
_LONG_BYTES = 32 << 10

OUTAGE = "the object store cannot be reached"  # a shard knows such a retry by this text
CALL_OBJECTS = 256  # in one call
UPLOADS, CONFIRMATIONS, DOWNLOADS = "/v1/uploads", "/v1/confirmations", "/v1/downloads"


class Reference(NamedTuple):
    job: int  # the id of the job that it was uploaded for
    id: bytes  # random, and never used again
    size: int
    sha256: bytes

    def pack(self) -> bytes:
        return _LAYOUT.pack(MARK, *self)

    @classmethod
    def unpack(cls, packed: bytes) -> "Reference":
        if len(packed) != REFERENCE_BYTES or not packed.startswith(MARK):
            raise ValueError("it is not a reference to a stored object")
        return cls(*_LAYOUT.unpack(packed)[1:])


def id_in(packed: bytes) -> bytes:
    return packed[len(MARK) + 4 : len(MARK) + 4 + ID_BYTES]


def has_references(value: bytes) -> bool:
    """Wherever MARK is, it covers an aligned word, and words are compared several times faster."""
    if b"\xc1" not in value:  # no text has that byte, which is found far sooner
        return False
    if len(value) >= _LONG_BYTES:
        words = np.frombuffer(value, "<u4", len(value) // 4)
        if not any((words == each).any() for each in _MARK_WORDS):
            return False
    return MARK in value


def references_in(value: bytes) -> list[bytes]:
    """Each one, packed, in any bytes that hold encoded values, with any data that looks like one."""
    return [MARK + rest for rest in _AFTER_MARK.findall(value)] if has_references(value) else []


def named_by(value: bytes) -> list[bytes]:
    """Only those in the blobs of one encoded value, which it parses. Nothing is refused for any other."""
    found: list[bytes] = []

    def visit(depth: int, code: int, payload: memoryview) -> None:
        if code == EXT_BLOB:
            stub = Stub.parse(payload)
            found.extend(references_in(stub.reference) + references_in(stub.parts))
        elif code in (EXT_SCORED, EXT_WEIGHTED) and depth:
            decode(payload, ext_hook=partial(visit, depth - 1))

    if has_references(value):
        try:
            decode(value, ext_hook=partial(visit, MAX_DEPTH))
        except (DecodeError, ValueError, TypeError, OverflowError, RecursionError):
            return references_in(value)
    return found


Packed = Annotated[bytes, Meta(min_length=REFERENCE_BYTES, max_length=REFERENCE_BYTES)]


class Access(Struct, kw_only=True, omit_defaults=True):
    """A driver names the job. A worker gives its task's ticket and its own identity instead."""

    shard: Annotated[int, Meta(ge=0)] = 0
    job: Annotated[int, Meta(ge=0, lt=2**32)] = 0
    ticket: bytes = b""
    identity: bytes = b""


class Content(Struct):
    size: Annotated[int, Meta(ge=0)]
    sha256: Annotated[bytes, Meta(min_length=32, max_length=32)]
    is_shared: bool = False  # a user's blob, which other values may name later. Otherwise one value's bytes.

    def __post_init__(self) -> None:
        limits.check_size("the stored value", self.size, limits.OBJECT_BYTES)


class Upload(Access, kw_only=True):
    """list[Target]: where to PUT each, under a new name."""

    contents: Annotated[list[Content], Meta(max_length=CALL_OBJECTS)]


class Target(Struct):
    reference: Packed
    url: str  # if it begins with "/", it is on the node that answered
    headers: dict[str, str] = {}


class Confirm(Access, kw_only=True):
    """None. The objects are whole in the store, and the caller's values may name them."""

    references: Annotated[list[Packed], Meta(max_length=CALL_OBJECTS)]


class Download(Access, kw_only=True):
    """list[str]: a URL to GET each from. As in `Target`."""

    references: Annotated[list[Packed], Meta(max_length=CALL_OBJECTS)]


class Failure(Struct):
    """The body of any other reply than 200. It is always JSON, as on the HTTP port."""

    error: str  # a class in tallyhouse.errors
    message: str
