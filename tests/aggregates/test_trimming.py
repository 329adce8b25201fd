"""`trim=` and a vector's bounds keep a few wild values from moving a mean."""

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from tallyhouse.aggregates import Aggregate, Stats, VectorMean, vector
from tallyhouse.values import Weighted, encode
from tests.aggregates.test_aggregates import LARGEST, floats, sealed, seeded

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")


def test_stats_trims_its_mean_and_deviation_alone():
    value = sealed(Stats(trim=0.05, quantiles=[1]), [1] * 19 + [1e9])
    assert (value.count, value.mean, value.std, value.max, value.quantiles) == (20, 1, 0, 1e9, {1: 1e9})
    assert sealed(Stats(trim=0.29), [1] * 71 + [1e9] * 29).mean == 1
    assert sealed(Stats(trim=0.49), [1, 3]).mean == 2


def test_each_coordinate_is_trimmed_by_itself(monkeypatch):
    monkeypatch.setattr(vector, "_SORTED_AT_ONCE", 40)
    rows = [[1, 2, 3]] * 17 + [[1e9, 2, 3], np.array([1, -1e9, 3], "f4"), np.array([1, 2, 100], "i1")]
    assert sealed(VectorMean(3, trim=0.05), rows).tolist() == [1, 2, 3]


def test_the_kept_numbers_have_their_weights():
    rows = [Weighted([-5], 1e300), Weighted([1], 1e-300), Weighted([5], 3e-300), Weighted([9], 1e300)]
    assert sealed(VectorMean(1, trim=0.25), rows).tolist() == pytest.approx([4])
    assert sealed(VectorMean(1, trim=0.25), [[LARGEST]] * 4).tolist() == [LARGEST]


@seeded
@given(
    st.lists(st.tuples(floats, floats).map(list), min_size=4, max_size=12), st.randoms(use_true_random=False)
)
def test_a_trimmed_mean_does_not_depend_on_who_sent_what(rows, random):
    mean = sealed(VectorMean(2, trim=0.25), rows)
    assert np.isfinite(mean).all()
    assert mean.tolist() == sealed(VectorMean(2, trim=0.25), random.sample(rows, len(rows))).tolist()


def test_a_vector_outside_its_bounds_is_refused():
    bounded = VectorMean(2, lo=-1, hi=0.1)
    for wild in [0, 1e9], Weighted([-2, 0], 1), np.nextafter(np.array([0, 0.1], "f4"), 1):
        assert bounded.check(encode(wild)) == "out_of_range"
    assert bounded.check(encode([-1, 0.1])) is None
    assert "at least -1 and at most 0.1" in bounded.describe_refused(encode([0, 1]))


@pytest.mark.parametrize("bad", [{"trim": 0.5}, {"trim": -0.1}, {"trim": "x"}, {"lo": 1, "hi": 0}])
def test_bad_parameters(bad):
    for make in Stats, lambda **given: VectorMean(1, **given):
        with pytest.raises(ValueError):
            make(**bad)


def test_unused_parameters_leave_the_stored_definition_as_it_was():
    assert msgspec.to_builtins(VectorMean(2, None, None, 0)) == {"type": "vector_mean", "dim": 2}
    assert "trim" not in msgspec.to_builtins(Stats(trim=None)) and repr(VectorMean(2)) == "VectorMean(dim=2)"
    used = VectorMean(2, 0, 1, 0.1)
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(used), type=Aggregate) == used != VectorMean(2)
