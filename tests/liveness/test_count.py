import math

import numpy as np
import pytest
from msgspec.structs import replace

from tallyhouse.front.live import WAIT_S
from tallyhouse.liveness.count import FRESH_S, KEPT_S, Count, LiveCount, best
from tallyhouse.liveness.detector import CAP_S, PROMPT_S
from tallyhouse.wire.api import CountLive, Live
from tallyhouse.wire.mesh import LiveWorkers

A, B = ("a", 0), ("b", 0)


def census(ids, pools=(), **fields):
    fields = {"zones": {}, "benched": [], "counters": {}, "stamp": 0.0, "prompt": len(ids)} | fields
    return LiveWorkers(np.array(ids, "<u8").tobytes(), 0.02, pools=list(pools), **fields)


class Replica:
    """Steps of 50 ms, in which each gateway given sends its census every fourth."""

    def __init__(self):
        self.count, self.step, self.now, self.contact = LiveCount(0.0), 0, 0.0, 0.0
        self.running = {"a"}

    def run(self, seconds, gateways, in_touch=True):
        counts = []
        for _ in range(round(seconds * 20)):
            self.step += 1
            self.now += 0.05
            self.contact = self.now if in_touch else self.contact
            for gateway, sent in gateways.items() if self.step % 4 == 0 else ():
                self.count.hear(gateway, replace(sent, stamp=500 + self.now), self.now)
            counts.append(self.read().live.count)
        return counts

    def read(self, **query):
        self.count.tick(self.now, self.now - self.contact)
        return self.count.read(CountLive(**query), {"a", "b"}, self.running, self.now)


BOTH = {A: census([1, 2, 3]), B: census([3, 4])}


@pytest.fixture
def replica():
    replica = Replica()
    assert set(replica.run(1, BOTH)) == {None, 4}
    return replica


def test_a_worker_that_moved_counts_once(replica):
    assert set(replica.run(2, BOTH)) == {4}
    assert replica.read().whole


def test_detection_a_census_s_age_and_two_tries_at_asking_fit_in_the_promised_two_seconds():
    assert max(CAP_S + FRESH_S, PROMPT_S + KEPT_S) + 2 * WAIT_S < 2


def test_a_silent_gateways_workers_count_until_they_may_have_been_gone_too_long(replica):
    """Worker 5 had missed a beat when it was listed, so it may have died a second before. 4 had not."""
    replica.run(1, {A: BOTH[A], B: census([3, 4, 5], [([("h", None)], [], 3)], prompt=2)})
    assert set(replica.run(0.7, {A: BOTH[A]})) == {5}
    assert set(replica.run(0.65, {A: BOTH[A]})) == {4}
    assert 1.3 < replica.read().live.age < 1.4
    assert not replica.read().whole
    assert replica.read(handler="h").live.count == 1
    assert replica.run(0.05, {A: BOTH[A]}) == [3]


def test_a_silent_gateway_of_a_running_node_makes_the_count_unknown_until_its_workers_have_left(replica):
    replica.running = {"a", "b"}
    assert set(replica.run(2.1, {A: BOTH[A]})) == {4, None}
    assert replica.run(0.3, {A: BOTH[A]})[-1] == 3


def test_the_count_is_known_again_once_a_silent_gateways_workers_are_heard_elsewhere(replica):
    replica.running = {"a", "b"}
    assert replica.run(1.6, {A: BOTH[A]})[-1] is None
    assert replica.run(0.4, {A: census([1, 2, 3, 4])})[-1] == 4


def test_a_dead_gateway_of_a_running_node_is_not_waited_for(replica):
    replica.running = {"a", "b"}
    replica.count.disconnected(B)
    assert set(replica.run(2, {A: BOTH[A]})) == {4, 3}


def test_a_gateway_whose_censuses_are_all_stale_keeps_the_count_unknown(replica):
    assert set(replica.run(5, {A: BOTH[A], B: replace(BOTH[B], age=1.5)})) == {None, 4}
    assert best([replica.read(), answer(3, A)]) is None
    assert replica.count.by_node(replica.now) == {"a": [3]}


