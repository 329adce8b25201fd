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
