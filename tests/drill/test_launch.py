"""`tallyhouse drill --hosts`, with a stand-in for ssh that runs each part on this machine."""

import json
import os
import subprocess
import sys
import time

import pytest

from tallyhouse.node.local import LocalCluster
from tallyhouse.node.ports import LOOPBACK, free_block

SCENARIO = """
duration_s = 2
[[workers]]
count = 40
work_ms = { median = 50, p99 = 300 }
[[jobs]]
count = 2
fanout = 10
every_s = 0.5
deadline_s = 2
[expect]
rounds = { max = 1 }
"""
SSH = """
echo "Welcome to $1"
echo "$@" >> launched
test "$1" = unreachable && { echo "no route to $1" >&2; exit 255; }
cd / && exec sh -c "$2"
"""


@pytest.fixture
def drill(tmp_path):
    (tmp_path / "s.toml").write_text(SCENARIO)
    (tmp_path / "ssh").write_text(SSH)
    (tmp_path / "tmp").mkdir()
    ports = free_block()

    def run(hosts, lead_s):
        command = [
            sys.executable, "-m", "tallyhouse", "drill", "s.toml", "--profile", cluster.profile("admin"),
            "--hosts", hosts, "--launcher", "sh ssh", "--program", f"{sys.executable} -m tallyhouse",
            "--auditors", ports.address, "--start-at", str(time.time() + lead_s),
            "--report", "report.json", "--rounds", "rounds.csv",
        ]  # fmt: skip
        environment = os.environ | {"TMPDIR": str(tmp_path / "tmp")}
        return subprocess.run(
            command, cwd=tmp_path, env=environment, capture_output=True, text=True, timeout=90
        )

    with LocalCluster(tmp_path / "cluster", shards=1, gateways=1) as cluster:
        yield run
    ports.close()


@pytest.mark.slow
def test_the_report_and_the_verdict_come_back(drill, tmp_path):
    done = drill(f"{LOOPBACK},second", 15)
    assert done.returncode == 1 and "0 violations; bounds missed: rounds" in done.stdout, done
    assert json.loads((tmp_path / "report.json").read_text())["rounds"] == 8
    assert len((tmp_path / "rounds.csv").read_text().splitlines()) > 8
    launched = sorted((tmp_path / "launched").read_text().splitlines())
    assert launched == [f"{host} {sys.executable} -m tallyhouse drill-part" for host in (LOOPBACK, "second")]
    assert not list((tmp_path / "tmp").iterdir())


def test_a_host_that_fails_stops_the_others(drill, tmp_path):
    done = drill(f"{LOOPBACK} unreachable", 600)
    assert done.returncode and "part 1 failed on unreachable:\n  no route to unreachable" in done.stderr
    assert not list((tmp_path / "tmp").iterdir()) and not (tmp_path / "report.json").exists()
