"""The detector's passes over every worker. A worker's silence is `now - heard[connection]`."""

from tallyhouse.wire.columns import Column

def hear(heard: Column, connections: Column | bytes, now: float, least_s: float, most_s: float, /) -> bytes:
    """Sets `heard[connections] = now`. Returns, as doubles, the silences between the two that end."""

def count(
    heard: Column,
    connected: Column,
    live: Column,
    now: float,
    overdue_s: float,
    unconfirmed_s: float,
    cap_s: float,
    /,
) -> tuple[int, int, int]:
    """Counts `live`, then `live & (overdue_s < silence < unconfirmed_s)`, and last
    `connected & (overdue_s < silence < cap_s)`.
    """

def judge(
    heard: Column,
    connected: Column,
    live: Column,
    alive: Column,
    now: float,
    overdue_s: float,
    patience_s: float,
    /,
) -> None:
    """Sets `alive = connected & ((silence <= overdue_s) | live & (silence <= patience_s))`."""
