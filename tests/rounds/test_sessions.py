"""What becomes of a gateway's seats when it falls silent, or is reached by a new route."""

from itertools import permutations

import pytest

from tallyhouse.model.outcome import Code
from tallyhouse.wire.mesh import LEFT, OWED, QUEUED, SILENT, VACANT
from tests.rounds.bench import GATEWAY, Bench


def half_answered(claimed=10):
    bench = Bench(deadline=5)
    bench.submit()
    bench.claim(1, range(claimed))
    bench.run(0.3)
    bench.send(1, range(5))
    return bench


@pytest.mark.parametrize(("gone", "patience_s"), [(True, 0.2), (False, 1.0)])
def test_a_silent_gateway_is_given_up_quickly_only_if_the_followers_miss_it_too(gone, patience_s):
    bench = half_answered()
    bench.mute, bench.gone = True, gone
    bench.run(patience_s - 0.01)
    assert not bench.seals
    bench.run(0.06)
    assert [(seal.fresh, seal.silent) for seal in bench.seals] == [(5, 5)]


def test_a_lost_gateway_leaves_unoffered_the_seats_that_it_never_claimed():
    bench = half_answered(claimed=7)
    bench.mute = bench.gone = True
    bench.run(0.3)
    assert [(seal.fresh, seal.silent, seal.unoffered) for seal in bench.seals] == [(5, 2, 3)]


def test_a_new_leader_waits_to_hear_of_seats_that_were_offered_after_the_start():
    bench = Bench(workers=5, deadline=5)
    bench.submit()
    bench.workers = 10
    bench.run(0.3)
    bench.send(1, range(5))
    bench.mute = True
    bench.elect(2)
    bench.run(0.05)
    assert not bench.seals


def test_a_new_route_keeps_the_seats_and_offers_again_those_that_never_arrived():
    bench = half_answered(claimed=9)
    bench.mute, bench.asks = True, []
    bench.shard.attach(GATEWAY, bench.now)
    bench.run(0.1)
    assert not bench.seals
    bench.mute = False
    bench.claim(1, range(9))
    bench.run(0.1)
    assert not bench.seals and [ask.seats for ask in bench.asks] == [(9).to_bytes(4, "little")]


@pytest.mark.parametrize(("slow_s", "owed"), [(0.3, 0), (0.47, 5), (0.7, 5)])
def test_an_overdue_round_waits_a_little_for_a_new_leader_to_hear_who_is_gone(slow_s, owed):
    bench = Bench(floor=0.6)
    bench.submit()
    bench.send(1, range(5))
    bench.run(1.85)
    bench.mute = True
    bench.elect(2)
    bench.run(slow_s)
    bench.mute = False
    bench.run(0.1)
    assert [(seal.fresh, seal.owed) for seal in bench.seals] == [(5, owed)]


