"""A closed follower finishes what its chain had accepted, whatever is asked again above it."""

import pytest
from msgspec.structs import replace

from tallyhouse.model.job import JobInfo
from tallyhouse.wire.calls import CreateJob, DescribeJob
from tests.following.test_forgotten_keys import HEAD, SECOND, THIRD, answer, ask, change, story  # noqa: F401
from tests.replica.test_simulated_shard import SPEC

FOURTH = 4


@pytest.mark.parametrize("closed", [THIRD, FOURTH])
def test_a_round_that_is_asked_again_takes_the_place_of_no_accepted_input(story, closed):  # noqa: F811
    story.call(CreateJob(job=FOURTH, name="fourth", spec=replace(SPEC, source="third", late="refuse")))
    ask(story, "a", "a")
    change(story, HEAD, state="paused")
    for key in "bcd":
        ask(story, key, key)
    change(story, closed, state="closed")
    assert story.call(replace(story.submit("a"), job=SECOND, instead_of=1), int) == 2
    change(story, HEAD, state="running")
    story.world.clock.run(3)
    assert [answer(story, closed, key) for key in "abcd"] == [2, 3, 4, 5]
    assert story.call(DescribeJob(job=closed), JobInfo).state == "closed"
