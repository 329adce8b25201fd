"""A round that a cancel has stopped is open until its leader seals it."""

import pytest
from msgspec.structs import replace

from tallyhouse.errors import Unavailable
from tallyhouse.rounds.replicated.entry import CheckedSubmit, Reuse
from tests.rounds.bench import Bench


@pytest.mark.parametrize("joining", [lambda call: Reuse(call, 0, 1, 1), lambda call: CheckedSubmit(call, 0)])
def test_a_call_that_was_looked_up_before_the_stop_is_looked_up_again(joining):
    bench = Bench(deadline=60)
    submission = bench.submission(key="k")
    submission.call.owner = b"timed"
    bench.command(submission)
    bench.shard.leader.rounds.touch_in_turn = id  # it has yet to act on the stop
    bench.change(cancel=True, running=True, owner=b"timed")
    call = replace(submission.call, owner=b"", request=b"another")
    assert bench.command(joining(call)) == 1
    assert isinstance(bench.command(joining(replace(call, retry=True))), Unavailable)
