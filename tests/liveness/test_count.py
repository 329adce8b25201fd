import math
from itertools import islice

import numpy as np
import pytest
from msgspec.structs import replace

from tallyhouse.errors import ProtocolError
from tallyhouse.front.live import OLDEST_S
from tallyhouse.liveness.count import Count, LiveCount, best
from tallyhouse.wire.api import CountLive, Live
from tallyhouse.wire.census import MOVER, QUIET, UNHEARD_S, KindChange, LiveWorkers, RollChange, TeamCensus

A, B = ("a", 0), ("b", 0)


def packed(ids):
    return np.array(sorted(ids), "<u8").tobytes()


def census(ids, pools=(), heard_s=0.3, quiet=(), movers=(), **fields):
    """With its roll whole. `heard_s` is the age of the oldest frame on that. Ids fill pools in order."""
    listed = iter([*ids, *(worker for worker, *_ in (*quiet, *movers))])
    kinds = [KindChange(tuple(pool[0]), tuple(pool[1]), packed(islice(listed, pool[2]))) for pool in pools]
    own = {name: fields.pop(name) for name in ("zones", "benched", "slots") if name in fields}
    fields = {"stamp": 0.0, "age": 0.02, "teams": {"": TeamCensus(pools=list(pools), **own)}} | fields
    quiet, movers = np.array(list(quiet), QUIET).tobytes(), np.array(list(movers), MOVER).tobytes()
    roll = RollChange(packed(ids), b"", heard_s)
    return LiveWorkers(direct_roll=roll, quiet=quiet, movers=movers, kinds=kinds, **fields)


class Replica:
    """Steps of 50 ms, in which each gateway given sends its census every fourth."""

    def __init__(self):
        self.count, self.step, self.now, self.contact = LiveCount(0.0), 0, 0.0, 0.0
        self.running, self.told = {"a", "b"}, {}

    def hear(self, gateway, whole, stamp=None):
        before, after = self.told.get(gateway, set()), set(np.frombuffer(whole.direct_roll.joined, "<u8"))
        self.told[gateway] = after
        change = RollChange(packed(after - before), packed(before - after), whole.direct_roll.age)
        sent = replace(whole, stamp=stamp or 500 + self.now, direct_roll=change)
        self.count.hear(gateway, gateway, sent, self.now)

    def run(self, seconds, gateways, in_touch=True):
        counts = []
        for _ in range(round(seconds * 20)):
            self.step += 1
            self.now += 0.05
            self.contact = self.now if in_touch else self.contact
            for gateway, sent in gateways.items() if self.step % 4 == 0 else ():
                self.hear(gateway, sent)
            counts.append(self.read().live.count)
        return counts

    def read(self, **query):
        self.count.tick(self.now, self.now - self.contact)
        return self.count.read(CountLive(**query), {"a", "b"}, self.running, self.now)

    def stall_once(self, gateway, gateways):
        self.run(0.8, {key: sent for key, sent in gateways.items() if key != gateway})
        self.run(0.2, gateways)


BOTH = {A: census([1, 2, 3]), B: census([3, 4])}


@pytest.fixture
def replica():
    replica = Replica()
    assert set(replica.run(1, BOTH)) == {None, 4}
    return replica


def test_a_worker_that_moved_counts_once(replica):
    assert set(replica.run(2, BOTH)) == {4}
    assert replica.read().whole


def test_no_answer_holds_a_worker_that_has_been_silent_for_the_promised_two_seconds():
    assert UNHEARD_S < OLDEST_S < 2


def test_a_silent_gateways_workers_count_until_their_last_frames_are_too_old(replica):
    """Worker 5 had been silent for 0.92 s when it was listed, and 4 for 0.32 s at most."""
    last = census([3, 4], [([("h", None)], [], 3)], heard_s=0.32, quiet=[(5, 0.92)])
    replica.run(1, {A: BOTH[A], B: last})
    assert set(replica.run(0.95, {A: BOTH[A]})) == {5}
    assert set(replica.run(0.6, {A: BOTH[A]})) == {4}
    answer = replica.read(handler="h")
    assert (answer.live.count, answer.whole) == (2, False)
    assert (answer.live.age, answer.unheard_s) == pytest.approx((1.57, 1.87))
    assert set(replica.run(2, {A: BOTH[A]})) == {3}


def test_a_frozen_gateways_worker_counts_once_as_it_is_heard_elsewhere(replica):
    replica.run(1.2, {A: BOTH[A]})
    assert set(replica.run(3, {A: census([1, 2, 3, 4])})) == {4}


