"""One budget of bytes covers a shard's open rounds, their saved states and its definitions."""

import itertools
from random import Random

import numpy as np
import pytest

from tallyhouse import limits
from tallyhouse.aggregates import Collect, Sum, VectorMean, Vote
from tallyhouse.errors import Overloaded
from tallyhouse.model.job import JobSpec
from tallyhouse.replica.history.unspooling import count_fitting
from tallyhouse.rounds.replicated import snapshot
from tallyhouse.rounds.replicated.entry import CheckedSubmit
from tallyhouse.wire.calls import ChangeJob, CreateJob, Submit
from tests.seats.bench import Bench
from tests.seats.test_notes import save

BUDGET = 8 * limits.MIB
VALUE = bytes(100_000)


def held(bench):
    """As the sheets and the rounds have it, whatever was counted."""
    machine = bench.shards[1].machine
    return sum(machine.sheets[key].blob_bytes + round_.asked.size for key, round_ in machine.open.items())


def with_a_hung_worker(value=VALUE, **spec):
    bench = Bench(**{"aggregate": Collect(), "fanout": 3, "deadline": 600} | spec)
    bench.surroundings.memory_bytes = BUDGET
    bench.hire("ab", work_s=0.05, value=value, slots=1000)
    [hung] = bench.hire("c", value=value, slots=1000)
    return bench, hung


def change(bench, job, **fields):
    answers = []
    bench.shards[1].leader.command(ChangeJob(job=job, client=b"c", serial=1, **fields), answers.append)
    bench.run(1)
    return answers


def sealed(bench, job):
    return [seal.status for seal in bench.seals if seal.job_id == job]


def test_rounds_wait_for_room_for_their_values_and_all_complete_once_the_hung_worker_answers():
    bench, hung = with_a_hung_worker(np.ones(12_500), aggregate=VectorMean(12_500))
    bench.enqueue(100)
    bench.run(3)
    assert BUDGET // 4 < held(bench) <= BUDGET // 2
    assert "values and saved states" in bench.blocked()
    assert not bench.shards[1].leader.refusal(bench.shards[1].machine.jobs[1])  # further inputs queue
    bench.elect()
    bench.run(3)
    assert held(bench) <= BUDGET // 2
    hung.work_s = 0.05
    bench.run(10)
    assert sealed(bench, 1) == ["complete"] * 100
    assert not bench.blocked()


def test_a_periodic_job_skips_starts_for_lack_of_room():
    bench, _ = with_a_hung_worker()
    bench.job(2, aggregate=Collect(), every=0.1, deadline=20, input=0)
    bench.run(8)
    assert BUDGET // 4 < held(bench) <= BUDGET // 2
    assert bench.shards[1].machine.jobs[2].skipped and "values and saved states" in bench.blocked(2)


def test_equal_values_take_room_like_any_others():
    bench, _ = with_a_hung_worker()
    bench.enqueue(100)
    bench.run(3)
    assert BUDGET // 2 < held(bench) <= BUDGET * 0.75


def test_values_that_nobody_expected_are_refused_at_the_limit_and_other_jobs_go_on():
    bench, _ = with_a_hung_worker()
    for job in range(2, 6):
        bench.job(job, aggregate=Collect(), fanout=3, deadline=600)
    for job in range(1, 6):
        bench.enqueue(40, job)
    bench.run(5)
    assert BUDGET // 2 < held(bench) <= BUDGET * 1.25
    bench.job(6, aggregate=Collect(), fanout=2, needs=("other",))
    bench.hire("ab", work_s=0.05, value=bytes(10_000), tags=["other"])
    bench.enqueue(5, job=6)
    bench.run(2)
    assert sealed(bench, 6) == ["complete"] * 5


def test_room_is_reserved_for_workers_that_come_after_a_round_has_opened():
    bench, vector = Bench(aggregate=VectorMean(12_500), fanout=8, deadline=600), np.ones(12_500)
    bench.surroundings.memory_bytes = BUDGET
    workers = bench.hire("abca", value=vector, slots=100)
    bench.enqueue(20)
    bench.run(1)
    workers += bench.hire("bcab", value=vector, slots=100)
    for worker in workers:
        bench.run(1)
        worker.work_s = 0
    bench.run(5)
    assert sealed(bench, 1) == ["complete"] * 20


@pytest.mark.parametrize("has_election", [False, True])
def test_room_that_was_reserved_is_kept_from_a_job_that_brings_more_than_was_expected(has_election):
    bench = Bench(aggregate=VectorMean(12_500), fanout=3, deadline=600, needs=("first",))
    bench.surroundings.memory_bytes = BUDGET
    first = bench.hire("abc", value=np.ones(12_500), slots=1000, tags=["first"])
    bench.enqueue(18)
    if has_election:
        bench.run(1)
        bench.elect()
        bench.run(1)
    bench.job(2, aggregate=Collect(), fanout=3, deadline=600, needs=("second",))
    bench.hire("ab", work_s=0.5, value=VALUE, slots=1000, tags=["second"])
    bench.hire("c", slots=1000, tags=["second"])
    bench.enqueue(60, job=2)
    bench.run(3)
    for worker in first:
        worker.work_s = 0
        bench.run(1)
        assert held(bench) <= BUDGET * 1.25
    assert sealed(bench, 1) == ["complete"] * 18


