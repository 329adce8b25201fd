"""Notes when the machine, and not the cluster, is what is slow."""

import os
import threading
from contextlib import suppress
from pathlib import Path
from time import monotonic, process_time

STALL_S = 0.1
SAMPLE_S = 0.2


def withheld_s():
    """By the name of each core, such as cpu0."""
    rows = map(str.split, Path("/proc/stat").read_text().splitlines())
    return {row[0]: int(row[8]) / os.sysconf("SC_CLK_TCK") for row in rows if row[0].startswith("cpu")}


class Starvation:
    """Writes a stall when its own sync is slow, the whole machine pauses, or one of `pids` gets no core.

    The waits of the `workers` among those are also written apart. So is time that the host withholds from
    one of `cores`.
    """

    def __init__(self, folder, write):
        self.pids, self.workers, self.cores = [], [], []
        self._write, self._stop = write, threading.Event()
        self._threads = [
            threading.Thread(target=self._watch_cores),
            threading.Thread(target=self._watch_pauses),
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
            totals = withheld_s() if self.cores else {}
            for pid in self.pids:
                with suppress(OSError):
                    totals[pid] = int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9
            waits = {pid: total - before.get(pid, total) for pid, total in totals.items()}
            before = totals
            for what, pids in ("core", self.pids), ("workers", self.workers), ("host", self.cores):
                if (waited_s := max((waits.get(pid, 0) for pid in pids), default=0)) > STALL_S:
                    self._write("stall", what, monotonic() - waited_s, monotonic())

    def _watch_pauses(self):
        """A host that pauses the machine leaves no trace in schedstat. Our own threads' work is no pause."""
        began, used = monotonic(), process_time()
        while not self._stop.wait(SAMPLE_S / 4):
            now, used_now = monotonic(), process_time()
            if (paused_s := now - began - SAMPLE_S / 4 - (used_now - used)) > STALL_S:
                self._write("stall", "machine", now - paused_s, now)
            began, used = now, used_now

    def _watch_disk(self, path):
        with open(path, "wb", buffering=0) as file:
            while not self._stop.wait(SAMPLE_S / 4):
                began = monotonic()
                file.write(b".")
                os.fdatasync(file.fileno())
                if monotonic() - began > STALL_S:
                    self._write("stall", "disk", began, monotonic())
