"""Neither a successor that fails nor a log that nobody reads takes a relay out of service."""

import contextlib
import os
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from msgspec.structs import replace

from tallyhouse.config.profile import load_profile, write_profile
from tallyhouse.worker.dialer import PROBE
from tests.relay.rig import RelayProcess
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow


@pytest.fixture
def where():
    with tempfile.TemporaryDirectory() as folder:
        yield Path(folder, "relay")


def is_serving(where):
    with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as caller:
        caller.settimeout(10)
        caller.connect(str(where))
        caller.sendall(PROBE)
        return caller.recv(100) == PROBE


def test_a_relay_keeps_its_path_from_a_refused_successor_and_has_it_back_from_a_dead_one(
    cluster, where, tmp_path
):
    profile, bad, log = cluster.profile("worker"), tmp_path / "bad.toml", tmp_path / "log"
    write_profile(bad, replace(load_profile(profile), token=load_profile(profile).token[:-6] + "AAAAAA"))
    with RelayProcess(profile, where, log) as old:
        refused = [*old.command[:4], "--profile", bad, "--listen", where, "--take-over"]
        assert subprocess.run(refused, capture_output=True, timeout=60).returncode == 1
        eventually(lambda: is_serving(where))
        inode = where.stat().st_ino
        with RelayProcess(profile, where, log, "--take-over"):
            assert where.stat().st_ino != inode
        eventually(lambda: where.stat().st_ino == inode and is_serving(where))


def test_a_relay_whose_log_is_full_serves_and_stops(cluster, where):
    reads, writes = os.pipe()
    os.set_blocking(writes, False)
    os.write(writes, bytes(1 << 21))
    os.set_blocking(writes, True)
    command = [
        sys.executable,
        "-m",
        "tallyhouse",
        "relay",
        "--profile",
        cluster.profile("worker"),
        "--listen",
        where,
    ]
    with open(reads), open(writes, "w") as log, subprocess.Popen(command, stderr=log) as relay:
        try:
            eventually(lambda: is_serving(where), 30)
            relay.terminate()
            assert relay.wait(30) == 0
        finally:
            relay.kill()
