"""Seats wait for busy workers, and inputs for busy slots."""

from collections import Counter
from random import Random

import numpy as np
import pytest

from tallyhouse.rounds.leading.presence.gateways import Session, deal_by_node
from tests.seats.bench import FAIL, Bench, counts


def test_a_seat_waits_for_a_busy_worker_and_stays_in_the_base():
    bench = Bench(input=0, every=0.5, floor=0.3)
    bench.hire("ab", work_s=0)
    [judge] = bench.hire("c", slots=1)
    bench.run(2)
    number = judge.tasks[0].round + 1
    assert bench.labels(number) == {"fresh": 2, "waiting": 1}
    judge.answer()
    bench.run(0.05)
    assert bench.labels(number) == {"fresh": 2, "running": 1}


def test_a_seat_that_no_worker_could_take_is_unoffered_until_one_comes():
    bench = Bench(floor=1.0)
    bench.hire("ab", work_s=0)
    bench.submit()
    assert bench.labels() == {"fresh": 2, "unoffered": 1}
    bench.hire("a", work_s=0)
    bench.run(0.1)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3}]


def test_waiting_sends_nothing_and_an_input_crosses_each_link_once(capsys):
    bench = Bench(input=0, every=2, deadline=60, fanout=6, floor=1.0)
    bench.hire("abc", slots=1)
    bench.run(9.1)
    bench.hire("abc", slots=1)
    bench.run(0.45)  # for the one report of which tasks were acknowledged
    assert max(bench.inputs_sent.values()) == 1
    capsys.readouterr()
    bench.run(0.4)
    assert not capsys.readouterr().out


def test_inputs_wait_for_slots_with_their_deadlines_not_yet_running():
    bench = Bench(deadline=1)
    bench.hire("abcabc", work_s=0.8, slots=1)
    bench.submit(12)
    bench.run(5.4)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3}] * 12


def test_an_input_does_not_wait_for_workers_that_do_not_exist():
    bench = Bench(deadline=1)
    bench.submit(3)
    bench.run(1)
    assert [(seal.status, counts(seal)) for seal in bench.seals] == [("short", {"unoffered": 3})] * 3


def test_an_input_does_not_wait_for_slots_that_hung_tasks_hold():
    bench = Bench(deadline=1)
    bench.hire("abc", slots=1)
    bench.submit(2)
    bench.run(2.2)
    assert [counts(seal) for seal in bench.seals] == [{"running": 3}, {"waiting": 3}]


def test_an_input_does_not_wait_for_the_deadline_of_a_task_that_is_finished():
    bench = Bench(deadline=1)
    bench.job(2, deadline=60)
    workers = bench.hire("abc", work_s=0, slots=1)
    bench.submit(job=2)
    for worker in workers:
        worker.work_s = None
    bench.submit(2)
    bench.run(2.2)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3}, {"running": 3}, {"waiting": 3}]


def test_a_waiting_seat_moves_to_a_gateway_that_has_an_idle_worker():
    bench = Bench(input=0, every=1, fanout=1, floor=1.0)
    [hung] = bench.hire("a", slots=1)
    bench.run(2)
    number = hung.tasks[0].round + 1
    assert bench.labels(number) == {"waiting": 1}
    bench.hire("b", work_s=0)
    bench.run(0.3)
    assert bench.labels(number) == {"fresh": 1}


def tasks_by_job(workers):
    return Counter(task.offer.job for worker in workers for task in worker.tasks)


@pytest.mark.parametrize("shard", [1, 2])
def test_jobs_share_busy_workers_by_weight(shard):
    bench = Bench(shards=2, weight=3, fanout=2)
    bench.job(2, shard=shard, fanout=2)
    workers = [worker for n in range(4) for worker in bench.hire("abc", work_s=0.2 + n / 30, slots=1)]
    bench.submit(200, job=1)
    bench.submit(200, job=2)
    bench.run(1)
    before = tasks_by_job(workers)
    bench.run(6)
    given = tasks_by_job(workers) - before
    assert given["j1"] / given["j2"] == pytest.approx(3, rel=0.1)
    assert {seal.fresh for seal in bench.seals} == {2}


@pytest.mark.parametrize("shard", [1, 2])
def test_a_higher_priority_does_not_wait_for_another_job_s_backlog(shard):
    bench = Bench(shards=2)
    bench.job(2, shard=shard, priority=1)
    bench.hire("abcabc", work_s=0.3, slots=1)
    bench.submit(100, job=1)
    bench.run(1)
    bench.submit(job=2)
    bench.run(1)
    assert [counts(seal) for seal in bench.seals if seal.job_id == 2] == [{"fresh": 3}]


