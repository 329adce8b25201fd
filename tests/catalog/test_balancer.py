import random
from collections import Counter

import pytest
from msgspec.structs import replace

from tallyhouse.catalog.balancer import Balancer
from tallyhouse.catalog.leaders import Led, Move, plan
from tallyhouse.consensus.service import MemberStatus
from tallyhouse.wire.calls import ReplicaStatus
from tests.catalog.test_layout import founded

BUSY = 150_000


class Cluster:
    """Reports to a balancer once a second, with noise, and does as it says."""

    def __init__(self, leaders, loads=None, names="abc"):
        self.view = founded(names, len(leaders))
        self.leaders = dict(enumerate(leaders, 1))
        self.loads = dict(enumerate(loads or [BUSY] * len(leaders), 1))
        self.speeds, self.down, self.unable = dict.fromkeys(names, 1), set(), set()
        self.balancer, self.now, self.moves = Balancer(), 0, []
        self.syncs_s, self.led_badly = dict.fromkeys(names, 0.001), set()
        self._results, self._random = Counter(), random.Random(0)

    def run(self, seconds):
        for _ in range(seconds):
            self.now += 1
            self._results.update({shard: load * self._noise() for shard, load in self.loads.items()})
            self.balancer.observe(self.view, self._survey(), self.now)
            chores_s = {node: self._noise() / speed for node, speed in self.speeds.items()}
            self.view = replace(self.view, slowness=self.balancer.slowness(self.view, chores_s, self.now))
            for shard, heir in self.balancer.moves(self.view, self.now):
                self.moves.append(self.now)
                if heir not in self.unable:
                    self.leaders[shard] = heir
        return self

    @property
    def led(self):
        return "".join(sorted(self.leaders.values()))

    def _noise(self):
        return self._random.uniform(0.8, 1.2)

    def _survey(self):
        def status(shard, node):
            role = "leader" if self.leaders[shard] == node else "follower"
            member = MemberStatus(role, self.leaders[shard], 1, True, [], 0, 0, "", "", 0.0)
            member = replace(member, sync_s=self.syncs_s[node])
            counters, led_badly = {"results_fresh": self._results[shard]}, (shard, node) in self.led_badly
            return ReplicaStatus(group=shard, member=member, counters=counters, led_badly=led_badly)

        held = ((shard, node) for shard in self.leaders for node in self.view.groups[shard])
        return {(shard, node): status(shard, node) for shard, node in held if node not in self.down}


@pytest.mark.parametrize("leaders", ["abc", "abca", "abcabc"])
def test_an_even_cluster_moves_nothing(leaders):
    cluster = Cluster(leaders).run(1000)
    assert not cluster.moves and not cluster.view.slowness


@pytest.mark.parametrize(("slow", "led"), [("c", "aabb"), ("abc", "aabc")])
def test_the_lead_is_not_passed_to_a_slower_disk(slow, led):
    cluster = Cluster("aaab")
    cluster.syncs_s |= dict.fromkeys(slow, 0.2)
    assert cluster.run(100).led == led


def test_a_node_that_was_too_starved_to_lead_one_shard_is_passed_no_other():
    cluster = Cluster("bbbccc")
    cluster.led_badly = {(1, "a")}
    assert not cluster.run(60).moves
    cluster.led_badly = set()
    assert cluster.run(10).led == "aabbcc"


def test_the_last_syncs_of_idle_shards_do_not_keep_them_uneven():
    cluster = Cluster("aab", loads=[0, 0, 0])
    cluster.syncs_s["c"] = 0.2
    assert cluster.run(100).led == "abc"


def test_a_slow_node_gives_up_its_leaders_and_takes_them_back_once_it_is_quick():
    cluster = Cluster("abcabc").run(10)
    cluster.speeds["c"] = 1 / 3
    assert cluster.run(12).led == "aaabbb" and cluster.view.slowness.keys() == {"c"}
    assert len(cluster.run(600).moves) == 2
    cluster.speeds["c"] = 1
    assert cluster.run(60).led == "aabbcc" and not cluster.view.slowness


def test_a_short_burst_makes_no_node_slow():
    cluster = Cluster("abc").run(10)
    cluster.speeds["c"] = 1 / 3
    cluster.run(4).speeds["c"] = 1
    assert not cluster.view.slowness and not cluster.run(60).moves


def test_no_node_is_slow_under_a_light_load():
    cluster = Cluster("abc", [100] * 3)
    cluster.speeds["c"] = 1 / 3
    assert not cluster.run(60).moves and not cluster.view.slowness


def test_a_node_that_is_slow_only_while_it_leads_is_tried_ever_less_often():
    cluster = Cluster("abc")
    for _ in range(1800):
        cluster.speeds["c"] = 1 / 3 if "c" in cluster.led else 1
        cluster.run(1)
    assert len(cluster.moves) < 16 and sum(at > 900 for at in cluster.moves) <= 2


def test_busy_shards_part():
    cluster = Cluster("aabbcc", [BUSY, BUSY, BUSY, 100, 100, 100]).run(60)
    assert {cluster.leaders[shard] for shard in (1, 2, 3)} == set("abc")


def test_a_node_that_returns_leads_once_it_has_been_well_for_a_while():
    cluster = Cluster("bbc")
    cluster.down = {"a"}
    cluster.run(20).down.clear()
    assert cluster.run(5).led == "bbc"
    assert cluster.run(5).led == "abc"


def test_an_heir_that_fails_to_lead_is_asked_ever_less_often():
    cluster = Cluster("bb")
    cluster.unable = set("ac")
    cluster.run(1000).moves.clear()
    assert len(cluster.run(320).moves) <= 4  # each of four replicas, once


def test_a_busy_heir_first_passes_its_own_shard_on():
    shards = {1: Led(1, "a", "b"), 2: Led(1, "a", "b"), 3: Led(1, "b", "c")}
    assert plan(shards, {}) == [Move(3, "c"), Move(1, "b")]


@pytest.mark.parametrize("seed", range(30))
def test_moves_come_to_an_end(seed):
    rng, names = random.Random(seed), "abcdefgh"
    groups = [rng.sample(names, 3) for _ in range(16)]
    shards = {shard: Led(rng.paretovariate(1), nodes[0], nodes) for shard, nodes in enumerate(groups)}
    slowness = {node: rng.uniform(1.8, 8) for node in rng.sample(names, 2)}
    for _ in range(50):
        for shard, heir in plan(shards, slowness):
            shards[shard] = shards[shard]._replace(leader=heir)
    assert not plan(shards, slowness)
