"""Data folders on small file systems that really fill."""

import errno
import os
import shutil
import subprocess
import time

import pytest

import tallyhouse as th
from tallyhouse.limits import MIB
from tallyhouse.wire.disks import RESERVE_BYTES
from tests.cli.test_admin import add, run
from tests.faults.rig import SHARD
from tests.operations.helpers import fleet, is_ready, job_of

ROOM_BYTES = 2048 * MIB  # memory is used only for what is stored


class Volume:
    def __init__(self, rig, name):
        self._path, self._filler = rig.data(name), rig.data(name) / "filler"
        rig.cluster.kill(name)
        files = self._path.rename(self._path.with_name("moved"))
        self._path.mkdir()
        mount = subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={ROOM_BYTES}", "tmpfs", self._path])
        if mount.returncode:
            pytest.skip("this user may not mount a file system")
        rig.stack.callback(subprocess.run, ["umount", "--lazy", self._path], check=True)
        shutil.copytree(files, self._path, dirs_exist_ok=True)
        rig.cluster.restart(name)
        rig.settle()

    def leave(self, free_bytes):
        self._resize(shutil.disk_usage(self._path).used + free_bytes)

    def fill(self):
        self.leave(4 * MIB)
        with self._filler.open("ab", buffering=0) as file, pytest.raises(OSError) as error:
            while True:
                file.write(bytes(4096))
        assert error.value.errno == errno.ENOSPC

    def free(self):
        self._filler.unlink(missing_ok=True)
        self._resize(ROOM_BYTES)

    def _resize(self, size_bytes):
        subprocess.run(["mount", "-o", f"remount,size={size_bytes}", self._path], check=True)


pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount a file system"),
]


def alarmed(rig, name, text="No space left"):
    return any(text in alarm for alarm in rig.node(name).alarms)


def test_service_goes_on_when_the_leaders_disk_fills(rig):
    volumes = {name: Volume(rig, name) for name in "abc"}
    name = rig.leader()
    rig.longest_wait_s = 0
    volumes[name].fill()
    rig.until(lambda: alarmed(rig, name))
    rig.advance(20)
    assert rig.longest_wait_s < 1
    rig.cluster.restart(name)  # it must start on a full disk too
    rig.until(lambda: alarmed(rig, name))
    rig.advance()
    volumes[name].free()
    rig.settle()
    rig.audit()


def test_a_node_that_cannot_write_is_not_ready(rig):
    volume = Volume(rig, "c")
    volume.fill()
    rig.until(lambda: alarmed(rig, "c", "cannot write the log"))
    assert not is_ready(rig.cluster, "c")
    volume.free()
    rig.until(lambda: is_ready(rig.cluster, "c"))


def test_a_node_that_rebooted_on_a_full_disk_can_be_replaced(rig):
    volume = Volume(rig, "c")
    volume.fill()
    rig.until(lambda: alarmed(rig, "c", f"shard {SHARD}: cannot write the log"))
    rig.cut_power("c")
    volume.fill()
    rig.cluster.restart("c")
    rig.until(lambda: alarmed(rig, "c", "cannot write the log"))
    add(rig.cluster, rig.stack, "d")
    run("node", "remove", rig.cluster.dir, "c", "--timeout", 30)
    rig.advance()
    assert [node.name for node in rig.client.status().nodes] == list("abd")


def test_service_goes_on_when_the_leaders_disk_is_nearly_full(rig):
    volumes = {name: Volume(rig, name) for name in "abc"}
    volume = volumes[name := rig.leader()]
    volume.leave(100 * MIB)
    rig.until(lambda: alarmed(rig, name, "MiB of disk free"))
    rig.advance(20)
    volume.free()
    rig.settle()
    rig.audit()


def test_the_followers_disks_bound_a_backlog_and_new_rounds(rig):
    volumes = {name: Volume(rig, name) for name in "abc"}
    leader = rig.leader()
    followers = [volume for name, volume in volumes.items() if name != leader]
    backlog = rig.client.job("backlog", handler="nobody", aggregate=th.Sum(), fanout=1, deadline=1)
    backlog.pause()
    for volume in followers:
        volume.leave(900 * MIB)
    time.sleep(2.5)  # for them to measure it
    with pytest.raises(th.Overloaded, match="MiB of disk free"):
        for _ in range(100):
            backlog.submit(bytes(1_000_000))
    backlog.delete()
    rig.advance(10)

    for volume in followers:
        volume.leave(100 * MIB)
    rig.until(lambda: "disk free" in rig.job.info().blocked)
    for volume in followers:
        volume.free()
    rig.settle()
    rig.audit()


