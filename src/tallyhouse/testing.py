"""A real cluster for your own tests: `with LocalCluster() as cluster`, which needs no test framework.

With pytest, put `pytest_plugins = ["tallyhouse.testing"]` in the top conftest.py, and ask for
`tallyhouse_cluster`.
"""

from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

from tallyhouse.config.profile import VARIABLE
from tallyhouse.config.store import BESIDE_NODES
from tallyhouse.node.local import LocalCluster

if TYPE_CHECKING:
    import pytest

__all__ = ["LocalCluster"]


def __dir__() -> list[str]:
    """This is where pytest looks for a plugin's fixtures."""
    return [*globals(), "tallyhouse_cluster"]


def __getattr__(name: str) -> Any:
    """Only the fixture needs pytest, so that is imported when the fixture is asked for."""
    if name != "tallyhouse_cluster":
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    import pytest

    return pytest.fixture(_cluster, name=name)


def _cluster(
    tmp_path_factory: "pytest.TempPathFactory", monkeypatch: "pytest.MonkeyPatch"
) -> Iterator[LocalCluster]:
    """Three fresh nodes, which clients and workers reach by default. Their logs are kept after the test."""
    with LocalCluster(
        tmp_path_factory.mktemp("tallyhouse"), shards=2, gateways=1, store=BESIDE_NODES
    ) as cluster:
        monkeypatch.setenv(VARIABLE, str(cluster.profile("admin")))
        yield cluster
