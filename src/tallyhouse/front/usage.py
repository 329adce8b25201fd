"""What one node's processes and history cost."""

import contextlib
from pathlib import Path

import numpy as np
import psutil

from tallyhouse.formats.file_names import HISTORY, paths_in
from tallyhouse.wire.api import NodeUsage, ProcessUsage


def read_usage(supervisor_pid: int, data: Path | None) -> NodeUsage:
    """Blocks. History and descriptors are measured only if the `data` folder is given."""
    processes = []
    with contextlib.suppress(psutil.Error):  # the node is being killed
        supervisor = psutil.Process(supervisor_pid)
        for process in supervisor, *supervisor.children():
            with contextlib.suppress(psutil.Error), process.oneshot():
                cpu_s, resident_bytes = sum(process.cpu_times()[:2]), process.memory_info().rss
                descriptors = process.num_fds() if data else None
                processes.append(
                    ProcessUsage(process.pid, process.name(), cpu_s, resident_bytes, descriptors)
                )
    folders = paths_in(data / "history", HISTORY) if data else []
    history_bytes = sum(_database_bytes(folder / "history.sqlite") for folder in folders)
    return NodeUsage(processes, history_bytes if data else None)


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
