"""A key that an early release stored with NaNs of both signs is still that input's."""

import itertools
import math
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from tallyhouse import values
from tallyhouse.aggregates import Sum
from tallyhouse.model.question import hash_of_input, hashes_of_input, is_seal_of
from tallyhouse.replica.history.nan_twins import hashes_of_twins
from tallyhouse.wire.calls import ReadSeals, Seals
from tests.replica.test_simulated_shard import story_of
from tests.replica.test_spools import send

NAN = math.nan


def is_found(value):
    stored = hash_of_input(data := values.encode(value))
    return hashes_of_twins(values.with_nans_as(NAN, data), {stored, b"another"}) == {stored}


def test_every_mix_of_signs_is_found_wherever_its_nans_lie():
    for a, b, c, d, e in itertools.product([NAN, -NAN], repeat=5):
        arrays = [np.array([c, 1, d], "f4"), np.array([e], "f2")]
        assert is_found({"z": a, "a": values.Scored(1, {"y": b, "x": -0.0}), "m": arrays})


@pytest.mark.parametrize(
    "value",
    [[-NAN, NAN] * 6 + [-NAN], [NAN] * 40 + [-NAN] + [NAN] * 40, [np.full(500, NAN), np.full(500, -NAN)]],
    ids=["any 13", "one among many", "two columns"],
)
def test_many_nans_are_found(value):
    assert is_found(value) and is_found(value[::-1])


async def at_once(work, *arguments):
    return work(*arguments)


def test_a_shard_gives_an_old_key_its_round_and_still_refuses_another_input():
    def submit(value, hashes=hashes_of_input, **options):
        call = replace(story.submit("k"), input=values.encode(value), **options)
        call.input_hash, call.raw_hash = hashes(call.input)
        return send(story, [call])[0]

    with story_of(0) as story, patch("asyncio.to_thread", at_once):
        with patch.object(Sum, "digest", property(lambda _: None)):
            submit([NAN, -NAN, 1], lambda data: (hash_of_input(data), b""))
            [seal] = story.call(ReadSeals(job=1, after=0, wait=5), Seals).seals
        assert submit([NAN, NAN, 1]) == submit([-NAN, NAN, 1]) == submit([NAN, NAN, 1], replace=True) == 1
        assert is_seal_of(seal, "k", *hashes_of_input(values.encode([NAN, NAN, 1])))
        assert submit([NAN, NAN, 2]).error == "Conflict"
        assert submit([NAN, NAN, 1], retry=True) == 2  # as the first was short
        [seal] = story.call(ReadSeals(job=1, after=1, wait=5), Seals).seals
        assert is_seal_of(seal, "k", *hashes_of_input(values.encode([NAN, NAN, 1])))
