"""A large round's values are combined as they come, so little is left to do when it closes."""

import gc
import time
from random import Random

import numpy as np
import pytest

from tallyhouse.aggregates import Collect, Histogram, Stats, Sum, TopK, Values, Vote, coerce, fields, items
from tallyhouse.limits import FANOUT
from tallyhouse.rounds.leading.closing import head_starts
from tallyhouse.rounds.leading.closing.allowance import Allowance
from tallyhouse.values import BLOB, Scored, encode
from tests.seats.bench import Bench

NUMBERS = {"a": Stats(), "b": {"c": Sum(), "d": Histogram([-9, 0, 9])}}


def number(rng):
    return rng.choice([rng.randint(-9, 9), rng.uniform(-9, 9), -0.0])


def numbers(rng):
    return {"a": number(rng), "b": {"c": number(rng), "d": number(rng)}}


def scored(rng):
    return Scored(rng.choice([0, 1, 1.0, 2, rng.random()]), dict.fromkeys(rng.sample("xyz", 2), 0))


def mixed(rng):
    return {"n": numbers(rng), "t": scored(rng), "v": rng.choice("pq"), "c": rng.random()}


KINDS = {
    "numbers": (NUMBERS, numbers),
    "top": (TopK(3), scored),
    "mixed": ({"n": NUMBERS, "t": TopK(2), "v": Vote(), "c": Collect()}, mixed),
}


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("seed", range(20))
def test_a_head_start_gives_the_same_bytes_whatever_the_order(kind, seed):
    (aggregate, make), rng = KINDS[kind], Random(seed)
    aggregate, blobs = coerce(aggregate), [encode(make(rng)) for _ in range(rng.randint(1, 300))]
    seats = np.arange(len(blobs), dtype=np.uint64)
    values = Values(np.full(len(blobs), BLOB, np.uint8), seats, seats, seats, seats, blobs)
    head_start, shuffled, cut = aggregate.head_start(), rng.sample(blobs, len(blobs)), rng.randint(0, 300)
    for some in shuffled[:cut], shuffled[cut:]:
        list(head_start.add(some))
    assert b"".join(head_start.pieces(values, 0)) == aggregate.combine(values, 0)


def sealed(kind, with_election, count_from=lambda: None):
    """Eleven of twelve workers answer, one after another, and the last just before the deadline."""
    (aggregate, make), rng = KINDS[kind], Random(0)
    bench = Bench(aggregate=coerce(aggregate), fanout=12, deadline=3)
    for place in range(12):
        bench.hire("abc"[place % 3], work_s=place / 10 if place < 11 else None, value=make(rng))
    bench.submit()
    bench.run(0.5)
    if with_election:
        bench.elect()
    bench.run(2)
    count_from()
    bench.workers[-1].answer()
    bench.run(0.2)
    [seal] = bench.seals
    assert seal.fresh == 12
    return seal.result


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("with_election", [False, True])
def test_a_round_seals_with_the_same_result(monkeypatch, kind, with_election):
    usual = sealed(kind, with_election)
    monkeypatch.setattr(head_starts, "WORTH_BYTES", 100)
    assert sealed(kind, with_election) == usual


@pytest.mark.parametrize(
    ("kind", "module", "name"), [("numbers", fields, "pick"), ("top", items, "normal_form")]
)
@pytest.mark.parametrize("with_election", [False, True])
def test_only_the_last_value_is_worked_on_as_the_round_closes(monkeypatch, kind, module, name, with_election):
    monkeypatch.setattr(head_starts, "WORTH_BYTES", 1)
    work, calls = getattr(module, name), []
    monkeypatch.setattr(module, name, lambda *arguments: calls.append(1) or work(*arguments))
    monkeypatch.setitem(KINDS, "top", (TopK(3), lambda rng: Scored(1, rng.random())))
    sealed(kind, with_election, count_from=calls.clear)
    assert 1 <= len(calls) <= 2  # to check it, and to combine it


@pytest.mark.slow
@pytest.mark.timed
def test_the_widest_dict_of_stats_is_combined_within_a_second_of_its_close():
    names, seats = list(map(str, range(64))), np.arange(FANOUT, dtype=np.uint64)
    aggregate, blob = coerce(dict.fromkeys(names, Stats())), encode(dict.fromkeys(names, 1.5))
    values = Values(np.full(FANOUT, BLOB, np.uint8), seats, seats, seats, seats, [blob] * FANOUT)
    head_start = aggregate.head_start()
    list(head_start.add(values.blobs))
    began = time.thread_time()
    assert b"".join(head_start.pieces(values, 0))
    assert time.thread_time() - began < 1


@pytest.mark.parametrize("is_halfway", [False, True])
def test_a_leader_that_resigns_frees_its_head_starts_with_no_collection(monkeypatch, is_halfway):
    def begun():
        return sum(isinstance(each, head_starts.Begun) for each in gc.get_objects())

    monkeypatch.setattr(head_starts, "WORTH_BYTES", 1)
    if is_halfway:
        monkeypatch.setattr(Allowance, "advance", lambda *arguments: None)
    bench = Bench(aggregate=coerce(NUMBERS), fanout=2, deadline=3)
    bench.hire("a", work_s=0.1, value=numbers(Random(0)))
    bench.hire("b", work_s=None)
    gc.collect()
    gc.disable()  # as in a replica, which collects old garbage only when its small objects have doubled
    try:
        bench.submit()
        bench.run(0.5)
        assert begun() == 1
        bench.elect()
        assert begun() == 0
    finally:
        gc.enable()
