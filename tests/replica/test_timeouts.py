"""What a shard does for a run that is out of time, on real replicas and the simulator's clock."""

import pytest
from msgspec.structs import replace

from tallyhouse.wire.calls import LAST_ROUND, as_resent
from tests.replica.test_simulated_shard import REPLICA
from tests.replica.test_spools import (
    assert_no_input_is_left,
    change,
    inputs_that_ran,
    paused_story,
    queue,
    send,
)
from tests.replica.test_withdrawn import give_up, settled


@pytest.mark.parametrize("count", [2, 40], ids=["singly", "in columns"])
@pytest.mark.parametrize("ahead", [0, 70], ids=["free slots", "spooled"])
def test_inputs_that_are_submitted_as_withdrawn_never_start(ahead, count):
    with paused_story(in_memory=64) as story:
        keys = queue(story, ahead)
        change(story, state="paused" if ahead else "running")
        late = [replace(story.submit(f"late{n}"), withdraws=True) for n in range(count)]
        assert send(story, late) == send(story, list(map(as_resent, late)))
        assert send(story, [story.submit("late0")]) == [ahead + count + 1]
        change(story, state="running")
        assert inputs_that_ran(story) == [*keys, *[None] * count, "late0"]
        assert_no_input_is_left(story)


def test_a_periodic_jobs_inputs_get_their_seals_at_once():
    with paused_story() as story:
        change(story, spec={"every": 5})
        give_up(story, ["a", "b"])
        assert [(seal.key, seal.cancelled) for seal in settled(story)] == [("a", True), ("b", True)]
        send(story, [story.submit("a")])
        change(story, state="running")
        assert inputs_that_ran(story) == [None, None, "a"]


def test_a_timeout_that_a_driver_left_behind_outlasts_its_leader():
    with paused_story() as story:
        send(story, [replace(story.submit("a"), owner=b"run")])
        change(story, until=LAST_ROUND, owner=b"run", stop_in=20)
        keys = [f"k{n}" for n in range(20)]
        for key in keys:
            send(story, [story.submit(key)])
        assert not settled(story)
        story.leader.kill(REPLICA)
        story.world.clock.run(22)
        change(story, state="running")
        assert inputs_that_ran(story) == [None, *keys]
        assert not story.leader.apps[1].service.machine.jobs[1].timeouts
