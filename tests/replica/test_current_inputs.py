"""Which input is a key's current one, as orders of a dict's keys and drafts come and go."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from tallyhouse import values
from tallyhouse.errors import Conflict
from tallyhouse.model.question import HASH_BYTES, are_alike, hashes_in_order, hashes_of_input, is_seal_of
from tallyhouse.wire.calls import FindKey, ReadSeals, Seals
from tests.replica.test_hidden_versions import HEAD, Judge, story  # noqa: F401

# ruff: noqa: F811

AB, BA = {"pair": {"a": 1, "b": 2}}, {"pair": {"b": 2, "a": 1}}


def submit(story, value, hashes=hashes_in_order, **options):
    """Its round, once that has sealed."""
    data = values.encode(value)
    call = replace(story.submit("k"), input=data, input_hash=hashes(data)[0], **options)
    number = story.call(call, int)
    [seal] = story.call(ReadSeals(job=HEAD, after=number - 1, limit=1, wait=20), Seals).seals
    assert is_seal_of(seal, "k", hashes_of_input(data)[0])
    return number


def current(story):
    return story.call(FindKey(job=HEAD, key="k"), int)


@pytest.mark.parametrize("option", ["replace", "minds_order"])
@pytest.mark.parametrize(("first", "second"), [(AB, BA), (BA, AB)])
def test_another_order_is_another_input_only_to_a_call_that_may_replace(story, first, second, option):
    Judge(story.world, "r1")
    assert [submit(story, first), submit(story, second), submit(story, first, **{option: True})] == [1, 1, 1]
    assert submit(story, second, **{option: True}) == current(story) == 2
    assert (submit(story, first), current(story)) == (1, 2)
    assert submit(story, first, **{option: True}) == current(story) == 1
    with pytest.raises(Conflict, match="another input"):
        submit(story, {"pair": None}, minds_order=True)


def test_a_key_from_before_orders_were_kept_matches_any(story):
    Judge(story.world, "r1")
    assert submit(story, AB, hashes_of_input) == 1
    assert {submit(story, each, replace=True, minds_order=True) for each in (AB, BA)} == {1}


@pytest.mark.parametrize(
    "beside", [None, math.nan, np.arange(9), "x" * 1_100_000], ids=lambda x: type(x).__name__
)
def test_the_hash_of_an_input_tells_its_orders_apart_and_begins_as_it_always_did(beside):
    ab, ba = (values.encode([beside, values.Scored(1, each)]) for each in (AB, BA))
    assert not are_alike(hashes_in_order(ab)[0], hashes_in_order(ba)[0])
    assert hashes_in_order(ab)[0][:HASH_BYTES] == hashes_of_input(ba)[0]


def test_the_sign_of_a_nan_is_no_order():
    plus, minus = (hashes_in_order(values.encode({"a": nan}))[0] for nan in (math.nan, -math.nan))
    assert plus == minus


@pytest.mark.parametrize("grade", [1, "no number"], ids=["graded", "short"])
def test_a_draft_is_answered_and_never_takes_the_place_of_a_correction(story, grade):
    Judge(story.world, "r1", grade)
    assert submit(story, "correction") == 1
    for _ in range(2):
        assert (submit(story, "draft", replace=True, is_draft=True), current(story)) == (2, 1)
    assert submit(story, "next", replace=True) == current(story) == 3
