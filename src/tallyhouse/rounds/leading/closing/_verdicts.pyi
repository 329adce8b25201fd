"""The rules for single results, made fast. verdict_rules.py defines them."""

from collections.abc import Callable

from tallyhouse.rounds.replicated._sheet import RoundResults

def decide(
    sheets: dict[int, RoundResults],
    sealing: set[int],
    reports: tuple[tuple[bytes, bytes], ...],
    known: dict[int, dict[int, int]],
    route: Callable[[int], int],
    judge: Callable[[int, bytes], int],
    clock: float,
    /,
) -> tuple[list[bytes], bytes, list[tuple[int, int, bytes]]]:
    """As verdict_rules.decide. `known` has some of `route`'s answers, by job and origin, to save the call."""
