"""The loops behind seats.py."""

from tallyhouse.wire.columns import Column

def give(chart: bytearray, seats: Column, gateway: int, /) -> None:
    """The seats are 64 bits each."""

def release(chart: bytearray, gateway: int, /) -> None: ...
def claim(charts: dict[int, bytearray], gateway: int, claims: bytes, zones: bytes, /) -> list[int]:
    """Returns the rounds with a seat that was not known to have been offered."""

def settle(charts: dict[int, bytearray], runs: bytes, /) -> None: ...
def count(chart: bytearray, state: int, /) -> int: ...
def pressing(charts: dict[int, bytearray], clock: float, /) -> tuple[list[int], float]: ...
def tally(chart: bytearray, /) -> tuple[list[tuple[int, list[int]]], list[tuple[int, int]]]: ...
def seats_in(chart: bytearray, states: int, /) -> bytes:
    """`states` has a bit for each."""
