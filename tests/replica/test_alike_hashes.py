"""A queue on disk knows its keys by short hashes, which may be alike."""

from tallyhouse.rounds.replicated.parts import spool
from tests.replica.test_simulated_shard import REPLICA
from tests.replica.test_spools import change, inputs_that_ran, paused_story, queue


def test_a_cancel_by_key_withdraws_no_other_key_with_its_hash(monkeypatch):
    monkeypatch.setattr(spool, "_hash", lambda label: 0xABCDEF00 + label[-1])
    with paused_story() as story:
        keys = queue(story, 30)
        change(story, cancel=["k17", "absent5"])
        for node in story.nodes:
            node.kill(REPLICA)
        story.settle()
        change(story, state="running")
        assert inputs_that_ran(story) == [None if key == "k17" else key for key in keys]
