import json
import math
import random
import statistics
import sys
from fractions import Fraction

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tallyhouse.aggregates import (
    Aggregate,
    Collect,
    Histogram,
    Stats,
    Sum,
    TopK,
    Values,
    VectorMean,
    Vote,
    coerce,
)
from tallyhouse.limits import RESULT_BYTES, ROUND_BYTES
from tallyhouse.values import Scored, Weighted, encode, split, to_json

seeded = settings(derandomize=True, deadline=None, max_examples=200)
floats = st.floats(allow_nan=False, allow_infinity=False)
LARGEST = sys.float_info.max
MIXED = coerce({"score": Stats(0, 10), "more": {"vote": Vote(), "best": TopK(2), "note": Collect()}})
EVERY = [Sum(), Stats(), Histogram([0, 1]), Vote(), Vote(["a"]), TopK(1), Collect(), VectorMean(2), MIXED]

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")


def columns(items):
    kinds, words, blobs = zip(*map(split, items), strict=True)
    seats = np.arange(len(items))
    workers = np.uint64(2**64 - 1) - seats.astype(np.uint64)
    words = np.frombuffer(b"".join(words), np.uint64)
    return Values(
        np.array(kinds, np.uint8), words, workers, seats * 0 + 2**40, seats, list(filter(None, blobs))
    )


def sealed(aggregate, items, missing=0):
    assert not any(aggregate.check(encode(item)) for item in items)
    result = aggregate.combine(columns(items), missing)
    assert len(result) <= RESULT_BYTES + ROUND_BYTES * aggregate.grows
    value = aggregate.read(result, {worker: f"w{2**64 - 1 - worker}" for worker in aggregate.workers(result)})
    json.dumps(to_json(value), allow_nan=False)
    return value


@seeded
@given(st.lists(floats | st.integers(-(2**80), 2**80), min_size=1))
def test_sum_is_exact_or_rounded_once(numbers):
    exact, total = sum(map(Fraction, numbers)), sealed(Sum(), numbers)
    if all(type(number) is int for number in numbers):
        assert type(total) is int and total == exact
    elif abs(exact) <= LARGEST:
        assert total == float(exact)


def test_sum_overflows_only_when_the_answer_does():
    assert sealed(Sum(), [1e308, 1e308, -1e308, -1e308, 5e-324]) == 5e-324
    assert sealed(Sum(), [-1e308] * 2) == -math.inf
    assert sealed(Sum(), [10**308] * 2) == 2 * 10**308
    many = np.random.default_rng(0).normal(size=5000).tolist()
    assert sealed(Sum(), many) == math.fsum(many)


@seeded
@given(st.lists(floats, min_size=1))
def test_stats_match_exact_arithmetic_in_any_order(numbers):
    stats = sealed(Stats(quantiles=[0, 0.3, 1]), numbers)
    assert (stats.count, stats.mean) == (len(numbers), statistics.mean(numbers))
    assert stats.std == pytest.approx(statistics.pstdev(numbers), rel=1e-12, abs=1e-323)
    assert (
        min(numbers) == stats.min == stats.quantiles[0] <= stats.quantiles[0.3] <= stats.max == max(numbers)
    )
    assert Stats().combine(columns(numbers), 0) == Stats().combine(columns(numbers[::-1]), 0)


def test_stats_at_the_edges():
    stats = sealed(Stats(), [1e308] * 10)
    assert (stats.mean, stats.std) == (1e308, 0)
    stats = sealed(Stats(), [LARGEST, -LARGEST])
    assert (stats.mean, stats.std, stats.quantiles[0.5]) == (0, LARGEST, 0)
    assert sealed(Stats(), [2.0**53, 2.0**53 + 2]).std == 1
    mixed = [3, 1.5, 2**70, 7]
    assert sealed(Stats(), mixed).quantiles[0.5] == np.quantile(np.array(mixed, float), 0.5)


