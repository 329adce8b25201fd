import pytest

from tallyhouse.worker import receipts
from tests.seats.bench import Node


@pytest.fixture
def forgetful_workers(monkeypatch):
    """They keep no receipts, as the protocol allows, and so run a second seat if they are given one."""
    monkeypatch.setattr(receipts, "KEPT", 0)


@pytest.fixture
def busy_gateways(monkeypatch):
    """They step at every tick, as those with a large fleet do, and not only when they have work."""
    monkeypatch.setattr(Node, "is_busy", True)
