"""Nobody follows an abandoned history, nor a recovery that a revoked token ordered."""

import pytest
from msgspec.structs import replace

from tallyhouse.consensus.ballot import epoch
from tallyhouse.errors import NotLeader
from tallyhouse.wire.calls import ForceRecover, ReadSeals, ReplicaState, Seals
from tests.replica.test_simulated_shard import REPLICA, story_of


def keys_of(story):
    return [seal.key for seal in story.call(ReadSeals(job=1, after=0), Seals).seals]


def abandon_a_majority(story):
    """Only the fronts, which the simulator never restarts, remember the recovery."""
    survivor, *abandoned = story.nodes
    story.seal("before")
    story.world.clock.run(0.5)
    for node in abandoned:
        node.kill(REPLICA)
    story.world.clock.run(1)
    story.recover()
    story.seal("recovered")
    survivor.kill(REPLICA)
    for node in abandoned:
        node.start()
    story.world.clock.run(5)
    return survivor, abandoned


def test_an_abandoned_majority_that_hears_of_the_recovery_waits_for_its_log():
    with story_of(0) as story:
        _, abandoned = abandon_a_majority(story)
        assert story.leader is None
        assert all("a recovery was forced" in node.hosts[1].status().waiting for node in abandoned)
        story.settle()
        assert keys_of(story) == ["before", "recovered"]


def test_it_can_be_recovered_in_turn():
    with story_of(0) as story:
        abandon_a_majority(story)
        story.recover()
        story.seal("again")
        assert keys_of(story) == ["before", "again"]


def alarm_of(story, node):
    return story.ask(node, ReplicaState())["alarm"]


def meshes_of(node):
    return node.router.mesh, node.apps[1].replica.mesh


def force_behind_a_cut(story, revoked):
    """The majority seals a round and revokes those tokens, while `former` recovers the shard at one node."""
    story.seal("before")
    story.world.clock.run(0.5)
    lone = next(node for node in story.nodes if node is not story.leader)
    others, heal = [node for node in story.nodes if node is not lone], story.isolate(lone)
    story.seal("confirmed")
    view = replace(story.world.view, version=2, revoked=revoked)
    for node in others:
        node.config.view = lambda: view
        for process, mesh in zip((node.front, node.running["replica", 1]), meshes_of(node), strict=True):
            process.feed(mesh.learn, view)
    story.world.clock.run(1)
    gone, term = [node.name for node in others], lone.hosts[1].status().term
    story.ask(lone, ForceRecover(gone=gone, term=term, least_epoch=10_000, author="former"))
    story.until(lambda: lone.leads(1))
    return lone, others, heal


@pytest.mark.parametrize("restarts", [False, True])
def test_a_recovery_by_a_revoked_token_is_refused_and_gives_way(restarts):
    with story_of(0) as story:
        lone, others, heal = force_behind_a_cut(story, ["former"])
        for node in story.nodes if restarts else ():
            node.kill(REPLICA)
            node.start()
        heal()
        story.world.clock.run(10)
        assert story.leader in others and keys_of(story) == ["before", "confirmed"]
        assert not any(epoch(node.hosts[1].status().term) for node in others)
        assert story.seal("after").round == 3
        with pytest.raises(NotLeader):
            story.ask(lone, ReadSeals(job=1, after=0))
        alarms = {node: alarm_of(story, node) for node in story.nodes}
        assert "revoked token former" in alarms.pop(lone) and not any(alarms.values())


def test_one_replica_that_refuses_it_does_not_stop_the_recovered_side():
    with story_of(0) as story:
        lone, (returning, dead), heal = force_behind_a_cut(story, ["former"])
        dead.kill(REPLICA)
        story.world.clock.run(2)
        heal()
        story.world.clock.run(10)
        assert story.leader is lone
        assert "refuses a recovery" in alarm_of(story, returning)


def test_a_recovery_by_a_good_token_is_followed():
    with story_of(0) as story:
        _, _, heal = force_behind_a_cut(story, ["another"])
        heal()
        story.settle()
        assert keys_of(story) == ["before"]
