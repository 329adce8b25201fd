"""A cluster to abuse, with one honest job whose rounds must all be complete and on time meanwhile."""

import json
import resource
import threading
import time

import psutil
import pytest

import tallyhouse as th
from tallyhouse.node.local import LocalCluster
from tests.client.conftest import Crew

DEADLINE_S = 1.0
GROWTH_BYTES = 300 << 20  # of any one process


class Victim:
    def __init__(self, cluster, client):
        self.cluster, self.client = cluster, client
        self.crew = Crew(cluster, client)
        self.crew.hire(lambda task, _: 1, count=3)
        self.honest = self.crew.job(th.Sum(), fanout=3, floor=1, deadline=DEADLINE_S)
        self.answers, self.peaks = [], {}
        self.processes = self._processes()
        self.done = threading.Event()

    def watch(self):
        before = {key: process.memory_info().rss for key, process in self.processes.items()}
        while not self.done.wait(0.05):
            began = time.monotonic()
            self.answers.append((self.honest.submit(0).result(20).unchecked_value, time.monotonic() - began))
            for key, process in self.processes.items():
                self.peaks[key] = max(self.peaks.get(key, 0), process.memory_info().rss - before[key])

    def check(self):
        logged = [
            line for name in self.cluster.names for line in self.cluster.log(name).read_text().splitlines()
        ]
        grave = [
            line
            for line in logged
            if json.loads(line)["level"] not in ("info", "warning") or "Warning" in line
        ]
        assert not grave, "\n".join(sorted({json.loads(line).get("traceback", line) for line in grave})[:5])
        assert not any("th1." in line for line in logged)
        assert self._processes() == self.processes
        slowest, growth = max(took for _, took in self.answers), max(self.peaks.values())
        print(
            f"{len(self.answers)} honest rounds, the slowest {slowest:.3f} s; most growth {growth >> 20} MiB"
        )
        assert {value for value, _ in self.answers} == {3}
        assert slowest < DEADLINE_S + 1
        assert growth < GROWTH_BYTES, self.peaks

    def _processes(self):
        pids = {
            (node, name): pid for node in self.cluster.names for name, pid in self.cluster.pids(node).items()
        }
        return {key: psutil.Process(pid) for key, pid in pids.items()}


@pytest.fixture
def victim(tmp_path):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with LocalCluster(tmp_path / "cluster", shards=1, gateways=1) as cluster:
        with th.connect(cluster.profile(), node="a") as client:
            victim = Victim(cluster, client)
            watcher = threading.Thread(target=victim.watch, daemon=True)
            watcher.start()
            yield victim
            unbroken = watcher.is_alive()
            victim.done.set()
            watcher.join()
            victim.crew.dismiss()
        victim.check()
        assert unbroken
