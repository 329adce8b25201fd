"""What has gone stays gone when a replica returns after a long time."""

import pytest

from tallyhouse.errors import Expired
from tallyhouse.rounds.replicated import records
from tallyhouse.wire.calls import ReadSeals
from tests.replica.test_simulated_shard import REPLICA
from tests.replica.test_spools import change, outcomes, paused_story, queue
from tests.replica.test_withdrawn import give_up


def do_without_a_follower(story, first=None, **fields):
    story.world.clock.run(2)
    next(node for node in story.nodes if node is not story.leader).kill(REPLICA)
    change(story, **first or {})
    change(story, **fields)
    for _ in range(60):  # so that it needs a snapshot
        change(story)
    story.world.clock.run(140)
    story.settle()
    story.world.clock.run(3)


def test_withdrawn_seals_that_expired_do_not_come_back():
    with paused_story() as story:
        change(story, spec={"keep": 3})
        queue(story, 1)
        give_up(story, ["a"])
        do_without_a_follower(story, state="running")
        for node in story.nodes:
            with pytest.raises(Expired):
                story.ask(node, ReadSeals(job=1, after=1, limit=1))


def test_a_replica_that_missed_a_raise_of_keep_deletes_nothing_that_it_extends():
    with paused_story() as story:
        change(story, spec={"keep": 30}, state="running")
        queue(story, 3)
        outcomes(story)
        do_without_a_follower(story, spec={"keep": 1000})
        for history in story.histories():
            assert sum(records.is_seal(key) for key, _ in history) == 3


def test_the_queue_on_disk_of_a_job_that_was_closed_is_deleted():
    with paused_story() as story:
        queue(story, 20)
        assert any(records.is_block(key) for key, _ in story.stored(story.leader))
        do_without_a_follower(story, {"cancel": True}, state="closed")
        assert not any(records.is_block(key) for history in story.histories() for key, _ in history)
