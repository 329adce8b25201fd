"""What a local cluster's processes cost in CPU, memory and disk over the timed part."""

import asyncio
import contextlib
import threading
from collections import defaultdict
from pathlib import Path

import numpy as np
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

    def sample(self) -> dict[str, float]:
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
            totals: defaultdict[str, float] = defaultdict(float)
            for (kind, _), cpu_s in self._cpu_s.items():
                totals[kind] += cpu_s
            return totals

    def _history_bytes(self) -> dict[str, int]:
        folders = {node: self._cluster.config(node).data / "history" for node in self._cluster.names}
        return {node: sum(map(_database_bytes, folder.rglob("*.sqlite"))) for node, folder in folders.items()}

    async def measure(self, clock: Clock, duration_s: float) -> None:
        await clock.until(0)
        began, before = clock.now(), await asyncio.to_thread(self.sample)
        stored = await asyncio.to_thread(self._history_bytes)
        while clock.now() < duration_s:
            await clock.until(min(clock.now() + SAMPLE_S, duration_s))
            await asyncio.to_thread(self.sample)
        elapsed_s, after = clock.now() - began, await asyncio.to_thread(self.sample)
        spent = {kind: cpu_s - before.get(kind, 0) for kind, cpu_s in after.items()}
        grown = await asyncio.to_thread(self._history_bytes)
        kept = stored.keys() - self.wiped or stored.keys()
        self.figures = {
            "coordinator_cores": sum(spent.values()) / elapsed_s,
            **{f"{kind}_cores": spent[kind] / elapsed_s for kind in ("gateway", "replica", "front")},
            "coordinator_rss_mb": self._peak_bytes / MB,
            "disk_mb_per_s": max(grown[node] - stored[node] for node in kept) / MB / elapsed_s,
        }


def _database_bytes(path: Path) -> int:
    """A SQLite file's size once its write-ahead log is folded in. Each commit in that log states it."""
    sizes = [0]
    with contextlib.suppress(OSError, ValueError):
        sizes.append(path.stat().st_size)
        with open(f"{path}-wal", "rb") as log:
            page_bytes = int.from_bytes(log.read(32)[8:12], "big")
            frames = np.fromfile(log, [("page", ">u4"), ("pages", ">u4"), ("rest", f"V{16 + page_bytes}")])
        sizes.append(int(frames["pages"].max()) * page_bytes)
    return max(sizes)