def test_a_gateway_that_stalls_again_makes_the_count_unknown_until_its_workers_have_left(replica):
    replica.stall_once(B, BOTH)
    assert set(replica.run(2.2, {A: BOTH[A]})) == {4, None}
    assert replica.run(0.3, {A: BOTH[A]})[-1] == 3


def test_the_count_is_known_again_once_a_starved_gateways_workers_are_heard_elsewhere(replica):
    replica.run(1, {A: BOTH[A], B: replace(BOTH[B], is_starved=True)})
    assert replica.run(1.8, {A: BOTH[A]})[-1] is None
    assert replica.run(0.2, {A: census([1, 2, 3, 4])})[-1] == 4


@pytest.mark.parametrize("fate", ["its link closes", "its node falls silent"])
def test_a_gateway_that_was_behind_is_not_waited_for_once(replica, fate):
    replica.stall_once(B, BOTH)
    if fate == "its link closes":
        replica.count.disconnected(B)
    else:
        replica.running = {"a"}
    assert set(replica.run(2.5, {A: BOTH[A]})) == {4, 3}


def test_a_starved_gateway_whose_news_is_all_too_old_keeps_the_count_unknown(replica):
    stale = census([3, 4], heard_s=2.5, age=1.2, is_starved=True)
    assert set(replica.run(5, {A: BOTH[A], B: stale})[6:]) == {None}
    assert best([replica.read(), answer(3, A)]) is None
    assert replica.count.by_node(replica.now) == {"a": [3]}


def test_a_node_that_thaws_after_its_workers_have_left_does_not_make_the_count_unknown(replica):
    replica.run(3, {A: BOTH[A]})
    counts = replica.run(0.2, {A: BOTH[A], B: census([3, 4], heard_s=3.3, age=3.0)})
    assert set(counts + replica.run(1, {A: BOTH[A], B: census([])})) == {3}


@pytest.mark.parametrize(
    ("gone_s", "other", "count"),
    [
        (0.5, census([]), 3),
        (1.0, census([]), 2),
        (1.0, census([], age=0.6), 3),
        (1.0, census([], joining_s=0.6), 3),
        (1.0, census([3], age=0.6), 3),
        (2.0, census([], age=1.6), 2),
        (2.0, census([], age=1.6, is_starved=True), None),
        (2.0, census([], is_starved=True), 2),
    ],
)
def test_a_worker_that_was_sent_away_counts_until_all_gateways_have_reported(replica, gone_s, other, count):
    sender = census([1, 2], movers=[(3, gone_s, 0.75 - gone_s)])
    replica.run(1, {A: sender, B: other})
    replica.now += 0.1
    replica.hear(A, sender)
    replica.hear(B, other)
    assert replica.read().live.count == count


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


@pytest.mark.parametrize(("ids", "within_s"), [([5, 6, 7, 8, 9], 1), ([1], 1.6)])
def test_a_census_that_waited_out_a_stall_is_not_passed_off_as_new(replica, ids, within_s):
    """If fewer are heard than before, the rest get time to dial again."""
    replica.now += 10
    replica.contact = replica.now
    replica.hear(A, BOTH[A], stamp=490 + replica.now)
    assert replica.read().live.count is None
    assert set(replica.run(within_s, {A: census(ids), B: census([])})) == {None, len(ids)}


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
    stamp, replica.running = 500 + replica.now, {"a"}
    replica.run(2, {A: BOTH[A]})
    replica.hear(B, BOTH[B], stamp)
    assert set(replica.run(0.5, {A: BOTH[A]})) == {3}
    assert replica.run(0.5, BOTH)[-1] == 4


def test_a_gateway_that_connects_again_may_have_another_clock(replica):
    replica.count.hear("a new link", B, census([3, 7, 8], stamp=0.0), replica.now)
    assert replica.run(0.3, {A: BOTH[A]})[-1] == 6
    replica.count.disconnected(B)
    replica.run(1.4, {A: BOTH[A]})
    replica.count.hear("a new link", B, census([], stamp=1.7), replica.now)
    assert replica.run(0.4, {A: BOTH[A]})[-1] == 5
    assert replica.count.by_node(replica.now) == {"a": [3], "b": [3]}


def test_the_count_is_known_as_soon_as_a_relay_has_caught_up():
    replica = Replica()
    assert replica.run(1, {A: census([1], unjudged=packed([2]))})[-1] is None
    replica.hear(A, census([1, 2]))
    assert replica.read().live.count == 2


