"""A job's pace under its provider's trouble, on the made-up clock."""

from random import Random
from statistics import mean

import pytest

from tallyhouse import values
from tallyhouse.aggregates import Sum
from tallyhouse.client.ramp import Ramp
from tallyhouse.errors import Invalid
from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.leading.starting import throttles
from tallyhouse.rounds.leading.starting.throttle import Throttle
from tallyhouse.rounds.replicated.parts.held import Lease
from tallyhouse.wire.calls import ChangeJob
from tallyhouse.wire.objects import OUTAGE, Reference
from tallyhouse.wire.worker import ERROR
from tallyhouse.worker import results
from tests.seats import provider_model
from tests.seats.bench import FAIL, Bench


def why(bench):
    shard = bench.shards[1]
    return shard.leader.fleet.throttles.explain(shard.machine.jobs[1])


def test_a_rate_spaces_rounds_out_while_another_job_runs_freely():
    bench = Bench(rate=6)
    bench.job(2)
    bench.hire("abc", work_s=0)
    bench.submit(20)
    bench.submit(20, job=2)
    bench.run(5)
    assert sum(seal.job_id == 2 for seal in bench.seals) == 20
    assert sum(seal.job_id == 1 for seal in bench.seals) == 11
    assert why(bench) == "its rate is 6 tasks a second"


def test_a_periodic_job_cannot_ask_for_more_than_its_rate():
    with pytest.raises(Invalid, match="over the rate"):
        JobSpec(handler="h", aggregate=Sum(), fanout=10, deadline=1, every=1, rate=9)


def test_a_job_that_fails_throughout_probes_and_then_recovers():
    bench = Bench()
    workers = bench.hire("abc", work_s=0.02, value=FAIL, slots=2)
    bench.submit(100)
    bench.run(10)
    assert len(bench.seals) < 25
    assert why(bench).endswith("The latest said: it went wrong")
    for worker in workers:
        worker.value = 1
    bench.run(10)
    assert len(bench.seals) == 100 and why(bench) == ""


@pytest.mark.parametrize("is_mended", [True, False])
def test_a_backlog_waits_without_probes_while_the_store_is_out(is_mended, monkeypatch):
    """If the alarm stays, it may be only the leader's node that has lost the store."""
    monkeypatch.setattr(throttles, "FORGET_S", 5.0)
    monkeypatch.setattr(throttles, "STORE_WAIT_S", 25.0)
    bench = Bench()
    bench.job(2)
    workers = bench.hire("abc", slots=1)
    bench.submit(20)
    bench.surroundings.store_alarm = "it is unmounted"
    for worker in workers:
        worker.core.rest(worker.tasks[-1], f"{OUTAGE}: 503".encode(), bench.now)
        worker.work_s = 0
    bench.run(0.1)
    job = bench.shards[1].machine.jobs[1]
    opened = job.opened
    bench.submit(5, job=2)
    bench.run(15)
    assert job.opened == opened < 5 and why(bench) == "its queue waits for the store: it is unmounted"
    assert sum(seal.job_id == 2 for seal in bench.seals) == 5
    if is_mended:
        bench.surroundings.store_alarm = ""
    bench.run(5 if is_mended else 15)
    assert job.sealed == 20


def test_so_does_one_whose_tasks_had_no_time_to_try_the_store_again():
    bench = Bench()
    workers = bench.hire("abc", slots=1)
    bench.submit(20)
    bench.surroundings.store_alarm = "it is unmounted"
    for worker in workers:
        worker.core.finish(worker.tasks[-1], results.of_text(ERROR, f"{OUTAGE}: 503"), bench.now)
        worker.work_s = 0
    bench.run(3)
    assert len(bench.seals) < 5 and "waits for the store" in why(bench)


@pytest.mark.parametrize("has_election", [False, True])
def test_a_backlog_with_stored_objects_spends_no_input_to_learn_of_an_outage(has_election, monkeypatch):
    monkeypatch.setattr(throttles, "STORE_WAIT_S", 8.0)
    bench = Bench()
    bench.job(2)
    bench.hire("abc", work_s=0)
    reference = Reference(1, bytes(16), 5, bytes(32)).pack()
    bench.shards[1].leader.command(Lease(1, 0, [(reference, "value")]), id)
    bench.run(0.1)
    for sealed in 5, 10:  # each outage has the whole wait
        bench.surroundings.store_alarm = "it is unmounted"
        if has_election:
            bench.elect()
        bench.enqueue(5)
        bench.enqueue(5, job=2)
        bench.run(5)
        assert [job.opened for job in bench.shards[1].machine.jobs.values()] == [sealed - 5, sealed]
        bench.surroundings.store_alarm = ""
        bench.run(4)
    assert [seal.status for seal in bench.seals] == ["complete"] * 20


def test_a_poison_input_does_not_slow_its_job():
    bench = Bench()
    workers = bench.hire("abc")
    bench.submit(input="poison")
    for worker in workers:
        worker.core.rest(worker.tasks[-1], b"429", bench.now)
    bench.submit(20)
    assert [len(worker.tasks) for worker in workers] == [21] * 3 and why(bench) == ""


