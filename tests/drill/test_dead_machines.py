import json
import subprocess
import sys

import pytest

SCENARIO = """
warmup_s = 2
duration_s = 6

[[workers]]
count = 60
work_ms = { median = 100, p99 = 300 }

[[jobs]]
count = 1
fanout = 60
every_s = 0.1
deadline_s = 2.0
quorum = 0.9
floor = 0.5
aggregate = "stats"
late = "carry"

[[events]]
at_s = 1
do = "kill_workers"
fraction = 0.34
pick = "machine"
"""


@pytest.mark.slow
@pytest.mark.timed
def test_short_rounds_complete_without_waiting_for_dead_machines(tmp_path):
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    command = [sys.executable, "-m", "tallyhouse", "drill", tmp_path / "scenario.toml", "--relay", "10"]
    drill = subprocess.run([*command, "--report", tmp_path / "report.json"], capture_output=True, text=True)
    assert drill.returncode == 0, drill.stdout + drill.stderr
    assert json.loads((tmp_path / "report.json").read_text())["complete_share"] == 1
