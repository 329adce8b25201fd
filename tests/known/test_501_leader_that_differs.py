import pytest

from tallyhouse.wire.calls import ChangeJob, ReadSeals, Seals
from tests.known.symptom import known, shows
from tests.replica.test_mending import followers, graded_story, lose_an_input, machine_of, swap_inputs


@known("a majority confirms the state that an entry left only after the leader has replied from it")
def test_a_leader_whose_memory_is_spoilt_gives_not_even_one_reply_from_it():
    with graded_story() as story:
        story.call(ChangeJob(job=1, client=b"c", serial=1, state="paused"))
        assert story.call(story.submit("cat"), int) == 3
        lose_an_input(machine_of(story.leader))
        number = story.call(story.submit("dan"), int)
        shows(number == 3)
        assert number == 4


@known("they are the majority, and look just like sound followers of a spoilt leader")
@pytest.mark.parametrize(
    ("spoil", "spoilt_keys"), [(lose_an_input, ["dan", "eve"]), (swap_inputs, ["dan", "cat"])]
)
def test_two_followers_that_are_spoilt_alike_take_the_leaders_state(spoil, spoilt_keys):
    with graded_story() as story:
        story.call(ChangeJob(job=1, client=b"c", serial=1, state="paused"))
        assert [story.call(story.submit(key), int) for key in ("cat", "dan")] == [3, 4]
        story.settle()
        for node in followers(story):
            spoil(machine_of(node))
        story.call(ChangeJob(job=1, client=b"c", serial=2, state="running"))
        story.seal("eve")
        keys = [seal.key for seal in story.call(ReadSeals(job=1, after=2, limit=2), Seals).seals]
        shows(keys == spoilt_keys)
        assert keys == ["cat", "dan"]