def test_a_wide_job_is_not_starved_by_narrow_ones_on_another_shard():
    bench = Bench(shards=2, fanout=1, floor=1.0)
    bench.job(2, shard=2, fanout=6)
    for n in range(2):
        bench.hire("abc", work_s=0.2 + n / 7, slots=1)
    bench.submit(200, job=1)
    bench.submit(job=2)
    bench.run(2)
    assert [counts(seal) for seal in bench.seals if seal.job_id == 2] == [{"fresh": 6}]


@pytest.mark.parametrize("value", [FAIL, "seven"], ids=["error", "wrong type"])
def test_a_failed_seat_goes_to_another_worker_when_the_slack_cannot_cover_it(value):
    bench = Bench()
    bench.hire("a", work_s=0.2, value=value)
    bench.hire("bc", work_s=0)
    bench.submit()
    bench.hire("a", work_s=0)
    bench.run(0.4)
    assert [(counts(seal), seal.retried) for seal in bench.seals] == [({"fresh": 3}, 1)]


def test_a_failed_seat_that_the_slack_covers_is_not_tried_again():
    bench = Bench(quorum=0.6, floor=0.3)
    bench.hire("a", work_s=0.2, value=FAIL)
    bench.hire("bc", work_s=0.5)
    bench.submit()
    [spare] = bench.hire("a", work_s=0)
    bench.run(0.6)
    assert ([counts(seal) for seal in bench.seals], spare.tasks) == ([{"fresh": 2, "failed": 1}], [])


@pytest.mark.parametrize("attempts", [1, 3])
def test_a_round_whose_seats_have_all_failed_for_good_seals_at_once(attempts):
    bench = Bench(attempts=attempts)
    workers = bench.hire("abc" * 4, work_s=0, value=FAIL)
    bench.submit()
    bench.run(0.3)
    assert [(seal.closed_by, counts(seal)) for seal in bench.seals] == [("exhausted", {"failed": 3})]
    assert sum(len(worker.tasks) for worker in workers) == 3 * attempts


@pytest.mark.parametrize("failovers", [False, True])
def test_an_input_that_kills_its_workers_gets_only_its_attempts(failovers):
    bench = Bench(fanout=1, floor=1.0, deadline=16)
    workers = bench.hire("abc" * 3)
    bench.submit()
    for step in range(160):
        for worker in workers:
            if worker.tasks and worker.node:
                worker.hang_up()
        if failovers and step % 40 == 15:  # each begins a grace of 3 s
            bench.elect()
        bench.run(0.1)
    assert sum(len(worker.tasks) for worker in workers) == 3
    assert [(seal.status, seal.retried) for seal in bench.seals] == [("short", 1)]


def test_each_round_uses_workers_of_one_version_and_names_it():
    bench = Bench()
    for version, value in (None, 1), ("2", 10):
        bench.hire("abc", work_s=0.1, value=value, version=version, slots=2)
    for version in None, "2":
        bench.enqueue(6, version=version)
    bench.run(1)
    totals = {
        (seal.version, bench.shards[1].machine.jobs[1].spec.aggregate.read(seal.result, {}))
        for seal in bench.seals
    }
    assert (len(bench.seals), totals) == (12, {(None, 3), ("2", 30)})


def test_a_job_that_allows_any_version_mixes_them():
    bench = Bench(version="*")
    bench.hire("ab", work_s=0, version="1")
    bench.hire("c", work_s=0, version="2")
    bench.submit()
    assert [(seal.version, seal.fresh) for seal in bench.seals] == [("*", 3)]


def test_a_round_that_opened_before_its_workers_came_keeps_to_the_first_version_through_a_failover():
    bench = Bench(floor=1.0)
    bench.submit()
    bench.hire("a", work_s=0, version="1")
    bench.elect()
    newer = bench.hire("abc", work_s=0, version="2")
    bench.hire("bc", work_s=0, version="1")
    bench.run(0.2)
    assert [(seal.version, seal.fresh) for seal in bench.seals] == [("1", 3)]
    assert not any(worker.tasks for worker in newer)


def test_a_round_s_key_goes_only_to_workers_that_ask_for_it():
    bench = Bench(fanout=2)
    [asks], [does_not] = bench.hire("a", keys=True), bench.hire("a")
    bench.submit(key="k")
    assert (asks.tasks[0].key, does_not.tasks[0].key) == ("k", None)


def test_failures_among_good_results_bench_nobody_though_their_rounds_seal_together():
    bench = Bench(fanout=2, quorum=0.5, close="deadline", deadline=3)
    [flaky], _ = bench.hire("a", work_s=0), bench.hire("b", work_s=0)
    for number in range(12):
        flaky.value = FAIL if number % 2 else 1
        bench.submit()
    bench.run(3)
    assert len(bench.seals) == 12 and not bench.nodes["a"].gateway.census(bench.now).teams[""].benched


