import compileall
import contextlib
import gc
import os
import signal
import socket
import sys

import pytest
from hypothesis import HealthCheck, settings

import tallyhouse
from tallyhouse.cli import ONE_BLAS_THREAD
from tallyhouse.config.profile import VARIABLE
from tallyhouse.model.view import endpoint
from tallyhouse.node import local
from tallyhouse.node.ports import BLOCK_PORTS
from tallyhouse.testing import tallyhouse_cluster  # noqa: F401
from tests.node.forking import Forker

settings.register_profile(
    "steady", derandomize=True, deadline=None, suppress_health_check=[HealthCheck.too_slow]
)
settings.load_profile("steady")

MOST_NEW_BLOCKS = 100_000  # of memory, which take about 0.1 s to collect
FEWEST_BLOCKS = pytest.StashKey[int]()  # since the last collection between tests


def pytest_configure():
    """Tests start hundreds of processes, which must not each compile the source or start a thread pool."""
    compileall.compile_dir(tallyhouse.__path__[0], quiet=1)
    os.environ.update(ONE_BLAS_THREAD)
    for name in "HTTPS_PROXY", "https_proxy":  # or tests with TLS would dial the developer's proxy
        os.environ.pop(name, None)
    signal.signal(signal.SIGINT, signal.default_int_handler)  # or they ignore it under a background shell


@pytest.fixture(scope="session", autouse=True)
def forked_nodes():
    with pytest.MonkeyPatch.context() as patch, contextlib.closing(Forker()) as forker:
        patch.setattr(local, "start_serving", forker.start)
        yield


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Tests that share a cluster run in one process, so it starts once and always has the same history.

    The longest tests and such groups go first, so that none of them is left running alone.
    """

    def length(item):
        timeout, *others = map(item.get_closest_marker, ("timeout", "idle", "xdist_group", "slow"))
        return timeout.args[0] if timeout else 0, *map(bool, others)

    for item in items:
        if "shared" in item.fixturenames:
            item.add_marker(pytest.mark.xdist_group(f"{item.path.parent.name}-{item.path.stem}"))
    items.sort(key=length, reverse=True)


def pytest_collection_finish():
    """Workers run in this process, and would miss their beats while the collector walked every test."""
    gc.freeze()


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    """Collects a large test's garbage, which would otherwise stop a later test's workers for a second."""
    stash, blocks = item.config.stash, sys.getallocatedblocks()
    if blocks > stash.setdefault(FEWEST_BLOCKS, blocks) + MOST_NEW_BLOCKS:
        gc.collect()
        stash[FEWEST_BLOCKS] = sys.getallocatedblocks()
    else:
        stash[FEWEST_BLOCKS] = min(blocks, stash[FEWEST_BLOCKS])


@pytest.fixture(autouse=True)
def no_default_profile(monkeypatch, tmp_path_factory):
    """No test may fall back on a cluster that the developer is running."""
    monkeypatch.delenv(VARIABLE, raising=False)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))


@pytest.fixture
def cluster(request):
    return request.getfixturevalue("tallyhouse_cluster")


@pytest.fixture
def keep_ports():
    """Takes each node's last port, so that no other test picks its block while its cluster is stopped."""

    def keep(profile):
        for address in profile.nodes.values():
            stack.enter_context(socket.create_server(endpoint(address, BLOCK_PORTS - 1), reuse_port=True))

    with contextlib.ExitStack() as stack:
        yield keep
