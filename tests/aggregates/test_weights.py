"""`Weighted` in `Vote` and `Stats`."""

import math
import statistics
from fractions import Fraction

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from tallyhouse.aggregates import Histogram, Stats, Sum, Vote, coerce
from tallyhouse.model.stopping import Lead, StdErr, evidence, is_met
from tallyhouse.values import Weighted, decode, encode
from tests.aggregates.test_aggregates import columns, floats, sealed, seeded
from tests.seats.bench import Bench

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")
weights = st.floats(5e-324, 1e9) | st.integers(1, 5)
ANY_WEIGHT = Vote(max_weight=1e9)


def test_a_vote_adds_weights_as_they_are_written():
    result = sealed(Vote(["a", "b", "c"], 3), ["a", "a", Weighted("b", 2.5), Weighted("a", 0.25)])
    assert (result.winner, result.counts) == ("b", {"b": 2.5, "a": 2.25, "c": 0})
    assert sealed(Vote(), [Weighted("a", 0.1), Weighted("a", 0.2), Weighted("b", 0.3)]).winner is None


def test_a_dict_stands_for_a_weighted_value():
    ballots = [{"value": "a", "weight": 2}, {"array": "a", "weight": 3}]
    assert sealed(Vote(max_weight=3), ballots).counts == {"a": 5}
    assert sealed(Stats(), [{"value": 1, "weight": 3}, 5]).mean == 2


@seeded
@given(st.lists(st.tuples(st.sampled_from("abc"), floats, st.none() | weights), min_size=1), st.randoms())
def test_no_order_or_batching_changes_a_byte(rows, random):
    aggregate = coerce({"vote": ANY_WEIGHT, "score": Stats(quantiles=[0, 0.5, 1]), "middle": Stats(trim=0.3)})

    def value(vote, score, weight):
        vote, score = (each if weight is None else Weighted(each, weight) for each in (vote, score))
        return {"vote": vote, "score": score, "middle": score}

    items = [value(*row) for row in rows]
    sealed(aggregate, items)
    for each in aggregate, evidence(aggregate):
        start, shuffled = each.head_start(), random.sample(items, len(items))
        for item in shuffled:
            list(start.add([encode(item)]))
        assert b"".join(start.pieces(columns(shuffled), 1)) == each.combine(columns(items), 1)


@seeded
@given(st.lists(st.tuples(st.floats(-1e6, 1e6), st.integers(1, 5)), min_size=1), st.floats(0, 1))
def test_a_whole_weight_counts_as_so_many_copies(rows, level):
    result = sealed(Stats(quantiles=[level]), [Weighted(*row) for row in rows])
    copies = [number for number, weight in rows for _ in range(weight)]
    assert (result.count, result.min, result.max) == (len(rows), min(copies), max(copies))
    assert result.mean == pytest.approx(statistics.mean(copies), abs=1e-9)
    assert result.std == pytest.approx(statistics.pstdev(copies), abs=1e-9)
    if len({weight for _, weight in rows}) > 1:
        numbers, theirs = zip(*rows, strict=True)
        assert result.quantiles[level] == np.quantile(numbers, level, weights=theirs, method="inverted_cdf")


@seeded
@given(st.lists(floats, min_size=1), weights)
def test_equal_weights_change_nothing_in_stats(numbers, weight):
    for each in Stats(trim=0.1), evidence(Stats()):
        weighted = columns([Weighted(number, weight) for number in numbers])
        assert each.combine(weighted, 0) == each.combine(columns(numbers), 0)


def test_trimming_drops_a_share_of_the_values_whatever_their_weights():
    assert sealed(Stats(trim=0.25), [Weighted(-100, 50), 1, Weighted(5, 3), 100]).mean == 4


@seeded
@given(st.lists(st.tuples(st.sampled_from("ab"), st.integers(1, 30)), min_size=1), st.integers(1, 3))
def test_a_vote_is_decided_just_when_the_heaviest_missing_judges_could_not_tie_it(rows, missing):
    ballots = [Weighted(text, tenths / 10) for text, tenths in rows]
    lead = abs(sum(Fraction(tenths, 10) * (1 if text == "a" else -1) for text, tenths in rows))
    assert sealed(Vote(max_weight=3), ballots, missing).decided == (lead > 3 * missing)
    assert sealed(Vote(max_weight=3), ballots, 0).decided
    light = [Weighted(text, tenths / 100) for text, tenths in rows]
    assert sealed(Vote(), light, missing).decided == (lead / 10 > missing)


