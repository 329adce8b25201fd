"""A node runs, and its replica is still reading its disk."""

from unittest.mock import patch

import pytest

from tallyhouse.replica.history import upgrading
from tallyhouse.rounds.replicated.entry import FORMAT
from tallyhouse.wire.calls import ChangeJob
from tests.replica.test_mending import alarm_of, followers, graded_story
from tests.replica.test_simulated_shard import REPLICA


@pytest.mark.parametrize("node_runs", [True, False])
def test_an_upgrade_does_not_pass_over_a_replica_that_may_be_reviewing_its_log(node_runs):
    with graded_story() as story:
        story.call(ChangeJob(job=1, client=b"c", serial=1, state="paused"))
        story.call(story.submit("cat"))
        story.settle()
        *early, late = story.nodes
        for node in story.nodes:
            node.kill(REPLICA)
        if not node_runs:
            story.isolate(late)
        with patch.multiple(upgrading, FORMATS=(FORMAT,), ABSENT_S=6.0, BETTER_S=7.0):
            for node in early:
                node.start()
            story.world.clock.run(15)
            assert (story.leader is None) == node_runs
            assert any("after an upgrade" in node.hosts[1].status().waiting for node in early) == node_runs
            late.start()
            story.until(lambda: story.leader, 5)


def test_nobody_is_told_to_give_up_history_that_it_may_have():
    with graded_story() as story:
        leader, (other, late) = story.leader, followers(story)
        late.kill(REPLICA)
        for node in leader, other:
            node.apps[1].archive.set_aside()
        story.seal("cat")
        story.world.clock.run(6)
        alarm = alarm_of(story, leader)
        assert f"wait for that of node {late.name}" in alarm and "recover" not in alarm
        story.isolate(late)
        story.world.clock.run(6)
        assert "recover --accept-data-loss" in alarm_of(story, leader)
