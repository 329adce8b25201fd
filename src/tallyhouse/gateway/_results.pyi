"""The passes over a batch of RESULT rows, between its reading and its outcomes. Parts keep their order."""

from collections.abc import Set

from tallyhouse.gateway.table import Table
from tallyhouse.wire.columns import Column

def split(
    rows: Column, blobs: list[bytes], places: Column | bytes, parts: int, /
) -> list[tuple[bytes, list[bytes]]]:
    """The rows and blobs of each part. `places` has a byte for each row, which may be past the last part."""

def sort_into_lanes(
    rows: Column, blobs: list[bytes], open_rounds: Set[int], distant: Set[int], lanes: int, /
) -> list[tuple[bytes, list[bytes]]]:
    """As parts: those that cannot wait, the lanes of `distant` rounds, and the lanes of rounds that are not
    open. A job has the same lane in both. A row with a blob cannot wait.
    """

def rounds_of(rows: Column | bytes, /) -> tuple[list[int], bytes]:
    """Their keys, each once and in the order met, and each row's place among them in 64 bits."""

def find_absent(table: Table, rows: Column, /) -> bytes:
    """A mask of those whose workers have gone, or nothing if there are none."""

def introduce(
    table: Table, rows: Column, names: list[str], told: Column, since: float, now: float, /
) -> tuple[bytes, dict[int, str]]:
    """Each row's zone, and the names of the workers last `told` of before `since`, which they now are."""

def sort_outcomes(
    rows: Column, blobs: list[bytes], outcomes: Column, /
) -> tuple[list[tuple[bytes, list[bytes]]], dict[tuple[int, int, int], int]]:
    """As parts, up to the last that has any: those with WAIT, AGAIN and RETIRED.

    Then the outcomes of those that failed or did not take their seats, by key, worker and seat.
    """

def note_answered(rows: Column, outcomes: Column, seats: dict[int, bytearray], /) -> None:
    """Adds the seats of those with receipts to their rounds' packed bitmaps, where there is one with room."""
