"""A majority decides which replica differs."""

from unittest.mock import patch

import pytest

from tallyhouse.errors import NotLeader
from tallyhouse.wire.calls import ChangeJob, ReadSeals, Seals
from tests.replica.test_mending import (
    alarm_of,
    assert_mended,
    followers,
    graded_story,
    machine_of,
    renumber,
    swap_inputs,
)
from tests.replica.test_simulated_shard import REPLICA


@pytest.mark.parametrize("on_leader", [False, True])
def test_an_idle_replica_that_differs_stops_answering_and_is_mended_with_no_further_entry(on_leader):
    with graded_story() as story:
        odd = story.leader if on_leader else followers(story)[0]
        with patch("tallyhouse.consensus.transfer.Outgoing.chunks", lambda *_: []):
            renumber(machine_of(odd))
            story.world.clock.run(1)
            assert "its state differs" in alarm_of(story, odd)
            assert not any(alarm_of(story, node) for node in story.nodes if node is not odd)
            with pytest.raises(NotLeader, match="differs"):
                story.ask(odd, ReadSeals(job=1, after=0, limit=1))
        assert_mended(story)
        assert story.seal("cat").round == 3
        assert_mended(story)


@pytest.mark.parametrize("on_leader", [False, True])
def test_two_that_differ_wait_for_the_third_to_decide(on_leader):
    with graded_story() as story:
        leader, (present, absent) = story.leader, followers(story)
        odd, sound = (leader, present) if on_leader else (present, leader)
        absent.kill(REPLICA)
        story.call(ChangeJob(job=1, client=b"c", serial=1, state="paused"))
        story.call(story.submit("cat")), story.call(story.submit("dan"))
        story.world.clock.run(1)
        spoilt, kept = machine_of(odd), machine_of(sound)
        swap_inputs(spoilt)
        story.call(ChangeJob(job=1, client=b"c", serial=2, state="running"))
        story.world.clock.run(1)
        clock = kept.clock
        story.world.clock.run(40)
        assert "waits for a majority" in alarm_of(story, leader) and kept.clock == clock
        absent.start()
        assert story.seal("eve").round == 5
        seals = story.call(ReadSeals(job=1, after=2, limit=2), Seals).seals
        assert [seal.key for seal in seals] == ["cat", "dan"]
        assert_mended(story)
        assert machine_of(sound) is kept and machine_of(odd) is not spoilt


def test_followers_that_cannot_apply_an_entry_are_no_majority():
    with graded_story() as story:
        kept = machine_of(sound := story.leader)
        for node in followers(story):
            machine_of(node).jobs.submit = None
        assert story.seal("cat").round == 3
        assert_mended(story)
        assert machine_of(sound) is kept


@pytest.mark.parametrize("strain_s", [0.0, 0.4])
def test_only_a_leader_with_time_to_spare_waits_to_be_confirmed(strain_s):
    with graded_story() as story:
        witnesses = story.leader.hosts[1].member._leader.witnesses
        story.leader.apps[1].service.strain_s = lambda: strain_s
        story.call(story.submit("cat"))
        assert story.world.clock.run(1, lambda: witnesses.is_awaited) == (not strain_s)