def test_a_wide_round_goes_to_few_gateways_of_each_node_and_all_get_their_share():
    sessions = [Session((index, node), (1, 1), 0, 0) for index in range(4) for node in "abc"]
    room, random = [3000] * 9 + [6000] * 3, Random(0)
    deals = np.array([deal_by_node(sessions, room, 2000, random) for _ in range(2000)])
    assert set(deals.sum(axis=1)) == {2000} and np.count_nonzero(deals, axis=1).max() == 6
    assert deals.mean(axis=0) == pytest.approx([2000 * some / sum(room) for some in room], rel=0.15)


def test_an_input_does_not_wait_for_a_crashing_worker_that_could_not_make_up_its_floor():
    bench = Bench(fanout=5, floor=1.0, deadline=0.5)
    for turn in range(6):
        bench.hire("a")[0].hang_up()
        bench.run(0.1)
        bench.submit(count=int(turn == 0))
        bench.run(0.2)
    assert [seal.status for seal in bench.seals] == ["short"]


@pytest.mark.parametrize(("key", "expected"), [("k", {"fresh": 3}), (None, {"fresh": 2, "silent": 1})])
def test_a_silent_seat_that_the_floor_can_spare_is_tried_again_only_for_a_key(key, expected):
    bench = Bench(floor=0.3, patience=0.2)
    [dead], _ = bench.hire("a"), bench.hire("bc", work_s=0)
    bench.submit(key=key)
    dead.freeze()
    bench.hire("a", work_s=0)
    bench.run(1.3)
    assert [counts(seal) for seal in bench.seals] == [expected]


def test_seats_that_wait_only_for_their_round_s_start_stay_where_they_were_dealt(capsys):
    bench = Bench(input=0, every=2)
    bench.hire("abcabc", work_s=0)
    for _ in range(60):
        bench.hire("a", work_s=0)[0].hang_up()
    assert bench.seals and "withdraw" not in capsys.readouterr().out


def test_an_idle_shard_is_not_overloaded_by_the_drift_of_its_gateways_clocks():
    bench = Bench()
    bench.hire("abc", work_s=0)
    for _ in range(60):
        for node in bench.nodes.values():
            node.gateway.session(1).clock.offset -= 0.01
        bench.run(0.5)
    assert not bench.shards[1].leader.overload.is_on
    bench.submit()
    bench.run(0.5)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3}]


def test_a_gateway_that_has_just_started_is_not_behind_in_its_count():
    bench = Bench()
    bench.nodes["a"].kill()
    bench.restart("a")
    bench.hire("a")
    assert bench.nodes["a"].gateway.census(bench.now).age < 0.1


@pytest.mark.parametrize("returns", [True, False])
def test_a_seat_has_not_failed_for_good_while_another_worker_may_be_reconnecting(returns):
    bench = Bench(fanout=1)
    [failing] = bench.hire("a", value=FAIL)
    bench.submit()
    [spare] = bench.hire("b", work_s=0)
    bench.nodes["b"].kill()
    failing.answer()
    bench.run(2.8)
    assert not bench.seals
    if returns:
        spare.connect("c")
    bench.run(0.5)
    assert [seal.closed_by for seal in bench.seals] == ["quorum" if returns else "exhausted"]


def test_an_input_does_not_wait_for_a_slot_that_is_busy_with_a_sealed_round():
    bench = Bench(fanout=2, quorum=0.5, late="carry")
    bench.job(2, fanout=2)
    bench.hire("a", work_s=0, slots=1)
    bench.hire("b", slots=1)
    bench.submit()
    assert len(bench.seals) == 1
    bench.submit(job=2)
    bench.run(0.2)
    assert bench.labels(job=2) == {"fresh": 1, "waiting": 1}


@pytest.mark.parametrize(
    ("nodes", "fanout", "slots"),
    [("aaabbbcc", 5, 32), ("aaaaaabc", 5, 8), ("aaaaaaaa", 5, 8), ("aabbcc", 5, 4), ("abcabcabcabc", 7, 3)],
)
@pytest.mark.parametrize("jobs", [1, 3])
def test_a_round_starts_only_on_slots_of_enough_different_workers(nodes, fanout, slots, jobs):
    bench = Bench(fanout=fanout, deadline=1.5)
    for job in range(2, 1 + jobs):
        bench.job(job, fanout=fanout, deadline=1.5)
    for index, worker in enumerate(bench.hire(nodes, work_s=1, slots=slots)):
        worker.work_s += index / 100
    count = 4 * len(nodes) * slots // fanout // jobs
    for job in range(1, 1 + jobs):
        bench.enqueue(count, job)
    bench.run(6)
    assert Counter(seal.status for seal in bench.seals) == {"complete": count * jobs}
