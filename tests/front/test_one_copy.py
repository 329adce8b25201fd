"""Releases up to 0.8.0 let a cluster of one node take others, which then held no second copy."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from tallyhouse.consensus.service import MemberStatus
from tallyhouse.front import status
from tallyhouse.wire.calls import ReplicaStatus
from tests.catalog.test_layout import add, founded


@pytest.mark.parametrize(
    ("view", "is_alarmed"),
    [(add(founded("a", 1), "b"), True), (founded("a", 1), False), (add(founded("abc", 1), "d"), False)],
)
def test_status_says_that_a_grown_cluster_has_one_copy(monkeypatch, view, is_alarmed):
    member = MemberStatus("leader", "a", 1, True, view.groups[0], 9, 9, "", "", 0.0)
    replicas = {(group, "a"): ReplicaStatus(group=group, member=member) for group in (0, 1)}
    monkeypatch.setattr(status, "survey", AsyncMock(return_value=replicas))
    monkeypatch.setattr(status, "read_waiting", AsyncMock())
    monkeypatch.setattr(status, "count_live", AsyncMock(return_value=Mock(nodes={"a": 0})))
    for unused in "needed_tags", "list_pools":
        monkeypatch.setattr(status, unused, Mock())
    router = Mock(mesh=Mock(view=view, obstacles={}, links={}))
    alarms = asyncio.run(status.read_status(router, None)).nodes[0].alarms
    assert ["one copy" in alarm and "restore" in alarm for alarm in alarms] == [True] * is_alarmed
