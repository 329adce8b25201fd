"""What a cluster's processes cost in CPU, memory and disk over the timed part."""

import asyncio
import csv
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable
from pathlib import Path

from tallyhouse.drill.clock import Clock
from tallyhouse.node.process import TITLE
from tallyhouse.wire.api import NodeUsage

SAMPLE_S = 0.5
THOROUGH_S = 5.0
MB = 1e6
USAGE_FILE = "usage.csv"

# Given a node and whether to be thorough. None if the node is down.
Reader = Callable[[str, bool], Awaitable[NodeUsage | None]]


class Usage:
    """Each process keeps its last reading, so one that is killed or restarted still counts."""

    def __init__(self, nodes: list[str], read: Reader) -> None:
        self.figures: dict[str, float] = {}
        self.wiped: set[str] = set()  # nodes whose history did not simply grow
        self._nodes, self._read = nodes, read
        self._cpu_s: defaultdict[str, dict[tuple[int, str], float]] = defaultdict(dict)  # by node
        self._resident_bytes: dict[str, int] = {}
        self._peak_bytes = 0
        self._rows: list[tuple[object, ...]] = []

    async def sample(self) -> None:
        await asyncio.gather(*(self._sample(node) for node in self._nodes))

    def save(self, folder: Path) -> None:
        with (folder / USAGE_FILE).open("w", newline="") as file:
            heading = "at_s", "node", "process", "pid", "cpu_s", "resident_mb", "descriptors"
            csv.writer(file).writerows([heading, *sorted(self._rows)])

    async def _sample(self, node: str, at_s: float | None = None) -> int | None:
        """Given the time to file it under, the reading is thorough and kept."""
        usage = await self._read(node, at_s is not None) or NodeUsage([], None)
        for each in usage.processes if at_s is not None else ():
            cost = round(each.cpu_s, 2), round(each.resident_bytes / MB, 1), each.descriptors
            self._rows.append((at_s, node, each.name.removeprefix(TITLE), each.pid, *cost))
        self._cpu_s[node] |= {(each.pid, each.name): each.cpu_s for each in usage.processes}
        self._resident_bytes[node] = sum(each.resident_bytes for each in usage.processes)
        self._peak_bytes = max(self._peak_bytes, sum(self._resident_bytes.values()))
        return usage.history_bytes

    async def measure(self, clock: Clock, duration_s: float) -> None:
        await clock.until(0)
        spent: defaultdict[str, float] = defaultdict(float)  # CPU seconds, by kind of process
        grown: dict[str, int] = {}

        async def follow(node: str) -> None:
            stored, filed_s = await self._sample(node, 0.0), 0.0
            before, read_s = self._cpu_s[node].copy(), duration_s
            while clock.now() + SAMPLE_S < duration_s:
                await asyncio.sleep(SAMPLE_S)
                due_s = math.floor(clock.now() / THOROUGH_S) * THOROUGH_S
                await self._sample(node, due_s if filed_s < due_s < duration_s else None)
                filed_s = due_s
                if not before and self._cpu_s[node] and clock.now() + SAMPLE_S < duration_s:
                    # It missed its first reading, so the rest of the run stands for the whole.
                    before, read_s = self._cpu_s[node].copy(), duration_s - clock.now()
            await clock.until(duration_s)
            if (after := await self._sample(node, duration_s)) is not None and stored is not None:
                grown[node] = after - stored
            for (pid, name), cpu_s in self._cpu_s[node].items():
                kind = name.removeprefix(TITLE).partition("-")[0]
                spent[kind] += (cpu_s - before.get((pid, name), 0)) * duration_s / read_s

        await asyncio.gather(*map(follow, self._nodes))
        self.figures = {
            "coordinator_cores": sum(spent.values()) / duration_s,
            **{f"{kind}_cores": spent[kind] / duration_s for kind in ("gateway", "replica", "front")},
            "coordinator_rss_mb": self._peak_bytes / MB,
        }
        if kept := grown.keys() - self.wiped or grown.keys():
            self.figures["disk_mb_per_s"] = max(grown[node] for node in kept) / MB / duration_s
