"""What a shard does for a run that is out of time, on real replicas and the simulator's clock."""

import pytest
from msgspec.structs import replace

from tallyhouse.wire.calls import as_resent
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
