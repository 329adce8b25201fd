"""A gateway's work for each relayed worker, task and result.

`links` has a LINK row for each link, `members` a row of connections by the relay's numbers, and `outboxes`
the frames that wait for its next write. Link 0 is never used. Other columns are indexed by connection.
"""

from collections.abc import Callable

from tallyhouse.wire.columns import Column

def parse(
    table: bytes,
    data: bytes,
    between_frames: Column,
    link_at: Column,
    links: Column,
    members: Column,
    done: Column,
    received: Column,
    leaving: Column,
    flags: Column,
    heard: Column,
    read_until: float,
    read_before: float,
    now: float,
    /,
) -> tuple[bytes, list[bytes], list[tuple[int, int, int, bytes]], bytes, dict[int, str], bool]:
    """Takes the whole frames that start each span of a link, where `between_frames`.

    A STATE sets its link's times and its workers' columns. Returns rows and blobs for `_intake.route`; other
    frames, as connection, type, count and payload; the table of what is left; faults by connection; and
    whether any worker's flags changed. A STATE or ROWS after some other frame is left, to keep their order,
    unless the link has arrived and that frame is the JOIN or LEAVE of a worker that it says nothing of.
    """

def earliest_promise(links: Column, top: int, /) -> float:
    """When the first STATE is due, on the links that are in use."""

def divert(table: bytes, data: bytes, routes: Column, outboxes: list[bytearray], /) -> bytes:
    """Moves frames for relayed workers, one a span, to their links' outboxes. Returns the other spans."""

def offer(
    given: Column,
    offers: list[tuple[int, int, bytes, int]],
    encrypt: Callable[[bytes], bytes],
    seeds: Column,
    routes: Column,
    links: Column,
    outboxes: list[bytearray],
    /,
) -> bytes:
    """Adds an OFFERS frame for each link that has any of these GIVEN rows. Returns the other rows.

    An offer is its shard, its round's key, its bytes, and the milliseconds to its deadline.
    """

def flush(
    links: Column,
    outboxes: list[bytearray],
    answers: list[bytearray],
    prompt: bool,
    tick_and_gather_s: tuple[float, float],
    times_s: tuple[float, float, float, float],
    now: float,
    /,
) -> tuple[bytes, bytes, float]:
    """One span for each link that is due a pulse, or has frames and credit: outcomes, those frames, a PULSE.

    `times_s` is the time between pulses on a busy link, that on an idle one, what to add to a promise, and
    the spacing. If `prompt`, outcomes alone are worth a write. Offers that have waited have their times cut.
    Returns Spans' fields, and when a link is next due.
    """