def test_workers_that_leave_a_gateway_as_it_catches_up_are_given_time_to_show_elsewhere(replica):
    replica.run(2, {A: BOTH[A], B: replace(BOTH[B], age=1.5)})
    assert 3 not in replica.run(0.6, {A: BOTH[A], B: census([])})
    assert replica.run(0.4, {A: BOTH[A], B: census([])})[-1] == 3


def test_a_node_that_thaws_after_its_workers_have_left_does_not_make_the_count_unknown(replica):
    replica.run(3, {A: BOTH[A]})
    replica.running = {"a", "b"}
    counts = replica.run(0.2, {A: BOTH[A], B: replace(BOTH[B], age=3.0)})
    counts += replica.run(0.2, {A: BOTH[A], B: replace(census([]), age=3.2)})
    assert set(counts + replica.run(1, {A: BOTH[A], B: census([])})) == {3}


def test_a_count_that_falls_while_most_gateways_are_starved_is_unknown(replica):
    def starved(*lists):
        return {gateway: census(ids, is_starved=True) for gateway, ids in zip(BOTH, lists, strict=True)}

    replica.run(11, {A: census([1, 2]), B: census([3, 4])})
    assert set(replica.run(2, starved([1, 2], [3, 4]))) == {4}
    assert replica.count.by_node(replica.now) == {}
    assert set(replica.run(2, starved([1, 2], []))) == {4, None}
    assert replica.run(1.2, {A: census([1, 2]), B: census([])})[-1] == 2


def test_a_fall_is_not_put_down_to_starvation_that_is_over(replica):
    replica.run(2, {gateway: replace(sent, is_starved=True) for gateway, sent in BOTH.items()})
    fading = {A: census([1, 2], is_starved=True, calm_s=0.8), B: census([], is_starved=True, calm_s=0.8)}
    assert replica.run(1.2, fading)[-1] == 2


@pytest.mark.parametrize("is_slow", [False, True])
def test_a_count_without_a_worker_that_was_sent_away_is_unknown_while_a_gateway_is_slow(replica, is_slow):
    replica.running = {"a", "b"}
    replica.run(1, {A: census([1, 2, 3]), B: census([])})
    others = {} if is_slow else {B: census([])}
    replica.run(0.6, {A: census([1, 2, 3]), **others})
    sent_away = census([1, 2], strayed=np.array([3], "<u8").tobytes())
    assert replica.run(0.6, {A: sent_away, **others})[-1] == (None if is_slow else 2)


def test_workers_that_were_listed_twice_as_they_moved_make_no_fall(replica):
    replica.run(1, {A: census([1, 2, 3, 4]), B: census([3, 4])})
    starved = {A: census([1, 2], is_starved=True), B: census([3, 4], is_starved=True)}
    assert set(replica.run(2, starved)) == {4}


def test_no_worker_is_sent_to_a_node_that_has_a_slow_gateway(replica):
    replica.run(1, {**BOTH, ("b", 1): census([5])})
    replica.run(1, BOTH)
    assert replica.count.by_node(replica.now) == {"a": [3]}


def test_no_worker_is_sent_to_a_node_that_is_stopping(replica):
    replica.run(1, {A: BOTH[A], B: census([], is_shut=True)})
    assert replica.count.by_node(replica.now) == {"a": [3]}


def answer(count, *gateways, empty=()):
    return Count(Live(count=count, age=0.0), {*gateways, *empty}, set(gateways))


def test_empty_gateways_do_not_outvote_a_full_one():
    rejoined, other = answer(3, A, empty=[("c", 0), ("c", 1)]), answer(4, A, B)
    assert best([rejoined, other, answer(None)]) is other


def test_no_count_is_given_when_each_replica_lacks_workers_that_another_hears():
    assert best([answer(3, A), answer(2, B)]) is None


