"""The versions that have let a job down since their last grade. A new leader's setbacks start there."""

from msgspec import Struct

from tallyhouse.model.seal import SealRecord

MOST_VERSIONS = 8  # of one job


class Failing(Struct, frozen=True, array_like=True, gc=False):
    version: str | None
    submitted: int  # the job's highest round, as the first bad one settled
    at: float  # when the latest did


def failing_after(
    before: tuple[Failing, ...], seals: list[SealRecord], submitted: int, clock: float
) -> tuple[Failing, ...]:
    found = {each.version: each for each in before}
    for seal in seals:
        if seal.status != "short":
            found.pop(seal.version, None)
        elif _was_let_down(seal):
            earlier = found.pop(seal.version, None)
            found[seal.version] = Failing(seal.version, earlier.submitted if earlier else submitted, clock)
    return tuple(found.values())[-MOST_VERSIONS:]


def _was_let_down(seal: SealRecord) -> bool:
    """By the workers that it had, and not for want of them."""
    slow = seal.owed - seal.waiting - seal.unknown + seal.silent if seal.closed_by == "deadline" else 0
    return seal.fanout - seal.failed - slow < seal.floor
