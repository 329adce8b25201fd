"""The version of a job's last grade may have broken since, or may come late."""

from collections import Counter

import pytest

from tests.seats.bench import FAIL, Bench
from tests.seats.test_unchosen import enqueue


def broken_beside_its_fix():
    bench = Bench(fanout=1)
    [old] = bench.hire("a", work_s=0.1, version="old")
    bench.submit()
    bench.run(1)
    old.value = FAIL
    bench.submit()
    bench.run(15)
    assert [seal.status for seal in bench.seals] == ["complete", "short"]
    bench.hire("a", work_s=0.1, version="new")
    return bench


def test_a_run_passes_over_it():
    bench = broken_beside_its_fix()
    enqueue(bench, 30)
    bench.run(15)
    assert Counter((seal.status, seal.version) for seal in bench.seals[2:]) == {("complete", "new"): 30}


@pytest.mark.parametrize("is_elected", [False, True])
def test_a_run_that_began_without_it_keeps_to_its_own(is_elected):
    bench = Bench(fanout=1, deadline=30)
    [old] = bench.hire("a", work_s=0.1, version="old")
    bench.submit()
    bench.run(1)
    old.hang_up()
    bench.hire("a", work_s=4, version="new", slots=10)
    bench.run(5)
    enqueue(bench, 30)
    bench.run(1)
    bench.hire("a", work_s=0.1, version="old", slots=10)
    if is_elected:
        bench.elect()
    bench.run(20)
    assert Counter((seal.status, seal.version) for seal in bench.seals[1:]) == {("complete", "new"): 30}
