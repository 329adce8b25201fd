import pytest

from tallyhouse.aggregates import Vote
from tests.rounds.bench import Bench


def asked(**fields):
    bench = Bench(**fields)
    bench.submit()
    return bench


@pytest.mark.parametrize(
    ("fresh", "status", "closed_by"),
    [
        (8, "complete", "quorum"),
        (7, "partial", "deadline"),
        (4, "short", "deadline"),
        (0, "short", "deadline"),
    ],
)
def test_the_status_follows_the_fresh_count(fresh, status, closed_by):
    bench = asked()
    if fresh:
        bench.send(1, range(fresh))
    bench.run(2.1)
    [seal] = bench.seals
    assert (seal.status, seal.closed_by, seal.fresh, seal.owed) == (status, closed_by, fresh, 10 - fresh)
    assert (seal.elapsed >= 2, seal.result is None) == (closed_by == "deadline", not fresh)


def test_silent_seats_lower_the_quorum():
    bench = asked()
    bench.send(1, range(6))
    bench.lose(1, [7, 8, 9])
    [seal] = bench.seals
    assert (seal.status, seal.quorum, seal.owed, seal.silent) == ("complete", 6, 1, 3)


def test_silent_seats_never_lower_the_floor():
    bench = asked()
    bench.workers = 0
    bench.send(1, range(4))
    bench.lose(1, range(4, 10))
    bench.run(2)
    [seal] = bench.seals
    assert (seal.status, seal.quorum, seal.silent) == ("short", 5, 6)


def test_lost_seats_are_offered_again_only_when_the_floor_needs_them():
    bench = asked(workers=20)
    bench.lose(1, [8, 9])
    bench.run(0.3)
    assert len(bench.fills) == 1
    bench.lose(1, range(3, 8))
    bench.run(0.3)
    assert len(bench.fills) == 2


def test_a_fan_out_above_the_fleet_leaves_seats_unoffered():
    bench = asked(workers=6)
    bench.send(1, range(6))
    [seal] = bench.seals
    assert (seal.status, seal.fresh, seal.unoffered) == ("complete", 6, 4)


def test_a_round_stays_open_until_the_one_before_it_seals():
    bench = asked()
    bench.submit()
    bench.send(2, range(8))
    assert not bench.seals
    assert bench.send(2, [8]) == [2]
    bench.send(1, range(8))
    assert [(seal.round, seal.fresh) for seal in bench.seals] == [(1, 8), (2, 9)]


def test_grace_keeps_a_round_open_past_its_quorum():
    bench = asked(grace=0.5)
    bench.send(1, range(8))
    bench.send(1, [8])
    bench.run(0.5)
    assert [(seal.fresh, seal.closed_by) for seal in bench.seals] == [(9, "quorum")]


def test_a_vote_closes_once_the_missing_seats_cannot_change_it():
    bench = asked(aggregate=Vote(), close="decided")
    bench.send(1, range(5), "yes")
    assert not bench.seals
    bench.send(1, [5], "yes")
    assert [seal.closed_by for seal in bench.seals] == ["decided"]


@pytest.mark.parametrize(
    ("settings", "waits"), [({}, True), ({"close": "quorum"}, False), ({"every": 0.04}, False)]
)
def test_a_vote_that_is_its_inputs_only_chance_waits_for_seats_that_could_turn_it(settings, waits):
    bench = asked(aggregate=Vote(), **settings)
    bench.send(1, range(5), "yes")
    bench.send(1, range(5, 8), "no")
    assert bool(bench.seals) != waits
    bench.send(1, [8], "yes")
    assert [(seal.fresh, seal.closed_by) for seal in bench.seals] == [(9 if waits else 8, "quorum")]


def test_a_close_vote_waits_only_for_owed_seats_and_only_until_its_deadline():
    lost, slow = asked(aggregate=Vote()), asked(aggregate=Vote())
    for bench in lost, slow:
        bench.send(1, range(5), "yes")
        bench.send(1, range(5, 8), "no")
    lost.lose(1, [9])
    assert [(seal.closed_by, seal.owed) for seal in lost.seals] == [("quorum", 1)]
    slow.run(2)
    assert [(seal.closed_by, seal.status) for seal in slow.seals] == [("deadline", "complete")]


def test_closing_a_job_lets_its_open_round_seal_with_what_it_confirmed():
    bench = asked()
    assert bench.send(1, range(5)) == [1] * 5
    bench.change(state="closed")
    bench.run(2)
    assert [seal.fresh for seal in bench.seals] == [5]


def test_the_order_of_arrival_changes_neither_result_nor_contributors():
    seals = []
    for order in range(8), range(7, -1, -1):
        bench = asked()
        for seat in order:
            bench.send(1, [seat], 10.0 ** (5 * seat) * (-1) ** seat)
        seals.append((bench.seals[0].result, bench.seals[0].contributors))
    assert seals[0] == seals[1]


@pytest.mark.parametrize(("slow_s", "fresh"), [(0.3, 8), (0.47, 5)])
def test_an_overdue_round_waits_a_little_for_a_new_leader_to_hear_of_results(slow_s, fresh):
    bench = asked()
    bench.send(1, range(5))
    bench.run(1.85)
    bench.mute = True
    bench.elect(2)
    bench.run(slow_s)
    bench.mute = False
    bench.send(1, range(5, 8))
    assert [seal.fresh for seal in bench.seals] == [fresh]


def test_offered_seats_get_an_entry_of_their_own_only_if_no_other_comes():
    for pause_s, entries in (0, 1), (1, 2):
        bench = Bench()
        bench.run(0.2)
        bench.shard.leader.command(bench.submission(), lambda _: None)
        bench.run(0.005)
        before = len(bench.entries)
        bench.run(0.02 + pause_s)
        bench.send(1, range(10))
        assert (len(bench.seals), len(bench.entries) - before) == (1, entries)


def test_a_round_that_is_overdue_by_the_time_its_opening_commits_seals_at_once():
    bench = Bench(deadline=0.01, workers=0)
    bench.run(0.2)
    bench.shard.leader.command(bench.submission(), lambda _: None)
    entry = bench.shard.propose(bench.now)
    bench.now += 0.02
    for shard in bench.shard, bench.follower:
        shard.apply(entry, bench.now)
    bench.run(0.01)
    assert [seal.closed_by for seal in bench.seals] == ["deadline"]


def test_a_grace_runs_from_the_quorum_even_behind_an_earlier_round():
    bench = Bench(grace=1, deadline=30)
    for number in 1, 2, 3:
        bench.submit()
        bench.send(number, range(9))
    bench.run(0.7)
    assert not bench.seals
    bench.run(0.4)
    assert [seal.closed_by for seal in bench.seals] == ["quorum"] * 3
