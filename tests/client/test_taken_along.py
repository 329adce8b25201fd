"""`map` asks again for a partial round that may have lost its workers to another input."""

import pytest

from tests.client.test_retries import run, seal


@pytest.mark.parametrize("lost", [{"unknown": 1}, {"retried": 1}, {"eligible": 2, "started": 2}])
def test_a_partial_round_beside_a_poison_input_is_asked_again(lost):
    def outcome(key, company):
        if key == "0":
            return seal(silent=3, closed_by="exhausted")
        return seal("partial", **lost) if "0" in company else seal("complete")

    assert run(3, outcome) == ({"0"}, {"0": 1, "1": 2, "2": 2})


@pytest.mark.parametrize("partial", [seal("partial"), seal("partial", unknown=1, started=5)])
def test_one_that_was_only_slow_or_that_came_later_is_paid_for_once(partial):
    poison = seal(silent=3, closed_by="exhausted")
    assert run(2, lambda key, _: poison if key == "0" else partial)[1] == {"0": 1, "1": 1}


def test_so_are_those_of_a_death_wave_that_leaves_none_short():
    assert set(run(9, lambda *_: seal("partial", unknown=1))[1].values()) == {1}


def test_one_that_lost_workers_after_a_retry_is_asked_again_before_any_is_short():
    seals = [seal("complete"), seal("partial", retried=1, unknown=1)]
    assert run(1, lambda *_: seals.pop()) == (set(), {"0": 2})
