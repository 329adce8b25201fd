"""What a cluster's processes cost in CPU, memory and disk over the timed part."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable

from tallyhouse.drill.clock import Clock
from tallyhouse.node.process import TITLE
from tallyhouse.wire.api import NodeUsage

SAMPLE_S = 0.5
MB = 1e6

# Given a node and whether to measure its history. None if the node is down.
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

    async def sample(self) -> None:
        await asyncio.gather(*(self._sample(node) for node in self._nodes))

    async def _sample(self, node: str, history: bool = False) -> int | None:
        usage = await self._read(node, history) or NodeUsage([], None)
        self._cpu_s[node] |= {(each.pid, each.name): each.cpu_s for each in usage.processes}
        self._resident_bytes[node] = sum(each.resident_bytes for each in usage.processes)
        self._peak_bytes = max(self._peak_bytes, sum(self._resident_bytes.values()))
        return usage.history_bytes

    async def measure(self, clock: Clock, duration_s: float) -> None:
        await clock.until(0)
        spent: defaultdict[str, float] = defaultdict(float)  # CPU seconds, by kind of process
        grown: dict[str, int] = {}

        async def follow(node: str) -> None:
            stored = await self._sample(node, history=True)
            before = self._cpu_s[node].copy()
            while clock.now() + SAMPLE_S < duration_s:
                await asyncio.sleep(SAMPLE_S)
                await self._sample(node)
            await clock.until(duration_s)
            if (after := await self._sample(node, history=True)) is not None and stored is not None:
                grown[node] = after - stored
            for (pid, name), cpu_s in self._cpu_s[node].items():
                spent[name.removeprefix(TITLE).partition("-")[0]] += cpu_s - before.get((pid, name), 0)

        await asyncio.gather(*map(follow, self._nodes))
        self.figures = {
            "coordinator_cores": sum(spent.values()) / duration_s,
            **{f"{kind}_cores": spent[kind] / duration_s for kind in ("gateway", "replica", "front")},
            "coordinator_rss_mb": self._peak_bytes / MB,
        }
        if kept := grown.keys() - self.wiped or grown.keys():
            self.figures["disk_mb_per_s"] = max(grown[node] for node in kept) / MB / duration_s