def test_a_link_that_its_relay_has_left_casts_no_doubt_on_a_death_at_the_next():
    replica, left = Replica(), census([], unjudged=packed([1, 2]))
    assert replica.run(1, {A: left, B: census([1, 2])})[-1] == 2
    assert replica.run(0.5, {A: left, B: census([1])})[-1] == 1
    replica.run(0.5, {A: census([1, 2]), B: census([])})
    assert replica.run(0.5, {A: left, B: census([])})[-1] is None


@pytest.mark.parametrize(("unjudged", "count"), [(10, 1000), (11, None)])
def test_a_relay_that_is_behind_makes_the_count_unknown_if_it_has_over_a_hundredth(unjudged, count):
    sent = census(range(1, 1001), unjudged=packed(range(2000, 2000 + unjudged)))
    assert Replica().run(1, {A: sent})[-1] == count


@pytest.mark.parametrize("field", ["quiet", "movers", "unjudged", "direct_roll", "relayed_roll"])
def test_a_census_with_part_of_a_row_is_refused_and_changes_nothing(replica, field):
    damaged = replace(census([9]), **{field: RollChange(b"", b"\1") if "roll" in field else b"\1"})
    for link in B, "a new link":
        with pytest.raises(ProtocolError):
            replica.count.hear(link, B, damaged, replica.now)
    assert set(replica.run(0.5, {A: BOTH[A]})) == {4}


def test_a_link_s_first_census_is_not_taken_for_new_when_it_comes_long_after_the_link_opened(replica):
    replica.count.hear("held up", B, census([7, 8], stamp=0.0), replica.now, opened=replica.now - 3)
    replica.count.hear("held up", B, census([], stamp=0.2), replica.now, opened=replica.now - 3)
    assert set(replica.run(1, BOTH)) == {4}


def test_a_gateway_whose_first_census_was_late_counts_from_its_second(replica):
    replica.count.hear("late", ("c", 0), census([7, 8], stamp=0.0), replica.now, opened=replica.now - 3)
    replica.run(0.2, BOTH)
    replica.count.hear("late", ("c", 0), census([], stamp=0.2), replica.now)
    assert replica.run(0.2, BOTH)[-1] == 6


def test_a_filtered_count_is_exact_while_workers_of_any_pool_are_listed_twice(replica):
    def gateway(judges, others):
        pools = [([("judge", None)], [], len(judges)), ([("bulk", None)], [], len(others))]
        return census([*judges, *others], pools, slots=[(2 * count, count) for *_, count in pools])

    moved = gateway(range(10, 20), range(100, 150))
    replica.run(1, {A: gateway(range(20, 25), range(150, 200)), B: moved})
    replica.run(0.4, {A: gateway(range(10, 25), range(100, 200))})
    assert [replica.read(handler=name).live.count for name in ("judge", "bulk")] == [15, 100]
    groups = replica.read(group_by=()).live.groups
    assert sorted((group.workers, group.slots) for group in groups) == [(15, 30), (100, 200)]
    replica.hear(A, gateway(range(10, 25), range(100, 160)))  # while the last merge is still in use
    assert replica.read(handler="judge").live.count == 15


def have_an_outage(replica, was_frozen):
    """Returns the gateways, which their workers have left."""
    deserted = {A: census([]), B: census([])}
    if was_frozen:
        replica.now += 6
    else:
        replica.run(0.8, {A: BOTH[A]}, in_touch=False)
        replica.run(5, {A: census([], is_shut=True)}, in_touch=False)
    return deserted


@pytest.mark.parametrize("was_frozen", [False, True])
def test_after_an_outage_the_count_is_unknown_until_the_workers_have_dialled_again(replica, was_frozen):
    deserted = have_an_outage(replica, was_frozen)
    assert set(replica.run(1, deserted | {B: census([4])})) == {None}
    assert replica.read(in_reach=True).live.count == 1
    assert replica.run(0.3, BOTH)[-1] == 4


@pytest.mark.parametrize("was_frozen", [False, True])
def test_workers_that_died_in_an_outage_do_not_keep_the_count_unknown(replica, was_frozen):
    deserted = have_an_outage(replica, was_frozen)
    assert replica.run(1.6, deserted | {B: census([4])})[-1] == 1


def test_after_a_restart_a_gateway_that_is_slow_to_start_hides_only_its_own_workers():
    replica = Replica()
    replica.count = LiveCount(0.0, has_restarted=True)
    assert replica.run(3, {B: census([4])})[-1] == 1
    assert replica.run(2, BOTH)[-1] == 4
