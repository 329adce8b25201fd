"""A job whose rounds cost much to tend holds up no other job, and starts only what can be sealed on time."""

import itertools

import pytest

from tallyhouse.aggregates import Stats, coerce
from tallyhouse.gateway.seating import recounts, supply
from tallyhouse.rounds.leading import relooks
from tallyhouse.rounds.leading.closing.allowance import STEP_S
from tests.seats.bench import TICK_S, Bench, counts
from tests.seats.test_many_rounds import LONGEST_STEP_S, TimedBench

TAGS = [f"model-{n}" for n in range(64)]
PANEL = {"panel": dict.fromkeys(TAGS, 1), "fanout": len(TAGS)}


def why_blocked(bench, job):
    shard = bench.shards[1]
    return shard.leader.why_blocked(shard.machine.jobs[job])


def run_for(bench, seconds):
    """Counting the time that the leader's steps take."""
    until = bench.now + seconds
    while bench.now < until:
        bench.run(TICK_S)


def skipped(bench, job):
    return bench.shards[1].machine.jobs[job].skipped


def test_wide_panels_that_all_need_a_look_take_several_steps(monkeypatch):
    bench = TimedBench(monkeypatch)
    bench.job(2, input=0, every=0.1, deadline=20, **PANEL)
    bench.run(2)
    bench.longest_step_s = 0.0
    bench.elect()
    bench.submit()
    bench.run(0.3)
    assert [seal.status for seal in bench.seals_of(1)] == ["complete"]
    assert bench.longest_step_s < LONGEST_STEP_S


def test_a_burst_of_wide_panels_opens_over_several_steps(monkeypatch):
    bench = TimedBench(monkeypatch)
    bench.job(2, deadline=20, **PANEL)
    bench.submit(30, job=2)
    bench.run(0.3)
    assert bench.shards[1].machine.jobs[2].opened == 30
    assert bench.longest_step_s < 2 * LONGEST_STEP_S


@pytest.mark.usefixtures("busy_gateways")
def test_a_gateway_counts_a_wide_panel_less_often_than_other_needs(monkeypatch):
    bench, counted, count_supply = Bench(), [], supply.count_supply
    bench.hire("abc", tags=TAGS)
    bench.job(2, input=0, every=1, **PANEL)
    bench.run(0.1)

    def noting(roster, leases, needs, *more):
        counted.extend(bool(need.panel) for need in needs)
        return count_supply(roster, leases, needs, *more)

    monkeypatch.setattr(supply, "count_supply", noting)
    bench.run(0.5)
    assert 0 < counted.count(True) < counted.count(False) / 5


def test_no_grace_ends_while_a_wide_panels_count_lacks_a_worker_that_has_come(monkeypatch):
    monkeypatch.setattr(recounts, "RECOUNT_S", 0.01)
    bench = Bench()
    bench.job(2, input=0, every=1, deadline=2, **PANEL)
    bench.run(0.05)
    leader, came = bench.shards[1].leader, bench.now
    need = bench.shards[1].machine.jobs[2].spec.need.of(TAGS[0])
    bench.hire("a", tags=TAGS)
    bench.run(0.3)
    assert not leader.fleet.total(need).able and leader.sessions.outlook.greeted <= came
    bench.run(0.6)
    assert leader.fleet.total(need).able and leader.sessions.outlook.greeted > came


def test_a_job_with_more_rounds_than_its_leader_can_tend_skips_starts_and_seals_on_time(monkeypatch):
    bench = TimedBench(monkeypatch)
    bench.job(2, input=0, every=0.01, deadline=1, **PANEL)
    bench.job(3, input=0, every=0.5, deadline=1, needs=("own",))
    run_for(bench, 8)
    assert len(bench.seals_of(2)) > 50 and max(seal.elapsed for seal in bench.seals) < 2
    assert skipped(bench, 2) and "overloaded" in why_blocked(bench, 2)


@pytest.mark.parametrize(("every", "must_skip"), [(0.25, True), (1.5, False)])
def test_a_job_whose_seals_take_longer_than_its_period_skips_starts(every, must_skip):
    """Each takes about two thirds of a second."""
    bench = Bench()
    bench.hire("abc", work_s=0, value=dict.fromkeys(TAGS[:40], 1))
    bench.surroundings.stopwatch = itertools.count(step=STEP_S).__next__
    bench.job(2, input=0, every=every, deadline=2, aggregate=coerce(dict.fromkeys(TAGS[:40], Stats())))
    bench.run(15)
    assert len(bench.seals) > 2 and bool(skipped(bench, 2)) == must_skip


