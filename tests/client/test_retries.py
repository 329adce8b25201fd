"""How `map` tells an input that ends workers from those that ran beside it, on a model of the fleet."""

from collections import Counter
from types import SimpleNamespace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from tallyhouse.client.items import Item
from tallyhouse.client.retries import ASKS, Retries
from tallyhouse.wire.objects import OUTAGE


def seal(status="short", closed_by="deadline", **counts):
    """Of a round with three seats and a floor of two."""
    usual = dict.fromkeys(["fresh", "owed", "silent", "failed", "unoffered", "waiting", "unknown"], 0)
    usual |= {"eligible": 9, "retried": 0, "panel": None, "started": 0, "elapsed": 1, "disrupted": False}
    usual |= {"failures": {}, "errors": []}
    return SimpleNamespace(status=status, closed_by=closed_by, fanout=3, floor=2, **usual | counts)


def run(count, outcome, at_once=64):
    """`outcome(key, company)` is the seal of a round that runs beside those of the keys in `company`."""
    retries, items, asked = Retries(True), [Item(str(n), b"", b"") for n in range(count)], Counter()
    for item in items:
        retries.add(item)
    while batch := retries.take(at_once, 1):
        company = {item.key for item in batch}
        asked.update(company)
        for item in batch:
            retries.sealed(item, outcome(item.key, company))
        retries.advance()
    return {item.key for item in items if item.outcome.status != "complete"}, asked


@given(
    st.sets(st.integers(0, 199).map(str), max_size=5),
    st.sampled_from([0, 9]),
    st.sampled_from(["exhausted", "deadline"]),
)
def test_only_poison_stays_short_even_if_it_takes_all_its_company_along(poison, live_workers, closed_by):
    def outcome(key, company):
        return (
            seal(silent=3, eligible=live_workers, closed_by=closed_by)
            if poison & company
            else seal("complete")
        )

    short, asked = run(200, outcome)
    assert short == poison and max(asked.values()) <= ASKS


def test_an_input_that_alone_used_up_its_attempts_is_not_asked_again():
    poison = seal(silent=3, closed_by="exhausted")
    short, asked = run(50, lambda key, _: seal("complete") if key != "7" else poison)
    assert short == {"7"} and set(asked.values()) == {1}


@pytest.mark.parametrize(
    ("always", "asks"),
    [
        (seal(failed=3, closed_by="exhausted"), 1),
        (seal(failed=2, silent=1), 1),
        (seal(), 1),
        (seal("partial"), 1),
        (seal("partial", owed=1, retried=1), 2),
        (seal("partial", owed=2, waiting=1, retried=1), 2),
        (seal("partial", owed=2, retried=1), 1),
        (seal("partial", owed=1, retried=1, failed=1), 1),
        (seal("partial", "decided", eligible=0), 1),
        (seal("partial", eligible=0), ASKS),
        (seal("partial", eligible=0, failures={"too_large": 1}), 1),
        (seal(disrupted=True, failures={"round_full": 1}), 1),
        (seal(unoffered=3), ASKS),
        (seal(owed=3), 1),
        (seal(owed=3, errors=[f"StoreDown: {OUTAGE}: 503"]), ASKS),
        (seal(unknown=2), ASKS),
    ],
)
def test_only_the_fleets_faults_are_worth_another_round_and_never_for_ever(always, asks):
    assert run(1, lambda key, company: always) == ({"0"}, {"0": asks})


def test_a_short_round_does_not_hide_an_earlier_partial_one():
    retries, item, partial = Retries(True), Item("a", b"", b""), seal("partial", eligible=0)
    retries.add(item)
    for outcome in partial, seal():
        assert retries.take(1, 1) == [item]
        retries.sealed(item, outcome)
    assert item.outcome is partial


