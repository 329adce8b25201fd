"""How short of CPU this machine is. Every batch has a fixed cost, so a starved shard makes fewer."""

import os

import psutil

MOST_STRETCH = 3.0
STARVED_PERCENT, EASY_PERCENT = 90, 70


class Strain:
    def __init__(self) -> None:
        self.stretch = 1.0  # the factor for the time between entries
        self.is_saturated = False

    def measure(self) -> None:
        """Judges the time since the last call, which should be about half a second."""
        usable = os.sched_getaffinity(0)
        busy = [percent for cpu, percent in enumerate(psutil.cpu_percent(percpu=True)) if cpu in usable]
        self.is_saturated = sum(busy) > STARVED_PERCENT * len(busy)
        if self.is_saturated:
            self.stretch = min(MOST_STRETCH, self.stretch * 1.3)
        elif sum(busy) < EASY_PERCENT * len(busy):
            self.stretch = max(1.0, self.stretch / 1.3)
