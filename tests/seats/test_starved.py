"""A coordinator that is short of CPU misjudges no worker, and sheds only new work."""

from collections import Counter

from tallyhouse.rounds.leading.starting.lag import TARGET_S
from tallyhouse.wire.spans import Spans
from tests.seats.bench import Bench, counts
from tests.seats.test_moves import assert_it_counts_the_slow_worker, waiting_for_one


def starve(bench, names, seconds, stop_s=0.085, gone=False):
    for _ in range(round(seconds / (stop_s + 0.015))):
        for name in names:
            bench.nodes[name].freeze(gone)
        bench.run(stop_s)
        for name in names:
            bench.nodes[name].recover()
        bench.run(0.015)


def hold_at_capacity(bench, monkeypatch, seats_per_s):
    """The shard stays overloaded, and other rounds seal at this rate."""
    overload = bench.shards[1].leader.overload
    tended, looked = overload.tended, [bench.now]

    def tend_others(seals, seats, has_more):
        looked.append(bench.now)
        tended(seals, seats_per_s * (bench.now - looked.pop(0)), has_more)

    monkeypatch.setattr(overload, "tended", tend_others)
    monkeypatch.setattr(overload.lag, "follow", lambda *given: None)
    overload.lag.seconds = overload.lag.latest_s = TARGET_S
    overload._sealed = bench.surroundings.start_rate = seats_per_s


def periodic_jobs(bench, jobs, **spec):
    for job in jobs:
        bench.job(job, input=0, every=0.5, deadline=2, **spec)


def skipped(bench, job):
    return bench.shards[1].machine.jobs[job].skipped


def test_a_gateway_that_has_been_slow_is_not_given_up_for_being_a_little_slower():
    bench, slow = waiting_for_one(deadline=2)
    bench.run(0.2)
    starve(bench, "a", 0.4, stop_s=0.185)
    starve(bench, "a", 0.45, stop_s=0.435, gone=True)
    assert_it_counts_the_slow_worker(bench, slow)


def test_the_seats_of_a_gateway_that_was_wrongly_given_up_are_unknown_until_it_has_told_them_again():
    bench, slow = waiting_for_one(deadline=2)
    bench.run(0.3)
    node = bench.nodes["a"]
    node.freeze(gone=True)
    bench.run(0.22)
    node.recover()
    bench.run(0.005)  # one report, to the old session
    node.freeze()
    bench.run(0.5)
    assert bench.labels() == {"fresh": 2, "unknown": 1}
    node.recover()
    assert_it_counts_the_slow_worker(bench, slow)


def test_a_stall_while_a_gateway_reads_is_not_taken_for_its_workers_silence():
    bench = Bench()
    workers = bench.hire("a" * 20)
    bench.run(2)
    gateway, began = bench.nodes["a"].gateway, bench.now
    beats = Spans.of((worker.connection, worker.core.flush(began + 0.25)) for worker in workers)
    gateway.receive(beats, began + 0.09)
    gateway.step(began)
    assert gateway.roster.detector.heard[1:21].min() == began + 0.09


def test_a_lagging_gateway_is_dealt_few_seats_until_it_has_kept_up_for_a_while():
    bench = Bench()
    workers = bench.hire("abc" * 4, work_s=0.4)
    periodic_jobs(bench, [2], fanout=6)

    def tasks_at_a():
        return sum(len(worker.tasks) for worker in workers if worker.node.name == "a")

    bench.run(1)
    starve(bench, "a", 1, stop_s=0.485)
    bench.run(0.1)
    before = tasks_at_a()
    for _ in range(4):
        starve(bench, "a", 0.4, stop_s=0.385)
        bench.run(0.3)
    assert tasks_at_a() <= before + 2  # of the 11 that are its share
    bench.run(5)
    assert tasks_at_a() > before + 10
    assert not skipped(bench, 2)
    assert {seal.status for seal in bench.seals} == {"complete"}


def test_one_stall_of_every_gateway_skips_no_start():
    bench = Bench()
    bench.hire("abc", work_s=0.4)
    periodic_jobs(bench, [2, 3])
    bench.run(1)
    starve(bench, "abc", 0.6, stop_s=0.585)
    bench.run(2)
    assert not skipped(bench, 2) + skipped(bench, 3)


def test_lasting_lag_skips_starts_and_holds_inputs_through_an_election_and_then_all_is_well_within_5_s():
    bench = Bench()
    bench.hire("abc", work_s=0.4)
    periodic_jobs(bench, [2, 3])
    bench.run(1)
    shard = bench.shards[1]
    for node in bench.nodes.values():
        node.lag()
    bench.run(1.2)
    assert "overloaded" in shard.leader.why_blocked(shard.machine.jobs[2])
    bench.elect()
    assert shard.leader.overload.is_on
    bench.run(0.3)
    bench.submit()
    assert shard.machine.jobs[1].opened == 0
    bench.run(0.5)
    assert skipped(bench, 2) and skipped(bench, 3)

    for node in bench.nodes.values():
        node.recover()
    bench.run(4)
    assert not shard.leader.why_blocked(shard.machine.jobs[2])
    before = Counter({job: skipped(bench, job) for job in (2, 3)})
    bench.run(2)
    assert before == {job: skipped(bench, job) for job in (2, 3)}
    assert [counts(seal) for seal in bench.seals if seal.job_id == 1] == [{"fresh": 3}]
    assert not any(seal.silent for seal in bench.seals)


def test_a_gateway_that_serves_its_workers_between_rare_reports_keeps_their_seats_in_the_base():
    bench, slow = waiting_for_one(deadline=4)
    bench.nodes["a"].lag()
    for _ in range(3):
        bench.run(1.25)
        bench.shards[1].hear_slow((0, "a"), bench.now)
    assert bench.labels() == {"fresh": 2, "unknown": 1}
    bench.nodes["a"].recover()
    slow.answer()
    bench.run(0.24)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3}]


def test_a_gateway_that_said_it_was_slow_and_then_froze_is_given_up():
    bench, _ = waiting_for_one(deadline=10)
    bench.shards[1].hear_slow((0, "a"), bench.now)
    bench.nodes["a"].freeze()
    bench.run(1.5 + 3 + 0.2)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 2, "silent": 1}]


def test_the_silence_of_most_nodes_is_not_taken_for_overload():
    bench = Bench()
    bench.hire("abc", work_s=0.4)
    periodic_jobs(bench, [2, 3])
    bench.run(1)
    since = bench.now
    bench.surroundings.silent_s = lambda node: bench.now - since if bench.nodes[node].frozen else 0.0
    for name in "bc":
        bench.nodes[name].freeze()
    bench.run(1.2)
    for name in "bc":
        bench.nodes[name].recover()
    bench.run(2)
    assert not skipped(bench, 2) + skipped(bench, 3)
