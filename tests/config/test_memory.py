"""A shard's budget follows the memory of the least of its replicas."""

import resource
from unittest.mock import Mock

import pytest

from tallyhouse.config import cores, memory
from tallyhouse.limits import MIB
from tallyhouse.replica.memory_budgets import MemoryBudgets
from tallyhouse.wire.disks import MemoryRoom


@pytest.fixture
def container(tmp_path, monkeypatch):
    """A node of 8 GiB on a large machine."""
    (tmp_path / "pod").mkdir()
    (tmp_path / "memory.max").write_text("max\n")
    (tmp_path / "pod/memory.max").write_text(f"{8192 * MIB}\n")
    (tmp_path / "membership").write_text("0::/pod/node\n")
    monkeypatch.setattr(cores, "CGROUPS", tmp_path)
    monkeypatch.setattr(cores, "MEMBERSHIP", tmp_path / "membership")
    monkeypatch.setattr(memory.os, "sysconf", lambda name: 1 << 20)
    monkeypatch.setattr(memory, "_host_bytes", memory._host_bytes.__wrapped__)
    monkeypatch.setattr(resource, "getrlimit", lambda kind: (resource.RLIM_INFINITY,) * 2)


def test_a_node_shares_its_memory_among_its_replicas_and_keeps_to_a_process_limit(container, monkeypatch):
    assert [memory.shard_budget(*each) // MIB for each in [(1, 3), (1, 1), (3, 3)]] == [512, 1024, 256]
    monkeypatch.setattr(resource, "getrlimit", lambda kind: (1536 * MIB,) * 2)
    assert memory.shard_budget(1, 1) == 384 * MIB


def test_the_smallest_member_sets_the_budget():
    config, link = Mock(shard_budget=lambda replicas: 1024 * MIB), Mock(greeting=Mock(node="b"))
    config.name = "a"
    budgets, view = MemoryBudgets(config), Mock(groups=[["a", "b"]] * 2)
    budgets.hear(link, MemoryRoom(300 * MIB))
    assert budgets.exchange([link], view, ["a", "b"]) == 300 * MIB
    assert budgets.exchange([link], view, ["a"]) == 1024 * MIB
    link.send.assert_called_once_with(MemoryRoom(1024 * MIB))
