"""What a local cluster's processes cost in CPU, memory and disk over the timed part."""

import asyncio
import contextlib
import threading
from collections import Counter

import psutil

from tallyhouse.drill.clock import Clock
from tallyhouse.node.local import LocalCluster

SAMPLE_S = 0.5
MB = 1e6


class Usage:
    """Each process keeps its last reading, so one that is killed or restarted still counts."""

    def __init__(self, cluster: LocalCluster) -> None:
        self.figures: dict[str, float] = {}
        self.wiped: set[str] = set()  # nodes whose history did not simply grow
        self._cluster = cluster
        self._cpu_s: dict[tuple[str, psutil.Process], float] = {}
        self._peak_bytes = 0
        self._lock = threading.Lock()

    def sample(self) -> Counter[str]:
        """CPU seconds so far, by kind of process."""
        with self._lock:
            rss_bytes = 0
            for node in self._cluster.names:
                with contextlib.suppress(psutil.Error, KeyError):  # it is being killed
                    for name, pid in self._cluster.pids(node).items():
                        process = psutil.Process(pid)
                        self._cpu_s[name.partition("-")[0], process] = sum(process.cpu_times()[:2])
                        rss_bytes += process.memory_info().rss
            self._peak_bytes = max(self._peak_bytes, rss_bytes)
            totals: Counter[str] = Counter()
            for (kind, _), cpu_s in self._cpu_s.items():
                totals[kind] += cpu_s  # type: ignore[assignment]
            return totals

    def _history_bytes(self, node: str) -> int:
        total = 0
        data = self._cluster.config(node).data
        with contextlib.suppress(OSError):
            for path in data.rglob("*"):
                # A write-ahead log is scratch space, which is reused.
                if "history" in str(path.relative_to(data)) and not path.name.endswith(("-wal", "-shm")):
                    total += path.stat().st_size
        return total

    async def measure(self, clock: Clock, duration_s: float) -> None:
        await clock.until(0)
        began, before = clock.now(), await asyncio.to_thread(self.sample)
        stored = {node: self._history_bytes(node) for node in self._cluster.names}
        while clock.now() < duration_s:
            await clock.until(min(clock.now() + SAMPLE_S, duration_s))
            await asyncio.to_thread(self.sample)
        elapsed_s, spent = clock.now() - began, await asyncio.to_thread(self.sample) - before
        kept = stored.keys() - self.wiped or stored.keys()
        self.figures = {
            "coordinator_cores": spent.total() / elapsed_s,
            **{f"{kind}_cores": spent[kind] / elapsed_s for kind in ("gateway", "replica", "front")},
            "coordinator_rss_mb": self._peak_bytes / MB,
            "disk_mb_per_s": max(self._history_bytes(node) - stored[node] for node in kept) / MB / elapsed_s,
        }
