"""The rules for single results."""

from collections.abc import Callable

from tallyhouse.rounds._sheet import Sheet

def decide(
    sheets: dict[int, Sheet],
    reports: tuple[tuple[bytes, tuple[bytes, ...]], ...],
    route: Callable[[int], int],
    clock: float,
    /,
) -> tuple[list[bytes], bytes, list[tuple[int, bytes]], list[tuple[int, int]]]:
    """See verdicts.Verdicts. `route` gives the outcome of a good result whose origin is not open."""
