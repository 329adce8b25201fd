"""Leaves a large result out of the log, if replicas can derive it from the round's values at little cost.

Such a result is about as large as its values, which the log already holds. Only a Collect or a plain mean of
a few vectors is derived. One joins bytes and the other adds and divides in a fixed order, so every processor
gets the same, and a checksum shows that it has.

Likewise, news that many rounds have of their seats is logged once.
"""

from collections import defaultdict
from collections.abc import Mapping

from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from tallyhouse.aggregates import Aggregate, Collect, VectorMean
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.rounds.replicated.state import Round
from tallyhouse.wire.mesh import round_key

LEAST_BYTES = 16 << 10  # of result, for each value
MANY_ROUNDS = 16  # with news of their seats, past which those that share it log it once
MOST_VECTORS = 4  # more take longer to add than their mean takes to send


def abridged(entry: Entry, rounds: Mapping[int, Round]) -> Entry:
    """As it is logged."""
    seals, derived = entry.seals.copy(), {}
    for place, seal in enumerate(seals):
        if seal.result and len(seal.result) >= LEAST_BYTES * (count := seal.fresh + seal.late):
            aggregate = rounds[round_key(seal.job_id, seal.round)].spec.aggregate
            if _is_cheap(aggregate, count):
                seals[place], derived[place] = replace(seal, result=b""), xxh3_64_intdigest(seal.result)
    logged = replace(entry, seals=seals, derived=derived)
    if len(entry.seats) >= MANY_ROUNDS:
        alike: dict[int, list[int]] = defaultdict(list)
        for key, seats in entry.seats.items():
            alike[id(seats)].append(key)
        logged.seats, logged.alike_seats = {}, [(entry.seats[keys[0]], keys) for keys in alike.values()]
    return logged


def _is_cheap(aggregate: Aggregate, count: int) -> bool:
    if isinstance(aggregate, VectorMean):
        return count <= MOST_VECTORS and not isinstance(aggregate.trim, float)
    return isinstance(aggregate, Collect)
