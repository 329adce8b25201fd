"""Makes holds, of seats that are dealt or brought. They are laid out as _holds.pyi says."""

from array import array

from tallyhouse.gateway.table import Table
from tallyhouse.wire.columns import Column

def find_turns(ring: Column, first: int, available: Column, matches: Column, /) -> tuple[bytearray, int]:
    """The connections that are in both masks, once round a ring of 16-bit numbers, and how many they are."""

def pick(table: Table, holds: bytearray, turns: Column, available: Column, wanted: int, /) -> bytes:
    """The places in `turns` of the first so many workers that are available, and have none of the holds."""

def find_strangers(holds: bytearray, workers: array[int], /) -> bytes:
    """Those of these ids that have no hold, each once."""

def fewest_slots(table: Table, connections: Column, /) -> int:
    """That any of these workers has free."""

def count_tasks(table: Table, connections: Column, tasks: int, due: float, available: Column, /) -> None:
    """Each is given so many tasks, the last due then. It stays available if it has a slot left."""

def make(
    table: Table, connections: Column, seats: bytes, attempts: Column | bytes, offer: int, /
) -> tuple[bytearray, bytes, bytes]:
    """Holds of the first of these seats, with their zones and GIVEN rows. Their tasks have been counted.

    `attempts` may be empty, if all are 0.
    """

def note_brought(
    table: Table, rows: Column, is_wanted: Column, tasks: Column, now: float, longest_s: float, /
) -> bytes:
    """Records of the wanted RESULT rows of inventories, which outlast their connections. Sets `busy_until`.

    `tasks` has how many each connection brought.
    """

def sort_brought(records: bytes, attempt: int, /) -> list[tuple[int, float, bytearray, bytes]]:
    """Each round's key, its tasks' last deadline or else 0, its holds and their zones.

    Of a connection's records for one seat, only the last is taken.
    """

def find_new(holds: bytearray, zones: bytes, known: bytearray, /) -> tuple[bytearray, bytes]:
    """Those whose lease and seat no known hold has, and their zones."""
