"""Large entries stall any leader, so they are no reason to choose another."""

from random import Random

import pytest
from msgspec.structs import replace

from tallyhouse import values
from tests.replica.test_simulated_shard import REPLICA, story_of
from tests.replica.test_spools import send


def send_large(story, name):
    calls = [story.submit(f"{name}-{number}") for number in range(4)]
    send(story, [replace(call, input=values.encode(Random(call.key).randbytes(700_000))) for call in calls])


@pytest.mark.parametrize(
    ("since_s", "stall_s", "is_kept"),
    [(0.05, 0.22, True), (0.05, 0.33, True), (0.05, 0.5, False), (2.5, 0.22, False)],
)
def test_a_leader_may_stall_a_little_longer_just_after_a_large_entry(since_s, stall_s, is_kept):
    with story_of(0) as story:
        send_large(story, "large")
        story.world.clock.run(since_s)
        story.call(story.submit("small"), int)
        (leader := story.leader).pause(REPLICA, stall_s)
        story.world.clock.run(1)
        assert (story.leader is leader) == is_kept


@pytest.mark.parametrize(
    ("is_large", "stalls", "is_kept"), [(True, 6, True), (False, 6, False), (True, 12, False)]
)
def test_a_leader_makes_way_only_for_more_stalls_than_its_entries_explain(is_large, stalls, is_kept):
    with story_of(0) as story:
        story.world.clock.run(6)
        if is_large:
            send_large(story, "large")
        story.call(story.submit("small"), int)
        leader = story.leader
        for _ in range(stalls):
            leader.pause(REPLICA, 0.095)
            story.world.clock.run(0.1)
        story.world.clock.run(3)
        assert (story.leader is leader) == is_kept
