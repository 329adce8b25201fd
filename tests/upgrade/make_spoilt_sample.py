"""Writes a stopped cluster that 0.5.0 has spoilt, as its replay could differ from its first apply.

It must be run by that release, as make_sample.py says. It fails if its timing misses. It takes one of these:

- `crashing`: Every replica fails as it replays its log.
- `shifted`: One follower has lost a queued input, and has its later rounds under the wrong keys.
- `renumbered`: After a rolling restart, the newest rows of that time are displaced, and no backup has them.
- `stranded`: Two replicas have cut off their newest rows and doubt the rest. The third is numbered otherwise.
"""

import asyncio
import os
import sys
import tarfile
import tempfile
import time
from contextlib import ExitStack
from multiprocessing import get_context
from pathlib import Path
from unittest.mock import patch

from msgspec.msgpack import encode

import tallyhouse as th
from tallyhouse.node.local import LocalCluster
from tests.upgrade import summary
from tests.worker.hosts import eventually

# The only change to the release: a shard's replica takes a snapshot only when a file appears.
SNAPSHOT_ON_DEMAND = """
import os
from tallyhouse.consensus.machine import Machine
usual, flag = Machine.next_save, os.environ["SNAPSHOT_FLAG"]
def next_save(self, purge, now):
    if hasattr(self.service, "archive") and os.path.exists(flag):
        os.remove(flag)
        self.snapshot_wanted = True
    return usual(self, False, now)
Machine.next_save = next_save
"""
WAVES = {"fanout": 3, "wave": 1, "until": th.Lead(1), "floor": 0.3}
DEADLINE_S = 12


async def work(task):
    await asyncio.sleep(task.input - time.time())
    return f"grade of {task.key}"


def serve(profile, version):
    worker = th.Worker(profile, name=version)
    worker.handler("work", version=version)(work)
    worker.run()


class Site:
    def __init__(self, home, stack):
        self.home, self.workers = home, []
        (home / "sitecustomize.py").write_text(SNAPSHOT_ON_DEMAND)
        with patch("secrets.token_bytes", bytes):
            self.cluster = LocalCluster(home / "sample" / "cluster", shards=1, gateways=1)
        self.restart("abc")
        stack.enter_context(self.cluster)
        for version in "v1", "v2":
            worker = get_context("spawn").Process(
                target=serve, args=(self.cluster.profile("worker"), version)
            )
            worker.start()
            self.workers.append(worker)
            stack.callback(worker.kill)
        self.client = stack.enter_context(th.connect(self.cluster.profile("admin")))
        self.client.wait_for_workers(2, timeout=20)
        self.seals, self.told = {}, {}

    def job(self, name, **settings):
        return self.client.job(name, handler="work", aggregate=th.Vote(), deadline=DEADLINE_S, **settings)

    def grade(self, *keys):
        for key in keys:
            self.job("plain", fanout=1, version="v2").submit(0, key=key).result(10)
        self.read_seals()

    def read_seals(self):
        jobs = [job for job in self.client.jobs() if job.name != "ballast"]
        self.seals = {job.name: summary.seals_of(self.client.job(job.name), job.sealed) for job in jobs}
        time.sleep(2.5)  # history is written once a second

    def snapshot(self, names):
        time.sleep(1)  # followers apply in batches
        for name in names:
            (self.home / name).touch()
        eventually(lambda: not any((self.home / name).exists() for name in names))
        time.sleep(1)

    def restart(self, names):
        for name in names:
            self.cluster.kill(name)
        for name in names:
            with patch.dict(os.environ, PYTHONPATH=str(self.home), SNAPSHOT_FLAG=str(self.home / name)):
                self.cluster.restart(name)
        time.sleep(10)

    def roles(self):
        leader = self.client.status().leaders[1]
        return leader, *(name for name in "abc" if name != leader)

    def has_logged(self, text, names):
        return all(text in self.cluster.log(name).read_text() for name in names)

    def replace_open_keys(self):
        """Each key's two rounds settle in one entry, the later first. A replay stores three records fewer."""
        job, end = self.job("waves", version="v2", **WAVES), time.time() + 5
        rounds = [job.submit(end, key=key) for key in "abc"]
        self.snapshot("abc")
        rounds += [job.submit(end - 0.0001, key=key, replace=True) for key in "abc"]
        assert {each.result(20).status for each in rounds} == {"complete"}

    def look_up_slowly(self, is_paused):
        """Rounds settle while a key's lookup waits for a version. A replay refuses its submit."""
        job = self.job("waves", late_window=0, **WAVES)
        self.job("ballast", fanout=1, every=0.3, input=0, version="v2")
        job.submit(0, key="ann", version="v1").result(10)
        end = time.time() + DEADLINE_S - 1
        for keys in "ab", "cd":
            for key in keys:
                job.submit(end, key=key, version="v2")
            self.snapshot("abc" * (keys == "ab"))
        time.sleep(end - 1 - time.time())
        if is_paused:
            job.pause()
        self.workers[0].kill()
        time.sleep(0.4)
        self.told = {key: job.submit(0, key=key).round for key in ("ann", "bob", "cat")}
        time.sleep(1)
        self.client.job("ballast").close()
        self.read_seals()


def crashing(site):
    site.look_up_slowly(is_paused=False)
    site.restart("abc")
    assert site.has_logged("is not in memory", "abc")


def shifted(site):
    site.look_up_slowly(is_paused=True)
    odd = site.roles()[1]
    site.restart(odd)
    site.snapshot("abc")
    assert site.has_logged("numbered differently", odd)


def renumbered(site):
    site.replace_open_keys()
    site.grade("ann", "bob")
    leader, *followers = site.roles()
    for name in followers:
        site.restart(name)
    site.grade("cat", "dan")
    site.snapshot(followers)
    site.restart(leader)
    assert site.has_logged("numbered differently", followers)


def stranded(site):
    site.grade("ann")
    site.replace_open_keys()
    site.grade("bob")
    ballast = site.job("ballast", fanout=1, every=3600, paused=True)
    for _ in range(12):  # so that the replay takes several steps
        ballast.set_input(bytes(1_000_000))
    site.snapshot("a")
    site.restart("abc")
    site.snapshot("bc")
    assert site.has_logged("which a recovery gave up", "bc")


def main(home, kind):
    with ExitStack() as stack:
        site = Site(home, stack)
        {each.__name__: each for each in (crashing, shifted, renumbered, stranded)}[kind](site)
        for name in "abc":
            site.cluster.kill(name)
    root = home / "sample"
    for pattern in "**/*.key", "**/node.pem", "**/node.log":
        for path in root.glob(pattern):
            path.unlink()
    (root / "expected.msgpack").write_bytes(encode({"seals": site.seals, "told": site.told}))
    with tarfile.open(Path(__file__).with_name(f"72387eaa-{kind}.tar.xz"), "w:xz") as archive:
        archive.add(root, ".")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        main(Path(folder), sys.argv[1])
