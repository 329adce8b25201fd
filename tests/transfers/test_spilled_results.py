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