def test_histogram_bins_hold_their_left_edge_and_the_last_its_right():
    assert sealed(Histogram(np.arange(4)), [0, 0.5, 1, 3, 2.0]).counts == [2, 1, 2]


@pytest.mark.parametrize(
    ("aggregate", "value", "reason"),
    [
        *((Stats(0, 10), value, "wrong_type") for value in (None, "6", True, [6])),
        *((Stats(0, 10), value, "not_finite") for value in (math.nan, math.inf)),
        (Stats(0, 10), 11, "out_of_range"),
        (Sum(), 10**400, "out_of_range"),
        (Histogram([0, 1]), -0.1, "out_of_range"),
        (Vote(["a"]), "b", "not_a_choice"),
        (Vote(), b"a", "wrong_type"),
        (TopK(1), "a", "wrong_type"),
        (TopK(1), Scored(True, 1), "wrong_type"),
        (TopK(1), Scored(math.nan, 1), "not_finite"),
        (TopK(1000), Scored(1, "x" * 5000), "out_of_range"),
        (VectorMean(2), np.zeros((1, 2)), "wrong_shape"),
        (VectorMean(2), [1, "2"], "wrong_type"),
        (VectorMean(2), [1, 10**400], "out_of_range"),
        (VectorMean(2), np.array([1, np.inf], "f4"), "not_finite"),
        (VectorMean(2), Weighted([1, 2], 0), "out_of_range"),
        (MIXED, {"score": 1}, "wrong_shape"),
        (MIXED, {"score": 1, "more": {"vote": 1, "best": Scored(1, 1), "note": 1}}, "wrong_type"),
    ],
    ids=lambda value: type(value).__name__,
)
def test_refusals(aggregate, value, reason):
    assert aggregate.check(encode(value)) == reason


def test_whatever_bytes_pass_the_check_can_be_combined_and_read():
    rng = random.Random(0)
    more = {"vote": "a", "best": Scored(1, 2**70), "note": [np.ones(1)]}
    seeds = [
        2**70,
        0.5,
        "a",
        Scored(1.5, {"a": 1}),
        Weighted(np.ones(2, "f2"), 2),
        {"score": 1, "more": more},
    ]
    for _ in range(4000):
        blob = bytearray(encode(rng.choice(seeds)))
        blob[rng.randrange(len(blob))] = rng.randrange(256)
        values = columns([None, None])
        values.blobs[:] = [bytes(blob)] * 2
        for aggregate in EVERY:
            if aggregate.check(bytes(blob)) is None:
                result = aggregate.combine(values, 0)
                to_json(aggregate.read(result, dict.fromkeys(aggregate.workers(result), "w")))


def test_ties_do_not_depend_on_who_holds_which_seat():
    votes, items = ["pass", "fail"] * 4, [Scored(1, name) for name in "abcd"] + [{"score": 2.5, "item": "z"}]
    for seed in range(20):
        random.Random(seed).shuffle(votes), random.Random(seed).shuffle(items)
        vote = sealed(Vote(), votes, missing=2)
        assert (vote.winner, vote.counts, vote.decided) == (None, {"pass": 4, "fail": 4}, False)
        best = sealed(TopK(3), items)
        assert [(each.score, each.item) for each in best] == [(2.5, "z"), (1, "a"), (1, "b")]
        assert best[1].worker == f"w{items.index(Scored(1, 'a'))}"


def test_a_vote_is_decided_when_the_missing_cannot_even_tie_it():
    vote = sealed(Vote(["a", "b", "c"]), list("aaab"), missing=1)
    assert (vote.winner, vote.counts, vote.decided) == ("a", {"a": 3, "b": 1, "c": 0}, True)
    assert not sealed(Vote(), list("aaab"), missing=2).decided


def test_collect_keeps_every_kind_of_row():
    items = [1, math.inf, "x", None, 2**70, {"a": b""}]
    assert [(each.item, each.worker) for each in sealed(Collect(), items)] == [
        (item, f"w{seat}") for seat, item in enumerate(items)
    ]


