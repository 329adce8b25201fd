"""A lone round whose results come close together takes one entry for them all."""

from tallyhouse.rounds.leading.leader import GATHER_S, QUICK_S
from tests.rounds.bench import Bench

GAP_S = GATHER_S * 2 / 3


def opened(fanout):
    bench = Bench(workers=fanout, fanout=fanout, quorum=1, deadline=60)
    bench.run(1)
    bench.shard.leader.command(bench.submission(), lambda _: None)
    bench.run(0.01)
    assert bench.fills
    return bench


def entries_while_answering(bench, seats):
    """The clock of each, while one result comes in each gap."""
    clocks = []
    for seat in seats:
        bench.now += GAP_S
        bench._report(results=bench.rows(1, [seat])[0].tobytes())
        if entry := bench.shard.propose(bench.now):
            bench.shard.apply(entry, bench.now)
            clocks.append(bench.now)
    return clocks


def test_results_that_keep_coming_share_the_entry_that_seals():
    bench = opened(10)
    assert entries_while_answering(bench, range(10)) == [bench.now] and len(bench.seals) == 1


def test_a_steady_trickle_is_logged_all_the_same():
    bench = opened(100)
    began = bench.now
    assert entries_while_answering(bench, range(50))[0] < began + QUICK_S + 2 * GATHER_S


def test_a_command_waits_for_no_more_results():
    bench, answers = opened(10), []
    entries_while_answering(bench, range(2))
    bench.shard.leader.command(None, answers.append)
    entries_while_answering(bench, range(2, 4))
    assert answers == [None]
