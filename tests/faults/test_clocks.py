"""Whole clusters that restart with wrong wall clocks, on the same boot of their machines or on a new one."""

import shutil
import time
from functools import partial

import pytest

import tallyhouse as th
from tallyhouse.node.local import LocalCluster
from tests.operations.helpers import fleet, job_of
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow

DAY = 86_400
WAIT_S = 30
MACHINE = """
import time
from tallyhouse.replica import anchor
wall = time.time
time.time = lambda: wall() + {ahead_s}
anchor.boot_id = lambda: {boot!r}
"""


def has_current_reading(path, boot):
    return path.exists() and {boot, "True"} <= set(path.read_text().split())


@pytest.fixture
def start(tmp_path, monkeypatch):
    """Kills every node, and starts each with its wall clock so far ahead. Those named have rebooted."""

    def start(ahead_s=(0, 0, 0), rebooted="", down_s=0.0):
        for name in cluster.names:
            cluster.kill(name)
        time.sleep(down_s)
        for name, seconds in zip(cluster.names, ahead_s, strict=True):
            if name in rebooted:
                boots[name] += "+"
                shutil.rmtree(cluster.config(name).marks)
            site = tmp_path / f"site-{name}"
            shutil.rmtree(site, ignore_errors=True)
            site.mkdir()
            (site / "sitecustomize.py").write_text(MACHINE.format(ahead_s=seconds, boot=boots[name]))
            monkeypatch.setenv("PYTHONPATH", str(site))
            cluster.restart(name)
        cluster.wait()
        for name, boot in boots.items():
            eventually(partial(has_current_reading, cluster.config(name).anchor(1), boot), WAIT_S)
        return cluster

    cluster = LocalCluster(tmp_path / "cluster", shards=1, gateways=1)
    boots = dict.fromkeys(cluster.names, "boot")
    yield start
    cluster.stop()


@pytest.mark.parametrize(
    ("ahead_s", "rebooted"),
    [
        ((2 * DAY, 2 * DAY, 2 * DAY), "abc"),
        ((2 * DAY, 2 * DAY, 2 * DAY), ""),
        ((2 * DAY, 2 * DAY, 0), "ab"),
        ((2 * DAY, -2 * DAY, 0), "abc"),
        ((-2 * DAY, -2 * DAY, -2 * DAY), "abc"),
    ],
)
def test_a_wrong_wall_clock_expires_nothing_and_is_logged(start, ahead_s, rebooted):
    cluster = start()
    with th.connect(cluster.profile()) as client:
        with fleet(cluster.profile("worker"), 2):
            client.wait_for_workers(2, timeout=WAIT_S)
            kept = job_of(client, "kept", 2, keep=3600, deadline=1, late_window=0)
            seal = kept.submit(1, key="key").result(WAIT_S)
        waiting = job_of(client, "waiting", 2, handler="absent", deadline=3600)
        waiting.submit(1)
        eventually(lambda: waiting.info().opened)
        start(ahead_s, rebooted)
        assert kept.seal(1) == seal and len(kept.seal(1).contributors()) == 2
        assert kept.submit(1, key="key").round == 1
        assert waiting.info().sealed == 0
    for name, seconds in zip(cluster.names, ahead_s, strict=True):
        said = "down for 1728" if rebooted == "abc" and min(ahead_s) > 0 else None
        if said:
            assert any(said in cluster.log(other).read_text() for other in cluster.names)
        elif seconds:
            eventually(lambda name=name: "wall clock has moved 172" in cluster.log(name).read_text(), WAIT_S)


@pytest.mark.parametrize(
    ("ahead_s", "rebooted"),
    [
        ((-DAY, -DAY, -DAY), ""),
        ((DAY, -DAY, 0), "ab"),
        ((DAY, 0, 0), "abc"),
    ],
)
def test_an_outage_is_counted_as_far_as_it_is_known(start, ahead_s, rebooted):
    cluster, down_s = start(), 4
    with th.connect(cluster.profile()) as client:
        began = time.monotonic()
        periodic = job_of(client, "periodic", 1, every=0.5, deadline=0.1, input=0)
        overdue = job_of(client, "overdue", 1, deadline=down_s - 1).submit(1)
        periodic.seal(1, timeout=WAIT_S)
        eventually(lambda: client.job("overdue").info().opened)
        start(ahead_s, rebooted, down_s)
        eventually(lambda: periodic.info().skipped >= 2 * down_s - 1, WAIT_S)
        info = periodic.info()
        assert info.opened + info.skipped <= 2 * (time.monotonic() - began) + 2
        elapsed = overdue.result(WAIT_S).record.elapsed
        if rebooted != "abc":  # some machine's monotonic clock ran through the outage
            assert elapsed > down_s
