"""A node runs as many gateways as its share of the machine can keep busy."""

import os

import pytest

from tallyhouse.config import cores
from tallyhouse.config.init import init_cluster
from tallyhouse.config.node import load_node

APART = {"a": "10.0.0.1:7000", "b": "10.0.0.2:7000", "c": "10.0.0.3:7000"}
TOGETHER = {"a": "127.0.0.1:7000", "b": "127.0.0.1:7200", "c": "127.0.0.1:7400"}


@pytest.fixture
def machine(tmp_path, monkeypatch):
    def make(affinity, membership="", files=()):
        monkeypatch.setattr(os, "sched_getaffinity", lambda pid: set(range(affinity)))
        monkeypatch.setattr(cores, "CGROUPS", tmp_path)
        monkeypatch.setattr(cores, "MEMBERSHIP", tmp_path / "membership")
        for name, text in {"membership": membership, **dict(files)}.items():
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_text(text + "\n" if text else "")

    return make


@pytest.mark.parametrize(
    ("membership", "files", "expected"),
    [
        ("", {}, 16),
        ("0::/", {"cpu.max": "max 100000"}, 16),
        ("0::/", {"cpu.max": "250000 100000"}, 2.5),
        ("0::/", {"cpu.max": "6400000 100000"}, 16),
        ("0::/slice/unit", {"slice/cpu.max": "200000 100000", "slice/unit/cpu.max": "400000 100000"}, 2),
        ("1:cpu:/", {"cpu/cpu.cfs_quota_us": "-1", "cpu/cpu.cfs_period_us": "100000"}, 16),
        (
            "3:cpuset:/\n2:cpu,cpuacct:/docker/the-host's-name",
            {"cpu,cpuacct/cpu.cfs_quota_us": "50000", "cpu,cpuacct/cpu.cfs_period_us": "100000"},
            0.5,
        ),
        (
            "4:cpuacct,cpu:/",
            {"cpu,cpuacct/cpu.cfs_quota_us": "300", "cpu,cpuacct/cpu.cfs_period_us": "100"},
            3,
        ),
        ("4:cpuacct,cpu:/pod", {"cpu/pod/cpu.cfs_quota_us": "300", "cpu/pod/cpu.cfs_period_us": "100"}, 3),
    ],
)
def test_the_least_quota_counts(machine, membership, files, expected):
    machine(16, membership, files)
    assert cores.usable_cores() == expected


@pytest.mark.parametrize(
    ("quota", "nodes", "options", "gateways"),
    [
        (0.5, APART, {}, 1),
        (2, APART, {}, 1),
        (4, APART, {}, 2),
        (8, APART, {}, 4),
        (64, APART, {}, 4),
        (64, APART, {"tls": False}, 4),
        (6, TOGETHER, {}, 1),
        (12, TOGETHER, {"tls": True}, 2),
        (1, APART, {"gateways": 6}, 6),
    ],
)
def test_gateways_follow_the_cores_unless_they_are_set(machine, tmp_path, quota, nodes, options, gateways):
    machine(64, "0::/", {"cpu.max": f"{int(quota * 1000)} 1000"})
    init_cluster(tmp_path / "cluster", nodes, **options)
    assert load_node(tmp_path / "cluster" / "a").gateways == gateways
