"""Every connection carries frames: an eight-byte header, then a payload."""

import struct
from typing import TypeVar

import msgspec

from tallyhouse.errors import ProtocolError

PROTOCOL = 1  # between workers and nodes, which every release speaks
PACED_PROTOCOL = 2  # the same with READ frames and NO_SLOT, where both ends speak it
TIMED_PROTOCOL = 3  # and with the time in each of a worker's beats
LINK_PROTOCOL = 9  # between nodes, and between clients and nodes
MOST_FRAME_BYTES = 2**32 - 1  # that a header can state
HEADER = struct.Struct("<IHH")  # payload bytes, frame type, a count that the type defines

T = TypeVar("T")

_encode_into = msgspec.msgpack.Encoder().encode_into


def frame(kind: int, payload: bytes = b"", count: int = 0) -> bytes:
    return HEADER.pack(len(payload), kind, count) + payload


def frame_of(kind: int, message: object) -> bytearray:
    """Encoded in place, so that a large message is not copied again."""
    data = bytearray(HEADER.size)
    _encode_into(message, data, HEADER.size)
    HEADER.pack_into(data, 0, len(data) - HEADER.size, kind, 0)
    return data


def joined(frames: list[tuple[int, int, bytes]]) -> bytes:
    """What `Splitter.feed` returned, as bytes again."""
    return b"".join([frame(kind, payload, count) for kind, count, payload in frames])


def decode(decoder: "msgspec.msgpack.Decoder[T]", payload: bytes | msgspec.Raw) -> T:
    try:
        return decoder.decode(payload)
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise ProtocolError(f"bad message: {error}") from None


class _Versioned(msgspec.Struct):
    protocol: int


_versioned = msgspec.msgpack.Decoder(_Versioned)


def check_protocol(hello: bytes, ours: int, oldest: int | None = None) -> None:
    """Read only a greeting's version, since the rest of it may differ between versions."""
    theirs = decode(_versioned, hello).protocol
    if not (oldest or ours) <= theirs <= ours:
        raise ProtocolError(
            f"incompatible versions: this node speaks protocol {ours} and the caller speaks {theirs}; "
            "upgrade the older one"
        )


class Splitter:
    """Cuts a byte stream into (type, count, payload). An oversize frame is refused at its header."""

    __slots__ = ("limit", "rest")

    def __init__(self, limit: int) -> None:
        self.limit = limit
        self.rest = bytearray()

    def feed(self, data: bytes) -> list[tuple[int, int, bytes]]:
        stream: bytes | bytearray = data
        if self.rest:
            self.rest += data
            stream = self.rest
        frames = []
        at, end = 0, len(stream)
        while end - at >= 8:
            size, kind, count = HEADER.unpack_from(stream, at)
            if size > self.limit:
                raise ProtocolError(f"a frame of {size:,} bytes is over the limit of {self.limit:,}")
            if at + 8 + size > end:
                break
            at += 8 + size
            payload = data[at - size : at] if stream is data else bytes(memoryview(stream)[at - size : at])
            frames.append((kind, count, payload))
        if stream is self.rest:
            del self.rest[:at]
        elif at < end:
            self.rest += data[at:]
        return frames
