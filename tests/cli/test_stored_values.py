"""`verify --stored` with a seal that another cluster made, as a restored cluster's older ones are."""

from types import SimpleNamespace

import pytest

from tallyhouse import values
from tallyhouse.blobs import Blob, Stub
from tallyhouse.cli.stored_values import StoredValues
from tallyhouse.errors import Damaged, Invalid
from tallyhouse.wire.objects import ID_BYTES, Reference

REFERENCE = Reference(1, bytes(ID_BYTES), 3, bytes(32)).pack()
LINE = {"cluster": "old", "job": "job", "value": values.to_json(Blob(Stub(REFERENCE)))}


def new_cluster_with(*references):
    def download(reference, take):
        if reference not in references:
            raise Damaged("the stored object is missing")

    blobs = SimpleNamespace(store=SimpleNamespace(download=download))
    return SimpleNamespace(cluster="new", job=lambda _: SimpleNamespace(_job=SimpleNamespace(_blobs=blobs)))


def test_its_values_pass_in_a_cluster_that_has_them():
    stored = StoredValues(new_cluster_with(REFERENCE))
    stored.check(LINE)
    assert (stored.named, stored.passed) == (1, 1)


def test_a_cluster_that_lacks_them_fails_it_and_points_at_the_profile():
    stored = StoredValues(new_cluster_with())
    with pytest.raises(Invalid, match=r"is missing\. Another cluster sealed it"):
        stored.check(LINE)
    assert (stored.named, stored.passed) == (1, 0)
