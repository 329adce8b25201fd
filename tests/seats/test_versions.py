"""A round of a job that names no version is never tied to one that no worker of its own has."""

import pytest

from tests.seats.bench import FAIL, TICK_S, Bench


def test_a_worker_that_lacks_the_tags_does_not_lend_the_round_its_version():
    bench = Bench(needs=("judge",))
    bench.hire("a", work_s=0, version="v1")
    bench.submit()
    bench.hire("abc", work_s=0, version="v2", tags=["judge"])
    bench.run(0.5)
    assert [(seal.status, seal.version) for seal in bench.seals] == [("complete", "v2")]


def test_nor_does_a_fleet_that_has_gone_silent():
    bench = Bench()
    for worker in bench.hire("abc", work_s=0, version="v1"):
        worker.freeze()
    bench.run(2.5)
    bench.submit()
    bench.hire("abc", work_s=0, version="v2")
    bench.run(0.5)
    assert [(seal.status, seal.version) for seal in bench.seals] == [("complete", "v2")]


def test_a_round_is_dealt_to_a_worker_that_came_while_its_opening_was_logged():
    bench = Bench(fanout=1)
    shard, node = bench.shards[1], bench.nodes["a"]
    usual = shard.apply

    def apply_after_a_report(entry, now):
        shard.apply = usual
        bench.hire("a", work_s=0, version="v1")
        usual(entry, bench.now)

    def step_without_entries():
        while node.reports:
            shard.report((0, "a"), node.reports.popleft()[1], bench.now)

    steps = bench._step_leaders

    def step():
        bench._step_leaders = step_without_entries
        steps()
        bench._step_leaders = step

    shard.apply, bench._step_leaders = apply_after_a_report, step
    bench.submit()
    bench.run(100 * TICK_S)
    assert [(seal.status, seal.version) for seal in bench.seals] == [("complete", "v1")]


@pytest.mark.parametrize("is_elected", [False, True])
@pytest.mark.parametrize("settings", [{}, {"attempts": 1}, {"fanout": 2}], ids=str)
def test_rounds_that_opened_with_no_worker_are_graded_in_time_by_slow_versions_that_come_together(
    settings, is_elected
):
    bench = Bench(**{"fanout": 1, "deadline": 30} | settings)
    bench.submit(30)
    bench.run(1)
    assert bench.shards[1].machine.jobs[1].opened == 30
    bench.nodes["a"].freeze()
    for version in "v1", "v2", "v3":
        bench.hire("aa", work_s=8, version=version, slots=30)
    bench.nodes["a"].recover()
    bench.run(1)
    if is_elected:
        bench.elect()
    bench.run(30)
    assert [seal.status for seal in bench.seals] == ["complete"] * 30


def test_late_work_of_a_draining_fleet_joins_the_next_round():
    bench = Bench(every=1, deadline=0.9, input=0)
    workers = bench.hire("abc", work_s=1.5, version="v1")
    while not workers[0].tasks:
        bench.run(TICK_S)
    for worker in workers:
        worker.core.drain(bench.now)
    bench.run(3)
    assert sum(seal.late for seal in bench.seals) == sum(len(worker.tasks) for worker in workers)


def test_a_round_that_opens_while_all_of_its_workers_are_benched_is_dealt_as_their_probe():
    bench = Bench(fanout=3, floor=0.3)
    *failing, sound = bench.hire("abc", work_s=0, value=FAIL, version="v1")
    sound.value = 1
    for _ in range(4):
        bench.submit()
    sound.freeze()
    for worker in failing:
        worker.value = 1
    bench.run(1.7)
    bench.submit(key="next")
    bench.run(3)
    assert [(seal.key, seal.fresh) for seal in bench.seals[4:]] == [("next", 2)]


def test_an_input_is_not_tied_to_a_version_whose_workers_are_draining():
    bench = Bench()
    bench.job(2)
    old = bench.hire("abc", version="v1", slots=2)
    bench.submit(job=2)
    bench.submit()
    for worker in old:
        worker.answer()
        worker.core.drain(bench.now)
    bench.run(0.5)
    bench.submit(input="another")
    bench.hire("abc", work_s=0, version="v2")
    bench.run(0.5)
    assert [(seal.status, seal.version) for seal in bench.seals] == [("complete", "v1"), ("complete", "v2")]


def test_a_version_that_one_pool_of_a_panel_has_left_is_not_waited_for():
    bench = Bench(fanout=6, panel={"x": 3, "y": 3})
    bench.hire("abcabc", version="v1", tags=["x"])
    for tag in "xy":
        bench.hire("abc", version="v2", tags=[tag])
    bench.run(4)
    shard = bench.shards[1]
    assert not shard.leader.fleet.versions.may_change(shard.machine.jobs[1], ["v1"])


@pytest.mark.parametrize("link", ["closed", "replaced"])
def test_a_version_is_waited_for_from_the_instant_that_its_gateways_link_goes(link):
    bench = Bench()
    bench.hire("aaa", version="v1")
    bench.hire("bbb", version="v2")
    bench.run(4)
    shard = bench.shards[1]
    leader, job = shard.leader, shard.machine.jobs[1]
    assert not leader.fleet.versions.may_change(job, ["v2"])
    [name] = [session.name for session in leader.sessions if session.name[1] == "b"]
    if link == "closed":
        leader.sessions.detach(name, leader.sessions.judged_at)
    else:
        leader.sessions.attach([name], leader.sessions.judged_at)
    leader.fleet.recount()
    assert leader.fleet.versions.served(job) == ["v1"]
    assert leader.fleet.versions.may_change(job, ["v2"])


@pytest.mark.parametrize("then", ["reports", "stays silent"])
def test_a_new_job_is_given_no_version_until_every_prompt_gateway_has_counted_its_workers(then):
    bench = Bench()
    bench.hire("aaa", version="v1", tags=["judge"])
    bench.hire("bbb", version="v2", tags=["judge"])
    bench.nodes["b"].lag()
    bench.job(2, needs=("judge",))
    bench.run(0.05)
    fleet, job = bench.shards[1].leader.fleet, bench.shards[1].machine.jobs[2]
    assert fleet.versions.served(job) == ["v1"] and fleet.versions.may_change(job, [])
    if then == "reports":
        bench.nodes["b"].recover()
    bench.run(0.05 if then == "reports" else 1)
    assert not fleet.versions.may_change(job, []) and len(fleet.versions.served(job)) == 1 + (
        then == "reports"
    )


def test_a_new_leader_gives_no_stored_grades_before_it_knows_which_versions_are_served():
    bench = Bench()
    bench.run(4)
    bench.elect()
    shard = bench.shards[1]
    versions, job = shard.leader.fleet.versions, shard.machine.jobs[1]
    assert versions.may_change(job, ["v1"]) and not versions.may_change(job, [])
    bench.run(4)
    assert not versions.may_change(job, ["v1"])
