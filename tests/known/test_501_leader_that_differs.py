from tallyhouse.wire.calls import ReadSeals, Seals
from tests.known.symptom import known, shows
from tests.replica.test_mending import followers, graded_story, machine_of, swap_inputs
from tests.replica.test_simulated_shard import REPLICA
from tests.replica.test_witnesses import queue_two, resume


@known("they confirm each other, so neither checks its state against its disk")
def test_a_leader_and_a_follower_that_are_spoilt_alike_swap_no_inputs():
    with graded_story() as story:
        present, absent = followers(story)
        absent.kill(REPLICA)
        queue_two(story)
        for node in story.leader, present:
            swap_inputs(machine_of(node))
        resume(story)
        story.seal("eve")
        keys = [seal.key for seal in story.call(ReadSeals(job=1, after=2, limit=2), Seals).seals]
        shows(keys == ["dan", "cat"])
        assert keys == ["cat", "dan"]
