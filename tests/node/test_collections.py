"""A search of a leader's whole heap must end before its followers give up on it."""

import gc
import time

import pytest

from tallyhouse.consensus.tuning import Tuning
from tallyhouse.replica.starvation import burden_s
from tests.rounds.test_many_open_rounds import with_open_rounds

ROUNDS = 65_536


@pytest.mark.slow
@pytest.mark.timed(alone=True)  # a busy neighbour slows the search of a large heap
def test_a_full_collection_does_not_outlast_the_wait_for_a_leader_with_many_open_rounds():
    gc.freeze()  # what other tests have left
    try:
        bench = with_open_rounds(ROUNDS)
        began = time.thread_time()
        gc.collect()
        assert time.thread_time() - began < Tuning().election_s + burden_s(len(bench.shard.machine.open))
    finally:
        gc.unfreeze()
