import pytest
from msgspec.structs import replace

from tallyhouse.wire.calls import LAST_ROUND
from tests.replica.test_spools import change, inputs_that_ran, paused_story, send


@pytest.mark.parametrize("owner", [b"", b"second"])
def test_a_run_that_only_looked_for_grades_keeps_the_queued_rounds_that_it_was_given(owner):
    with paused_story() as story:
        keys = list("abcdefgh")
        first = send(story, [replace(story.submit(key), owner=b"first") for key in keys])
        found = send(story, [replace(story.submit(key), owner=owner, only_finds=True) for key in keys[1:]])
        change(story, cancel=True, until=LAST_ROUND, owner=b"first")
        change(story, state="running")
        assert found == first[1:] and inputs_that_ran(story) == [None, *keys[1:]]
