"""The passes over a round's holds. hold_rules.py defines them. Numbers have 64 bits, but 16 in `received`."""

from tallyhouse.wire.columns import Column

def sort_out(
    leases: Column,
    seats: Column,
    attempts: Column,
    tasks: Column,
    live: Column,
    of_connection: Column,
    is_behind: Column,
    missed_since: Column,
    given: Column,
    received: Column,
    arrived: bytes,
    /,
) -> tuple[bytes, dict[int, bytes], dict[int, bytes], dict[float, bytes], list[int]]: ...
def group(seats: Column, numbers: Column, /) -> list[tuple[int, bytes]]: ...
def count_able(leases: Column, others: list[int], live: Column, able: Column, /) -> int: ...
def find_any(rounds: list[Column], wanted: Column, /) -> list[int]: ...
def leased(workers: Column, leases: Column, wanted: Column, /) -> set[int]: ...
def holders(
    leases: Column, seats: Column, wanted: bytes, of_connection: Column, /
) -> tuple[bytes, bytes]: ...
