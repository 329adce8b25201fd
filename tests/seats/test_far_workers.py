"""A hold is taken from the times of seals, which include the way to the workers and back."""

import statistics
from collections import deque

import pytest

from tallyhouse.rounds.leading import hurry
from tests.seats.bench import TICK_S, Bench

WORK_S, EVERY_S = 0.6, 0.25  # so each worker always has other tasks, and may hold its results


def move_away(bench, worker, way_s):
    """Its bytes take that long to arrive."""
    send, step, on_the_way = worker.send, worker.step, deque()
    worker.send = lambda data: on_the_way.append((bench.now + way_s, data))

    def step_far_away(now):
        step(now)
        while on_the_way and on_the_way[0][0] <= now + TICK_S / 2:
            send(on_the_way.popleft()[1])

    worker.step = step_far_away


def play(way_s, seconds=25):
    """The times of the last rounds, and the holds that they were given."""
    bench = Bench()
    workers = bench.hire("abc" * 4, work_s=WORK_S, slots=16)
    for worker in workers:
        move_away(bench, worker, way_s)
    bench.job(2, input=0, fanout=len(workers), every=EVERY_S, deadline=2)
    bench.run(seconds)
    assert {seal.status for seal in bench.seals} == {"complete"}
    return [seal.elapsed for seal in bench.seals[-40:]], [t.offer.hold_ms for t in workers[0].tasks[-40:]]


@pytest.mark.parametrize("way_s", [0.06, 0.1])
def test_a_long_way_does_not_make_each_hold_longer_than_the_last(way_s):
    near, far = (statistics.mean(play(each)[0]) for each in (0, way_s))
    assert far - near - way_s < way_s / 2


def test_near_workers_still_hold_most_results_until_shortly_before_the_quorum():
    times, holds_ms = play(0)
    assert max(times) < WORK_S + hurry.TRANSIT_S
    assert sum(hold_ms < 1000 * (WORK_S - 2 * hurry.TRANSIT_S) for hold_ms in holds_ms) <= len(holds_ms) / 8
