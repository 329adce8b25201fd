import pytest

from tallyhouse.config.profile import VARIABLE
from tallyhouse.testing import tallyhouse_cluster  # noqa: F401


@pytest.fixture(autouse=True)
def no_default_profile(monkeypatch, tmp_path_factory):
    """No test may fall back on a cluster that the developer is running."""
    monkeypatch.delenv(VARIABLE, raising=False)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))


@pytest.fixture
def cluster(request):
    return request.getfixturevalue("tallyhouse_cluster")
