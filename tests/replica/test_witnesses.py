"""Which replica is taken to differ, and that nothing is answered from its state meanwhile."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from tallyhouse.consensus.follower import Follower
from tallyhouse.errors import NotLeader
from tallyhouse.wire.calls import ChangeJob, FindKey, PassLead, ReadSeals, Seals
from tests.replica.test_mending import (
    alarm_of,
    assert_mended,
    followers,
    graded_story,
    lose_an_input,
    machine_of,
    renumber,
    swap_inputs,
)
from tests.replica.test_simulated_shard import REPLICA


def queue_two(story):
    story.call(ChangeJob(job=1, client=b"c", serial=1, state="paused"))
    story.call(story.submit("cat")), story.call(story.submit("dan"))
    story.world.clock.run(1)


def resume(story):
    story.call(ChangeJob(job=1, client=b"c", serial=2, state="running"))


def save_snapshot(story, node):
    machine = node.hosts[1].member._machine
    machine.snapshot_wanted = True
    story.until(lambda: not machine.snapshot_wanted)


def assert_both_seal_in_order(story):
    assert story.seal("eve").round == 5
    seals = story.call(ReadSeals(job=1, after=2, limit=2), Seals).seals
    assert [seal.key for seal in seals] == ["cat", "dan"]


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
@pytest.mark.parametrize("memory_bytes", [0, 1 << 23])
@pytest.mark.parametrize("has_snapshots", [False, True])
def test_their_disks_decide_between_two_that_differ(on_leader, memory_bytes, has_snapshots):
    with graded_story(memory_bytes=memory_bytes) as story:
        leader, (present, absent) = story.leader, followers(story)
        odd, sound = (leader, present) if on_leader else (present, leader)
        absent.kill(REPLICA)
        queue_two(story)
        for node in (odd, sound) * has_snapshots:
            save_snapshot(story, node)
        spoilt, kept = machine_of(odd), machine_of(sound)
        swap_inputs(spoilt)
        resume(story)
        assert_both_seal_in_order(story)
        absent.start()
        story.until(lambda: story.is_whole)
        assert_mended(story)
        assert machine_of(sound) is kept and machine_of(odd) is not spoilt


def test_two_whose_disks_differ_too_wait_for_the_third():
    with graded_story() as story:
        leader, (odd, absent) = story.leader, followers(story)
        absent.kill(REPLICA)
        queue_two(story)
        spoilt, kept = machine_of(odd), machine_of(leader)
        swap_inputs(spoilt)
        save_snapshot(story, odd)
        resume(story)
        story.world.clock.run(1)
        clock = kept.clock
        story.world.clock.run(40)
        assert "waits for a majority" in alarm_of(story, leader) and kept.clock == clock
        absent.start()
        assert_both_seal_in_order(story)
        assert_mended(story)
        assert machine_of(leader) is kept and machine_of(odd) is not spoilt


def test_a_majority_of_disks_overrules_a_leader_that_has_saved_its_spoilt_state():
    with graded_story() as story:
        queue_two(story)
        swap_inputs(machine_of(story.leader))
        save_snapshot(story, story.leader)
        resume(story)
        assert_both_seal_in_order(story)
        assert_mended(story)


def test_with_no_two_disks_alike_the_shard_waits_for_an_operator_to_choose():
    with graded_story() as story:
        leader, others = story.leader, followers(story)
        queue_two(story)
        machines = list(map(machine_of, story.nodes))
        for node in others:
            machine_of(node).jobs[1].queue[0].input_hash = node.name.encode() * 16
            save_snapshot(story, node)
        resume(story)
        story.world.clock.run(5)
        story.ask(leader, PassLead(heir=others[0].name))
        story.world.clock.run(30)
        assert f"disagrees with {others[0].name} and {others[1].name}" in alarm_of(story, leader)
        assert not story.leader and list(map(machine_of, story.nodes)) == machines
        for node in others:
            node.kill(REPLICA)
        story.world.clock.run(3)
        story.recover()
        assert_both_seal_in_order(story)
        story.settle()
        assert_mended(story)


def test_followers_answer_under_a_leader_that_an_upgrade_chose():
    with graded_story() as story:
        for is_held_back in True, False:
            story.leader.hosts[1].hold_back(is_held_back)
        story.seal("cat")
        story.world.clock.run(1)
        read = ReadSeals(job=1, after=2, limit=1)
        assert story.ask(followers(story)[0], read) == story.ask(story.leader, read)


@pytest.mark.parametrize("strain_s", [0.0, 0.4])
def test_a_leader_whose_memory_is_spoilt_gives_not_even_one_reply_from_it(strain_s):
    with graded_story() as story:
        queue_two(story)
        story.leader.apps[1].service.strain_s = lambda: strain_s
        lose_an_input(machine_of(story.leader))
        assert story.call(story.submit("eve"), int) == 5
        assert [story.call(FindKey(job=1, key=key), int) for key in ("cat", "dan")] == [3, 4]
        resume(story)
        assert_both_seal_in_order(story)


def test_a_follower_gives_no_seal_until_the_state_that_made_it_has_been_compared():
    def deaf_to_the_verdict(follower, message, uptime_s, usual=Follower.append):
        usual(follower, replace(message, agreed=None), uptime_s)

    with graded_story() as story:
        read = ReadSeals(job=1, after=2, limit=1)
        with patch.object(Follower, "append", deaf_to_the_verdict):
            story.seal("cat")
            story.world.clock.run(4)
            with pytest.raises(NotLeader, match="its shard's"):
                story.ask(followers(story)[0], read)
        story.world.clock.run(1)
        assert story.ask(followers(story)[0], read) == story.ask(story.leader, read)


def test_followers_that_cannot_apply_an_entry_are_no_majority():
    with graded_story() as story:
        kept = machine_of(sound := story.leader)
        for node in followers(story):
            machine_of(node).jobs.submit = None
        assert story.seal("cat").round == 3
        assert_mended(story)
        assert machine_of(sound) is kept
