"""A request that waits for its seal while a forced recovery gives its round's number to another input."""

import pytest

import tallyhouse as th
from tallyhouse import values
from tallyhouse.model.question import hash_of_input
from tallyhouse.web.seals import _json_if_judged
from tallyhouse.wire.calls import Submit
from tests.rounds.bench import Bench


@pytest.mark.parametrize("key", ["k", None])
def test_a_waiting_submit_is_given_no_other_inputs_seal(key):
    def render(input):
        data = values.encode(input)
        call = Submit(job=1, input=data, input_hash=hash_of_input(data), request=b"", key=key)
        return _json_if_judged(bench.seals[0], bench.follower.machine.jobs[1].info(1), call)

    bench = Bench()
    bench.submit(0, key=key)
    bench.send(1, range(10))
    bench.run(0.5)
    assert b'"complete"' in render(0)
    with pytest.raises(th.Conflict, match="lost in a forced recovery"):
        render(1)
