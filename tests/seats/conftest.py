import pytest

from tallyhouse.worker import receipts


@pytest.fixture
def forgetful_workers(monkeypatch):
    """They keep no receipts, as the protocol allows, and so run a second seat if they are given one."""
    monkeypatch.setattr(receipts, "KEPT", 0)
