"""A node that cannot write is not ready, whatever it holds."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from tallyhouse.consensus.service import MemberStatus
from tallyhouse.front import status
from tallyhouse.replica.history.archive import Archive
from tallyhouse.web.health import unready
from tallyhouse.wire.calls import ReplicaStatus
from tests.catalog.test_layout import add, founded


def why_unready(monkeypatch, name, alarm="", free_bytes=1 << 40):
    view, replicas = add(founded("abc", 1), "d"), {}
    for group, node in ((group, node) for group in (0, 1) for node in "abc"):
        role = "leader" if node == "a" else "follower"
        member = MemberStatus(role, "a", 1, True, list("abc"), 9, 9, "", "", 0.0)
        replicas[group, node] = ReplicaStatus(group=group, member=member)
    replicas[1, "c"].alarm = alarm
    router = Mock(mesh=Mock(view=view, obstacles={}, links={}))
    router.mesh.config.name = name
    monkeypatch.setattr(status, "survey", AsyncMock(return_value=replicas))
    monkeypatch.setattr(status, "read_waiting", AsyncMock())
    monkeypatch.setattr(status, "count_live", AsyncMock(return_value=Mock(nodes=dict.fromkeys("abcd", 0))))
    for unused in "needed_tags", "list_pools":
        monkeypatch.setattr(status, unused, Mock())
    monkeypatch.setattr("shutil.disk_usage", lambda path: Mock(free=free_bytes))
    return unready(asyncio.run(status.read_status(router, None)))


def test_one_that_cannot_write_its_history(monkeypatch):
    alarm = Archive.alarm.fget(Mock(_write_error="No space left"))
    assert "No space left" in why_unready(monkeypatch, "c", alarm)
    assert not why_unready(monkeypatch, "b", alarm)
    assert not why_unready(monkeypatch, "c", "node c has only 100 MiB of disk free; make room")


@pytest.mark.parametrize("free_bytes", [0, 100 << 20])
def test_one_that_holds_no_replica(monkeypatch, free_bytes):
    assert why_unready(monkeypatch, "d", "", free_bytes) == (
        "" if free_bytes else "recovering: its disk is full"
    )
