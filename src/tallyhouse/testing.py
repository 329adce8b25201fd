"""A real cluster for your own tests.

Put `pytest_plugins = ["tallyhouse.testing"]` in the top conftest.py, and ask for `tallyhouse_cluster`.
"""

from collections.abc import Iterator

import pytest

from tallyhouse.config.profile import VARIABLE
from tallyhouse.node.local import LocalCluster

__all__ = ["LocalCluster", "tallyhouse_cluster"]


@pytest.fixture
def tallyhouse_cluster(
    tmp_path_factory: pytest.TempPathFactory, monkeypatch: pytest.MonkeyPatch
) -> Iterator[LocalCluster]:
    """Three fresh nodes, which clients and workers reach by default. Their logs are kept after the test."""
    with LocalCluster(tmp_path_factory.mktemp("tallyhouse"), shards=2, gateways=1) as cluster:
        monkeypatch.setenv(VARIABLE, str(cluster.profile("admin")))
        yield cluster