@pytest.mark.parametrize(
    ("weight", "fault"),
    [
        *[(each, "out_of_range") for each in (0, -1, -0.0, 1.1e9, 10**400)],
        *[(each, "not_finite") for each in (math.nan, math.inf)],
        *[(each, "wrong_type") for each in (True, "1", None, [1])],
    ],
)
def test_a_bad_weight_fails_its_seat_and_says_why(weight, fault):
    for aggregate, value in (ANY_WEIGHT, "a"), (Stats(), 1):
        assert aggregate.check(blob := encode(Weighted(value, weight))) == fault
        assert "a weight must be a number above zero and at most 1,000,000,000" in aggregate.describe_refused(
            blob
        )


@pytest.mark.parametrize("aggregate", [Vote(), coerce({"verdict": Vote()})], ids=["alone", "in a field"])
def test_a_vote_with_no_bound_refuses_a_ballot_that_outweighs_a_plain_one(aggregate):
    def blob(weight):
        return encode(Weighted("a", weight) if aggregate == Vote() else {"verdict": Weighted("a", weight)})

    assert [aggregate.check(blob(weight)) for weight in (0.5, 1, 1.01)] == [None, None, "out_of_range"]
    assert (
        "at most 1. To allow more" in (told := aggregate.describe_refused(blob(5))) and "max_weight" in told
    )
    assert "max_weight" not in aggregate.describe_refused(blob(-1))


def test_the_value_is_checked_as_without_a_weight():
    assert Vote(["a"]).check(encode(Weighted("b", 1))) == "not_a_choice"
    assert Vote(max_weight=2).check(encode(Weighted("b", 2.5))) == "out_of_range"
    assert Vote().check(encode(Weighted(Weighted("a", 1), 1))) == "wrong_type"
    assert Stats(0, 10).check(encode(Weighted(11, 1))) == "out_of_range"
    assert {each.check(encode(Weighted(1, 1))) for each in (Sum(), Histogram([0, 2]))} == {"wrong_type"}


@pytest.mark.parametrize("most", [0.5, math.nan, 2e9, "2", True])
def test_the_bound_must_allow_a_plain_vote(most):
    with pytest.raises(ValueError, match="max_weight must be"):
        Vote(max_weight=most)


def test_a_vote_with_no_bound_is_stored_as_it_always_was():
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(Vote(max_weight=None))) == {
        "type": "vote",
        "choices": None,
    }


def test_lead_counts_weights():
    result = Vote().combine(columns([Weighted("a", 2.3), Weighted("b", 0.1), Weighted("b", 0.2)]), 0)
    assert [is_met(Lead(votes), Vote(), result) for votes in (2, 3)] == [True, False]


def test_the_standard_error_is_that_of_the_effective_number_of_judges():
    light = [Weighted(number, 0.01) for number in [4, 6] * 10]
    even, uneven = (evidence(Stats()).combine(columns([*light, Weighted(5, w)]), 0) for w in (0.01, 1))
    assert decode(uneven) == pytest.approx(math.sqrt(0.2 / 1.2 / (1.2**2 / 1.002 - 1)))
    assert [is_met(StdErr(0.3), Stats(), result) for result in (even, uneven)] == [True, False]


@pytest.mark.parametrize("close", ["auto", "decided"])
@pytest.mark.parametrize(
    ("aggregate", "light", "winner"),
    [
        (Vote(max_weight=5), Weighted("a", 1), "b"),
        (Vote(max_weight=5), "a", "b"),
        (Vote(max_weight=5), Weighted("a", 2), "a"),
    ],
)
def test_a_round_waits_while_a_heavy_judge_could_change_the_winner(close, aggregate, light, winner):
    bench = Bench(aggregate=aggregate, fanout=4, quorum=0.5, close=close)
    bench.hire("abc", work_s=0, value=light)
    bench.hire("a", work_s=2, value=Weighted("b", 5))
    bench.submit()
    bench.run(3)
    [seal] = bench.seals
    result = aggregate.read(seal.result, {})
    assert (result.winner, result.decided, seal.owed) == (winner, True, winner == "a")


@pytest.mark.parametrize(("most", "winner"), [(None, "pass"), (5, "fail")])
def test_a_decided_vote_has_the_same_winner_whether_its_heavy_judge_is_first_or_last(most, winner):
    aggregate = Vote(max_weight=most)
    for plain_s, heavy_s in (0, 1), (1, 0):
        bench = Bench(fanout=4, quorum=0.75, aggregate=aggregate)
        bench.hire("abc", work_s=plain_s, value="pass")
        bench.hire("a", work_s=heavy_s, value=Weighted("fail", 5))
        bench.submit()
        bench.run(2)
        [seal] = bench.seals
        result = aggregate.read(seal.result, {})
        assert (result.winner, result.decided, seal.fresh) == (winner, True, 4 if most else 3)
