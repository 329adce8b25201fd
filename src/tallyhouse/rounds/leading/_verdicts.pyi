"""The rules for single results."""

from collections.abc import Callable

from tallyhouse.rounds.replicated._sheet import RoundResults

def decide(
    sheets: dict[int, RoundResults],
    reports: tuple[tuple[bytes, bytes], ...],
    known: dict[int, dict[int, int]],
    route: Callable[[int], int],
    clock: float,
    /,
) -> tuple[list[bytes], bytes, list[tuple[int, bytes]], list[tuple[int, int]]]:
    """See verdicts.Verdicts. `route` says where results go whose origin is not open, unless it is `known`."""
