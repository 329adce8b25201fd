"""Profiles, and the programs that run with old copies of them, follow changes of nodes and certificates."""

import shutil
import sys
from contextlib import closing
from random import Random

import pytest
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse.config.init import init_cluster
from tallyhouse.config.profile import load_profile, write_profile
from tallyhouse.node.local import LocalCluster
from tallyhouse.node.ports import free_block
from tallyhouse.wire.worker import Welcome
from tallyhouse.worker.dialer import Dialer, Moved
from tests.operations.helpers import fleet, run, status_of
from tests.worker.hosts import eventually, running


def test_a_profiles_address_wins_unless_it_was_an_earlier_nodes():
    dialer = Dialer({"a": "old:7000", "b": "proxy:7000"}, Random(0), 0)
    nodes, former = {"a": "new:7000", "b": "b:7000"}, {"a": ["old:7000"], "b": ["older:7000"]}
    dialer.welcomed(Welcome(identity=b"i", worker=1, node="b", nodes=nodes, former=former))
    assert [dialer.failed(Moved([name]), 0).host for name in "ab"] == ["new", "proxy"]


def test_renewing_reaches_every_profile_of_the_cluster_and_no_other_file(tmp_path):
    init_cluster(tmp_path, {"a": "127.0.0.1:7000"}, tls=True)
    old = load_profile(tmp_path / "worker.toml")
    write_profile(tmp_path / "fleet-2.toml", old)
    write_profile(tmp_path / "foreign.toml", replace(old, cluster="another"))
    (tmp_path / "notes.toml").write_text("a = 1")
    run("renew", tmp_path)
    assert load_profile(tmp_path / "fleet-2.toml").ca == load_profile(tmp_path / "admin.toml").ca != old.ca
    assert load_profile(tmp_path / "foreign.toml").ca == old.ca


@pytest.mark.slow
def test_running_programs_reach_a_node_that_has_an_earlier_ones_name(tmp_path):
    root = tmp_path / "cluster"
    with LocalCluster(root, nodes=1) as one, closing(free_block()) as old, closing(free_block()) as new:
        run("token", "issue", "worker", "--out", root / "fleet-2.toml", "--profile", root / "admin.toml")
        run("node", "add", root, f"g={old.address}", "--gateway-only")
        workers, drivers = load_profile(root / "fleet-2.toml"), load_profile(root / "client.toml")
        assert workers.nodes["g"] == old.address
        with fleet(workers, 80), th.connect(drivers) as driver:
            driver.wait_for_workers(80, timeout=20)
            run("node", "remove", root, "g", "--timeout", 60)
            assert "g" not in load_profile(root / "fleet-2.toml").nodes
            shutil.rmtree(root / "g")
            assert "an earlier g" in run("node", "add", root, f"g={new.address}", "--gateway-only")
            with running(sys.executable, "-m", "tallyhouse", "serve", root / "g"):
                eventually(lambda: status_of(one)["live"].get("nodes", {}).get("g"), 40)
                one.kill(one.names[0])
                assert driver.status().node == "g"
