"""For how long a job used to keep its records."""

from msgspec import Struct


class Lifetimes(Struct, frozen=True, array_like=True, gc=False):
    """The longest that a job's earlier definitions keep the records of rounds up to `last`."""

    last: int = 0
    seals_s: float = 0.0
    lists_s: float = 0.0
