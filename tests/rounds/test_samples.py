"""Quoting errors takes its share of a leader's step and no more, and every seal still gets its samples."""

import numpy as np
import pytest

from tallyhouse import values
from tallyhouse.aggregates import VectorMean, quoting
from tallyhouse.aggregates.credentials import without_credentials
from tallyhouse.rounds.leading.closing import samples
from tallyhouse.rounds.leading.closing.allowance import STEP_S
from tallyhouse.wire.worker import ERROR
from tests.rounds.bench import Bench

ROUNDS = 60


@pytest.mark.parametrize("is_an_error", [True, False])
def test_a_burst_of_failures_is_quoted_a_few_at_a_time(is_an_error, monkeypatch):
    bench = Bench(aggregate=VectorMean(8), fanout=1, attempts=1, deadline=60)
    for _ in range(ROUNDS):
        bench.submit()
    searches = []  # for credentials: the entries that had been made before each

    def search(*arguments, **options):
        searches.append(len(bench.entries))
        return without_credentials(*arguments, **options)

    for module in quoting, samples:
        monkeypatch.setattr(module, "without_credentials", search)
    bench.shard.leader._surroundings.stopwatch = lambda: len(searches) * STEP_S / 4
    rows = np.concatenate([bench.rows(number, [0], "x")[0] for number in range(1, ROUNDS + 1)])
    rows["word"] = range(ROUNDS)
    if is_an_error:
        rows["kind"] = ERROR
    blobs = [b"trouble %d" % n if is_an_error else values.encode(f"trouble {n}") for n in range(ROUNDS)]
    bench.deliver(rows, blobs)
    bench.run(1)
    assert all(f"trouble {n}" in seal.errors[0] for n, seal in enumerate(bench.seals))
    assert len(bench.seals) == ROUNDS
    assert max(map(searches.count, searches)) <= 10


def test_a_long_array_is_quoted_by_its_ends():
    assert "..., " in quoting.quote_for(blob := values.encode(np.zeros(384, "f4")))(blob)
