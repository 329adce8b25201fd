"""What every replica keeps of a round's results. run_rules.py defines the layout of runs and each rule."""

from collections.abc import Mapping
from typing import Any

Contents = tuple[bytes, dict[tuple[int, int], int], memoryview]  # cells, others, accepted_runs

Times = tuple[float, float, float]  # its start, its deadline from then, and the end of its late window

# The lowest and highest number; room for late results, for blobs and in the result; what each value adds to
# the result; blobs known to be good; and how many seats a worker may count for.
Rules = tuple[float, float, tuple[float, ...], int, int, int, int, set[bytes], int]

class RoundResults:
    """What a round holds of results. `record` copies the cells before it writes, if anyone else has them."""

    def __new__(cls, contents: Contents, sealed: bool, times: Times, rules: Rules, /) -> RoundResults: ...
    @property
    def cells(self) -> bytes:
        """For each seat, a worker and the outcome that it was told."""
    @property
    def others(self) -> dict[tuple[int, int], int]:
        """Outcomes by seat and worker, beyond the cells' one a seat."""
    @property
    def accepted_runs(self) -> memoryview:
        """The runs that this round counts, fresh and late."""
    @property
    def blob_bytes(self) -> int:
        """Of the values in those runs."""
    def seal(self) -> int:
        """Let go of the accepted runs. Returns their bytes."""
    def ledger(self, number: int, /) -> bytes:
        """Ledger rows for the cells whose outcome is not this receipt."""

def record(sheets: dict[int, RoundResults], runs: bytes, /) -> dict[int, int]:
    """Note each outcome with its origin, and add each run of receipts to the round that it names.

    Returns the bytes that it added, by job.
    """

def gather(
    key: int, accepted_runs: bytes | memoryview, more_runs: bytes, skip: int, room_bytes: int, /
) -> tuple[bytes, bytes, bytes, list[bytes], list[int]]:
    """What the round counts of these runs: CONTRIBUTOR rows, kinds, words, some blobs, and arrivals."""

def gather_whole(
    sheets: dict[int, RoundResults],
    keys: list[int],
    more_runs: bytes,
    names: Mapping[int, str],
    room_bytes: int,
    /,
) -> list[tuple[bytes, bytes, bytes, list[bytes], bytes, bytes | None] | None]:
    """The same for many small rounds, with arrivals encoded, and then the contributors' `name_lines`."""

def seats_by_outcome(runs: bytes, wanted: dict[int, Any], /) -> list[tuple[int, int, bytes]]:
    """For each run whose origin is in `wanted`: that origin's key, the outcome, and a bitmap of the seats.

    Seat s is bit s of `int.from_bytes(bitmap, "little")`.
    """

def rounds_given_blobs(runs: bytes, /) -> list[int]:
    """For each run that holds blobs, the key of the round that counts it."""

def spans_by_target(runs: bytes, /) -> dict[int, tuple[int, int]]:
    """For each round that counts any of the runs: where the first of those starts and the last ends."""

def origins(runs: bytes, /) -> list[int]:
    """Each run's."""
