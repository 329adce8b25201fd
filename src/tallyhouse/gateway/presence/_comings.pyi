"""What is done for each worker that joins or leaves."""

from collections.abc import Callable

from tallyhouse.gateway.table import Table
from tallyhouse.wire.columns import Column
from tallyhouse.wire.worker import Hello

def decode_hellos(
    payloads: tuple[bytes, ...], decode: Callable[[bytes], Hello], /
) -> tuple[list[Hello], list[Hello], list[str], list[bytes], list[str], list[int], list[int | None]]:
    """Those that it gave to `decode`. Then each one's hello, name, identity, zone, busy and held.

    One that differs from the last that was decoded only in those five fields has that one for its hello.
    Text that is not UTF-8 then raises UnicodeDecodeError.
    """

def close_leases(
    table: Table, connections: Column, silent_before: float, since: float, /
) -> dict[tuple[bool, float, bool, int], list[tuple[int, int, int, float, float]]]:
    """Ends their leases. Returns leases.py's `_Gone` of each, in groups.

    They are by whether each was judged silent, since when it was missed, whether it drains, and its pool.
    """
