import itertools
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from tallyhouse.rounds.leading.presence import gateways
from tallyhouse.rounds.leading.seating import offers
from tallyhouse.rounds.leading.seating.zones import Spread
from tests.seats.bench import Bench
from tests.seats.test_homes import NEED, fleet


@pytest.fixture
def one_gateway_a_round(monkeypatch):
    """As when a node has several gateways, or a cluster has many."""
    monkeypatch.setattr(offers, "preferred", lambda sessions, *_: gateways.preferred(sessions, *_)[:1])


def test_a_round_has_its_share_of_zones_that_are_each_on_one_gateway(one_gateway_a_round):
    bench = Bench(fanout=6)
    for node in "abc":
        bench.hire(node * 12, work_s=0, zone=node)
    bench.submit(20)
    bench.run(1)
    assert [[row[0] for row in seal.zones.values()] for seal in bench.seals] == [[2, 2, 2]] * 20


def test_a_round_keeps_to_few_gateways_if_they_have_every_zone(one_gateway_a_round):
    bench = Bench(fanout=6)
    for zone in "xyz":
        bench.hire("abc" * 4, work_s=0, zone=zone)
    bench.submit()
    assert bench.seals[0].fresh == 6 and {name for _, name in +bench.inputs_sent} == {"a"}


def test_a_home_that_lacks_a_zone_gains_only_the_gateway_that_it_needs(monkeypatch):
    monkeypatch.setattr(offers, "home", lambda sessions, *_: sessions[:1])
    bench = Bench(fanout=12)
    bench.hire("a" * 24 + "b" * 12, work_s=0, zone="x")
    bench.hire("c" * 24 + "b" * 12, work_s=0, zone="y")
    bench.submit()
    assert [row[0] for row in bench.seals[0].zones.values()] == [6, 6]
    assert {name for _, name in +bench.inputs_sent} == {"a", "c"}


@pytest.mark.parametrize("seed", range(10))
def test_a_home_among_a_hundred_machines_in_four_zones_stays_small_and_fair(seed):
    random, sessions, seats = Random(seed), fleet(), 2000
    machines = np.zeros((len(sessions), 4), int)
    for machine, gateway in enumerate(random.sample(range(100), 100)):
        machines[gateway % len(sessions), machine % 4] += 1
    for session, sizes in zip(sessions, 400 * machines, strict=True):
        session.zones, zones = list("wxyz"), sizes.astype("<u2").tobytes()
        session.supply[NEED] = replace(session.supply[NEED], able=int(sizes.sum()), zones=zones)
    spread, used = Spread(sessions, NEED, (400 * machines.sum(axis=1)).tolist(), seats), []
    for pair in itertools.combinations(range(1, 12, 3), 2):
        counts = [seats // 2 * (place in pair) for place in range(len(sessions))]
        counts = counts if spread.is_fair(counts) else spread.widen(counts, random)
        assert sum(counts) == seats
        assert min(counts @ (machines / machines.sum(axis=1)[:, None])) >= 0.75 * seats / 4 - 0.5
        used.append(np.count_nonzero(counts))
    assert np.mean(used) <= 4
