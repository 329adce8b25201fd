"""An iterator's first keys were all new, in a job where two served versions have each graded a file."""

import pytest

import tallyhouse as th
from tallyhouse.client import enqueuing
from tallyhouse.client.guesses import Guess
from tests.client.test_paid_once import new_on_top
from tests.client.test_questions import ITEMS, gives, grades, panel, release  # noqa: F401

pytestmark = pytest.mark.slow
# ruff: noqa: F811


@pytest.fixture
def graded(crew, release):
    job, _, other = panel(crew, deadline=20), release("r1", gives(1)), release("r2", gives(2))
    list(job.map(ITEMS, version="r1"))
    list(job.map({f"other-{n}": 1000 for n in range(120)}, version="r2"))
    return job, other


@pytest.mark.parametrize(("new", "window"), [(20, 16), (2, 1), (300, None)])
def test_map_stops_before_it_pays_for_the_other_versions_file(graded, new, window):
    (job, other), inputs = graded, new_on_top(new)
    with pytest.raises(th.Conflict, match="'r1' has graded those from 'item-0'"):
        list(job.map(iter(inputs.items()), window=window, on_conflict=print))
    assert len(other.inputs.keys() & range(60)) < 16 and "item-15" in dict(job.unsent())
    assert sum(seal.reused for seal in job.map(iter(inputs.items()), version="r1")) == 60


def test_so_does_enqueue(graded, monkeypatch):
    monkeypatch.setattr(enqueuing, "BATCH_INPUTS", 20)
    monkeypatch.setattr(enqueuing, "AHEAD_BATCHES", 2)
    job, _ = graded
    with pytest.raises(th.Conflict, match="'r1' has graded those from 'item-0'"):
        job.enqueue(iter(new_on_top(60).items()))
    assert job.info().submitted == 240 and "item-0" in dict(job.unsent())


def test_a_sample_that_the_other_version_graded_stops_nothing(graded):
    job, _ = graded
    sampled = [pair for n, old in enumerate(ITEMS.items()) for pair in (old, (f"between-{n}", -1))]
    inputs = [(f"new-{n}", -1) for n in range(20)] + sampled
    assert grades(job.map(iter(inputs), window=16)) == {("r2", 2): 140}


def test_an_input_that_is_withdrawn_while_its_version_is_checked_is_cancelled(graded, monkeypatch):
    async def withdraw(guess, batch, version, ask):
        for item in batch:
            item.is_withdrawn = True

    monkeypatch.setattr(Guess, "check", withdraw)
    with pytest.raises(th.Cancelled):
        list(graded[0].map(iter(new_on_top(300).items()), window=16))
