"""This release and the next share a cluster. `next_build.py` makes that one."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from unittest.mock import patch

import pytest
from msgspec import Raw
from msgspec.msgpack import decode

import tallyhouse as th
from tallyhouse.config.profile import load_profile
from tallyhouse.formats.numbers import CATALOG_FORMAT, OWN_RELEASE, RELEASE, SHARD_FORMAT
from tallyhouse.model.seal import digest_of
from tallyhouse.model.view import HTTP_PORT
from tallyhouse.node.local import LocalCluster
from tallyhouse.wire.api import FinalizeUpgrade
from tests.operations.helpers import fleet, is_ready, job_of, run, status_of
from tests.upgrade import next_build, pin, summary
from tests.upgrade.next_build import NUMBER
from tests.worker.hosts import eventually

WAIT_S = 30
DEADLINE_S = 2
OLD = {"shard": SHARD_FORMAT, "catalog": CATALOG_FORMAT}
NEW = {"shard": NUMBER, "catalog": NUMBER}

# A driver of the next release, which tries its new setting in a new job and in an old one.
USE_THE_SETTING = """
import sys, tallyhouse as th
from tallyhouse.model.job import JobInfo, JobSpec
from tallyhouse.wire.api import Forward, OpenJob
from tallyhouse.wire.calls import ChangeJob

with th.connect(sys.argv[1], node=sys.argv[2]) as client:
    old = client.job("old").info()
    spec = JobSpec(handler="h", aggregate=th.Sum(), fanout=1, deadline=2, added_setting=7)
    change = ChangeJob(job=old.id, spec={"added_setting": 7}, client=b"next", serial=1)
    for call in OpenJob(name="new", spec=spec), Forward(shard=old.shard, call=change):
        try:
            print(client.call(call, JobInfo).spec.added_setting)
        except th.Invalid as error:
            print(error)
    print(bool(client.job("old").info().added_count))
"""

CHECK_THE_PINS = """
import pathlib, sys
from tests.upgrade import pin, test_formats

pin.FOLDER = pathlib.Path(sys.argv[1])
for format in pin.FORMATS:
    test_formats.test_each_number_that_it_still_writes_is_written_as_pinned(format)
test_formats.test_an_earlier_formats_logs_replay_as_they_were_pinned(int(sys.argv[2]))
"""

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def next_release(tmp_path_factory):
    return next_build.make(tmp_path_factory.mktemp("next"))


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path / "cluster", shards=2, gateways=1) as cluster:
        eventually(lambda: all(is_ready(cluster, name) for name in cluster.names), WAIT_S)
        yield cluster


def start(cluster, name, release, wait=True):
    if cluster.running(name):
        assert cluster.terminate(name) == 0
    with patch.dict(os.environ, release):
        cluster.restart(name)
    if wait:
        eventually(lambda: is_ready(cluster, name), WAIT_S)


def upgrade(cluster, *arguments, status=0):
    return run("upgrade", *arguments, "--profile", cluster.profile("admin"), status=status)


def in_force(cluster):
    return json.loads(upgrade(cluster, "status", "--json"))["in_force"]


def metrics_of(cluster, name):
    host, port = cluster.config(name).listen(HTTP_PORT)
    token = {"Authorization": f"Bearer {load_profile(cluster.profile('admin')).token}"}
    with urllib.request.urlopen(urllib.request.Request(f"http://{host}:{port}/metrics", None, token)) as page:
        return page.read().decode()


def use_the_setting(cluster, release, node):
    command = [sys.executable, "-c", USE_THE_SETTING, cluster.profile(), node]
    return subprocess.run(command, env=release, check=True, stdout=subprocess.PIPE, text=True).stdout


def is_refused(output):
    *refusals, has_counted = output.splitlines()
    cure = "`added_setting` needs a newer format", "`tallyhouse upgrade finalize`"
    return all(words in each for each in refusals for words in cure) and has_counted == "False"


def snapshot_formats(cluster, name):
    """Of a node that is down."""
    stored = (summary.stored_by(cluster.folder(name), cluster.config(name).cluster, n) for n in range(3))
    return [each.snapshot and decode(each.snapshot.data, type=tuple[int, Raw])[0] for each in stored]


def snapshot_times(cluster, name):
    paths = [cluster.config(name).log(group) / "snapshot" for group in range(3)]
    return [path.stat().st_mtime if path.exists() else 0 for path in paths]


def check_reads(cluster, tmp_path):
    """By this release's client and command line, through nodes of either."""
    for name in cluster.names:
        with th.connect(cluster.profile(), node=name) as client:
            assert sorted(job.name for job in client.jobs()) == ["j", "old"]
            seal = client.job("old").seal(1)
            assert digest_of(seal.record) == seal.record.digest and seal.contributors()
    run("backup", tmp_path / "backup.thb", "--profile", cluster.profile("admin"))
    assert "is whole" in run("backup", tmp_path / "backup.thb", "--check")


