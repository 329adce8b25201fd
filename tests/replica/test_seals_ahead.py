"""A waiting reader has its seal once the entry commits, and nobody is then told that it is missing."""

from contextlib import contextmanager
from unittest.mock import patch

import pytest

from tallyhouse.consensus.machine import Machine
from tallyhouse.errors import NotLeader
from tallyhouse.model.witness import latest
from tallyhouse.wire.calls import ChangeJob, ReadDetail, ReadSeals, ReplicaState, Seals
from tests.replica.test_mending import followers, machine_of
from tests.replica.test_simulated_shard import REPLICA, story_of


def start(story, call, reply=object):
    """The leader's replica alone."""
    node = story.leader
    return node.front.run(node.router.mesh.links[1, node.name].call(call, reply))


@contextmanager
def before_a_seal(**tuning):
    """Round 1 is open, and no follower applies the entry that seals it until `resume` is called."""
    with story_of(0, **{"large_bytes": 0} | tuning) as story:
        for node in story.nodes:
            node.kill(REPLICA)
        story.settle()
        story.until(lambda: story.leader)
        leader, stopped, usual = story.leader, [], Machine.apply
        service = leader.apps[1].service

        def apply(machine, now):
            if not stopped or machine.service is service:
                usual(machine, now)

        def encoded(entry, usual=service._encoded):
            stopped.extend(entry.seals)
            return usual(entry)

        with patch.object(Machine, "apply", apply), patch.object(service, "_encoded", encoded):
            story.call(ChangeJob(job=1, client=b"c", serial=1, state="paused"))
            story.call(story.submit("cat"))
            story.stopped = stopped
            yield story


def resume_job(story):
    start(story, ChangeJob(job=1, client=b"c", serial=2, state="running"))


def seal_ahead(story):
    reader = start(story, ReadSeals(job=1, after=0, wait=5), Seals)
    resume_job(story)
    [seal] = story.finish(reader).seals
    assert machine_of(story.leader).jobs[1].sealed == 0
    return seal


def test_calls_that_follow_a_seal_wait_until_it_is_applied_and_none_denies_it():
    with before_a_seal() as story:
        seal = seal_ahead(story)
        again = start(story, ReadSeals(job=1, after=0), Seals)
        onward = start(story, ReadSeals(job=1, after=1, witness=latest([seal], None)), Seals)
        calls = [again, onward, start(story, ReadDetail(job=1, round=1)), start(story, ReplicaState())]
        story.world.clock.run(0.05)
        assert not any(each.done() for each in calls)
        story.stopped.clear()
        assert [story.finish(each) for each in calls][:2] == [Seals([seal], False), Seals([], False)]


def test_the_next_leader_has_the_same_seal():
    with before_a_seal() as story:
        seal, leader = seal_ahead(story), story.leader
        waiting = start(story, ReadSeals(job=1, after=0), Seals)
        story.isolate(leader)
        with pytest.raises(NotLeader):
            story.finish(waiting)
        story.stopped.clear()
        story.until(lambda: story.leader)
        assert story.call(ReadSeals(job=1, after=0), Seals).seals == [seal]


def test_no_seal_is_given_from_an_entry_that_has_not_committed():
    with before_a_seal() as story:
        reader = start(story, ReadSeals(job=1, after=0, wait=5), Seals)
        others = followers(story)
        resume_job(story)
        story.until(lambda: story.stopped)
        for node in others:
            node.kill(REPLICA)
        with pytest.raises(NotLeader):
            story.finish(reader)


@pytest.mark.parametrize("why", ["unconfirmed", "small", "unwanted"])
def test_other_readers_wait_for_the_state(why):
    with before_a_seal(**{"large_bytes": 8192} if why == "small" else {}) as story:
        reader = start(story, ReadSeals(job=1, after=int(why == "unwanted"), wait=1), Seals)
        with patch.object(Machine, "is_confirmed", why != "unconfirmed"):
            resume_job(story)
            story.until(lambda: story.stopped)
            story.world.clock.run(0.05)
        assert not reader.done()
        story.stopped.clear()
        assert len(story.finish(reader).seals) == (why != "unwanted")