def test_withdrawn_inputs_reach_no_worker_across_an_election():
    bench = Bench()
    workers = bench.hire("abc", work_s=1, slots=1)
    bench.submit(10, input="withdrawn")
    bench.shards[1].leader.command(ChangeJob(job=1, client=b"c", serial=1, cancel=True), id)
    bench.run(0.01)
    bench.elect()
    bench.submit(input="later")
    bench.run(5)
    in_order = sorted(bench.seals, key=lambda seal: seal.round)
    assert [seal.cancelled for seal in in_order] == [False, *[True] * 9, False]
    assert [values.decode(task.offer.input) for task in workers[0].tasks] == ["withdrawn", "later"]
    assert bench.shards[1].machine.jobs.held.total == 0


@pytest.mark.parametrize("share", [0.1, 0.3])
@pytest.mark.parametrize("seed", range(3))
def test_refusals_that_speed_does_not_cause_cost_little_speed(share, seed):
    random, starts = Random(seed), []
    throttle = Throttle(5, 0, lambda since: sum(at > since for at in starts[-400:]))
    for tick in range(6000):  # the fleet could start a round in each
        clock = tick / 100
        if not throttle.holds(clock):
            starts.append(clock)
            throttle.started(len(starts), 5, clock)
            if refused := sum(1 << seat for seat in range(5) if random.random() < share):
                throttle.note_trouble(len(starts), [31], refused, 0, clock)
            throttle.note_answers(len(starts) - 3, [31], 31, clock)
    assert len(starts) > 0.75 * 6000


@pytest.mark.parametrize("limiter", [1, 0.2, "sliding", "fixed"])
@pytest.mark.parametrize(("limit", "fanout", "after"), [(50, 5, 1), (50, 5, 0.2), (50, 1, 1), (120, 3, 1)])
def test_any_kind_of_limit_is_used_well_with_few_refusals(limiter, limit, fanout, after):
    runs = [provider_model.run(seed, limit, limiter, fanout, after) for seed in range(4)]
    assert min(run.full for run in runs) >= 0.99
    assert mean(run.used for run in runs) >= 0.85 and mean(run.refused for run in runs) < 0.1


def test_a_lull_in_the_inputs_does_not_lift_a_limit():
    starts = [0.0] * 20
    throttle = Throttle(5, 20, lambda since: sum(at > since for at in starts))
    for number in range(11, 16):
        throttle.note_trouble(number, [31], 31, 0, 0.1)
    for clock in range(2, 12, 2):
        assert not throttle.holds(clock)
        starts.append(clock)
        throttle.started(len(starts), 5, clock)
    assert not throttle.is_free


def test_a_maps_ramp_grows_by_one_look_through_a_stall():
    ramp = Ramp(fanout=4)
    ramp.spend(first := ramp.room(100.0))
    assert (first, ramp.room(100.0), ramp.room(160.0)) == (8, 0, 1)


def test_a_maps_ramp_saves_no_room_up_for_a_burst():
    ramp = Ramp(fanout=4)
    ramp.spend(ramp.room(0.0))
    assert max(ramp.room(look / 50) for look in range(100)) == 8


def test_a_maps_ramp_begins_again_after_a_lull():
    ramp = Ramp(fanout=4)
    for look in range(12):
        ramp.spend(ramp.room(look / 16))
    ramp.earn(ramp._rounds)
    assert ramp.room(0.8) > 80
    assert ramp.room(2.0) == 8


def test_refusals_that_are_heard_late_cost_few_more():
    runs = [provider_model.run(seed, 100, after=0.5, refusal_s=0.1, seconds=10) for seed in range(4)]
    assert max(run.refused for run in runs) < 0.18


@pytest.mark.parametrize(("rate", "sealed"), [(1000, 4), (0.01, 1)])
def test_a_new_rate_holds_for_the_very_next_input(rate, sealed):
    bench = Bench(rate=1)
    bench.hire("abc", work_s=0)
    bench.submit(4)
    bench.shards[1].leader.command(ChangeJob(job=1, client=b"c", serial=1, spec={"rate": rate}), id)
    bench.run(0.5 if rate > 1 else 5)
    assert len(bench.seals) == sealed


def test_old_calls_that_time_out_after_an_outage_do_not_hold_the_job_for_long():
    throttle = Throttle(5, 300, lambda since: 0)
    for number in range(1, 7):
        throttle.note_trouble(number, [31], 0, 31, 1.0)
    throttle.started(301, 5, 2.0)
    throttle.note_answers(301, [31], 31, 2.5)
    for number in range(7, 301):
        if number % 3:  # so that they are no new run of spoilt rounds
            throttle.note_trouble(number, [31], 0, 31, 3.0)
    assert not throttle.holds(5.1)


def test_an_outage_slows_a_job_that_has_two_versions_and_no_grade():
    bench = Bench()
    for version in "12":
        bench.hire("abc", work_s=0.02, value=FAIL, slots=2, version=version)
    bench.enqueue(200, version="1")
    bench.run(5)
    assert len(bench.seals) < 70 and "probes" in why(bench)


def test_old_trouble_is_not_given_as_the_reason_while_nothing_is_held_back():
    bench = Bench(deadline=20)
    workers = bench.hire("abc", work_s=0.02, value=FAIL, slots=2)
    bench.submit(100)
    bench.run(5)
    assert "it went wrong" in why(bench)
    bench.shards[1].leader.command(ChangeJob(job=1, client=b"c", serial=1, cancel=True), id)
    bench.run(5)
    for worker in workers:
        worker.value, worker.work_s = 1, 12
    bench.submit()
    bench.run(5)
    job = bench.shards[1].machine.jobs[1]
    assert job.opened == job.sealed + 1 and why(bench) == ""