@pytest.mark.parametrize(
    "spoilt",
    [
        [seal(unknown=3)] * ASKS,
        [seal(unknown=3), seal(eligible=0), seal(unknown=3), seal(silent=3)],
        [seal(waiting=3), seal(unknown=3), seal(silent=3), seal(silent=3)],
        [seal(waiting=3), seal(waiting=3), seal(silent=3), seal(silent=3)],
    ],
)
def test_poison_is_told_apart_even_if_rounds_seal_before_its_workers_are_known_dead(spoilt):
    seals = {str(n): iter(spoilt) for n in range(50)}
    short, asked = run(50, lambda key, company: next(seals[key]) if "7" in company else seal("complete"))
    assert short == {"7"} and max(asked.values()) <= ASKS


def test_a_round_that_could_not_be_judged_does_not_use_up_the_excuse_of_an_outage():
    seals = iter([seal(unknown=3), seal(silent=3, eligible=0), seal("complete")])
    assert run(1, lambda key, company: next(seals)) == (set(), {"0": 3})


def test_a_round_that_lost_workers_late_holds_back_no_new_input():
    retries, (lost, new) = Retries(True), (Item(key, b"", b"") for key in "ab")
    retries.add(lost)
    retries.take(1, 1)
    retries.add(new)
    retries.sealed(lost, seal(silent=2))
    assert retries.take(2, 1) == [new, lost]


def slowed_run(count, fails):
    """Inputs run four at a time in a slowed job. `fails(number, clock)`; a batch takes two ticks."""
    retries, items, asked = Retries(True), [Item(str(n), b"", b"") for n in range(count)], Counter()
    retries.note_pace(is_slowed=True)
    retries.add_first(items)
    for clock in range(0, 1000, 2):
        for item in retries.take(4, 1):
            asked[number := int(item.key)] += 1
            counts = {"failed": 3} if fails(number, clock) else {"status": "complete"}
            retries.sealed(item, seal(started=clock, **counts))
        retries.advance()
    return [n for n, item in enumerate(items) if item.outcome.status == "short"], asked


@pytest.mark.parametrize("bad", [range(8, 24), range(48, 64)], ids=["among the rest", "last"])
def test_adjacent_bad_inputs_are_asked_twice(bad):
    short, asked = slowed_run(64, lambda number, _: number in bad)
    assert short == list(bad) and asked == {n: 1 + (n in bad) for n in range(64)}


@pytest.mark.parametrize("outage", [range(4, 20), range(24, 50)], ids=["among the rest", "last"])
def test_an_outage_costs_no_input(outage):
    assert slowed_run(64, lambda _, clock: clock in outage)[0] == []


@pytest.mark.parametrize(("lost", "is_asked_again"), [({}, False), ({"unknown": 1}, True)])
def test_a_reported_outage_counts_only_if_the_seal_shows_lost_seats(lost, is_asked_again):
    retries = Retries(True)
    retries.add(item := Item("a", b"", b""))
    retries.take(1, 1)
    retries.note_outage()
    retries.sealed(item, seal("partial", **lost))
    assert bool(retries.sendable) == is_asked_again


@pytest.mark.parametrize(("disrupted", "failed", "asks"), [(True, 0, 2), (False, 0, 1), (True, 2, 1)])
def test_running_seats_are_asked_again_only_if_the_cluster_cost_them_time(disrupted, failed, asks):
    seals = iter([seal(disrupted=disrupted, failed=failed), seal("complete")])
    assert run(1, lambda key, company: next(seals))[1] == {"0": asks}


@pytest.mark.parametrize(("second", "given"), [("complete", 2), ("partial", 3)])
def test_a_round_that_is_asked_again_gives_way_to_a_complete_one_and_not_to_a_thinner(second, given):
    retries, item = Retries(True), Item("k", b"", b"")
    retries.add(item)
    for each in seal("partial", fresh=3, owed=1, retried=1), seal(second, fresh=2):
        assert retries.take(1, 1) == [item]
        retries.sealed(item, each)
    assert item.outcome.fresh == given