def test_a_shard_that_is_found_far_over_its_budget_serves_other_jobs_and_takes_a_delete():
    bench, _ = with_a_hung_worker()
    bench.surroundings.memory_bytes = 100 * BUDGET
    bench.enqueue(100)
    bench.run(3)
    assert held(bench) > 2 * BUDGET
    bench.surroundings.memory_bytes = BUDGET
    bench.elect()
    bench.job(2, aggregate=Collect(), fanout=2, needs=("other",))
    bench.hire("ab", work_s=0.05, value="a grade", tags=["other"])
    bench.enqueue(5, job=2)
    bench.run(5)
    assert sealed(bench, 2) == ["complete"] * 5
    assert change(bench, 1, state="deleted")[0].state == "deleted"
    assert held(bench) == bench.shards[1].machine.jobs.held_bytes.of_rounds == 0


def test_every_save_of_a_thousand_tasks_is_kept():
    bench = Bench(fanout=1, deadline=600)
    workers = bench.hire("abc" * 4, notes=True, slots=100)
    bench.enqueue(1000)
    bench.run(1)
    for worker in workers:
        for task in worker.tasks:
            save(bench, worker, bytes(60_000), task)
    bench.run(4)
    assert not any(worker.core.notes.refusals for worker in workers)
    assert sum(bool(each.asked.saved) for each in bench.shards[1].machine.open.values()) == 1000


def test_rounds_wait_for_room_for_their_states():
    bench = Bench(fanout=1, deadline=600)
    bench.surroundings.memory_bytes = BUDGET
    [worker] = bench.hire("a", notes=True, slots=1000)
    saved = 0
    for count in 1, 299, 0, 0:
        bench.enqueue(count)
        for task in worker.tasks[saved:]:
            save(bench, worker, bytes(60_000), task)
        saved = len(worker.tasks)
        bench.run(1)
    assert saved == BUDGET // 2 // 60_259 and not worker.core.notes.refusals


def test_large_definitions_are_refused_and_leave_room_for_small_ones():
    bench = Bench()
    bench.surroundings.memory_bytes = BUDGET
    leader, large = bench.shards[1].leader, Vote([f"{n:0100}" for n in range(1000)])
    with pytest.raises(Overloaded, match="definitions take"):
        for job in range(2, 20):
            leader.check_room(job, JobSpec(handler="h", aggregate=large, fanout=1, deadline=1))
            bench.job(job, aggregate=large)
            bench.run(0.05)
    assert job > 3
    leader.check_room(job, JobSpec(handler="h", aggregate=Sum(), fanout=1, deadline=1))


@pytest.mark.parametrize("seed", range(4))
def test_what_is_counted_is_what_a_snapshot_holds_and_it_all_comes_back(seed):
    bench, rng = Bench(aggregate=Collect(), deadline=2, late="carry", late_window=1), Random(seed)
    bench.job(2, aggregate=Collect(), fanout=2, deadline=1.5)
    workers = bench.hire("abcabc", value="some text", notes=True, slots=50)
    for step in range(40):
        bench.enqueue(rng.randrange(8), job=rng.choice([1, 2]))
        for worker in workers:
            for task in [each for each in worker.core.tasks.values() if not each.row]:
                if (roll := rng.random()) < 0.3:
                    save(bench, worker, bytes(rng.randrange(500)), task)
                elif roll < 0.5:
                    worker.answer(task)
        if step == 30:
            change(bench, 2, cancel=True, running=True, spec={"needs": []})
        machine = bench.shards[1].machine
        counted, again = (
            machine.jobs.held_bytes,
            snapshot.restore(snapshot.capture(machine)()).jobs.held_bytes,
        )
        assert (counted.by_job, counted.total) == (again.by_job, again.total)
    bench.run(15)
    assert not machine.open and not counted.by_job and not counted.of_rounds


def test_paused_jobs_leave_room_for_an_accepted_input_that_can_start(monkeypatch):
    monkeypatch.setattr(limits, "SHARD_INPUT_BYTES", 4 * limits.MIB)
    bench = Bench()
    shard, numbers = bench.shards[1], itertools.count(2)
    jobs = shard.machine.jobs

    def with_an_input(paused):
        shard.leader.command(
            CreateJob(job=(job := next(numbers)), name="j", spec=jobs[1].spec, paused=paused), id
        )
        call = Submit(job=job, input=VALUE, request=b"request", is_backlog=True)
        shard.leader.command(CheckedSubmit(call, 0, may_spool=True), id)
        bench.run(0.1)
        return jobs[job]

    def gets_it_back(job):
        return count_fitting(shard, job, [job.spool.bytes_of(1)], limits.MIB)

    while not (paused := with_an_input(paused=True)).spool:
        pass
    assert not gets_it_back(paused)
    jobs.held.add(paused.id, limits.SHARD_INPUT_BYTES - jobs.held.total)  # as very many small ones would
    running = with_an_input(paused=False)
    assert not gets_it_back(running) and "waits for workers" in shard.leader.why_blocked(running)
    bench.hire("abc")
    bench.run(1)
    assert gets_it_back(running) and not gets_it_back(paused)
