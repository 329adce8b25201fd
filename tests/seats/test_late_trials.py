"""Unchosen rounds that are open when the first workers come get a trial too."""

from collections import Counter

import pytest

from tests.seats.bench import FAIL, Bench
from tests.seats.test_unchosen import enqueue, opened_before_its_workers


@pytest.mark.parametrize("values", [(1, FAIL), (FAIL, 1)])
def test_they_lose_only_a_trial_to_a_broken_version(values):
    seals = opened_before_its_workers(*values)
    assert len(seals) == 30 and sum(seal.status == "short" for seal in seals) <= 8


@pytest.mark.parametrize("is_elected", [False, True])
@pytest.mark.parametrize("settings", [{}, {"attempts": 1}, {"fanout": 2}], ids=str)
def test_slow_sound_versions_grade_them_all_in_time_and_one_does(settings, is_elected):
    bench = Bench(**{"fanout": 1, "deadline": 30} | settings)
    enqueue(bench, 30)
    bench.run(1)
    bench.nodes["a"].freeze()
    for version in "v1", "v2", "v3":
        bench.hire("aa", work_s=8, version=version, slots=30)
    bench.nodes["a"].recover()
    bench.run(1)
    if is_elected:
        bench.elect()
    bench.run(30)
    assert Counter((seal.status, seal.version) for seal in bench.seals) == {
        ("complete", bench.seals[0].version): 30
    }
