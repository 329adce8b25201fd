"""The passes over all of a gateway's workers, up to `top` or the end of a mask."""

from tallyhouse.gateway.table import Table
from tallyhouse.wire.columns import Column

TABLE_BYTES: int
COLUMNS: dict[str, tuple[int, str]]  # each one's offset and format

def has_direct(table: Table, top: int, /) -> bool:
    """Whether any worker that is ready has a connection of its own."""

def has_new_leavers(table: Table, top: int, /) -> bool:
    """Whether any that was able at the last review is leaving."""

def judge_relayed(table: Table, top: int, since: float, /) -> None:
    """Sets `ready` and `live` from relays' flags. A worker that was last heard before `since` is not live."""

def flagged(table: Table, top: int, flag: int, /) -> list[int]:
    """The connections of those to which their relays give this flag."""

def review(
    table: Table, top: int, stalled_until: float, now: float, /
) -> tuple[set[int], set[int], set[int], float, float]:
    """Brings the standings in `Leases` up to date, where they have changed or `is_stirred` is set.

    Of those workers, returns the leases that were live, those that are, and those of them that are draining.
    Then, of the silent ones, the latest last frame and the latest time at which any had come back.
    """

def links_of(routes: Column, workers: Column, is_carrier: Column, /) -> None:
    """Marks the links of the workers in a mask."""

def room(table: Table, top: int, now: float, /) -> bytes:
    """The slots with which each counts in `Supply.room`, in 16 bits."""

def tally(
    table: Table,
    matches: Column,
    unbenched: Column,
    now: float,
    soonest: float,
    spans_s: tuple[float, ...],
    /,
) -> tuple[
    int, int, int, int, int, int, int, int, tuple[int, ...], bytes, tuple[int, ...], tuple[int, ...], int
]:
    """Of the workers in the first mask, as in `Supply`: live, able, free, unsure, excused, stalled, overdue,
    given, room, zones, unheard and held. The last counts only those that may be busy past `soonest`.
    """

def able_ids(table: Table, workers: Column, /) -> bytes:
    """Of the able ones in a mask, in 64 bits."""

def out_of_reach(table: Table, workers: Column, /) -> bytes:
    """An AWAY row for each one in a mask that is neither able nor draining."""

def gained(table: Table, top: int, counted: Column, is_count: bool, /) -> list[int]:
    """The connections of able workers whose ids `counted` lacks. If `is_count`, it then has just the able."""

def call_rolls(
    table: Table,
    top: int,
    places: Column,
    workers: Column,
    looked: float,
    now: float,
    limits_s: tuple[float, float, float, float, float],
    /,
) -> tuple[tuple[bytes, bytes, float], tuple[bytes, bytes, float], bytes, bytes, bytes]:
    """The direct and the relayed RollChange, the QUIET rows, and the ids of the newly listed and unlisted.

    It keeps in `places` and `workers` what the last census had. A place is 0 unless its worker is listed.
    `limits_s` are census.py's pause, SPARED_S, GONE_S, PROMPT_S and RELAYED_PROMPT_S.
    """

def count_pools(table: Table, listed: Column, unbenched: Column, pools: Column, teams: Column, /) -> None:
    """A row of `pools` has a number, in rising order, and a team. It adds to the rest of each: its workers,
    the listed ones, their slots, and the free slots of those of them that are in the second mask.

    A row of `teams` gets the live workers in each of 256 zones, and then the suspect ones.
    """
