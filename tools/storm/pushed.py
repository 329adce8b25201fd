"""Prints a scenario with more load, which falls once its faults are over. journal/limits.md has the runs.

    python tools/storm/pushed.py scenarios/storm.toml --scale 2 > twice.toml

Four fifths of the busy jobs are then paused. The drill's `--rounds` show when the rest are back on time.
"""

from pathlib import Path

import click
import msgspec
import tomli_w
from msgspec.structs import replace

from tallyhouse.drill import scenario as scenarios

PAUSED = 0.8
CALM_S = 10.0
IDLE_EVERY_S = 3600.0


def pushed(scenario, scale, haste):
    scenario = scenarios.scaled(scenario, scale)
    first, *others = scenario.jobs
    kinds = [replace(first, every_s=first.every_s / haste), *others]
    busy = [index for index, kind in enumerate(kinds) if kind.every_s < IDLE_EVERY_S]
    fall = [scenarios.PauseJobs(at_s=scenario.duration_s, fraction=PAUSED, kind=index) for index in busy]
    longer_s = scenario.duration_s + CALM_S
    return replace(scenario, jobs=kinds, events=scenario.events + fall, duration_s=longer_s, expect={})


@click.command()
@click.argument("file", type=Path)
@click.option("--scale", default=1.0, help="Times the workers and jobs.")
@click.option("--haste", default=1.0, help="Times as often, that the first kind of job starts a round.")
def main(file, scale, haste):
    print(tomli_w.dumps(msgspec.to_builtins(pushed(scenarios.load(file), scale, haste))))


if __name__ == "__main__":
    main()
