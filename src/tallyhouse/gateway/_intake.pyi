"""Turns workers' frames into rows for shards. The columns are indexed by connection."""

from collections.abc import Callable

from tallyhouse.wire.columns import Column

def parse(
    table: bytes,
    data: bytes,
    between_frames: Column | memoryview,
    most_bytes: int,
    decode: Callable[[bytes], tuple[bytes, list[bytes]]],
    done: Column | memoryview,
    received: Column | memoryview,
    leaving: Column | memoryview,
    moving: Column | memoryview,
    /,
) -> tuple[bytes, bytes, list[bytes], bytes, dict[int, str]]:
    """Takes the whole frames that start each span, where `between_frames`.

    Sets `done`, `received` for a BEAT that has it, and `leaving` and `moving` for a DRAIN. Returns the
    connections heard, the rows and blobs for `route`, the table of what is left, and faults by connection.
    """

def route(
    sent: bytes,
    blobs: list[bytes],
    encrypt: Callable[[bytes], bytes],
    workers: Column,
    seeds: Column,
    unanswered: Column,
    /,
) -> list[tuple[int, int, bytes, list[bytes]]]:
    """Checks tickets and counts `unanswered`. Returns RESULT rows and their blobs in groups.

    A group starts with its tickets' shard, attempt and tag, as one number that is 0 for forged tickets. Then
    comes HELD, RELEASED, RETRYING or 0 for results.
    """
