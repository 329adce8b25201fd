import pytest

from tallyhouse.rounds.leading.closing import combining
from tallyhouse.wire.calls import ReadSeals, Seals
from tests.known.symptom import known, shows
from tests.replica.test_mending import followers, graded_story, machine_of, swap_inputs
from tests.replica.test_simulated_shard import REPLICA
from tests.replica.test_witnesses import queue_two, resume, save_snapshot
from tests.seats.bench import Bench


@known("a leader and a follower confirm each other, and two followers' snapshots are a majority of disks")
@pytest.mark.parametrize("with_leader", [False, True])
def test_two_replicas_that_are_spoilt_alike_swap_no_inputs(with_leader):
    with graded_story() as story:
        one, other = followers(story)
        if with_leader:
            other.kill(REPLICA)
        queue_two(story)
        for node in one, story.leader if with_leader else other:
            swap_inputs(machine_of(node))
            if not with_leader:
                save_snapshot(story, node)
        resume(story)
        story.seal("eve")
        keys = [seal.key for seal in story.call(ReadSeals(job=1, after=2, limit=2), Seals).seals]
        shows(keys == ["dan", "cat"])
        assert keys == ["cat", "dan"]


@known("only the leader combines a round's values, and no replica checks the result")
def test_a_result_that_was_spoilt_in_the_leaders_memory_is_not_sealed(monkeypatch):
    def sealed():
        bench = Bench(fanout=1, keep_values=True)
        bench.hire("a", work_s=0)
        bench.submit()
        return [seal.result for seal in bench.seals]

    def spoilt_once(pieces):
        monkeypatch.undo()
        result = yield from combining._stored_form(pieces)
        return result[:-1] + bytes([result[-1] ^ 1])

    [right] = sealed()
    monkeypatch.setattr(combining, "_stored_form", spoilt_once)
    results = sealed()
    shows(results not in ([], [right]))
    assert results in ([], [right])
