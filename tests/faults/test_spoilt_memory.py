"""Real nodes, whose replicas swap two queued inputs in memory at a signal."""

import os
import signal
import time

import pytest

import tallyhouse as th
from tallyhouse.node.local import LocalCluster
from tests.cli.test_admin import serving, wait_for_status
from tests.worker.hosts import leader_of

SPOILER = """
import gc, os, pathlib, signal

def swap(*_):
    for each in gc.get_objects():
        if type(each).__name__ == "Job" and len(each.queue) == 2:
            each.queue.sort(key=lambda queued: queued.key, reverse=True)
            pathlib.Path(__file__).with_name(f"spoilt-{os.getpid()}").touch()

signal.signal(signal.SIGWINCH, swap)
"""


@pytest.mark.slow
@pytest.mark.parametrize("on_leader", [False, True])
def test_their_disks_decide_between_two_replicas_that_differ(tmp_path, monkeypatch, on_leader):
    (tmp_path / "sitecustomize.py").write_text(SPOILER)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with LocalCluster(tmp_path / "nodes", shards=1) as cluster, th.connect(cluster.profile()) as client:
        wait_for_status(cluster, serving("abc"))
        cluster.kill("c")
        job = client.job("j", handler="nobody", aggregate=th.Sum(), fanout=1, deadline=0.2)
        job.pause()
        tickets = [job.submit(key, key=key) for key in ("cat", "dan")]
        leader = leader_of(client, 1)
        odd = next(name for name in "ab" if (name == leader) == on_leader)
        pid = cluster.pids(odd)["replica-1"]
        while not (tmp_path / f"spoilt-{pid}").exists():
            os.kill(pid, signal.SIGWINCH)
            time.sleep(0.1)
        job.resume()
        assert [ticket.result(timeout=60).key for ticket in tickets] == ["cat", "dan"]
        assert [name for name in "ab" if "state differs" in cluster.log(name).read_text()] == [odd]
