"""Measures goodput against offered load, on a cluster whose nodes share a few of this machine's cores.

    python tools/goodput.py run OUT.csv {periodic,submitted} JOBS...   one drill for each number of jobs
    python tools/goodput.py plot OUT.png RUNS.csv...                   needs matplotlib

Goodput is the fresh results a second of complete rounds that sealed by their deadline plus a second.
The drill takes a skipped start for a fault when nothing is starved, and dates a submitted round from its
submit, so its verdict on promise 3 is left out here. Late seals are counted from the seals themselves.
"""

import contextlib
import csv
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

NODE_CORES = 2
WARMUP_S, DURATION_S = 36, 20  # all jobs begin at once, and the late work of that burst lasts for 32 s
FANOUT, PERIOD_S, DEADLINE_S = 2000, 2.0, 2.0
ANSWER_S = 0.85  # of a round on an idle cluster; a job with no period starts its next one then
SCENARIO = """
seed = 1
warmup_s = {warmup}
duration_s = {duration}
[cluster]
replicas = 3
[[workers]]
count = 4000
work_ms = {{ median = 300, p99 = 1500 }}
[[jobs]]
count = {jobs}
fanout = {fanout}
every_s = {every}
deadline_s = {deadline}
quorum = 0.9
floor = 0.5
aggregate = "stats"
input_bytes = 64
late = "carry"
"""


def keep_apart(drill: psutil.Process, node_cores: int = NODE_CORES) -> None:
    """Give the nodes the first cores, and the fleet the rest."""
    cores = sorted(os.sched_getaffinity(0))
    for process in drill.children(recursive=True):
        with contextlib.suppress(psutil.Error, ProcessLookupError):
            is_node = process.name().startswith("th-")
            for thread in process.threads():
                os.sched_setaffinity(thread.id, cores[:node_cores] if is_node else cores[node_cores:])


def run_drill(kind: str, jobs: int, folder: Path) -> tuple[str, list[dict[str, str]]]:
    """Returns what it printed, and its rounds."""
    scenario, rounds, printed = folder / "goodput.toml", folder / "rounds.csv", folder / "printed"
    times = {"warmup": WARMUP_S, "duration": DURATION_S, "deadline": DEADLINE_S}
    every = PERIOD_S if kind == "periodic" else 0
    scenario.write_text(SCENARIO.format(jobs=jobs, fanout=FANOUT, every=every, **times))
    with printed.open("w") as output:
        command = [sys.executable, "-m", "tallyhouse", "drill", scenario, "--rounds", rounds]
        command += ["--report", folder / "report.json"]
        drill = subprocess.Popen(command, stdout=output)
        while drill.poll() is None:
            keep_apart(psutil.Process(drill.pid))
            time.sleep(1)
    return printed.read_text(), list(csv.DictReader(rounds.read_text().splitlines()))


def measure(kind: str, jobs: int) -> dict[str, object]:
    with tempfile.TemporaryDirectory() as folder:
        printed, rows = run_drill(kind, jobs, Path(folder))
        report = json.loads((Path(folder) / "report.json").read_text())
    if re.search(r"BROKEN [^3]", printed):
        print(printed[printed.index("BROKEN") :])
    sealed = [row for row in rows if row["status"] not in ("skipped", "missing")]
    timed = [
        row for row in sealed if 0 <= float(row["start_s"]) + float(row["answer_ms"]) / 1000 < DURATION_S
    ]
    took = "answer_ms" if kind == "periodic" else "elapsed_ms"
    late = [row for row in sealed if float(row[took]) > 1000 * (DEADLINE_S + 1)]
    good = [row for row in timed if row["status"] == "complete" and row not in late]
    return {
        "kind": kind,
        "offered": round(jobs * FANOUT / (PERIOD_S if kind == "periodic" else ANSWER_S)),
        "goodput": round(sum(int(row["fresh"]) for row in good) / DURATION_S),
        "complete_share": round(len(good) / max(1, len(timed)), 3),
        "late_seals": len(late),
        "of_which_timed": sum(row in late for row in timed),
        "other_promises_broken": " ".join(re.findall(r"BROKEN ([^3])", printed)),
        "live_unknown_share": report["live_unknown_share"],
        "generator_lag_ms_p99": report["generator_lag_ms_p99"],
    }


def run(out: Path, kind: str, job_counts: list[int]) -> None:
    rows = []
    for jobs in job_counts:
        rows.append(measure(kind, jobs))
        print(rows[-1], flush=True)
    with out.open("w") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        writer.writerows(rows)


def plot(out: Path, runs: list[Path]) -> None:
    import matplotlib.pyplot as plt

    figure, axes = plt.subplots(figsize=(8, 4.5), layout="constrained")
    for path in runs:
        rows = list(csv.DictReader(path.read_text().splitlines()))
        offered, goodput = ([int(row[name]) / 1000 for row in rows] for name in ("offered", "goodput"))
        axes.plot(offered, goodput, marker="o", label=path.stem)
    axes.set(xlabel="offered (thousands of seats a second)", ylabel="goodput (thousands of results a second)")
    axes.set_xlim(left=0)
    axes.set_ylim(bottom=0)
    axes.legend()
    figure.savefig(out, dpi=110)


if __name__ == "__main__":
    if sys.argv[1] == "run":
        run(Path(sys.argv[2]), sys.argv[3], list(map(int, sys.argv[4:])))
    else:
        plot(Path(sys.argv[2]), list(map(Path, sys.argv[3:])))
