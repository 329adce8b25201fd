"""A job keeps to its budget and its rate, whatever happens to its workers and its leader."""

import bisect

import pytest

from tallyhouse import Lead, Vote
from tallyhouse.rounds.leading.open_rounds import OpenRounds
from tallyhouse.wire.calls import ChangeJob
from tests.seats.bench import TICK_S, Bench

SLOTS = 6


def run_paying(bench, seconds):
    """Each task spends 1 as it starts. Returns the times at which they did."""
    starts, seen = [], {worker: len(worker.tasks) for worker in bench.workers}
    for _ in range(round(seconds / TICK_S)):
        bench.run(TICK_S)
        for worker in bench.workers:
            for _ in worker.tasks[seen[worker] :]:
                job = bench.shards[1].machine.jobs[1]
                job.spent = {"usd": job.spent.get("usd", 0) + 1}
                starts.append(bench.now)
            seen[worker] = len(worker.tasks)
    return starts


def busiest_second(starts):
    return max(bisect.bisect_left(starts, at + 0.98) - place for place, at in enumerate(starts))


@pytest.mark.parametrize("has_election", [False, True])
@pytest.mark.parametrize("fields", [{}, {"version": "v1"}, {"panel": {"t": 1}}])
def test_rounds_that_opened_with_no_worker_stop_at_the_budget(fields, has_election):
    bench = Bench(fanout=1, deadline=60, budget={"usd": 20}, **fields)
    bench.submit(150)
    bench.run(0.5)
    assert bench.shards[1].machine.jobs[1].opened == 150
    if has_election:
        bench.elect()
    bench.hire("abc", work_s=0.3, slots=2, version="v1", tags=["t"])
    early = sum(len(worker.tasks) for worker in bench.workers)
    bench.shards[1].machine.jobs[1].spent = {"usd": early}
    assert 20 <= early + len(run_paying(bench, 7)) <= 20 + SLOTS


@pytest.mark.parametrize("elections", [1, 2])
def test_they_stop_there_though_no_entry_said_that_their_seats_were_undealt(monkeypatch, elections):
    bench = Bench(fanout=1, deadline=60, budget={"usd": 20}, version="v1")
    with monkeypatch.context() as patch:
        patch.setattr(OpenRounds, "note_unlogged", lambda *_: None)
        bench.submit(150)
    for _ in range(elections):
        bench.elect()
        bench.run(4)
    workers = bench.hire("abc", work_s=0.3, slots=2, version="v1")
    bench.shards[1].machine.jobs[1].spent = {"usd": sum(len(worker.tasks) for worker in workers)}
    run_paying(bench, 4)
    assert 20 <= sum(len(worker.tasks) for worker in workers) <= 20 + SLOTS


def test_held_rounds_leave_their_slots_to_other_jobs_and_run_once_the_budget_is_raised():
    bench = Bench(fanout=1, deadline=60, budget={"usd": 5})
    bench.job(2, fanout=1)
    bench.submit(40)
    bench.hire("abc", work_s=0.1, slots=2)
    run_paying(bench, 1)
    bench.submit(12, job=2)
    bench.run(1)
    assert sum(seal.job_id == 2 for seal in bench.seals) == 12 and len(bench.seals) < 12 + 20

    raised = ChangeJob(job=1, client=b"c", serial=1, spec={"budget": {"usd": 100}})
    bench.shards[1].leader.command(raised, id)
    bench.run(2)
    assert [seal.status for seal in bench.seals] == ["complete"] * 52


@pytest.mark.parametrize("is_first", [False, True])
def test_a_lone_worker_begins_only_the_rounds_that_the_budget_can_finish(is_first):
    bench = Bench(fanout=4, deadline=60, budget={"usd": 80})
    if not is_first:
        bench.submit(100)
    [lone] = bench.hire("a", work_s=0.05, slots=2)
    if is_first:
        bench.submit(100)
    bench.shards[1].machine.jobs[1].spent = {"usd": len(lone.tasks)}
    run_paying(bench, 3)
    bench.hire("abc", work_s=0.3, slots=2)
    bench.shards[1].machine.jobs[1].spent = {"usd": sum(len(worker.tasks) for worker in bench.workers)}
    run_paying(bench, 6)
    tasks = sum(len(worker.tasks) for worker in bench.workers)
    assert 80 <= tasks == sum(seal.fresh for seal in bench.seals if seal.status == "complete") <= 80 + 2 * 8


@pytest.mark.parametrize("has_election", [False, True])
@pytest.mark.parametrize("free_slots", [2, 64])
def test_a_late_paid_judge_passes_the_budget_by_no_more_than_its_slots(free_slots, has_election):
    bench = Bench(fanout=2, panel={"rules": 1, "llm": 1}, deadline=60, budget={"usd": 5})
    bench.hire("a", work_s=0, slots=free_slots, tags=["rules"])
    bench.submit(100)
    bench.run(2)
    if has_election:
        bench.elect()
    [paid] = bench.hire("b", work_s=0.1, slots=2, tags=["llm"])
    bench.shards[1].machine.jobs[1].spent = {"usd": len(paid.tasks)}
    run_paying(bench, 4)
    assert 5 <= len(paid.tasks) <= 5 + 2
    assert [seal.status for seal in bench.seals] == ["complete"] * len(paid.tasks)


def test_a_paid_judge_that_starts_late_finds_no_round_of_a_backlog_begun():
    bench = Bench(fanout=2, panel={"rules": 1, "llm": 1}, deadline=5, budget={"usd": 1000})
    [free] = bench.hire("a", work_s=0, tags=["rules"])
    bench.enqueue(100)
    bench.run(1)
    assert not free.tasks
    bench.hire("b", work_s=0.2, slots=4, tags=["llm"])
    bench.run(7)
    assert [seal.status for seal in bench.seals] == ["complete"] * 100


