"""A leader that freezes or whose disk stalls, and nodes that all move."""

import contextlib
import os
import time

import pytest
from msgspec.structs import replace

from tallyhouse.config.files import write_toml
from tallyhouse.config.node import SETTINGS_FILE
from tallyhouse.config.profile import PROFILES, load_profile, write_profile
from tallyhouse.node.local import LocalCluster
from tallyhouse.node.ports import free_block
from tests.faults.rig import DEADLINE_S, SHARD, WORKERS

pytestmark = pytest.mark.slow

FAULT_S = 10


@contextlib.contextmanager
def frozen(rig, name):
    rig.cluster.pause(name)
    yield
    rig.cluster.resume(name)


@contextlib.contextmanager
def stalled_log(rig, name):
    """Each write of the log opens its mark, and opening a pipe that nobody reads blocks.

    A segment would not do, since the scrub reads it.
    """
    [mark] = rig.cluster.config(name).marks.glob(f"*-{name}-{SHARD}.mark")
    real, pipe, stand_in = (mark.with_name(each) for each in ("real", "pipe", "stand-in"))
    os.mkfifo(pipe)
    os.link(mark, real)
    os.link(pipe, stand_in)
    stand_in.replace(mark)
    rig.until(lambda: any("stalled" in alarm for alarm in rig.node(name).alarms))
    yield
    real.replace(mark)
    os.close(os.open(pipe, os.O_RDONLY | os.O_NONBLOCK))


@pytest.mark.parametrize("fault", [frozen, stalled_log])
def test_the_others_keep_sealing_on_time_without_the_leader(rig, fault):
    rig.settle()
    name = rig.leader()
    others = WORKERS - (rig.node(name).workers if fault is frozen else 0)
    rig.longest_wait_s, counts = 0, []
    with fault(rig, name):
        ends = time.monotonic() + FAULT_S
        while time.monotonic() < ends:
            counts.append(rig.client.live().count)
            time.sleep(0.1)
        assert rig.leader() != name and counts[-1] == WORKERS
        rig.advance()
    rig.settle()
    assert rig.longest_wait_s < (DEADLINE_S + 1 if fault is frozen else 1)
    assert None not in counts and min(counts) >= others
    assert rig.job.info().skipped == 0
    rig.audit()


def set_addresses(cluster, name, nodes):
    write_toml(cluster.folder(name) / SETTINGS_FILE, replace(cluster.config(name).settings, nodes=nodes))


def test_all_nodes_move_and_another_cluster_takes_an_old_address(rig, tmp_path):
    old = rig.cluster.config("a").settings.nodes
    new = {name: rig.stack.enter_context(contextlib.closing(free_block())).address for name in old}
    rig.cut_power("abc")
    for name in "abc":
        set_addresses(rig.cluster, name, new)
    strangers = LocalCluster(tmp_path / "strangers", shards=1, gateways=1)
    rig.stack.callback(strangers.stop)
    set_addresses(strangers, "a", new | {"a": old["a"]})
    strangers.restart("a")

    rig.cluster.start(wait=False)
    rig.cluster.wait(timeout=10)
    rig.until(lambda: "no link to node b: it refuses node a" in strangers.log("a").read_text())
    for path in map(rig.cluster.profile, PROFILES):  # running workers read theirs again
        write_profile(path, replace(load_profile(path), nodes=new))
    rig.client = rig.stack.enter_context(rig.connect())
    rig.job = rig.client.job("j")
    rig.settle()
    rig.client.wait_for_workers(WORKERS, timeout=10)
    rig.audit()
