from types import SimpleNamespace

import pytest

from tallyhouse.rounds.leading.pace import FIRST_RESPITE_S, MISSES, PACE_S, RESPITE_S, STRAGGLER_S, Pacer
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.wire.mesh import TICK_S, round_key
from tests.rounds.bench import Bench, spec_of


def pacer_of(rounds, phase=0.0, **fields):
    bench = Bench(**fields)
    for _ in range(rounds):
        bench.submit()
    pacer = Pacer(bench.shard.machine, Surroundings(lambda name: True, phase=phase), 0.0)
    pacer.suit([bench.spec])
    return pacer


def entry_at(clock, opens=0, *elapsed):
    seals = [SimpleNamespace(elapsed=each) for each in elapsed]
    return SimpleNamespace(clock=clock, commands=[], opens=[0] * opens, seals=seals)


def test_a_busy_shard_logs_once_every_gateway_has_reported_at_the_tick():
    pacer = pacer_of(5)
    pacer.proposed([1, 2], 1.0)
    pacer.heard(1, 1.001)
    pacer.heard(2, pacer.tick)
    assert pacer.next_entry == pacer.tick + STRAGGLER_S
    pacer.heard(1, pacer.tick + 0.003)
    assert pacer.next_entry == pacer.tick + 0.003


def test_ticks_stop_for_a_while_when_reports_keep_missing_them():
    pacer = pacer_of(5)
    pacer.proposed([1], 1.0)
    for _ in range(MISSES):
        assert pacer.tick
        pacer.proposed([1], pacer.next_entry)
    assert pacer.tick is None
    pacer.proposed([1], pacer.next_entry + RESPITE_S)
    assert pacer.tick


def test_ticks_are_soon_back_after_a_burst_and_ever_later_while_reports_go_on_missing_them():
    pacer, clock, respites = pacer_of(5), 1.0, []
    for calm_s in (0, 0, 0, 0, 0, 0, 0, 2 * RESPITE_S):
        pacer.proposed([], clock := clock + calm_s)
        pacer.proposed([1], clock)
        while pacer.tick:
            pacer.proposed([1], clock := pacer.next_entry)
        stopped_at = clock
        while not pacer.tick:
            pacer.proposed([1], clock := pacer.next_entry)
        respites.append(clock - stopped_at)
    doubling = [min(FIRST_RESPITE_S * 2**count, RESPITE_S) for count in range(7)]
    assert respites == pytest.approx([*doubling, FIRST_RESPITE_S], abs=1.01 * PACE_S)


@pytest.mark.parametrize(("elapsed", "opens", "ticks"), [(20.0, 5, 2), (1.0, 5, 1), (20.0, 500, 1)])
def test_a_shard_with_few_and_slow_rounds_takes_every_other_tick(elapsed, opens, ticks):
    pacer = pacer_of(5)
    pacer.note_work(entry_at(9.0, opens, elapsed), 0, 0)
    pacer.proposed([1], 9.0)
    pacer.proposed([1], last := pacer.tick)
    assert pacer.tick - last == pytest.approx(ticks * TICK_S)


@pytest.mark.parametrize(
    ("usual_s", "results", "is_hurried"), [(0.03, 100, True), (1.0, 100, False), (0.03, 50_000, False)]
)
def test_a_quick_job_does_not_wait_for_slow_rounds_with_few_results(usual_s, results, is_hurried):
    pacer = pacer_of(60)
    pacer._machine.jobs[1].recent.append(("complete", usual_s))
    pacer.note_work(entry_at(9.0), results, 0)
    pacer.proposed([1], 9.0)
    pacer.submitted(1)
    assert (pacer.next_entry < 9.001) == is_hurried
    pacer.opened([round_key(1, 61)], 9.0)
    assert (pacer.pace(9.0 + usual_s) < 0.001) == (pacer.tick is None) == is_hurried
    assert pacer.pace(9.5) == PACE_S


@pytest.mark.parametrize(("results", "has_tick"), [(3, False), (50_000, True)])
def test_a_few_large_values_wait_for_no_tick(results, has_tick):
    pacer = pacer_of(60)
    pacer.note_work(entry_at(9.0), results, 1 << 20)
    pacer.proposed([1], 9.0)
    assert bool(pacer.tick) == has_tick


def test_frequent_rounds_have_ticks_if_they_are_slow():
    pacer = pacer_of(5)
    for deadline, has_ticks in (45, True), (1, False):
        pacer.suit([spec_of(every=0.2, deadline=deadline)])
        pacer.proposed([1], 1.0)
        assert bool(pacer.tick) == has_ticks


def test_shards_with_different_clocks_pick_the_same_ticks():
    first, second = pacer_of(5), pacer_of(5, phase=7.011)
    now = 40 * TICK_S
    first.proposed([1], now)
    second.proposed([1], now + 0.004 + 7.011)
    assert now < first.tick < now + 1.25 * TICK_S
    assert second.tick - 7.011 == pytest.approx(first.tick)


@pytest.mark.parametrize(
    ("rounds", "deadline", "reporters"), [(1, 2, [1]), (5, 9.5 * TICK_S, [1]), (5, 2, [])]
)
def test_a_quiet_or_hasty_shard_has_no_tick(rounds, deadline, reporters):
    pacer = pacer_of(rounds, deadline=deadline)
    pacer.proposed(reporters, 1.0)
    assert pacer.tick is None and pacer.next_entry <= 1.0 + PACE_S
