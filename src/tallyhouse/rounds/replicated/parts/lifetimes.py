"""For how long a job used to keep its records."""

from msgspec import Struct


class Lifetimes(Struct, frozen=True, array_like=True, gc=False):
    """The longest that a job's earlier definitions keep the records of rounds up to `last`."""

    last: int = 0
    seals_s: float = 0.0
    lists_s: float = 0.0


class Raise(Struct, frozen=True, array_like=True, gc=False):
    """The records of rounds up to `last` that outlast `at` are kept for so much longer."""

    at: float
    last: int
    seals_s: float
    lists_s: float
    names_since: float  # the workers' names of those rounds were all in history at some time after this
    seals_until: float  # by when they have all expired even so, unless they seal late
    lists_until: float
