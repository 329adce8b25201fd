"""A backlog is never used up for lack of workers, and takes no version by a guess."""

from collections import Counter

import pytest

from tallyhouse.rounds.replicated.entry import Rebind
from tests.seats.bench import FAIL, Bench
from tests.seats.test_notes import change

KINDS = [{}, {"version": "v1"}, {"panel": {"t": 1}}, {"rate": 500}, {"every": 0.2}]
V1 = {"version": "v1", "tags": ["t"], "work_s": 0.1, "slots": 2}


def got(bench):
    return Counter((seal.status, seal.version) for seal in bench.seals)


def job_of(bench):
    return bench.shards[1].machine.jobs[1]


@pytest.mark.parametrize("fields", KINDS, ids=str)
def test_it_waits_for_its_first_workers_through_an_election_and_an_update(fields):
    bench = Bench(fanout=1, deadline=2, **fields)
    bench.enqueue(20)
    bench.run(3)
    bench.elect()
    change(bench, 1, spec={"priority": 1})
    bench.run(4)
    assert job_of(bench).opened == 0 and "its floor needs 1 live worker" in bench.blocked()
    bench.hire("abc", **V1)
    bench.run(5)
    assert got(bench) == {("complete", "v1"): 20} and not bench.blocked()


@pytest.mark.parametrize("fate", ["hang_up", "freeze", "drain"])
@pytest.mark.parametrize("left", [0, 1])
def test_only_the_rounds_that_were_open_suffer_when_workers_vanish(fate, left):
    bench = Bench(fanout=2, floor=1.0, deadline=2)
    workers = bench.hire("ab", **V1)
    bench.enqueue(60)
    bench.run(0.5)
    for worker in workers[left:]:
        worker.core.drain(bench.now) if fate == "drain" else getattr(worker, fate)()
    bench.run(12)
    assert job_of(bench).opened < 20 and "waits for workers" in bench.blocked()
    bench.hire("bc", **V1)
    bench.run(4)
    assert len(bench.seals) == 60 and got(bench)["short", "v1"] <= 4  # two slots each, and a short queue


@pytest.mark.parametrize("fields", [{}, {"version": "v1"}], ids=str)
def test_a_single_submit_starts_without_workers_unless_it_is_behind_a_backlog(fields):
    bench = Bench(fanout=1, deadline=2, **fields)
    change(bench, 1, state="paused")
    bench.submit(2)
    bench.enqueue(5)
    bench.submit()
    change(bench, 2, state="running")
    bench.run(2.5)
    assert [seal.status for seal in bench.seals] == ["short"] * 2 and job_of(bench).opened == 2
    bench.hire("a", **V1)
    bench.run(2)
    assert [seal.status for seal in bench.seals[2:]] == ["complete"] * 6


def test_it_holds_up_no_other_job_of_the_same_workers():
    bench = Bench(fanout=3, floor=1.0)
    bench.job(2, fanout=1)
    bench.hire("a", **V1)
    bench.enqueue(5)
    bench.enqueue(5, job=2)
    bench.run(1)
    assert Counter(seal.job_id for seal in bench.seals) == {2: 5}


def test_an_election_skips_no_start_of_a_periodic_jobs_backlog():
    bench = Bench(fanout=1, every=0.1)
    bench.hire("abc", **V1)
    bench.enqueue(30)
    for _ in range(5):
        bench.run(0.33)
        bench.elect()
    bench.run(2)
    assert got(bench) == {("complete", "v1"): 30} and not job_of(bench).skipped


def test_benched_workers_count_as_live_so_that_they_can_be_probed():
    bench = Bench(fanout=2, floor=1.0, deadline=1)
    flaky, _ = bench.hire("ab", **V1)
    flaky.value = FAIL
    bench.enqueue(5)
    bench.run(3)
    flaky.value = 1
    bench.run(3)
    bench.enqueue(20)
    bench.run(10)
    assert got(bench) == {("short", "v1"): 5, ("complete", "v1"): 20}


def arrive_together(bench, *versions):
    bench.nodes["a"].freeze()
    workers = [bench.hire("a", **V1 | {"version": version})[0] for version in versions]
    bench.nodes["a"].recover()
    bench.run(5)
    return workers


@pytest.mark.parametrize("cure", ["update", "one leaves"])
@pytest.mark.parametrize("is_closed", [False, True])
def test_a_queue_that_began_with_no_worker_waits_for_a_name_if_two_versions_come(cure, is_closed):
    bench = Bench(fanout=1)
    bench.enqueue(30)
    if is_closed:
        change(bench, 1, state="closed")
    one, two = arrive_together(bench, "v1", "v2")
    bench.elect()
    bench.run(5)
    assert not (one.tasks or two.tasks) and job_of(bench).opened == 0
    assert "'v1' and 'v2' are served" in bench.blocked() and "job update j1 --version" in bench.blocked()
    change(bench, 2, spec={"version": "v2"}) if cure == "update" else one.hang_up()
    bench.run(7)
    assert got(bench) == {("complete", "v2"): 30}


