"""Steps of a leader whose length follows one job's open rounds, against the timeout for an election."""

import gc
import time

import pytest

from tallyhouse import limits, values
from tallyhouse.consensus.tuning import Tuning
from tallyhouse.rounds.replicated.entry import CheckedSubmit
from tallyhouse.wire.calls import Submit
from tests.known.symptom import known, shows
from tests.rounds.bench import Bench


@pytest.mark.slow
@known("a full collection and a new leader each go through every open round in one step", strict=False)
def test_no_step_outlasts_an_election_with_as_many_open_rounds_as_a_job_may_have():
    bench = Bench(deadline=600)
    for number in range(limits.SUBMITTED_ROUNDS):
        call = Submit(job=1, input=values.encode(0), request=b"%d" % number)
        bench.shard.leader.command(CheckedSubmit(call, 0), lambda answer: None)
        bench.run(0.02 if number % 100 == 99 else 0)
    bench.run(1)
    assert len(bench.shard.machine.open) == limits.SUBMITTED_ROUNDS
    for step in lambda: bench.shard.lead(2, bench.now), gc.collect:
        began = time.thread_time()
        step()
        shows(time.thread_time() - began > Tuning().election_s)
