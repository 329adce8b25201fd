"""A result that is partly in the store is taken, or is `too_large`: its seat must not just leave the base."""

import numpy as np
import pytest

import tallyhouse as th
from tallyhouse.worker.stored import encode_result

VECTOR = np.ones(200_000)


@pytest.fixture(autouse=True)
def cache(tmp_path, monkeypatch):
    monkeypatch.setenv("TALLYHOUSE_CACHE", str(tmp_path))


@pytest.mark.parametrize(
    "value",
    [VECTOR, VECTOR.tolist(), th.Weighted(VECTOR, 2), {"array": VECTOR, "weight": 2}],
    ids=["array", "list", "weighted", "dict"],
)
def test_a_vector_that_cannot_reach_the_leader_is_too_large(value):
    assert th.VectorMean(len(VECTOR)).check(encode_result(value)) == "too_large"


def test_large_tensors_are_taken_in_the_form_of_a_dict():
    tensors = {"a": VECTOR, "b": VECTOR}
    assert th.TensorMean(like=tensors).check(encode_result({"array": tensors, "weight": 2})) is None


def test_a_model_is_stored_wherever_it_is_in_the_value():
    model = th.Weighted({"a": VECTOR[:100_000]}, 2)
    encoded = encode_result({"loss": 0.5, "inner": {"model": model, "text": "t" * 2000}})
    assert 2000 < len(encoded) < 3000
