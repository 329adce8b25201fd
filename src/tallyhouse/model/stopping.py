"""The rules by which a round that is offered in waves stops early."""

import math
from collections.abc import Iterator
from fractions import Fraction

from msgspec import Raw, Struct
from msgspec.msgpack import decode

from tallyhouse.aggregates import Aggregate, Fields, Stats, Vote
from tallyhouse.aggregates.numbers import StandardError
from tallyhouse.errors import Invalid


class Lead(Struct, frozen=True, tag="lead", forbid_unknown_fields=True):
    """Each `Vote`'s winner is at least so many votes ahead of the next choice, counting their weights."""

    votes: int

    def __post_init__(self) -> None:
        if isinstance(self.votes, bool) or not isinstance(self.votes, int) or not 1 <= self.votes < 2**31:
            raise Invalid(f"Lead takes a whole number of votes, from 1, not {self.votes!r}")


class StdErr(Struct, frozen=True, tag="stderr", forbid_unknown_fields=True):
    """The standard error of each `Stats`' mean is at most this. It takes two results or more."""

    most: float

    def __post_init__(self) -> None:
        if (
            isinstance(self.most, bool)
            or not isinstance(self.most, int | float)
            or not 0 <= self.most < math.inf
        ):
            raise Invalid(f"StdErr takes a number from 0, not {self.most!r}")


Until = Lead | StdErr


def check_suits(until: Until, aggregate: Aggregate) -> None:
    kind = Vote if isinstance(until, Lead) else Stats
    if not _has(aggregate, kind):
        raise Invalid(f"until={type(until).__name__}(...) needs a {kind.__name__} in the aggregate")


def evidence(aggregate: Aggregate) -> Aggregate:
    """What a rule needs to know of the aggregate's values."""
    if isinstance(aggregate, Fields):
        return Fields({name: evidence(part) for name, part in aggregate.fields.items()})
    if isinstance(aggregate, Stats):
        return StandardError(aggregate.lo, aggregate.hi, (), aggregate.trim)
    return aggregate


def is_met(until: Until, aggregate: Aggregate, result: bytes) -> bool:
    """`result` is as the aggregate's `evidence` encodes it."""
    leaves = _leaves(aggregate, result)
    if isinstance(until, Lead):
        counts = (
            [*part.read(own, {}).counts.values(), 0, 0] for part, own in leaves if isinstance(part, Vote)
        )
        return all(
            Fraction(repr(first)) - Fraction(repr(second)) >= until.votes for first, second, *_ in counts
        )
    return all(decode(own) <= until.most for part, own in leaves if isinstance(part, Stats))


def _has(aggregate: Aggregate, kind: type) -> bool:
    if isinstance(aggregate, Fields):
        return any(_has(part, kind) for part in aggregate.fields.values())
    return isinstance(aggregate, kind)


def _leaves(aggregate: Aggregate, result: bytes) -> Iterator[tuple[Aggregate, bytes]]:
    if not isinstance(aggregate, Fields):
        yield aggregate, result
        return
    for name, own in decode(result, type=dict[str, Raw]).items():
        yield from _leaves(aggregate.fields[name], bytes(own))
