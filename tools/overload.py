"""Overloads a real cluster, and checks that every living worker's result gets its outcome in good time.

    python tools/overload.py passing    every node starves for 50 s. Full service must be back 5 s later.
    python tools/overload.py lasting    the nodes share one core, and are asked for several times its work

In both, 40% of the workers are cut off for 8 s. Seals are late while nodes starve, so the drill's verdict on
promise 3 is only printed. It takes two minutes, and six idle cores. It exits 1 if a check fails.
"""

import json
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
from goodput import keep_apart

LATE_S = 32  # the deadline and the window, for which a result may wait for its job's next round
OUTCOME_S = 10  # after that, or after the last fault
RECOVERY_MS = 5000
SCENARIO = """
seed = 1
warmup_s = 6
duration_s = 70
workers = [{{ count = 2000, work_ms = {{ median = 300, p99 = 1500 }} }}]
jobs = [{{ count = {jobs}, fanout = 1000, every_s = 2.0, deadline_s = 2.0, late = "carry" }}]
events = [
    {{ at_s = 2, do = "partition_workers", fraction = 0.4, for_s = 8 }},
    {{ at_s = 3, do = "starve_node", target = "all", share = {share}, for_s = {starved_s} }},
    {more}
]
"""
KILL = '{ at_s = 20, do = "kill_node", target = "leader", for_s = 5 }'
RUNS = {  # the scenario, the nodes' cores, and when the last fault is over
    "passing": (SCENARIO.format(jobs=150, share=0.06, starved_s=50, more=""), 3, 53),
    "lasting": (SCENARIO.format(jobs=400, share=0.3, starved_s=15, more=KILL), 1, 27),
}


def run_drill(scenario: str, node_cores: int, folder: Path) -> str:
    """Returns what it printed."""
    (folder / "overload.toml").write_text(scenario)
    command = [sys.executable, "-m", "tallyhouse", "drill", folder / "overload.toml"]
    with (folder / "printed").open("w") as output:
        options = ["--report", folder / "report.json", "--keep", folder / "kept"]
        drill = subprocess.Popen(command + options, stdout=output)
        while drill.poll() is None:
            keep_apart(psutil.Process(drill.pid), node_cores)
            time.sleep(1)
    return (folder / "printed").read_text()


def main(kind: str) -> bool:
    scenario, node_cores, calm_at = RUNS[kind]
    with tempfile.TemporaryDirectory() as name:
        printed = run_drill(scenario, node_cores, folder := Path(name))
        report = json.loads((folder / "report.json").read_text())
        tasks = np.concatenate([np.load(path) for path in folder.rglob("tasks-*.npy")])
    overdue_s = np.nanmax(tasks["answered"] - np.maximum(tasks["arrived"] + LATE_S, calm_at))
    checks = {
        "every result had an outcome, and no promise but 3 broke": not re.search("BROKEN [^3]", printed),
        f"the slowest outcome came {overdue_s:.1f} s after it was due": overdue_s <= OUTCOME_S,
    }
    if kind == "passing":
        took_ms = report["recovery_ms_max"]
        checks[f"full service was back in {took_ms / 1000:.3g} s"] = took_ms <= RECOVERY_MS
    print(*re.findall(r"[\d,]+ x .*", printed), sep="\n")
    for what, held in checks.items():
        print("held  " if held else "FAILED", what)
    return all(checks.values())


if __name__ == "__main__":
    if sys.argv[1:] not in ([kind] for kind in RUNS):
        sys.exit(__doc__)
    sys.exit(not main(sys.argv[1]))
