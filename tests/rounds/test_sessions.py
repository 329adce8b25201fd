"""What becomes of a gateway's seats when it falls silent, or is reached by a new route."""

import pytest

from tallyhouse.wire.mesh import round_key
from tests.rounds.bench import GATEWAY, Bench


def half_answered():
    bench = Bench(deadline=5)
    bench.submit()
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
    bench = half_answered()
    bench.mute, bench.asks = True, []
    bench.shard.attach(GATEWAY, bench.now)
    bench.run(0.1)
    assert not bench.seals
    bench.mute = False
    bench.claim(1, range(9))
    bench.run(0.1)
    assert not bench.seals and [ask.seats for ask in bench.asks] == [(9).to_bytes(4, "little")]


@pytest.mark.parametrize(("slow_s", "owed"), [(0.3, 0), (0.7, 5)])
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


@pytest.mark.parametrize(("untold", "fresh", "silent"), [([round_key(1, 1)], 10, 0), ([], 7, 3)])
def test_unclaimed_seats_are_offered_again_if_a_gateway_never_heard_of_their_round(untold, fresh, silent):
    bench = Bench(floor=0.3)
    bench.submit()
    bench.asks.clear()
    bench.elect(2)
    bench.claim(1, range(7), untold=untold)
    bench.run(0.3)
    bench.send(1, range(7 + sum(len(ask.seats) // 4 for ask in bench.asks)))
    assert [(seal.fresh, seal.silent) for seal in bench.seals] == [(fresh, silent)]


def test_a_round_with_its_quorum_waits_for_a_new_leader_to_hear_who_is_gone():
    bench = Bench(close="quorum", grace=0.5)
    bench.submit()
    bench.send(1, range(9))
    bench.mute = True
    bench.elect(2)
    bench.shard.attach((1, "slow"), bench.now)
    bench.mute = False
    bench.run(1.2)
    assert [(seal.fresh, seal.owed, seal.silent) for seal in bench.seals] == [(9, 0, 1)]
