"""The real dialer is back within the longest grace, whatever a serving cluster does to it."""

from collections import Counter
from random import Random

import pytest

from tallyhouse.errors import Unavailable
from tallyhouse.timers import GATEWAY_SILENT_S, GREETING_S, RECONNECT_S
from tallyhouse.wire.worker import Welcome
from tallyhouse.worker.dialer import MOVE_PAUSE_S, PROBE, RELAY, Broken, Dialer, Lost, Moved, NoWelcome

GRACE_S = 3.0
SEEDS = range(2000)
FAULTS = "frozen", "off", "refusing"

clusters = pytest.mark.parametrize("size", [3, 5])
relays = pytest.mark.parametrize("relay", [None, "/run/relay.sock"])


class Trip:
    """One worker. `faults` has what is wrong with each node, and its relay is frozen if it has one."""

    def __init__(self, seed, size, relay):
        self.random, self.now = Random(seed), 0.0
        self.nodes = {name: f"{name}:7000" for name in "abcde"[:size]}
        self.dialer = Dialer(self.nodes, self.random, self.now, relay)
        self.faults, self.dials = {RELAY: "frozen"}, []

    def welcome(self):
        self.dialer.welcomed(Welcome(identity=b"i", worker=1, node="a", nodes=self.nodes))

    def work_on_a_node(self):
        self.reach_a_node()
        self.welcome()
        self.wait(self.random.uniform(1, 10))

    def wait(self, seconds):
        self.now += seconds
        while self.dialer.probe_at <= self.now:
            self.dialer.probed(b"", self.dialer.probe_at)

    def spoil_a_minority(self, *first):
        others = [name for name in self.nodes if name not in first]
        for name in self.random.sample(others, len(self.nodes) // 2 - len(first)):
            self.faults[name] = self.random.choice(FAULTS)
        self.faults |= dict.fromkeys(first, "frozen")

    def fail_one_dial(self):
        dial = self.dialer.dial
        fault = self.faults[dial.node]
        self.now = (
            max(self.now, dial.at) + {"frozen": dial.patience_s, "off": dial.connect_s, "refusing": 0}[fault]
        )
        self.dials.append((dial.node, fault, round(self.now, 2)))
        self.dialer.failed(NoWelcome() if fault == "frozen" else Unavailable(), self.now)

    def reach_a_node(self):
        while self.dialer.dial.node in self.faults:
            self.fail_one_dial()
        self.now = max(self.now, self.dialer.dial.at) + GREETING_S

    def assert_back_in_time(self, why, lost_at, grace_s=GRACE_S):
        self.dials.clear()
        if why:
            self.dialer.failed(why, self.now)
        self.reach_a_node()
        assert self.now - lost_at <= grace_s + 1e-9, f"lost at {lost_at:.2f}, then {self.dials}"


@clusters
@relays
def test_from_a_frozen_node(size, relay):
    for seed in SEEDS:
        trip = Trip(seed, size, relay)
        trip.work_on_a_node()
        trip.spoil_a_minority(trip.dialer.dial.node)
        trip.wait(GATEWAY_SILENT_S)
        trip.assert_back_in_time(Lost(), trip.now - GATEWAY_SILENT_S)


@clusters
def test_from_a_frozen_relay(size):
    for seed in SEEDS:
        trip = Trip(seed, size, "/run/relay.sock")
        trip.welcome()
        trip.spoil_a_minority()
        trip.wait(GATEWAY_SILENT_S)
        trip.assert_back_in_time(Lost(), 0.0)


@clusters
def test_from_a_relay_that_ended_whose_workers_reach_the_nodes_over_a_second_and_more(size):
    left_at = []
    for seed in SEEDS:
        trip = Trip(seed, size, "/run/relay.sock")
        trip.welcome()
        trip.spoil_a_minority()
        trip.dialer.failed(Broken(), 0.0)
        freezes_at = trip.random.choice([trip.random.uniform(0, 2), 9])  # as it starts again
        while trip.dialer.dial.node == RELAY:
            trip.faults[RELAY] = "frozen" if trip.dialer.dial.at > freezes_at else "refusing"
            trip.fail_one_dial()
        left_at.append(trip.dialer.dial.at)
        trip.assert_back_in_time(None, 0.0)
    assert max(Counter(int(at / 0.3) for at in left_at).values()) < len(SEEDS) / 3


@clusters
@relays
def test_from_a_node_that_sent_it_away(size, relay):
    for seed in SEEDS:
        trip = Trip(seed, size, relay)
        trip.work_on_a_node()
        trip.spoil_a_minority()
        trip.assert_back_in_time(trip.random.choice([Moved([]), Unavailable()]), trip.now)


@clusters
def test_from_a_relay_that_froze_as_the_worker_returned_to_it(size):
    for seed in SEEDS:
        trip = Trip(seed, size, "/run/relay.sock")
        trip.work_on_a_node()
        trip.spoil_a_minority()
        assert trip.dialer.probed(PROBE, trip.now)
        trip.assert_back_in_time(Moved([RELAY]), trip.now)


@clusters
@relays
def test_from_an_outage_after_which_only_a_majority_returns(size, relay):
    for seed in SEEDS:
        trip = Trip(seed, size, relay)
        trip.work_on_a_node()
        trip.faults |= {name: trip.random.choice(FAULTS) for name in trip.nodes}
        ends_at = trip.now + trip.random.uniform(0, 20)
        trip.dialer.failed(Lost(), trip.now)
        returning = trip.random.sample(sorted(trip.nodes), size // 2 + 1)
        while (began := max(trip.now, (dial := trip.dialer.dial).at)) < ends_at:
            is_thawing = dial.node in returning and trip.faults[dial.node] == "frozen"
            if is_thawing and ends_at + GREETING_S < began + dial.patience_s:
                trip.now = ends_at  # it answers the dial that it had accepted
                break
            trip.fail_one_dial()
        for name in returning:
            del trip.faults[name]
        trip.assert_back_in_time(None, ends_at)


@clusters
@relays
def test_from_a_break_of_its_own_while_other_nodes_are_bad(size, relay):
    for seed in SEEDS:
        trip = Trip(seed, size, relay)
        trip.work_on_a_node()
        others = sorted(trip.nodes.keys() - {trip.dialer.dial.node})
        trip.faults |= {name: trip.random.choice(FAULTS) for name in trip.random.sample(others, size // 2)}
        trip.assert_back_in_time(Broken(), trip.now, RECONNECT_S)


@clusters
@relays
def test_from_a_node_that_broke_the_connection_as_it_failed(size, relay):
    for seed in SEEDS:
        trip = Trip(seed, size, relay)
        trip.work_on_a_node()
        trip.spoil_a_minority(node := trip.dialer.dial.node)
        trip.faults[node] = trip.random.choice(FAULTS)
        trip.assert_back_in_time(Broken(), trip.now)


@clusters
def test_a_move_to_a_node_that_refuses_costs_no_pause(size):
    for seed in SEEDS:
        trip = Trip(seed, size, None)
        trip.work_on_a_node()
        target = trip.random.choice(sorted(trip.nodes.keys() - {trip.dialer.dial.node}))
        trip.faults[target] = "refusing"
        trip.assert_back_in_time(Moved([target]), trip.now, MOVE_PAUSE_S + GREETING_S)


@clusters
def test_a_long_outage_is_dialled_about_once_a_second(size):
    trip = Trip(0, size, None)
    trip.work_on_a_node()
    trip.faults |= dict.fromkeys(trip.nodes, "refusing")
    trip.dialer.failed(Lost(), began := trip.now)
    while trip.now < began + 110:
        trip.fail_one_dial()
    assert sum(at > began + 10 for *_, at in trip.dials) < 125


@clusters
@pytest.mark.parametrize("round_trip_s", [0.5, 0.8])
def test_a_distant_worker_joins_and_then_rejoins_at_its_first_try(size, round_trip_s):
    trip = Trip(0, size, None)
    dialer, failures = trip.dialer, []
    for _ in range(2):
        failures.append(0)
        while dialer.dial.connect_s < round_trip_s:
            failures[-1] += 1
            assert failures[-1] <= size
            dialer.failed(Unavailable(), trip.now)
        assert dialer.reached(dialer.dial, round_trip_s) > 2 * round_trip_s
        trip.welcome()
        dialer.failed(Lost(), trip.now)
    assert failures[1] == 0


def with_removed_nodes(seed):
    trip = Trip(seed, 3, None)
    removed = {name: f"{name}:7000" for name in "uvwxyz"}
    trip.dialer.profile = trip.nodes | removed
    trip.faults |= dict.fromkeys(removed, "off")
    trip.work_on_a_node()
    return trip


def test_past_the_removed_nodes_that_its_profile_still_lists():
    for seed in SEEDS:
        trip = with_removed_nodes(seed)
        trip.spoil_a_minority(trip.dialer.dial.node)
        trip.wait(GATEWAY_SILENT_S)
        trip.assert_back_in_time(Lost(), trip.now - GATEWAY_SILENT_S)


def test_to_a_cluster_that_has_moved_to_a_node_which_only_its_profile_lists():
    trip = with_removed_nodes(0)
    trip.faults |= dict.fromkeys(trip.nodes, "off")
    del trip.faults["z"]
    trip.assert_back_in_time(Lost(), trip.now, grace_s=60)
    assert trip.dialer.dial.node == "z"


@clusters
def test_a_killed_nodes_workers_dial_another_within_a_short_rounds_patience(size):
    for seed in SEEDS:
        trip = Trip(seed, size, None)
        trip.work_on_a_node()
        trip.faults[node := trip.dialer.dial.node], killed_at = "refusing", trip.now
        trip.dialer.failed(Broken(), killed_at)
        first_at = trip.dialer.dial.at
        second = trip.dialer.failed(Unavailable(), first_at)
        assert second.node != node and second.at <= killed_at + 0.1