def check_no_replica_differed(cluster):
    for name in cluster.names:
        log = cluster.log(name).read_text()
        assert not [words for words in ("cannot apply", "crashed", "damaged", "call failed") if words in log]


@pytest.mark.timed
def test_nodes_are_upgraded_one_at_a_time_under_load_and_can_go_back(cluster, next_release, tmp_path):
    with fleet(cluster.profile("worker"), 12), th.connect(cluster.profile()) as client:
        client.wait_for_workers(12, timeout=WAIT_S)
        jobs = [job_of(client, name, 6, every=0.2, deadline=DEADLINE_S, input=1) for name in ("old", "j")]
        for name in "ab":
            start(cluster, name, next_release)
        releases = [node["release"]["name"] for node in status_of(cluster)["nodes"]]
        assert releases == ["next", "next", RELEASE] and "Start or upgrade c," in upgrade(cluster, "status")
        assert f"node c runs release {RELEASE};" in upgrade(cluster, "finalize", status=1)
        assert is_refused(use_the_setting(cluster, next_release, "c"))
        check_reads(cluster, tmp_path)

        start(cluster, "c", next_release)
        began = time.time()
        gone = job_of(client, "gone", 1)
        assert gone.submit(5).result(WAIT_S).value == 5
        gone.delete()  # so that the catalog too writes a snapshot, for the old release to read
        assert is_refused(use_the_setting(cluster, next_release, "c"))
        eventually(lambda: min(snapshot_times(cluster, "a")) > began, WAIT_S)
        assert cluster.terminate("a") == 0
        assert snapshot_formats(cluster, "a") == [CATALOG_FORMAT, SHARD_FORMAT, SHARD_FORMAT]
        assert "node a is down" in upgrade(cluster, "finalize", status=1)
        start(cluster, "a", {})
        assert in_force(cluster) == OLD

        start(cluster, "a", next_release)
        assert f"shard format {NUMBER} and catalog format {NUMBER}" in upgrade(cluster, "finalize")
        jobs[0].seal(jobs[0].info().opened + 1, timeout=WAIT_S)
        assert use_the_setting(cluster, next_release, "b").split() == ["7", "7", "True"]
        assert "nothing to finalize" in upgrade(cluster, "status")

        assert sorted(job.name for job in client.jobs()) == ["j", "new", "old"]  # this driver is now old
        for job in jobs:
            job.close()
            seals = list(job.seals())
            assert {seal.status for seal in seals} == {"complete"} and job.info().skipped == 0
            assert max(seal.record.elapsed for seal in seals) < DEADLINE_S
            assert all(seal.value == seal.fresh + seal.late for seal in seals)
    eventually(lambda: f'tallyhouse_format_in_force{{kind="shard"}} {NUMBER}' in metrics_of(cluster, "a"))
    assert 'tallyhouse_node_release{node="c",release="next"} 1' in metrics_of(cluster, "a")
    check_no_replica_differed(cluster)


