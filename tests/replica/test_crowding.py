"""A full network counts as lag, even for a leader that it has only just caused to be elected."""

import socket
from types import SimpleNamespace

from tallyhouse.replica.crowding import USUAL_S, Crowding
from tallyhouse.rounds.leading.starting.lag import STOP_S
from tallyhouse.rounds.leading.starting.overload import Overload
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.wire.transport.link import Link
from tests.rounds.test_overload import spec
from tests.seats.bench import Bench


def test_only_queues_on_the_way_to_a_majority_are_lag():
    crowding = Crowding()
    assert crowding.lag_s({}, 0) == crowding.lag_s({"b": 0.001, "c": 0.2}, 0) == 0
    assert crowding.lag_s({"b": 0.04, "c": 0.24}, 1) == 0
    assert crowding.lag_s({"b": 0.001, "c": 0.9}, 2) == 0
    assert crowding.lag_s({"b": 0.3, "c": 0.5}, 3) > STOP_S


def test_a_way_that_has_got_longer_for_good_is_no_lag():
    crowding = Crowding()
    lags = [crowding.lag_s({"b": 0.2 if second else 0.001}, second) for second in range(int(USUAL_S) + 2)]
    assert lags[1] > 0 == lags[-1]


def test_a_replica_whose_network_stays_full_asks_not_to_lead_for_a_while():
    crowding, readings = Crowding(), [(0, 0), (1, 0.2), (0, 0.3), (1, 0.5), (1, 0.7), (0, 30), (0, 31)]
    assert [now for lag_s, now in readings if crowding.is_unfit(lag_s, now)] == [0.7, 30]


def test_a_link_has_the_kernel_s_round_trip():
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as end,
    ):
        link = Link.__new__(Link)
        link._transport = SimpleNamespace(is_closing=lambda: False, get_extra_info=lambda name: end)
        assert link.round_trip_s > 0 == link.resends
        assert 0 < link.least_round_trip_s <= link.round_trip_s


def test_a_leader_that_is_elected_on_a_full_network_sheds_from_its_first_entry():
    surroundings, job = Surroundings(lambda name: False, network_lag_s=1.0), spec(every=1.0)
    control = Overload(surroundings, 100.0, unled_s=10)
    control.follow(0.0, 100.0)
    assert control.sheds(1, job) and "overloaded" in control.explain(1, job)


def test_starts_are_skipped_while_the_network_is_full_and_are_back_within_five_seconds():
    bench = Bench(input=0, every=0.2, deadline=1)
    bench.hire("abc", work_s=0)
    bench.surroundings.network_lag_s = 1.0
    bench.run(1.5)
    sealed = len(bench.seals)
    bench.run(2)
    assert len(bench.seals) == sealed
    bench.surroundings.network_lag_s = 0.0
    bench.run(5)
    sealed = len(bench.seals)
    bench.run(2)
    assert len(bench.seals) == sealed + 10
