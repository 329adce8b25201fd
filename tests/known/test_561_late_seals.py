"""Rounds that were accepted while there was room for them, and then cost more than a leader has time for."""

from tallyhouse.wire.calls import ReadSeals, Seals
from tests.known.symptom import known, shows
from tests.replica.test_mending import followers
from tests.replica.test_simulated_shard import REPLICA, SPEC, story_of
from tests.rounds.test_overload import Cluster
from tests.seats import test_many_rounds
from tests.seats.test_many_rounds import TimedBench

JOBS = range(2, 202)


@known("shedding cannot take back the rounds that were open when the CPU went")
def test_rounds_are_on_time_when_every_node_falls_to_a_tenth_of_its_speed():
    cluster = Cluster(100, [0] * 90)
    cluster.run(5)
    cluster.capacity = 10
    started, worst_s = cluster.run(10)
    shows(worst_s > cluster.jobs[0].deadline + 1)
    assert started


@known("with one node lost, every commit waits for the other follower")
def test_a_seal_is_on_time_though_the_only_follower_keeps_stopping():
    with story_of(0) as story:
        clock, (lost, starved) = story.world.clock, followers(story)
        lost.kill(REPLICA)
        number, began = story.call(story.submit("ann"), int), clock.now
        starved.pause(REPLICA, 1.5)
        [seal] = story.call(ReadSeals(job=1, after=0, limit=1, wait=5), Seals).seals
        shows(clock.now > began + SPEC.deadline + 1)
        assert seal.round == number


def with_costly_rounds(monkeypatch, deadline):
    """Each of JOBS has a round that never answers, and whose looks cost as much as those of 50."""
    bench = TimedBench(monkeypatch)
    bench.hire("a", slots=1024, tags=["fleet"])
    start = bench.now + 15
    for job in JOBS:
        fields = {"every": 60, "deadline": deadline, "fanout": 1, "needs": ("fleet",)}
        bench.job(job, input=0, **fields | {"deadline": deadline + start - bench.now})
    bench.run(start - bench.now)
    monkeypatch.setattr(test_many_rounds, "LOOK_S", 50 * test_many_rounds.LOOK_S)
    return bench


@known("a slow round costs nothing while it is open, so nothing bounds how many fall due together")
def test_thousands_of_slow_rounds_that_reach_their_deadlines_together_seal_on_time(monkeypatch):
    bench = with_costly_rounds(monkeypatch, deadline=1)
    bench.run(4)
    assert len(bench.seals) == len(JOBS)
    shows(max(seal.elapsed - seal.deadline for seal in bench.seals) > 1)


@known("a new leader's looks at the rounds that it inherits are lag, for which it sheds")
def test_a_failover_beside_thousands_of_open_rounds_skips_no_start(monkeypatch):
    bench = with_costly_rounds(monkeypatch, deadline=30)
    bench.job(300, input=0, every=0.2, deadline=2, fanout=1, needs=("own",))
    bench.run(1)
    bench.elect()
    rounds = bench.shards[1].leader.rounds
    rounds.touch(rounds)  # as when the lost node's gateways had their seats
    bench.run(4)
    shows(any(seal.skipped for seal in bench.seals_of(300)))
    assert len(bench.seals_of(300)) > 20