def test_a_snapshot_that_does_not_fit_leaves_nothing_half_written(rig):
    volume = Volume(rig, "c")
    volume.fill()
    rig.cause_snapshots("ab")
    rig.advance(10)
    assert alarmed(rig, "c") and not rig.snapshot("c").exists()
    volume.free()
    rig.settle()
    rig.until(rig.snapshot("c").exists)
    rig.cluster.restart("c")
    rig.settle()
    rig.audit()


def test_when_all_disks_fill_nothing_is_confirmed_until_there_is_room(rig):
    volumes = [Volume(rig, name) for name in "abc"]
    asked = rig.client.job("asked", handler="nobody", aggregate=th.Sum(), fanout=1, deadline=0.1)
    for volume in volumes:
        volume.leave(100 * MIB)
    rig.until(lambda: all(alarmed(rig, name, "MiB of disk free") for name in "abc"))
    rig.until(lambda: rig.job.info().blocked)
    with pytest.raises(th.Overloaded, match="disk free"):
        asked.submit(1)
    for volume in volumes:
        volume.fill()
    with rig.connect(timeout=2) as client, pytest.raises((th.Overloaded, TimeoutError), match=r"disk|space"):
        client.job("asked").submit(os.urandom(100_000))
    rig.assert_stopped()
    for volume in volumes:
        volume.free()
    rig.settle()
    rig.cut_power("abc")
    rig.cluster.start()
    rig.settle()
    rig.audit()


@pytest.mark.parametrize("spares_leader", [False, True])
def test_calls_name_the_cause_when_too_few_disks_take_writes(rig, spares_leader):
    volumes = {name: Volume(rig, name) for name in "abc"}
    spared = rig.leader() if spares_leader else None
    full = [name for name in "abc" if name != spared]
    for name in full:
        volumes[name].fill()
    rig.until(lambda: sum(alarmed(rig, name, f"shard {SHARD}: cannot write the log") for name in full) >= 2)
    with rig.connect(timeout=2) as client, pytest.raises(TimeoutError, match="disk"):
        client.job(rig.job.name)
    for name in full:
        volumes[name].free()
    rig.settle()
    rig.client.job(rig.job.name)
    rig.audit()


def test_disks_that_fill_at_once_confirm_nothing_that_is_not_synced(rig):
    volumes = [Volume(rig, name) for name in "abc"]
    for volume in volumes:
        volume.fill()
    rig.until(lambda: all(alarmed(rig, name, "") for name in "abc"))
    rig.assert_stopped()
    for name in "abc":
        rig.cluster.kill(name)  # whatever was only in memory is gone
    for volume in volumes:
        volume.free()
    rig.cluster.start()
    rig.settle()
    rig.audit()


async def one(task):
    return 1


@pytest.mark.parametrize("free_bytes", [270 * MIB, 100 * MIB])
def test_the_job_that_filled_the_disks_stops_first_and_a_trim_ends_it(rig, free_bytes):
    """With less than the reserve free, every job has stopped."""
    volumes = [Volume(rig, name) for name in "abc"]
    rig.stack.enter_context(fleet(rig.cluster.profile("worker"), 4, prefix="other", handler=one))
    large = job_of(rig.client, "large", 1, deadline=20, keep_inputs=True)
    list(large.map((number, os.urandom(1_000_000)) for number in range(250)))
    time.sleep(2.5)  # for history to be written
    for volume in volumes:
        volume.leave(free_bytes)
    if free_bytes < RESERVE_BYTES:
        rig.until(lambda: "job trim" in rig.job.info().blocked)
    else:
        rig.until(lambda: "left for smaller jobs" in large.info().blocked)
        rig.advance(10)
    with pytest.raises(th.Overloaded, match="job trim"):
        large.submit(0)
    rig.command("job", "trim", "large", "--before-round", "241", "--yes")
    rig.until(lambda: not large.info().blocked and not rig.job.info().blocked)
    assert large.submit(0).result(30).status == "complete"
    rig.settle()
    rig.audit()
