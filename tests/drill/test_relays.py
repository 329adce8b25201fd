"""One short drill through relays that are killed, frozen and cut off, and the stalls that it excuses."""

import json
import subprocess
import sys

import numpy as np
import pytest

from tallyhouse.drill import records, scenario
from tallyhouse.drill.part import load_logs
from tallyhouse.drill.plan import Plan
from tallyhouse.drill.relays import held_up

pytestmark = pytest.mark.slow

SCENARIO = """
warmup_s = 1
duration_s = 12
events = [
    { at_s = 0, do = "kill_relays", fraction = 0.2, for_s = 2 },
    { at_s = 3, do = "partition_workers", fraction = 0.2, for_s = 2, pick = "machine" },
    { at_s = 6, do = "pause_relays", fraction = 0.2, for_s = 3 },
    { at_s = 10, do = "kill_workers", fraction = 0.2, pick = "machine" },
    { at_s = 10, do = "add_workers", count = 10 },
]
[[workers]]
count = 100
work_ms = { median = 50, p99 = 300 }
[[jobs]]
count = 4
fanout = 40
every_s = 0.5
deadline_s = 2
late = "carry"
"""


def test_workers_leave_a_lost_relay_for_the_nodes_and_come_back(tmp_path):
    (tmp_path / "s.toml").write_text(SCENARIO)
    command = ["drill", "s.toml", "--relay", "10", "--tls", "--report", "report.json", "--keep", "kept"]
    run = subprocess.run(
        [sys.executable, "-m", "tallyhouse", *command], cwd=tmp_path, capture_output=True, text=True
    )
    assert run.returncode == 0, run.stdout + run.stderr
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["relay_cores"] > 0 and 0.5 < report["relayed_share"] < 1

    plan, logs = Plan(scenario.parse(SCENARIO), relay=10), load_logs(tmp_path / "kept")
    spells = np.frombuffer(b"".join(log.spells for log in logs.fleets), records.SPELL)
    machine = plan.workers["machine"][spells["worker"]]

    def began(kind, on, after_s):
        return set(spells["worker"][(spells["kind"] == kind) & (machine == on) & (spells["start"] > after_s)])

    assert len(began(records.RELAYED, 10, 10)) == 10  # the added machine
    for fault in plan.relay_faults:
        if fault.harm != "cut" and fault.end < 10:
            assert len(began(records.SESSION, fault.machine, fault.start)) == 10
        if fault.harm == "killed":
            assert began(records.RELAYED, fault.machine, fault.end)


@pytest.mark.parametrize(
    ("queued_s", "spent_s", "excused"),
    [
        (0.5, [0, 0, 0], [0, 1, 2]),  # the machine was busy
        (0, [0.5, 0, 0], [1, 2]),  # one relay was slow, and the others waited for it
        (0.45, [0.5, 0, 0], [0, 1, 2]),  # that relay waited for a core in the middle of a step
        (0.25, [0.08, 0.08, 0.08], [0, 1, 2]),
        (0, [0, 0, 0], []),  # something else blocked the loop, and it may have been any relay's code
    ],
)
def test_a_relay_is_excused_no_stall_of_its_own_making(queued_s, spent_s, excused):
    assert held_up(0.5, queued_s, dict(enumerate(spent_s))) == excused
