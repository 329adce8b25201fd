"""An unchosen run keeps to one version, whatever another grades in its job meanwhile."""

from collections import Counter

import pytest

from tallyhouse.model.job import TRYING
from tests.seats.bench import FAIL, Bench
from tests.seats.test_unchosen import enqueue


def graders(bench, below=100):
    return Counter((seal.status, seal.version) for seal in bench.seals if int(seal.key) < below)


def slow_beside_quick(slow="slow", value=1):
    bench = Bench(fanout=1, deadline=30, attempts=1)
    bench.hire("aa", work_s=4, value=value, version=slow, slots=16)
    bench.hire("a", work_s=2, version="quick", slots=16)
    return bench


@pytest.mark.parametrize("is_elected", [False, True])
@pytest.mark.parametrize("slow", ["slow", None])
def test_it_stays_with_its_probes(is_elected, slow):
    bench = slow_beside_quick(slow)
    enqueue(bench, 1, first=100, version="quick")
    enqueue(bench, 8, version=slow)
    enqueue(bench, 16, first=8, favours=TRYING + (slow or ""))
    bench.run(3)
    if is_elected:
        bench.elect()
    bench.run(15)
    assert graders(bench) == {("complete", slow): 24}


def test_it_leaves_a_version_that_fails_its_probes():
    bench = slow_beside_quick(value=FAIL)
    enqueue(bench, 8, version="slow")
    enqueue(bench, 16, first=8, favours=TRYING + "slow")
    bench.run(15)
    assert graders(bench) == {("short", "slow"): 8, ("complete", "quick"): 16}


@pytest.mark.parametrize("is_elected", [False, True])
def test_inputs_that_come_after_its_trial_follow_it_and_a_new_run_does_not(is_elected):
    bench = slow_beside_quick()
    enqueue(bench, 4)
    bench.run(5)
    enqueue(bench, 1, first=100, version="quick")
    bench.run(3)
    if is_elected:
        bench.elect()
        bench.run(5)
    enqueue(bench, 4, first=101, follows=6)
    enqueue(bench, 20, first=4, follows=4)
    bench.run(10)
    assert graders(bench) == {("complete", "slow"): 24}
    assert graders(bench, 200)["complete", "quick"] == 5


def test_it_waits_for_probes_whose_workers_pause():
    bench = Bench(fanout=1, deadline=60)
    [slow] = bench.hire("a", work_s=6, version="slow", slots=16)
    bench.hire("aa", work_s=0.5, version="quick", slots=16)
    enqueue(bench, 1, first=100, version="quick")
    enqueue(bench, 8, version="slow")
    enqueue(bench, 16, first=8, favours=TRYING + "slow")
    bench.run(1)
    slow.freeze()
    bench.run(5)
    slow.frozen = False
    bench.run(25)
    assert graders(bench) == {("complete", "slow"): 24}