@pytest.mark.parametrize("phase", range(4))
def test_a_replica_that_is_cut_off_never_reports_its_own_workers_as_the_fleet(replica, phase):
    replica.run(phase * 0.05, BOTH)
    counts = replica.run(3, {A: BOTH[A]}, in_touch=False)
    assert set(counts) == {4, None}
    assert set(counts[14:]) == {None}
    assert set(replica.run(0.3, {A: BOTH[A]}) + replica.run(1, BOTH)) == {None, 4}


def test_an_election_leaves_no_gap(replica):
    assert set(replica.run(0.6, BOTH, in_touch=False) + replica.run(1, BOTH)) == {4}


def test_a_census_that_waited_out_a_stall_is_not_passed_off_as_new(replica):
    replica.now += 10
    replica.contact = replica.now
    replica.count.hear(A, BOTH[A], replica.now)
    assert replica.read().live.count is None
    assert set(replica.run(1, {A: census([1]), B: census([])})) == {None, 1}


def test_a_replica_that_has_never_heard_a_majority_does_not_know():
    count = LiveCount(0.0)
    for tenth in range(20):
        count.tick(tenth / 10, math.inf)
    assert count.read(CountLive(), set(), (), 1.9).live.count is None
    assert count.by_node(1.9) == {}


def test_filters_and_detail(replica):
    judges, plain = ([("grade", "v7")], ["judge", "gpu"], 2), ([("grade", None), ("sum", None)], [], 1)
    first = census([1, 2, 3], [judges, plain], zones={"z": (3, 1)}, counters={"lost": 2})
    second = census([4, 5], [judges], zones={"z": (2, 0)}, counters={"lost": 1}, benched=[("w", "fails")])
    replica.run(1, {A: first, B: second})
    assert replica.read(handler="grade").live.count == 5
    assert replica.read(handler="grade", version="v7", tags=("judge",)).live.count == 4
    assert replica.read(handler="sum", version="v7").live.count == 0
    live = replica.read(detail=True).live
    assert (live.zones, live.nodes, live.counters) == ({"z": (5, 1)}, {"a": 3, "b": 2}, {"lost": 3})
    assert live.benched == [("w", "fails")]
    replica.run(1, {A: first, B: census([1, 2], [judges])})
    assert replica.read(tags=("judge",)).live.count == 2


def test_a_census_that_a_partition_held_up_is_not_taken_for_a_new_one(replica):
    held = census([3, 4], stamp=500 + replica.now)
    replica.run(2, {A: BOTH[A]})
    replica.count.hear(B, held, replica.now)
    assert set(replica.run(0.5, {A: BOTH[A]})) == {3}
    assert replica.run(0.5, BOTH)[-1] == 4


def test_a_gateway_that_connects_again_may_have_another_clock(replica):
    replica.count.connected(B)
    replica.count.hear(B, census([7, 8, 9], stamp=0.0), replica.now)
    assert replica.run(0.3, {A: BOTH[A]})[-1] == 6


def test_the_count_is_known_as_soon_as_a_relay_has_caught_up():
    replica = Replica()
    assert replica.run(1, {A: census([1], unjudged=np.array([2], "<u8").tobytes())})[-1] is None
    replica.count.hear(A, census([1, 2], stamp=500 + replica.now), replica.now)
    assert replica.read().live.count == 2


def test_a_gateway_that_thaws_after_its_workers_have_left_never_makes_the_count_unknown():
    """At first it lists worker 2, which died during the freeze, on the strength of old frames."""
    replica = Replica()
    replica.run(1, {A: census([1]), B: census([2])})
    replica.run(5, {A: census([1])})
    replica.running = {"a", "b"}
    counts = replica.run(0.6, {A: census([1]), B: replace(census([2]), age=5.0)})
    counts += replica.run(1, {A: census([1]), B: census([])})
    assert set(counts) == {1}
