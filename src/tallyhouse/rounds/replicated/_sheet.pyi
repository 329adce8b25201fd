"""What every replica keeps of a round's results. Runs, and the other layouts, are in runs.h."""

from collections.abc import Callable

Contents = tuple[bytes, dict[tuple[int, int], int], memoryview, bool]  # cells, others, haul, mixed

Times = tuple[float, float, float]  # its start, its deadline from then, and the end of its late window

# The lowest and highest number; room for late results, for blobs and in the result; what each value adds to
# the result; blobs known to be good; and what gives the failure code, or 0, of any other.
Rules = tuple[float, float, int, int, int, int, set[bytes], Callable[[bytes], int]]

class Sheet:
    """What a round holds of results. `record` copies the cells before it writes, if anyone else has them."""

    mixed: bool  # a worker may have been offered two of its seats
    def __new__(cls, contents: Contents, sealed: bool, times: Times, rules: Rules, /) -> Sheet: ...
    @property
    def cells(self) -> bytes:
        """For each seat, a worker and the outcome that it was told."""
    @property
    def others(self) -> dict[tuple[int, int], int]:
        """Outcomes by seat and worker, beyond the cells' one a seat."""
    @property
    def haul(self) -> memoryview:
        """The runs that this round counts, fresh and late."""
    def seal(self) -> None:
        """Let go of the haul."""
    def ledger(self, number: int, /) -> bytes:
        """Ledger rows for the cells whose outcome is not this receipt."""

def record(sheets: dict[int, Sheet], runs: bytes, /) -> None:
    """Note each outcome on its origin's sheet, and add each counted run to its round's haul."""

def gather(sheet: Sheet, key: int, runs: bytes, /) -> tuple[bytes, bytes, bytes, list[bytes], list[int]]:
    """What it counts with these runs added: CONTRIBUTOR rows, kinds, words, blobs and arrivals."""
