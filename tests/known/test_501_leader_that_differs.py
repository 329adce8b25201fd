from tallyhouse.wire.calls import ChangeJob
from tests.known.symptom import known, shows
from tests.replica.test_mending import graded_story, lose_an_input, machine_of


@known("a majority confirms the state that an entry left only after the leader has replied from it")
def test_a_leader_whose_memory_is_spoilt_gives_not_even_one_reply_from_it():
    with graded_story() as story:
        story.call(ChangeJob(job=1, client=b"c", serial=1, state="paused"))
        assert story.call(story.submit("cat"), int) == 3
        lose_an_input(machine_of(story.leader))
        number = story.call(story.submit("dan"), int)
        shows(number == 3)
        assert number == 4
