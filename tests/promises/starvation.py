"""Notes when the machine, and not the cluster, is what is slow."""

import os
import threading
from contextlib import suppress
from pathlib import Path
from time import monotonic

STALL_S = 0.1
SAMPLE_S = 0.2


class Starvation:
    """Writes a stall whenever a sync of its own is slow, or one of `pids` could run but got no core.

    The waits of the `workers` among those are also written apart.
    """

    def __init__(self, folder, write):
        self.pids, self.workers, self._write, self._stop = [], [], write, threading.Event()
        self._threads = [
            threading.Thread(target=self._watch_cores),
            threading.Thread(target=self._watch_disk, args=[folder / "sync"]),
        ]
        for thread in self._threads:
            thread.start()

    def close(self):
        self._stop.set()
        for thread in self._threads:
            thread.join()

    def _watch_cores(self):
        before = {}
        while not self._stop.wait(SAMPLE_S):
            totals = {}
            for pid in self.pids:
                with suppress(OSError):
                    totals[pid] = int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9
            waits = {pid: total - before.get(pid, total) for pid, total in totals.items()}
            before = totals
            for what, pids in ("core", self.pids), ("workers", self.workers):
                if (waited_s := max((waits.get(pid, 0) for pid in pids), default=0)) > STALL_S:
                    self._write("stall", what, monotonic() - waited_s, monotonic())

    def _watch_disk(self, path):
        with open(path, "wb", buffering=0) as file:
            while not self._stop.wait(SAMPLE_S / 4):
                began = monotonic()
                file.write(b".")
                os.fdatasync(file.fileno())
                if monotonic() - began > STALL_S:
                    self._write("stall", "disk", began, monotonic())