@pytest.mark.parametrize("is_elected", [False, True])
def test_it_takes_the_one_that_has_graded_the_job_though_that_is_a_little_late(is_elected):
    bench = Bench(fanout=1)
    [old] = bench.hire("a", **V1)
    bench.submit()
    bench.run(1)
    bench.hire("b", **V1 | {"version": "v2"})
    old.hang_up()
    bench.run(0.5)
    bench.enqueue(10)
    bench.run(1)
    bench.hire("a", **V1)
    if is_elected:
        bench.elect()
    bench.run(5)
    assert got(bench) == {("complete", "v1"): 11}


@pytest.mark.parametrize("then", ["it is back", "a later run moves it"])
def test_it_keeps_to_its_first_version_when_that_leaves(then):
    bench = Bench(fanout=1)
    bench.enqueue(40)
    [old] = bench.hire("a", **V1)
    bench.run(0.5)
    old.core.drain(bench.now)
    [new] = bench.hire("b", **V1 | {"version": "v2"})
    bench.elect()
    bench.run(35)
    done = len(bench.seals)
    assert not new.tasks and 0 < done < 20 and "1 with version 'v2'" in bench.blocked()
    if then == "it is back":
        bench.hire("c", **V1)
    else:
        bench.shards[1].leader.command(Rebind(1, "v2", ["v1"]), id)
    bench.run(4)
    rest = "v1" if then == "it is back" else "v2"
    assert [(seal.status, seal.version) for seal in bench.seals[done:]] == [("complete", rest)] * (40 - done)


@pytest.mark.parametrize("is_elected", [False, True])
def test_it_keeps_to_its_first_version_when_the_jobs_earlier_grader_comes_back(is_elected):
    bench = Bench(fanout=1, deadline=30)
    [old] = bench.hire("a", work_s=0.1, version="old")
    bench.submit()
    bench.run(1)
    old.hang_up()
    bench.hire("a", work_s=4, version="new", slots=10)
    bench.run(5)
    bench.enqueue(30)
    bench.run(1)
    bench.hire("a", work_s=0.1, version="old", slots=10)
    if is_elected:
        bench.elect()
    bench.run(20)
    assert got(bench) == {("complete", "old"): 1, ("complete", "new"): 30}


@pytest.mark.parametrize("is_elected", [False, True])
def test_and_while_its_workers_pause_beside_those_of_a_version_that_has_graded_the_job(is_elected):
    bench = Bench(fanout=1, deadline=60)
    [slow] = bench.hire("a", work_s=6, version="slow", slots=16)
    bench.run(1)
    bench.enqueue(1, version="slow")
    bench.enqueue(24)
    bench.hire("aa", work_s=0.5, version="quick", slots=16)
    bench.enqueue(1, version="quick")
    slow.freeze()
    if is_elected:
        bench.elect()
    bench.run(5)
    slow.frozen = False
    bench.run(25)
    assert got(bench) == {("complete", "slow"): 25, ("complete", "quick"): 1}


@pytest.mark.parametrize("has_input", [False, True])
def test_another_versions_worker_uses_up_none_of_it_while_its_own_restart(has_input):
    bench = Bench(fanout=1, deadline=8)
    workers = bench.hire("abc", work_s=0.3, slots=2, version="v1")
    [other] = bench.hire("a", work_s=0.3, version="v2")
    for count, version in (125, "v1"), (has_input, "v2"), (125, "v1"):
        bench.enqueue(count, version=version)
    for worker in workers:
        worker.hang_up()
    bench.run(7)
    bench.hire("abc", work_s=0.3, slots=2, version="v1")
    bench.run(20)
    assert len(other.tasks) == has_input
    assert [seal.status for seal in bench.seals] == ["complete"] * (250 + has_input)


def test_inputs_that_named_their_version_are_never_moved():
    bench = Bench(fanout=1)
    bench.hire("b", **V1 | {"version": "v2"})
    bench.enqueue(3, version="v1")
    bench.shards[1].leader.command(Rebind(1, "v2", ["v1"]), id)
    bench.run(5)
    assert job_of(bench).opened == 0 and "again with no version" not in bench.blocked()


def test_a_periodic_job_is_still_spread_over_versions_that_have_both_graded_it():
    bench = Bench(fanout=1, every=0.1, input=0)
    for version in "v1", "v2":
        bench.hire("a", version=version, work_s=0.15)
    bench.run(3)
    assert {"v1", "v2"} <= set(job_of(bench).graders) and not job_of(bench).skipped


def test_it_says_that_it_waits_while_a_new_leader_counts_the_workers():
    bench = Bench(fanout=1, deadline=2)
    bench.enqueue(5)
    bench.run(4)
    bench.elect()
    assert "counts the live workers" in bench.blocked()
    bench.run(4)
    assert "its floor needs 1 live worker" in bench.blocked()


@pytest.mark.parametrize("fields", [{}, {"version": "v1"}, {"panel": {"t": 2}}], ids=str)
def test_it_waits_while_benching_leaves_it_under_its_floor(fields):
    bench = Bench(fanout=2, floor=1.0, deadline=0.5, **fields)
    flaky, _ = bench.hire("ab", **V1)
    flaky.value = FAIL
    bench.enqueue(200)
    reasons = set()
    for _ in range(20):
        bench.run(0.5)
        reasons.add(bench.blocked())
    assert job_of(bench).opened < 30 and any("are benched" in each for each in reasons)
    flaky.value = 1
    bench.run(25)
    assert len(bench.seals) == 200 and got(bench)["short", "v1"] < 30
