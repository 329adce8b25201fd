"""Outages just after the founding, and those that a forced recovery ends."""

import itertools
import math
from types import SimpleNamespace

import pytest

from tallyhouse.consensus.ballot import EPOCH_SHIFT
from tallyhouse.rounds.leading.presence.outages import Outages
from tests.seats.bench import Bench, counts


@pytest.mark.parametrize(("lost_at", "grace_ends"), [(-math.inf, -math.inf), (0.2, 3.25)])
def test_most_gateways_open_again_just_after_the_founding(lost_at, grace_ends):
    def opened(*times):
        return [SimpleNamespace(name=(0, "abc"[n]), opened_at=at, reports=1) for n, at in enumerate(times)]

    outages = Outages(is_founding=True)
    assert outages.grace_ends(opened(0, 0, 0), 3, -math.inf, 0.1) == -math.inf
    assert outages.grace_ends(opened(0, 0.25, 0.3), 3, lost_at, 0.35) == grace_ends


@pytest.mark.parametrize(("is_forced", "ending"), [(False, {"fresh": 1, "silent": 1}), (True, {"fresh": 2})])
def test_workers_have_longer_to_find_the_nodes_that_a_forced_recovery_leaves(is_forced, ending):
    bench = Bench(fanout=2, deadline=60, attempts=1)
    _, [searcher] = bench.hire("a", work_s=0), bench.hire("b")
    bench.submit()
    bench.run(1)
    for name in "abc":
        bench.nodes[name].kill()
    if is_forced:
        bench._terms = itertools.count(1 << EPOCH_SHIFT)
        bench.elect()
        bench.job(2)  # the epoch's first entry
        bench.run(0.1)
    bench.restart("a")
    bench.elect()
    bench.run(6)
    searcher.work_s = 0
    searcher.connect("a")
    bench.run(1)
    assert [counts(seal) for seal in bench.seals] == [ending]
