"""A node puts off the search of a large heap for an hour, and then makes it in one step."""

import gc
import time

import pytest

from tallyhouse import values
from tallyhouse.consensus.tuning import Tuning
from tallyhouse.rounds.replicated.entry import CheckedSubmit
from tallyhouse.wire.calls import Submit
from tests.known.symptom import known, shows
from tests.rounds.bench import Bench

ROUNDS = 65_536


@pytest.mark.slow
@known("a full collection goes through every open round in one step", strict=False)
def test_a_full_collection_does_not_outlast_an_election_with_many_open_rounds():
    bench = Bench(deadline=600)
    for number in range(ROUNDS):
        call = Submit(job=1, input=values.encode(0), request=b"%d" % number)
        bench.shard.leader.command(CheckedSubmit(call, 0), lambda answer: None)
        bench.run(0.02 if number % 100 == 99 else 0)
    bench.run(1)
    assert len(bench.shard.machine.open) == ROUNDS
    began = time.thread_time()
    gc.collect()
    shows(time.thread_time() - began > Tuning().election_s)
