"""Derives the results that a leader left out of the log: see rounds/abridging.py."""

from collections.abc import Mapping

from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from tallyhouse.errors import TallyhouseError
from tallyhouse.rounds.replicated._sheet import RoundResults
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.rounds.replicated.sheets import contributions
from tallyhouse.rounds.replicated.state import Round
from tallyhouse.wire.mesh import round_key


def derive(entry: Entry, rounds: Mapping[int, Round], sheets: Mapping[int, RoundResults]) -> None:
    """Makes an entry's seals whole again, once its runs are on the sheets."""
    for place, checksum in entry.derived.items():
        seal = entry.seals[place]
        key = round_key(seal.job_id, seal.round)
        values = contributions(key, sheets[key].accepted_runs).values
        result = rounds[key].spec.aggregate.combine(values, seal.fanout - seal.fresh)
        if xxh3_64_intdigest(result) != checksum:
            raise TallyhouseError(
                f"the values of round {seal.round} of {seal.job!r} do not combine to its leader's result; "
                "this node must run the same release"
            )
        entry.seals[place] = replace(seal, result=result)
