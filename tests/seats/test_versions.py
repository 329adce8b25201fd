"""A round of a job that names no version is never tied to one that no worker of its own has."""

from tests.seats.bench import TICK_S, Bench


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
