import pytest

from tallyhouse.consensus.tuning import Tuning
from tests.sim.group import Group


@pytest.mark.parametrize("seed", range(10))
def test_a_group_grows_moves_and_shrinks_without_a_pause(seed):
    group = Group(spares="xyz", seed=seed).start("abcxyz").settle()
    group.run(3)
    for nodes in ("abcxy", "xyz", "zab"):
        group.set_nodes(nodes)
        assert all(group.commits(0.07) for _ in range(30))
        statuses = [group.replicas[name].status() for name in nodes]
        assert all(status.voting and status.members == sorted(nodes) for status in statuses)
        # An entry is proposed, the next one tells of its commit, and a follower applies it in its next batch.
        group.settle(2 * group.period_s + Tuning().apply_gap_s)
        assert group.leader.name in nodes


def test_a_new_node_gets_no_seat_and_the_old_one_stays_until_it_has_caught_up():
    group = Group(spares="x").start().settle()
    group.set_nodes("abx")
    group.run(2)
    assert group.a.status().members == ["a", "b", "c"]
    group.start("x").settle()


def test_a_dead_node_can_be_replaced():
    group = Group(spares="x").start("abcx").settle()
    group.run(0.3)
    group.a.kill()
    group.set_nodes("xbc")
    group.settle()


def test_the_log_stays_short_in_memory_and_on_disk():
    group = Group().start().settle()
    group.period_s = 0.005
    group.run(15)
    assert group.a.service.count > 2000
    for replica in group.up:
        log = replica.member._log
        assert log.last - log.base < 130 and log.last - log.evicted < 15
        assert sum(map(len, replica.disk.files.values())) < 16_000


def test_a_follower_a_little_behind_is_served_from_the_disk_log():
    group = Group().start().settle()
    group.run(0.1)
    group.c.kill()
    group.run(0.5)
    assert group.a.member._log.evicted > 15
    group.start("c").settle()
    assert group.c.service.restores == 0
