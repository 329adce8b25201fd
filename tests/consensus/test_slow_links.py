"""A snapshot reaches a follower over any link that makes progress."""

from dataclasses import replace

import pytest

from tallyhouse.consensus.messages import Chunk
from tests.sim.group import PADDING, SMALL, Group


@pytest.mark.parametrize("is_needed", [False, True])
def test_a_slow_link_carries_a_snapshot_about_once(is_needed):
    """Each chunk takes longer than any timeout. A leader that needs it for a quorum is deposed."""
    group = Group(tuning=replace(SMALL, chunk_bytes=20, snapshot_entries=200)).start().settle()
    slow = next(replica for replica in group.up if replica is not group.leader)
    slow.kill()
    group.run(12)
    group.period_s, carried = 0, []
    if is_needed:
        next(replica for replica in group.up if replica is not group.leader).kill()
    count, arrivals = len(group.history) - 1, group.network._last_arrival

    def delay(sender, receiver, message):
        if isinstance(message, Chunk) and message.data:
            carried.append(len(message.data))
            arrivals[sender, receiver] = max(arrivals[sender, receiver], group.clock.now) + 0.7

    group.network.watch = delay
    slow.start()
    group.until(lambda: slow.service.count >= count, 120)
    assert len(PADDING) < sum(carried) < 1.5 * len(PADDING)


def beside_purges(**tuning):
    """A group whose leader purges each second, while a snapshot takes six to reach the follower."""
    group = Group(tuning=replace(SMALL, chunk_bytes=20, snapshot_entries=100_000, **tuning)).start().settle()
    leader, arrivals = group.leader, group.network._last_arrival
    slow = next(replica for replica in group.up if replica is not leader)
    slow.kill()

    def delay(sender, receiver, message):
        if isinstance(message, Chunk) and message.data:
            arrivals[sender, receiver] = max(arrivals[sender, receiver], group.clock.now) + 0.2

    def run(seconds):
        for _ in range(seconds):
            leader.member.purge(leader.now - 100)
            group.run(1)

    run(3)
    group.network.watch = delay
    slow.start()
    return group, leader, slow, run


def test_a_follower_on_a_slow_link_catches_up_beside_frequent_purges():
    _, leader, slow, run = beside_purges()
    run(60)
    assert leader.service.count - slow.service.count <= 100
    assert slow.service.restores <= 2


def test_entries_that_wait_for_a_slow_follower_still_leave_the_disk():
    group, leader, _, run = beside_purges()
    run(3)
    applied = leader.status().applied
    run(1)
    assert leader.member._log.base < applied
    leader.kill()
    assert leader._store._log.open().base >= applied
    group.start().settle(30)


def test_the_entries_that_wait_for_a_slow_follower_are_bounded():
    group, leader, _, run = beside_purges(snapshot_bytes=5000)
    log = leader.member._log
    for _ in range(20):
        run(1)
        assert log.size_bytes(log.evicted, log.last) < 6000
    group.network.watch = lambda *_: None
    group.settle(30)
