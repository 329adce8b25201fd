from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from tallyhouse.drill import scenario, workload
from tallyhouse.drill.fleet.answers import fates
from tallyhouse.drill.plan import Plan

SCENARIOS = Path(__file__).parents[2] / "scenarios"


def plan_of(name, relay=None):
    return Plan(scenario.load(SCENARIOS / f"{name}.toml"), relay)


def alive(plan, at):
    return (plan.workers["born"] <= at) & (plan.workers["dies"] > at)


def test_the_seed_fixes_the_plan():
    plan = plan_of("storm-small")
    assert np.array_equal(plan.workers, plan_of("storm-small").workers)
    assert not np.array_equal(plan.lots[:1000], Plan(replace(plan.scenario, seed=9)).lots[:1000])


def test_churn_replaces_workers_and_a_kill_does_not():
    plan = plan_of("storm")
    assert [alive(plan, at).sum() for at in (-10, 9.9, 20.1, 35.1, 60)] == [
        40_000,
        40_000,
        28_000,
        40_000,
        40_000,
    ]
    assert np.count_nonzero((plan.workers["dies"] > 40) & (plan.workers["dies"] < 60)) == pytest.approx(
        1333, rel=0.1
    )


def test_a_fraction_is_of_the_living_and_is_spread_over_hosts():
    plan = plan_of("storm")
    for spell, chosen, _ in plan.spells:
        assert alive(plan, spell.at_s)[chosen].all()
        assert len(chosen) == round(spell.fraction * alive(plan, spell.at_s).sum())
        assert np.bincount(plan.lots[chosen] % 16) == pytest.approx(len(chosen) / 16, rel=0.25)


def test_a_zone_goes_whole():
    plan = plan_of("uneven")
    assert sorted(np.bincount(plan.workers["zone"][alive(plan, 16.1)], minlength=4)) == [0, 7500, 7500, 7500]


@pytest.mark.parametrize(("relay", "size"), [(None, 40), (400, 400)])
def test_machines_are_picked_whole_and_their_relays_with_them(relay, size):
    plan = plan_of("storm-machines", relay)
    machine, zone = plan.workers["machine"], plan.workers["zone"]
    assert set(np.bincount(machine[alive(plan, 9)])) == {size}
    assert len(set(zip(machine[alive(plan, 9)], zone[alive(plan, 9)], strict=True))) == 40_000 // size
    assert set(np.bincount(machine[alive(plan, 21)])) == {0, size} and alive(plan, 21).sum() == 28_000
    dead = [fault for fault in plan.relay_faults if fault.end == np.inf]
    assert len(dead) == 12_000 // size and {fault.harm for fault in dead} == {"frozen"}
    assert all(plan.workers["dies"][machine == fault.machine].max() == fault.start for fault in dead)
    cut = plan.spells[-1]
    assert cut.machines == [fault.machine for fault in plan.relay_faults if fault.harm == "cut"]
    assert set(cut.workers) == set(np.flatnonzero(alive(plan, 15) & np.isin(machine, cut.machines)))


def test_relay_events_hit_a_share_of_the_living_machines():
    plan = plan_of("storm-machines", 40)
    for harm, start, end in ("killed", 38, 43), ("frozen", 52, 55):
        hit = {fault.machine for fault in plan.relay_faults if fault[1:] == (harm, start, end)}
        assert len(hit) == 100 and hit <= set(plan.workers["machine"][alive(plan, start)])


def test_each_worker_has_one_host_in_the_part_that_has_its_relay():
    plan = plan_of("storm-machines", 400)
    hosts = {(part, host): plan.hosted(part, 3, host, 4) for part in range(3) for host in range(4)}
    assert set(sum(hosts.values())) == {1}
    for (part, _), mine in hosts.items():
        assert set(plan.workers["machine"][mine]) == set(plan.relays_in(part, 3))


def test_the_fastest_go_first():
    plan = plan_of("every-fault")
    reset = plan.workers[plan.workers["ending"] == 1]
    assert len(reset) > 30 and not reset["slow"].any() and not reset["pool"].any()


def test_fanouts_and_phases():
    jobs = plan_of("uneven").jobs
    assert [jobs[rank].fanout for rank in (0, 1, 299)] == [16_000, 9190, 167]
    assert jobs[150].first - jobs[0].first == 0.5
    assert {job.first for job in jobs[300:400]} == {-10}


def test_a_replaced_job_has_a_like_successor():
    plan = plan_of("every-fault")
    closed, heirs = [job for job in plan.jobs if job.closes < plan.end], plan.jobs[plan.founding_jobs :]
    assert len(heirs) == 6
    assert sorted(job.fanout for job in closed) == sorted(job.fanout for job in heirs)


def test_work_times_have_the_stated_median_and_tail():
    draws = fates(plan_of("calm").scenario.workers[0], np.random.default_rng(1))
    drawn = np.array([next(draws) for _ in range(200_000)])
    work_s, fails = abs(drawn), drawn < 0
    assert np.quantile(work_s, [0.5, 0.99]) == pytest.approx([0.3, 1.5], rel=0.02)
    assert fails.mean() == pytest.approx(0.001, rel=0.25)


def test_workers_and_the_audit_draw_the_same_values():
    seats = np.arange(0, 65_000, 13, dtype=np.uint64)
    column = workload.draw(workload.salt(4999, np.full(len(seats), 3_000_000, np.uint64)), seats)
    assert column.tolist() == [workload.draw(workload.salt(4999, 3_000_000), seat) for seat in seats.tolist()]
    assert len(set(column.tolist())) == len(seats)


def test_jobs_of_one_kind_are_paused_until_the_end():
    loaded = scenario.load(SCENARIOS / "one-busy-job.toml")
    plan = Plan(replace(loaded, events=[scenario.PauseJobs(at_s=20, fraction=0.8, kind=1)]))
    paused = [job for job in plan.jobs if (job.closes, job.lingers_s) == (20, plan.end - 20)]
    assert len(paused) == 24 and {job.kind for job in paused} == {loaded.jobs[1]}
    assert len(plan.jobs) == plan.founding_jobs
