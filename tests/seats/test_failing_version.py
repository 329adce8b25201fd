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


def test_a_run_passes_over_it_after_an_election():
    bench = broken_beside_its_fix()
    bench.elect()
    bench.run(5)
    enqueue(bench, 30)
    bench.run(15)
    assert Counter((seal.status, seal.version) for seal in bench.seals[2:]) == {("complete", "new"): 30}


@pytest.mark.parametrize("why", ["it has graded since", "it only lacked workers"])
def test_a_new_leader_holds_no_other_short_round_against_it(why):
    bench = Bench(fanout=1)
    [old] = bench.hire("a", work_s=0.1, version="old")
    for old.value in 1, FAIL, 1:
        bench.submit()
        bench.run(15)
    if why == "it only lacked workers":
        old.hang_up()
        bench.run(10)
        enqueue(bench, 1, version="old")
        bench.run(20)
        bench.hire("a", work_s=0.1, version="old")
        assert (bench.seals[-1].status, bench.seals[-1].version) == ("short", "old")
    bench.hire("a", work_s=0.1, value=FAIL, version="new")
    bench.elect()
    bench.run(5)
    before = len(bench.seals)
    enqueue(bench, 30, first=1)
    bench.run(15)
    assert Counter((seal.status, seal.version) for seal in bench.seals[before:]) == {("complete", "old"): 30}


def test_a_job_with_no_grade_risks_only_a_trial_while_another_versions_workers_reconnect():
    bench = Bench(fanout=1)
    [sound] = bench.hire("a", work_s=0.1, version="sound")
    bench.hire("a", work_s=2, value=FAIL, version="broken", slots=32)
    sound.hang_up()
    bench.run(0.5)
    enqueue(bench, 30)
    bench.run(1)
    bench.hire("a", work_s=0.1, version="sound")
    bench.run(15)
    got = Counter((seal.status, seal.version) for seal in bench.seals)
    assert got == {("short", "broken"): 8, ("complete", "sound"): 22}