def test_the_switch_outlives_its_leaders_and_an_old_node_that_returns_does_no_harm(cluster, next_release):
    admin = cluster.profile("admin")
    with fleet(cluster.profile("worker"), 3), th.connect(admin) as client:
        client.wait_for_workers(3, timeout=WAIT_S)
        job = job_of(client, "old", 3)
        first = job.submit(1).result(WAIT_S)
        for name in cluster.names:
            start(cluster, name, next_release)
        with th.connect(cluster.profile()) as driver, pytest.raises(th.Unauthorized):
            driver.call(FinalizeUpgrade(formats=OWN_RELEASE.formats), None)

        # No shard has a majority as the catalog switches, and its leader is killed before any has.
        late = eventually(lambda: status_of(cluster)["leaders"][0], WAIT_S)
        others = [name for name in cluster.names if name != late]
        shards = [pid for name in cluster.names for pid in shard_pids(cluster, name)]
        with frozen(shards):
            assert "Shards 1, 2 switch" in upgrade(cluster, "finalize", "--timeout", 0, status=1)
            cluster.kill(late)
        began = time.time()
        eventually(lambda: json.loads(upgrade(cluster, "status", "--json"))["switching"] == [], WAIT_S)
        assert in_force(cluster) == NEW and job.submit(2).result(WAIT_S).value == 6
        assert run("audit", "--profile", admin).count("finalized the upgrade") == 1

        # It has yet to hear of its shards' switch. Then it has all of the new data, and goes back again.
        for _ in range(2):
            start(cluster, late, {}, wait=False)
            cluster.kill(others[0])
            for node in late, others[1]:
                eventually(lambda node=node: advises_the_upgrade(cluster, node, late), WAIT_S)
            assert not is_ready(cluster, late)
            assert "nothing was done" in run("recover", "--accept-data-loss", "--profile", admin, status=1)
            start(cluster, others[0], next_release)
            start(cluster, late, next_release)
            eventually(lambda: min(snapshot_times(cluster, late)) > began, WAIT_S)
        assert cluster.terminate(others[1]) == 0
        assert snapshot_formats(cluster, others[1]) == [NUMBER] * 3
        assert job.submit(3).result(WAIT_S).value == 9
    with th.connect(admin, node=late) as client:
        assert client.job("old").seal(1) == first
    check_no_replica_differed(cluster)


def shard_pids(cluster, name):
    return [cluster.pids(name)[f"replica-{shard}"] for shard in (1, 2)]


@contextlib.contextmanager
def frozen(pids):
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)


def advises_the_upgrade(cluster, node, old):
    with contextlib.suppress(th.Unavailable), th.connect(cluster.profile("admin"), node=node) as client:
        nodes = client.status().nodes
        lines = [line for each in nodes for line in (*each.waiting, *each.alarms)]
        if any(f"upgrade node {old}" in line for line in lines):
            assert not any("recover --" in line for line in lines), lines
            return True
    return False


def test_the_next_release_writes_and_replays_this_ones_formats_as_pinned(next_release, tmp_path):
    shutil.copytree(pin.FOLDER, tmp_path, dirs_exist_ok=True)
    with patch.object(pin, "FOLDER", tmp_path):
        for format in pin.FORMATS:
            format.path.write_text("\n".join(format.present()))
    command = [sys.executable, "-c", CHECK_THE_PINS, tmp_path, str(SHARD_FORMAT)]
    subprocess.run(command, env=next_release, check=True)


@pytest.mark.parametrize("seed", range(2))
def test_a_twin_replays_the_switch(next_release, seed):
    command = [sys.executable, "-m", "tests.upgrade.switching", str(seed), str(SHARD_FORMAT)]
    subprocess.run(command, env=next_release, check=True)