@pytest.mark.parametrize("elections", [1, 2])
@pytest.mark.parametrize(
    ("before", "after", "fresh", "silent"),
    [
        ([], [], 10, 0),  # the last leader was lost before its ask arrived
        ([QUEUED], [], 10, 0),
        ([VACANT], [], 10, 0),
        ([], [QUEUED, VACANT], 10, 0),
        ([OWED], [], 7, 3),  # their gateway was lost with the leader
        ([VACANT, OWED], [], 7, 3),
        ([OWED], [VACANT], 7, 3),
        ([], [LEFT], 7, 3),  # their workers were lost before the log heard of them
        ([], [SILENT], 7, 3),
    ],
)
def test_after_a_failover_a_seat_is_silent_only_if_a_worker_had_it(before, after, fresh, silent, elections):
    bench = Bench(floor=0.3)
    bench.submit()
    bench.workers = 7  # so that none is free
    bench.run(0.01)
    bench.claim(1, range(7))
    for state in before:
        bench.claim(1, range(7, 10), state)
    bench.run(0.05)
    for term in range(elections):
        bench.elect(2 + term)
        bench.claim(1, range(7))
        for state in () if term else after:
            bench.claim(1, range(7, 10), state)
        bench.run(0.05)
    bench.asks, bench.workers = [], 10
    bench.run(0.3)
    bench.send(1, range(7 + sum(len(ask.seats) // 4 for ask in bench.asks)))
    assert [(seal.fresh, seal.silent) for seal in bench.seals] == [(fresh, silent)]


def test_a_lost_workers_seat_stays_silent_when_no_other_is_free_for_it():
    bench = Bench()
    bench.submit()
    bench.claim(1, range(10))
    bench.claim(1, range(10), SILENT)
    bench.workers = 0
    bench.claim(1, range(10), VACANT)
    bench.run(2)
    assert len(bench.asks) > 1
    assert [(seal.silent, seal.unoffered) for seal in bench.seals] == [(10, 0)]


@pytest.mark.parametrize("claims", [(QUEUED, VACANT), (OWED, SILENT), (OWED,)])
def test_a_seat_that_two_gateways_owe_is_owed_until_both_have_let_it_go(claims):
    bench, thawed = half_answered(), (1, "thawed")
    bench.shard.attach(thawed, bench.now)
    bench.run(0.02)
    for state in claims:
        bench.claim(1, range(5, 10), state, by=thawed)
    bench.run(1.2)  # it is given up
    assert not bench.seals
    bench.claim(1, range(5, 10), SILENT)
    assert [(seal.fresh, seal.silent) for seal in bench.seals] == [(5, 5)]


@pytest.mark.parametrize("order", list(permutations(range(4))))
def test_a_seat_that_four_gateways_owe_is_owed_until_the_last_has_let_it_go(order):
    bench, gateways = half_answered(), [GATEWAY, (1, "b"), (1, "c"), (1, "d")]
    for gateway in gateways[1:]:
        bench.shard.attach(gateway, bench.now)
    bench.run(0.02)
    for gateway in gateways + gateways[1:3]:
        bench.claim(1, range(5, 10), by=gateway)
    for index in order:
        assert not bench.seals
        bench.claim(1, range(5, 10), SILENT, by=gateways[index])
    bench.run(0.1)
    assert [(seal.fresh, seal.silent) for seal in bench.seals] == [(5, 5)]


def test_a_second_seat_that_finds_no_other_worker_is_unoffered():
    bench = Bench(floor=1.0)
    bench.submit()
    bench.claim(1, range(9))
    bench.claim(1, [9], VACANT)
    bench.claim(1, [9])
    bench.workers = 0
    assert bench.send(1, range(9)) + bench.send(1, [9], worker=100) == [1] * 9 + [Code.SECOND_SEAT]
    for _ in range(2):
        bench.claim(1, [9], VACANT)
        bench.claim(1, [9], OWED)
        bench.send(1, [9], worker=100)
    bench.claim(1, [9], VACANT)
    bench.run(2)
    assert [(seal.silent, seal.unoffered) for seal in bench.seals] == [(0, 1)]


def test_a_submitted_round_waits_for_a_new_leader_to_hear_the_gateways():
    bench = Bench(deadline=0.3)
    bench.mute = True
    bench.elect(2)
    bench.submit()
    bench.run(0.7)
    bench.mute = False
    bench.run(0.05)
    bench.send(1, range(10))
    assert [(seal.fresh, seal.eligible) for seal in bench.seals] == [(10, 10)]


def test_a_round_that_opened_before_any_gateway_was_heard_goes_to_the_first_that_is():
    bench = Bench(input=1, every=1, deadline=1)
    bench.shard.attach((1, "slow"), bench.now)
    bench.run(0.8)
    bench.mute, bench.asks = True, []
    bench.elect(2)
    bench.run(0.45)
    assert bench.shard.machine.jobs[1].opened == 1
    bench.run(0.1)
    bench.mute = False
    bench.run(0.1)
    assert [ask.key & 0xFF for ask in bench.asks] == [2]


def test_a_seat_whose_worker_moved_waits_for_the_word_of_its_new_gateway():
    bench = half_answered()
    bench.elect(2)
    bench.shard.attach((1, "slow"), bench.now)
    bench.claim(1, range(5, 10), LEFT)
    bench.run(0.1)
    assert not bench.seals


def test_offered_seats_get_an_entry_of_their_own_only_if_no_other_comes():
    for pause_s, entries in (0, 1), (1, 2):
        bench = Bench()
        bench.run(0.2)
        bench.shard.leader.command(bench.submission(), lambda _: None)
        bench.run(0.005)
        before = len(bench.entries)
        bench.claim(1, range(10))
        bench.run(pause_s)
        bench.send(1, range(10))
        assert (len(bench.seals), len(bench.entries) - before) == (1, entries)


def test_a_round_with_its_quorum_waits_for_a_new_leader_to_hear_who_is_gone():
    bench = Bench(close="quorum", grace=0.5)
    bench.submit()
    bench.claim(1, range(10))
    bench.send(1, range(9))
    bench.mute = True
    bench.elect(2)
    bench.shard.attach((1, "slow"), bench.now)
    bench.mute = False
    bench.run(1.2)
    assert [(seal.fresh, seal.owed, seal.silent) for seal in bench.seals] == [(9, 0, 1)]
