"""A paused job closes only once its queue has been cancelled, and then every round seals and is counted."""

import pytest

from tallyhouse.errors import Conflict
from tallyhouse.wire.calls import ChangeJob, ReadSeals, Seals
from tests.replica.test_simulated_shard import REPLICA
from tests.replica.test_spools import change, info, inputs_that_ran, paused_story, queue, send
from tests.replica.test_withdrawn import give_up, settled


@pytest.mark.parametrize("in_memory", [4, 100])
@pytest.mark.parametrize("spec", [{}, {"every": 0.3}, {"keep": 20}])
def test_the_inputs_before_a_settled_round_seal_as_cancelled(in_memory, spec):
    with paused_story(in_memory=in_memory) as story:
        change(story, spec=spec)
        queue(story, 10)
        give_up(story, ["a"])
        send(story, [story.submit("dropped")])
        story.world.clock.run(25)
        [early] = settled(story)
        with pytest.raises(Conflict, match="paused with 11 inputs queued"):
            story.ask(story.leader, ChangeJob(job=1, state="closed"))
        assert (info(story).state, info(story).submitted) == ("paused", 12)
        change(story, cancel=True)
        assert change(story, state="closed").state == "closed"
        for node in story.nodes:
            node.kill(REPLICA)
        story.settle()
        assert inputs_that_ran(story) == [None] * 12
        assert story.call(ReadSeals(job=1, after=10, limit=1), Seals).seals == [early]
        assert story.call(ReadSeals(job=1, after=12), Seals) == Seals([], True)
        assert (info(story).sealed, info(story).withdrawn) == (12, 12)