def leave_half_of_the_seats_vacant(bench, how):
    """Its rounds reach their floor, and stay open. Returns what brings the other workers."""
    bench.hire("ab", work_s=0.05, slots=2)
    if how == "scaled up":
        return lambda: bench.hire("cc", work_s=0.05, slots=2)
    frozen = bench.hire("ab", work_s=0.05, slots=2)
    for worker in frozen:
        worker.freeze()
    bench.run(2)
    return lambda: [setattr(worker, "frozen", False) for worker in frozen]


@pytest.mark.parametrize("has_election", [False, True])
@pytest.mark.parametrize(("how", "close"), [("scaled up", "deadline"), ("thawed", "quorum")])
def test_seats_above_the_floor_that_get_workers_late_keep_to_the_budget(how, close, has_election):
    bench = Bench(fanout=4, floor=0.5, deadline=60, patience=30, close=close, budget={"usd": 80})
    bring_workers = leave_half_of_the_seats_vacant(bench, how)
    bench.submit(100)
    run_paying(bench, 4)
    if has_election:
        bench.elect()
    before = sum(len(worker.tasks) for worker in bench.workers)
    bring_workers()
    run_paying(bench, 4)
    assert before >= 80 and sum(len(worker.tasks) for worker in bench.workers) <= before + 8


@pytest.mark.parametrize(("how", "close"), [("scaled up", "deadline"), ("thawed", "quorum")])
def test_seats_above_the_floor_that_get_workers_late_keep_to_the_rate(how, close):
    bench = Bench(fanout=4, floor=0.5, deadline=60, patience=30, close=close, rate=12)
    bring_workers = leave_half_of_the_seats_vacant(bench, how)
    bench.submit(30)
    bench.run(8)
    bring_workers()
    assert busiest_second(run_paying(bench, 9)) <= 12 + 2  # whole rounds
    assert sum(len(worker.tasks) for worker in bench.workers) == 120


def test_a_worker_that_joins_at_the_budget_finishes_the_rounds_that_are_running():
    bench = Bench(fanout=3, floor=0.5, deadline=60, budget={"usd": 4})
    bench.hire("ab", work_s=2, slots=2)
    bench.submit(10)
    bench.shards[1].machine.jobs[1].spent = {"usd": 4}
    bench.hire("c", work_s=2, slots=2)
    bench.run(3)
    assert [seal.fresh for seal in bench.seals] == [3, 3]


def test_rounds_that_only_a_free_judge_runs_seal_on_time():
    bench = Bench(fanout=2, panel={"rules": 1, "llm": 1}, deadline=10, budget={"usd": 5})
    bench.hire("a", work_s=0, tags=["rules"])
    bench.submit(200)
    bench.run(17)
    assert [seal.status for seal in bench.seals] == ["short"] * 200


@pytest.mark.parametrize("rate", [4, 6, 20])
@pytest.mark.parametrize("after_s", [0, 0.15, 0.3])
def test_a_periodic_job_runs_the_rounds_that_opened_with_no_worker_at_its_rate(rate, after_s):
    bench = Bench(input=0, fanout=2, every=0.5, rate=rate, deadline=15)
    bench.run(after_s)
    older = bench.shards[1].machine.jobs[1].opened if rate == 4 else 0  # its schedule leaves these nothing
    workers = bench.hire("ab", work_s=0)
    bench.run(16)
    assert busiest_second(sorted(task.starts for each in workers for task in each.tasks)) <= rate + 2
    assert len(bench.seals) > 30 and {seal.status for seal in bench.seals[older:]} == {"complete"}


def test_rounds_that_opened_with_no_worker_get_theirs_at_the_rate():
    bench = Bench(fanout=1, deadline=60, rate=5)
    bench.submit(40)
    bench.run(5)
    workers = bench.hire("abc", work_s=0.01, slots=16)
    assert sum(len(worker.tasks) for worker in workers) <= 1
    assert busiest_second(run_paying(bench, 9.5)) == 5
    assert [seal.status for seal in bench.seals] == ["complete"] * 40


def test_their_later_waves_count_toward_the_rate():
    bench = Bench(fanout=6, wave=2, until=Lead(6), aggregate=Vote(), deadline=60, rate=12)
    bench.submit(12)
    bench.run(6)
    bench.hire("abcabc", work_s=0.01, value="yes", slots=16)
    assert busiest_second(run_paying(bench, 7)) <= 12
    assert [seal.fresh for seal in bench.seals] == [6] * 12


def test_a_round_that_waited_for_its_workers_does_not_wait_for_the_rate_again():
    bench = Bench(rate=0.1)
    bench.submit()
    bench.hire("abc", work_s=0)
    bench.run(0.5)
    assert bench.seals[0].fresh == 3


@pytest.mark.parametrize("after_s", [0.2, 5])
def test_a_new_leader_keeps_the_gap_between_rounds(after_s):
    bench = Bench(rate=0.3)
    bench.hire("abc", work_s=0)
    bench.submit(key="one")
    bench.submit(key="two")
    bench.run(after_s)
    bench.elect()
    bench.run(10.2 - after_s)
    first, second = bench.seals
    assert second.started - first.started == pytest.approx(10, abs=0.15)


def test_a_lull_saves_up_no_starts():
    bench = Bench(fanout=1, rate=100)
    bench.hire("abc", work_s=0, slots=16)
    for _ in range(2):
        bench.submit(150)
        bench.run(2)
    assert len(bench.seals) == 300 and busiest_second(sorted(seal.started for seal in bench.seals)) <= 100