def test_vectors_are_added_in_row_order():
    rng = np.random.default_rng(0)
    vectors, weights = rng.normal(size=(50, 8)).astype("f4"), (rng.random(50) * 100).tolist()
    total, total_weight = np.zeros(8), 0.0
    for vector, weight in zip(vectors, weights, strict=True):
        total, total_weight = total + vector.astype("f8") * weight, total_weight + weight
    assert sealed(VectorMean(8), list(map(Weighted, vectors, weights))).tolist() == list(total / total_weight)
    assert sealed(VectorMean(2), [[1, 2], {"array": [5, 6.0], "weight": 3}]).tolist() == [4, 5]


def test_vectors_do_not_overflow():
    mean = sealed(VectorMean(3), [Weighted([LARGEST, -1e308, 1e-300], LARGEST)] * 7)
    assert mean == pytest.approx([LARGEST, -1e308, 1e-300], rel=1e-14, abs=0)


def test_fields_combine_each_key():
    items = [{"score": n, "more": {"vote": "a", "best": Scored(n, "x"), "note": n}} for n in (2, 4.0, 9)]
    value = sealed(MIXED, items)
    assert (value["score"].mean, value["more"]["vote"].winner) == (5, "a")
    assert [each.worker for each in value["more"]["best"]] == ["w2", "w1"]
    assert [each.item for each in value["more"]["note"]] == [2, 4.0, 9]
    assert MIXED.count_votes(columns(items).blobs) == [{"a": 3}]


@pytest.mark.parametrize("size", [40, 100_000])
@pytest.mark.parametrize(
    ("aggregate", "make"),
    [
        (Collect(), str),
        (Vote(), str),
        (MIXED, lambda text: {"score": 1, "more": {"vote": "", "best": Scored(1, 1), "note": text}}),
    ],
)
def test_no_value_adds_more_to_the_result_than_it_is_charged(aggregate, make, size):
    items = [make(f"{n:0{size}}") for n in range(20)]
    few, more = (len(aggregate.combine(columns(items[:count]), 0)) for count in (5, 20))
    assert more - few <= 15 * aggregate.growth(len(encode(items[0])))


def test_a_result_s_json_is_that_of_its_value():
    items = [{"score": 1, "more": {"vote": "a", "best": Scored(1, b"x"), "note": {"$float": math.nan}}}] * 3
    tagged = coerce({"$bytes": Collect()})
    for aggregate, values in (MIXED, items), (Collect(), items), (tagged, [{"$bytes": b"x"}]):
        result = aggregate.combine(columns(values), 0)
        names = dict.fromkeys(aggregate.workers(result), "w")
        assert json.loads(aggregate.as_json(result, names)) == to_json(aggregate.read(result, names))


@pytest.mark.parametrize("k", [4, 1000])
def test_the_largest_items_fit_a_top_k(k):
    assert len(sealed(TopK(k), [Scored(1, "x" * (TopK(k).max_value_bytes - 13))] * (k + 1))) == k


def test_an_aggregate_equals_itself_after_the_wire():
    for aggregate in [*EVERY, Stats(0, np.float32(1), [0.5])]:
        assert msgspec.json.decode(msgspec.json.encode(aggregate), type=Aggregate) == aggregate


@pytest.mark.parametrize(
    "make",
    [
        lambda: Stats(2, 1),
        lambda: Stats(hi=math.nan),
        lambda: Stats(quantiles=[50]),
        lambda: Histogram([1, 1]),
        lambda: Histogram(5),
        lambda: Vote("yes"),
        lambda: Vote(["a", "a"]),
        lambda: TopK(0),
        lambda: VectorMean(2.5),
        lambda: coerce(Sum),
        lambda: coerce({}),
        lambda: coerce({"a": "sum"}),
        lambda: coerce({name: VectorMean(250_000) for name in "ab"}),
    ],
)
def test_bad_parameters(make):
    with pytest.raises(ValueError):
        make()
