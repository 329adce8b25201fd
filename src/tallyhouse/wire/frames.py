"""Every connection carries frames: an eight-byte header, then a payload."""

import struct
from typing import TypeVar

import msgspec

from tallyhouse.errors import ProtocolError

PROTOCOL = 1  # between workers and nodes, which every release speaks
PACED_PROTOCOL = 2  # the same with READ frames and NO_SLOT, where both ends speak it
BUDGET_PROTOCOL = 4  # and with NOTED saying when a budget is gone, which holds through relays too
SOURCE_PROTOCOL = 4  # likewise, a worker that asks for `notes` reads the source of a following job's task,
SEATS_PROTOCOL = 4  # and may have several seats of one round
MOST_FRAME_BYTES = 2**32 - 1  # that a header can state
LARGE_BYTES = 32 << 10  # of a payload
SMALL_READ_BYTES = 4096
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
    return b"".join(
        [part for kind, count, data in frames for part in (HEADER.pack(len(data), kind, count), data)]
    )


def decode(decoder: "msgspec.msgpack.Decoder[T]", payload: bytes | memoryview | msgspec.Raw) -> T:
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
    """Cuts a byte stream into (type, count, payload). An oversize frame is refused at its header.

    The reads of a large payload are kept as they come and joined once, so each of its bytes is copied once.
    """

    __slots__ = ("_missing", "_reads", "limit", "rest")

    def __init__(self, limit: int) -> None:
        self.limit = limit
        self.rest = bytearray()  # the start of a frame that is cut short; of a large one, only its header
        self._reads: list[bytes | bytearray] = []  # that large one's payload so far,
        self._missing = 0  # and how much of it is to come

    @property
    def held_bytes(self) -> int:
        if not self._missing:
            return len(self.rest)
        return HEADER.size + int(HEADER.unpack_from(self.rest)[0]) - self._missing

    def clear(self) -> None:
        self.rest, self._reads, self._missing = bytearray(), [], 0

    def feed(self, data: bytes) -> list[tuple[int, int, bytes]]:
        stream: bytes | bytearray = data
        frames, at = [], 0
        if self._missing > len(data):
            self._keep(data)
            return []
        if self._missing:
            at, (_, kind, count) = self._missing, HEADER.unpack_from(self.rest)
            frames.append((kind, count, b"".join([*self._reads, memoryview(data)[:at]])))
            self.clear()
        elif self.rest:
            self.rest += data
            stream = self.rest
        end = len(stream)
        while end - at >= 8:
            size, kind, count = HEADER.unpack_from(stream, at)
            if size > self.limit:
                raise ProtocolError(f"a frame of {size:,} bytes is over the limit of {self.limit:,}")
            if at + 8 + size > end:
                if size < LARGE_BYTES:
                    break
                self.rest, self._missing = bytearray(stream[at : at + 8]), at + 8 + size - end
                self._reads = [stream[at + 8 :]]
                return frames
            at += 8 + size
            payload = data[at - size : at] if stream is data else bytes(memoryview(stream)[at - size : at])
            frames.append((kind, count, payload))
        if stream is self.rest:
            del self.rest[:at]
        elif at < end:
            self.rest += data[at:]
        return frames

    def _keep(self, data: bytes) -> None:
        """Small reads are merged, or a sender that drips could make us hold many times its bytes."""
        self._missing -= len(data)
        if len(data) >= SMALL_READ_BYTES:
            self._reads.append(data)
        elif isinstance(last := self._reads[-1], bytearray):
            last += data
        else:
            self._reads.append(bytearray(data))
