"""The passes over a round's holds.

`holds` are the columns of assignment.py's `Holds`, end to end. Sets of seats are packed bitmaps, and numbers
in columns have 64 bits.
"""

from typing import TypeVar

from tallyhouse.gateway.table import Table
from tallyhouse.wire.columns import Column

_How = TypeVar("_How")

def sort_out(
    table: Table, holds: bytearray, arrived: bytes, spared: bytes, answered: bytes | bytearray, /
) -> tuple[bytes, dict[int, bytes], dict[int, bytes], bytes, bytes, bool]:
    """The seats with a live lease, which a silent one passes for if its seat is `spared`.

    Then two sets of those with an open one, which may end in zeros: by attempt, those whose tasks have
    arrived, but for the known ones in `arrived`; and by attempt, those whose workers are silent. Then DATED
    rows of those whose workers are missed, with since when. Then the open leases that are not live, of seats
    that are not `answered`, and whether any hold has no open lease.
    """

def has_lost(table: Table, holds: bytearray, running: bytes, answered: bytes | bytearray, /) -> bool:
    """Whether a seat that was running, and is not answered, has a hold whose lease is not live."""

def close(
    table: Table,
    holds: bytearray,
    closings: dict[int, tuple[float, float, _How]],
    forgotten: tuple[float, float, _How],
    here: dict[int, int],
    may_repeat: bool,
    by_seat: bool = False,
    /,
) -> tuple[bytearray, dict[tuple[int, bool, _How], bytearray], tuple[int, ...], bytes]:
    """Takes closed leases off their holds. Of those with none, it keeps one for each worker with no other.

    `closings` has, by lease, the last task that its worker had, and when and how it closed. A later one's
    hold goes. Returns the holds that are left, and DATED rows of the closed ones by attempt, whether they
    had their seats, and how.
    Then, of the workers that are `here` and have let a seat go, the connections; and the ids of those of
    them that hold no other, which only if `may_repeat` can be fewer. With `by_seat`, all that is said of a
    worker is true of a worker and a seat.
    """

def end(holds: bytearray, worker: int, seat: int, /) -> bool | None:
    """Takes the lease off this worker's holds of this seat. Returns whether any had one, or None for none."""

def join(holds: bytearray, more: bytearray, /) -> bytearray: ...
def group(holds: bytearray, zones: bytes, /) -> tuple[list[tuple[int, bytes]], list[tuple[int, bytes]]]:
    """The seats under each attempt, and under each zone. `zones` has a byte for each hold."""

def count_able(table: Table, holds: bytearray, others: tuple[int, ...], able: Column, /) -> int:
    """How many workers are able, of those with a live lease among these and those on other connections."""

def find_any(rounds: list[bytearray] | list[bytes], leases: set[int], /) -> list[int]:
    """Which of these rounds' holds have any of the leases. Bytes are a column of leases alone."""

def holders(table: Table, holds: bytearray, seats: bytes, /) -> tuple[bytes, bytes]:
    """The connections and the seats of the holds with one of these seats and an open lease."""

def name(holds: bytearray, attempt: int, seats: bytes, /) -> bytes:
    """HOLDER rows of the holds of these seats in this attempt."""

def last_frame(table: Table, leases: bytes, /) -> float:
    """The latest that any of these open leases' workers was heard, or within reach."""

def outlast(
    table: Table, holds: bytearray, seats: bytes, due: float, awaited_from: float, now: float, /
) -> None:
    """Notes those same workers as stragglers, and ends each one's `busy_until` if under `awaited_from`."""
