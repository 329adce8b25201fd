from tallyhouse.wire.calls import ChangeJob, ReadSeals, Seals
from tests.known.symptom import known, shows
from tests.replica.test_mending import graded_story, machine_of, swap_inputs


@known("followers check an entry only once it has committed, so the leader's state is the reference")
def test_a_leader_whose_memory_is_spoilt_does_not_pass_on_its_state():
    with graded_story() as story:
        story.call(ChangeJob(job=1, client=b"c", serial=1, state="paused"))
        assert [story.call(story.submit(key), int) for key in ("cat", "dan")] == [3, 4]
        story.world.clock.run(6)
        swap_inputs(machine_of(story.leader))
        story.call(ChangeJob(job=1, client=b"c", serial=2, state="running"))
        story.seal("eve")
        keys = [seal.key for seal in story.call(ReadSeals(job=1, after=2, limit=2), Seals).seals]
        shows(keys == ["dan", "cat"])
        assert keys == ["cat", "dan"]
