from tallyhouse.wire.calls import ReadSeals, Seals
from tests.replica.test_spools import change, paused_story, queue
from tests.replica.test_withdrawn import give_up


def test_a_reader_is_woken_when_rounds_that_settled_as_withdrawn_have_their_turn():
    with paused_story(in_memory=2000) as story:
        queue(story, 1)
        give_up(story, [f"w{n}" for n in range(900)])
        change(story, cancel=["k1"])
        began = story.world.clock.now
        assert story.call(ReadSeals(job=1, after=900, wait=20), Seals).seals
        assert story.world.clock.now - began < 5
