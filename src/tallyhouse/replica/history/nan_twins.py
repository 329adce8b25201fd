"""Finds a key's rounds from before format 4, whose inputs were hashed with the sign of each NaN.

An input's **twins** differ from it only in those signs. A key holds just a hash, so each is tried in turn.
"""

import asyncio
import math
from collections.abc import Iterator
from itertools import combinations, islice

import numpy as np
from msgspec.structs import replace

from tallyhouse import limits, values
from tallyhouse.model.question import have_same_content, short_hash
from tallyhouse.replica.history.archive import Archive
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.records import Asked
from tallyhouse.wire.calls import Submit

MOST_TWINS = 1 << 13  # which is all of them for 13 NaNs
MOST_BYTES = 64 * limits.MIB


async def with_twins_alike(archive: Archive, call: Submit, rounds: list[Asked]) -> list[Asked]:
    """The key's rounds, in which those of the input's twins have the call's own hash."""
    if not rounds or any(have_same_content(asked.input_hash, call.input_hash) for asked in rounds):
        return rounds
    bodies = await archive.get([records.seal_key(call.job, asked.round) for asked in rounds])
    seals = map(records.seal_decoder.decode, filter(None, bodies))
    numbers = {seal.round for seal in seals if seal.aggregate_hash is None}
    if not (old := {asked.round: asked.input_hash for asked in rounds if asked.round in numbers}):
        return rounds
    found = await asyncio.to_thread(hashes_of_twins, call.input, set(old.values()))
    return [
        replace(each, input_hash=call.input_hash) if old.get(each.round) in found else each for each in rounds
    ]


def hashes_of_twins(data: bytes, among: set[bytes]) -> set[bytes]:
    found = set[bytes]()
    for twin in islice(_twins(data), min(MOST_TWINS, MOST_BYTES // len(data))):
        found |= among & {short_hash(twin)}
        if found == among:
            break
    return found


def _twins(data: bytes) -> Iterator[bytes]:
    """In canonical form. NaNs of one origin lie together, so those with few changes of sign are first."""
    plain, negative = (
        np.frombuffer(values.canonical(values.with_nans_as(nan, data)), np.uint8)
        for nan in (math.nan, -math.nan)
    )
    signs = np.flatnonzero(plain != negative).tolist()
    sides = plain.tobytes(), negative.tobytes()
    for count in range(len(signs)):
        for changes in combinations(signs[1:], count):
            runs = list(map(slice, (0, *changes), (*changes, None)))
            for first in 0, 1:
                yield b"".join([sides[n % 2][run] for n, run in enumerate(runs, first)])
