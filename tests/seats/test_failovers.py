"""A seat's label does not depend on which leader, session or gateway speaks for it."""

from itertools import permutations

import pytest

from tallyhouse.gateway.presence.roster import ZONES
from tallyhouse.rounds.leading.presence.outlook import Outlook
from tallyhouse.rounds.leading.seating.labels import label
from tallyhouse.rounds.leading.seating.seat_table import SeatTable, Witness
from tallyhouse.wire.mesh import Progress, RoundSeats
from tests.seats.bench import Bench, counts
from tests.seats.test_moves import assert_it_counts_the_slow_worker, waiting_for_one

elections = pytest.mark.parametrize("elections", [0, 1, 2])


def elect(bench, times):
    for _ in range(times):
        bench.elect()
        bench.run(0.05)


@elections
@pytest.mark.parametrize("lost", ["worker", "gateway"])
def test_a_seat_is_silent_only_if_a_worker_had_it(lost, elections):
    bench = Bench(fanout=4, floor=1.0)
    [dead], _ = bench.hire("a"), bench.hire("bc", work_s=0)
    bench.submit()
    dead.freeze()
    if lost == "gateway":
        bench.nodes["a"].kill()
    elect(bench, elections)
    bench.run(10)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 2, "silent": 1, "unoffered": 1}]


@elections
def test_a_seat_that_a_lost_gateway_never_reported_is_dealt_again_and_is_not_silent(elections):
    bench = Bench(floor=1.0)
    bench.hire("a")
    bench.hire("bc", work_s=0)
    bench.nodes["a"].freeze()
    bench.submit()
    bench.nodes["a"].kill()
    elect(bench, elections)
    bench.run(2.8)
    assert bench.labels() == {"fresh": 2, "unknown": 1}
    bench.run(0.5)
    assert bench.labels() == {"fresh": 2, "unoffered": 1}
    bench.hire("b", work_s=0)
    bench.run(0.2)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3}]


def test_a_new_route_keeps_the_seats_and_deals_again_those_that_never_arrived():
    bench, slow = waiting_for_one()
    node = bench.nodes["a"]
    node.freeze()
    bench.submit()
    node.updates.clear()
    bench.shards[1].attach((0, "a"), bench.now)
    node.recover()
    bench.run(3.2)
    assert [task.round for task in slow.tasks] == [1, 2]
    assert bench.labels(1) == bench.labels(2) == {"fresh": 2, "running": 1}


@pytest.mark.parametrize("order", list(permutations(range(4))))
def test_a_seat_that_four_gateways_owe_is_owed_until_the_last_has_let_it_go(order):
    table, seat = SeatTable(fanout=1, attempts=3, patience=3), b"\x01"
    progress = [Progress(0, sent=seat, reached=seat)]
    for session in range(4):
        table.hear(session, RoundSeats(1, 0, running=seat, progress=progress), 0.0, Witness())
    for session in order:
        assert label(table.evidence(Outlook())).running == 1
        if session % 2:
            table.lose(session, 0.0)
        else:
            table.hear(session, RoundSeats(1, 0, progress=progress), 0.0, Witness())
    assert label(table.evidence(Outlook())).silent == 1


def test_a_round_with_its_quorum_waits_for_a_new_leader_to_hear_who_is_gone():
    bench, slow = waiting_for_one(quorum=0.6, grace=5)
    slow.freeze()
    bench.run(0.2)
    bench.nodes["a"].lag()
    bench.elect()
    bench.run(0.5)
    assert not bench.seals
    bench.nodes["a"].recover()
    bench.run(2.7)  # a new leader cannot tell that no gateway was lost with the last
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 2, "silent": 1}]


@pytest.mark.parametrize("sent_away", [False, True])
def test_a_worker_that_brings_its_seat_back_owes_it_at_every_moment(sent_away):
    bench, slow = waiting_for_one()
    for ticks in range(1, 9):  # liveness is not judged at every tick
        if sent_away:
            slow.node.gateway.connections.move(slow.connection, [], bench.now)
            bench.run(0.01)
        slow.hang_up()
        bench.run(0.005 * ticks)
        slow.connect("aab"[ticks % 3])
        for _ in range(200):
            bench.run(0.005)
            assert "silent" not in bench.labels()
    assert_it_counts_the_slow_worker(bench, slow)


def test_a_leader_names_zones_however_many_have_come_and_gone():
    bench, zones = Bench(fanout=1, floor=1.0), [f"zone-{number}" for number in range(ZONES + 100)]
    for number, zone in enumerate(zones):
        [worker] = bench.hire("aaaab"[number % 5], work_s=0, zone=zone)
        bench.submit()
        worker.hang_up()
        bench.workers.remove(worker)
        bench.run(0.02)
    assert [list(seal.zones) for seal in bench.seals] == [[zone] for zone in zones]


@pytest.mark.parametrize("fault", [None, "before", "election", "gateway"])
def test_a_short_seal_says_whether_the_cluster_had_a_fault_while_it_was_open(fault):
    bench = Bench(fanout=2, floor=1.0, deadline=10)
    bench.hire("bc", work_s=60)
    elect(bench, fault == "before")
    bench.run(5)
    bench.submit()
    bench.run(1)
    elect(bench, fault == "election")
    if fault == "gateway":
        bench.nodes["b"].kill()
    bench.run(10)
    [seal] = bench.seals
    assert (seal.status, seal.closed_by) == ("short", "deadline")
    assert seal.disrupted == (fault in ("election", "gateway"))
