"""A large result is left out of the log, and every replica derives the same seal."""

import numpy as np
import pytest

from tallyhouse import Collect, VectorMean, Weighted
from tallyhouse.errors import TallyhouseError
from tallyhouse.model.seal import digest_of
from tallyhouse.rounds.replicated.entry import decode_entry
from tests.rounds.bench import Bench

DIM = 20_000


def seal_vectors(aggregate):
    bench = Bench(aggregate=aggregate, fanout=3, quorum=1)
    bench.submit(key="k")
    for seat in 2, 0, 1:
        bench.send(1, [seat], np.random.default_rng(seat).random(DIM, np.float32))
    return bench


@pytest.mark.parametrize(
    ("aggregate", "is_logged"),
    [(Collect(), False), (VectorMean(DIM), False), (VectorMean(DIM, trim=0.4), True)],
)
def test_a_follower_stores_its_leaders_seal(aggregate, is_logged):
    bench = seal_vectors(aggregate)
    [logged] = [seal for entry in bench.entries for seal in decode_entry(entry).seals]
    [seal] = bench.follower.seals
    assert bool(logged.result) == is_logged
    assert [seal] == bench.seals and seal.digest == digest_of(seal) and len(seal.result) > 8 * DIM
    assert bench.follower.machine.records == bench.shard.machine.records


def test_a_replica_that_would_derive_another_result_stops(monkeypatch):
    monkeypatch.setattr(Collect, "combine", lambda *_: b"another")
    with pytest.raises(TallyhouseError, match="do not combine to its leader's result"):
        seal_vectors(Collect())


@pytest.mark.parametrize(
    ("aggregate", "checksum"), [(Collect(), 14856938779350938100), (VectorMean(DIM), 10428303771419756436)]
)
def test_logged_checksums_hold_in_every_release(aggregate, checksum):
    """Stored logs replay only while these values combine to the same bytes. A change needs a new format."""
    bench = Bench(aggregate=aggregate, fanout=3, quorum=1)
    bench.submit(key="k")
    for seat in 2, 0, 1:
        bench.send(1, [seat], Weighted(np.arange(DIM, dtype=np.float32) / (7 + seat), 0.3 + seat))
    assert [each for entry in bench.entries for each in decode_entry(entry).derived.values()] == [checksum]
