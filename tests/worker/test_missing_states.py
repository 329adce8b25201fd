"""A stored state that is gone costs a task its head start, and a stored input the task itself."""

from types import SimpleNamespace

import pytest

from tallyhouse.errors import Damaged
from tallyhouse.wire.worker import Extra, Offer
from tallyhouse.worker import carrier


@pytest.fixture(autouse=True)
def all_are_stored(monkeypatch):
    monkeypatch.setattr(carrier.values, "stored_value", lambda data: SimpleNamespace(reference=data))


def fetched(offer, in_store):
    def hold(reference):
        if reference not in in_store:
            raise Damaged("it is missing")
        return reference

    blobs = SimpleNamespace(hold=hold, store=SimpleNamespace(while_wanted=lambda is_wanted: None))
    task = SimpleNamespace(offer=offer, blobs=blobs, round=1, job="job", held=None)
    assert carrier._fetch(task, None) == carrier.FETCHED
    return task.held, task.offer.extra


def test_only_a_state_can_be_done_without(caplog):
    offer = Offer("job", "work", None, b"input", 0, 0, 0, 0, 0, extra=Extra(timeout_ms=5, saved=b"state"))
    assert fetched(offer, {b"input", b"state"}) == ([b"input", b"state"], offer.extra)
    assert fetched(offer, {b"input"}) == ([b"input"], Extra(timeout_ms=5))
    assert "starts afresh" in caplog.text and offer.extra.saved == b"state"
    with pytest.raises(Damaged):
        fetched(offer, {b"state"})
