"""Which gateways are dealt a round when the fleet is behind relays."""

from collections import Counter

import pytest

from tallyhouse.model.job import Need
from tallyhouse.rounds.leading.presence.gateways import Session
from tallyhouse.rounds.leading.seating.homes import home
from tallyhouse.wire.mesh import ROOM_DEPTHS, Load, Supply

NEED, WORKERS, SEATS = Need("h", None, ()), 3000, 2000


def fleet(relayed=WORKERS, relays=75):
    """Three nodes of four gateways, with as many tasks each."""
    sessions = [Session((index, node), (1, 1), 0, 0, opened_at=0) for index in range(4) for node in "abc"]
    for session in sessions:
        session.load = Load(WORKERS, relayed, relays, tasks=1000.0)
        session.supply[NEED] = Supply(
            live=WORKERS, able=WORKERS, free=WORKERS, room=(WORKERS,) * len(ROOM_DEPTHS)
        )
    return sessions


def homes(sessions, seats=SEATS):
    return [[each.name for each in home(sessions, NEED, seats, "b", turn)] for turn in range(1000)]


def test_a_round_goes_to_few_gateways_on_the_leaders_node_and_each_gets_its_share():
    chosen = homes(fleet())
    assert {len(names) for names in chosen} == {2}
    turns = Counter(name for names in chosen for name in names)
    assert turns == pytest.approx({(index, "b"): 500 for index in range(4)}, rel=0.1)


def test_a_home_has_enough_machines_to_spare_one():
    assert {len(names) for names in homes(fleet(relays=6))} == {3}
    assert not any(homes(fleet(relays=3)))


def test_a_round_is_spread_over_direct_workers_and_when_it_is_too_wide_for_a_node():
    assert not any(homes(fleet(relayed=WORKERS // 2)))
    assert not any(homes(fleet(), seats=3 * WORKERS))


def test_a_node_whose_workers_are_busier_passes_rounds_to_the_least_busy():
    sessions = fleet()
    for session in sessions:
        session.load = session.load._replace(tasks={"a": 900.0, "b": 2000.0, "c": 800.0}[session.name[1]])
    assert {node for names in homes(sessions) for _, node in names} == {"c"}


def test_a_gateway_that_has_gone_quiet_does_not_count_toward_a_home():
    sessions = fleet()
    for session in sessions:
        session.is_prompt = session.name[1] != "b"
    assert {node for names in homes(sessions) for _, node in names} == {"a"}