def test_many_jobs_that_wait_for_their_turn_at_the_leader_are_overload(monkeypatch):
    monkeypatch.setattr("tests.seats.test_many_rounds.LOOK_S", 0.001)
    bench = TimedBench(monkeypatch)
    for job in range(2, 602):
        bench.job(job, input=0, every=1, deadline=1, needs=("fleet",))
    run_for(bench, 8)
    onset = len(bench.seals)  # these opened before any lag could show
    run_for(bench, 12)
    assert len(bench.seals) > onset + 1000 and max(seal.elapsed for seal in bench.seals[onset:]) < 2


def with_idle_wide_panels(jobs=60):
    bench, tags = Bench(fanout=6, floor=0.5, deadline=3, patience=0.75, needs=("plain",)), list("stuvwxyz")
    for job in range(2, 2 + jobs):
        bench.job(job, fanout=0, panel=dict.fromkeys(tags, 1), needs=(f"pool{job}",), deadline=0.5)
    bench.run(0.5)
    return bench, tags


def test_idle_wide_panels_lengthen_no_other_job_s_graces():
    bench, tags = with_idle_wide_panels()
    workers = bench.hire("abcabc", work_s=0.3, tags=["plain"])
    bench.submit()
    for worker in workers[:2]:
        worker.hang_up()
    for node in "abc" * 7:
        bench.hire(node, tags=[tags[0], *(f"pool{job}" for job in range(2, 62))])
    assert [(seal.status, counts(seal)) for seal in bench.seals] == [("complete", {"fresh": 4, "silent": 2})]


@pytest.mark.parametrize("job", [1, 2], ids=["plain", "panel"])
def test_an_old_count_of_a_wide_panel_takes_no_seat_out_of_the_base(monkeypatch, job):
    bench, tags = Bench(fanout=8, floor=0.5, needs=("s",)), list("stuvwxyz")
    bench.job(2, fanout=0, panel=dict.fromkeys(tags, 1) | {"s": 8}, floor=0.5)
    for tag in "ssss" + "tuvwxyz":
        bench.hire("a" if tag == "s" else "b", work_s=0.1, tags=[tag])
    bench.submit(job=job)  # so that gateways name their workers from now on
    bench.run(1)
    monkeypatch.setattr(recounts, "_rest_s", lambda supplies: 2.0)
    bench.run(0.5)
    bench.hire("bbbb", work_s=0.1, tags=["s"])
    bench.run(0.3)
    bench.submit(job=job)
    bench.run(5)
    assert [counts(seal) for seal in bench.seals[1:]] == [{"fresh": 8 if job == 1 else 15}]


def test_a_death_under_a_backlog_of_wide_panels_is_made_good_in_every_round(monkeypatch):
    monkeypatch.setattr(relooks, "RELOOK_TAG_ROUNDS", 640)  # as if there were twenty times the rounds
    tags = TAGS[:16]
    bench = Bench(fanout=0, panel=dict.fromkeys(tags, 1), floor=1.0, deadline=6)
    [doomed, *_] = [bench.hire("a", work_s=0, tags=[tag])[0] for tag in tags]
    doomed.work_s = None
    bench.submit(8)
    bench.hire("b", work_s=1.5, tags=tags[:1])
    bench.run(0.5)
    doomed.hang_up()
    bench.run(6)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 16}] * 8


def test_a_new_worker_is_counted_at_once_beside_many_narrow_panels(monkeypatch):
    monkeypatch.setattr(recounts, "RECOUNT_S", 0.05)  # as if there were hundreds
    bench = Bench()
    for job in range(2, 8):
        bench.job(job, fanout=0, panel=dict.fromkeys(TAGS[job : job + 7], 1))
    bench.run(0.5)
    shard = bench.shards[1]
    for count in range(1, 5):
        bench.hire("a")
        bench.run(0.3)
        assert max(shard.leader.fleet.live_by_version(shard.machine.jobs[1].spec).values()) == count
