import pytest

from tallyhouse.rounds.leading import gateways, offers
from tests.seats.bench import Bench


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
