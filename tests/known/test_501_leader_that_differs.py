import pytest

from tallyhouse.wire.calls import ReadSeals, Seals
from tests.known.symptom import known, shows
from tests.replica.test_mending import followers, graded_story, machine_of, swap_inputs
from tests.replica.test_simulated_shard import REPLICA
from tests.replica.test_witnesses import queue_two, resume, save_snapshot


@known("a leader and a follower confirm each other, and two followers' snapshots are a majority of disks")
@pytest.mark.parametrize("with_leader", [False, True])
def test_two_replicas_that_are_spoilt_alike_swap_no_inputs(with_leader):
    with graded_story() as story:
        one, other = followers(story)
        if with_leader:
            other.kill(REPLICA)
        queue_two(story)
        for node in one, story.leader if with_leader else other:
            swap_inputs(machine_of(node))
            if not with_leader:
                save_snapshot(story, node)
        resume(story)
        story.seal("eve")
        keys = [seal.key for seal in story.call(ReadSeals(job=1, after=2, limit=2), Seals).seals]
        shows(keys == ["dan", "cat"])
        assert keys == ["cat", "dan"]
