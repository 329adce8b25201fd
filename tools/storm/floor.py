"""The answer times that a scenario's workload allows a coordinator with given delays, and no other cost.

Run `python tools/storm/floor.py scenarios/storm.toml`. It models one pool and one kind of periodic job, with
the plan's own deaths, pauses and partitions. A silent worker's seat leaves the base when it is detected.
"""

import math
from pathlib import Path

import click
import numpy as np

from tallyhouse.drill import scenario
from tallyhouse.drill.fleet.answers import Z_99
from tallyhouse.drill.plan import Plan
from tallyhouse.timers import BEAT_S

AHEAD_S = 0.35  # before its start, that a round is dealt
SHARDS = 3
GOAL_S = 0.915
MOMENTS = np.arange(0.6, 2.0, 0.001)  # at which a round may close


def absences(plan, at):
    """From when until when each worker is away, going by the first absence that has not ended by then."""
    leaves, returns = plan.workers["dies"].copy(), np.full(len(plan.workers), np.inf)
    for event, workers, _ in plan.spells:
        if isinstance(event, scenario.PauseWorkers | scenario.PartitionWorkers) and at < event.ends_s:
            sooner = workers[event.at_s < leaves[workers]]
            leaves[sooner], returns[sooner] = event.at_s, event.ends_s
    return leaves, returns


def quorum_times(plan, detect_s, random):
    """Each round's start, and how long it takes to have its quorum."""
    [pool], [kind] = plan.scenario.workers, plan.scenario.jobs
    sigma = math.log(pool.work_ms.p99 / pool.work_ms.median) / Z_99
    for start in np.arange(0, plan.scenario.duration_s, kind.every_s / kind.count):
        leaves, _ = absences(plan, start - AHEAD_S)
        is_listed = (plan.workers["born"] < start - AHEAD_S) & (leaves + detect_s > start - AHEAD_S)
        seated = random.choice(np.flatnonzero(is_listed), kind.fanout)
        work = random.lognormal(math.log(pool.work_ms.median / 1000), sigma, kind.fanout)
        work *= np.where(plan.workers["slow"][seated], pool.slow.factor, 1)
        left = leaves[seated] - start
        is_lost, fails = left < work, random.random(kind.fanout) < pool.error_rate
        detected = left + detect_s - random.uniform(0, min(BEAT_S, detect_s), kind.fanout)
        fresh = np.sort(work[~(is_lost | fails)]).searchsorted(MOMENTS)
        out = np.sort(np.where(is_lost, detected, work)[is_lost | fails]).searchsorted(MOMENTS)
        has_quorum = fresh >= np.maximum(kind.floor * kind.fanout, kind.quorum * (kind.fanout - out))
        yield start, MOMENTS[has_quorum.argmax() if has_quorum.any() else -1]


def answer_times(plan, starts, times, path_s, tick_s, failover_s, random):
    sealed = starts + times + random.uniform(0, tick_s, len(times))
    for event in plan.scenario.node_events():
        is_held = (np.arange(len(times)) % SHARDS == 0) & (sealed + path_s > event.at_s)
        sealed[is_held] = sealed[is_held].clip(event.at_s + failover_s)
    return sealed + path_s - starts


@click.command()
@click.argument("file", type=Path)
def main(file):
    plan, random = Plan(scenario.load(file)), np.random.default_rng(0)
    print("detection path tick failover: p50 p99 p99.9, and rounds over the goal")
    for detect_s in 0.0, 0.29, 0.35, 0.45:
        starts, times = np.array(list(quorum_times(plan, detect_s, random))).T
        for delays in (0, 0, 0), (20, 12, 100), (20, 24, 100), (30, 24, 100), (30, 24, 300), (45, 24, 300):
            took = answer_times(plan, starts, times, *np.divide(delays, 1000), random)
            levels = np.percentile(took, [50, 99, 99.9]) * 1000
            print(f"{detect_s * 1000:.0f}", *delays, ":", *levels.round().astype(int), (took > GOAL_S).sum())


if __name__ == "__main__":
    main()
