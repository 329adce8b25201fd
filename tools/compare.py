"""Prints two commits' speeds side by side: `python tools/compare.py OLD NEW [--case CASE ...] [--storms]`.

Each commit is built once, under build/compare. They then take turns at each case of time_interfaces.py, so
that a change in the host's load falls on both. The storms need 32 cores, and about two minutes a run.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from functools import partial
from pathlib import Path

from time_interfaces import CASES, USUAL

ROOT = Path(__file__).resolve().parent.parent
STORMS = {"storm": 400, "storm-machines": 40}  # with the workers of each relay
STORM_FIGURES = "promises_broken", "answer_ms_p50", "answer_ms_p99", "failover_ms_max", "coordinator_cores"


def output_of(*command, **options):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, **options).stdout


def build(commit):
    """Returns the folder of its source, which has its environment."""
    name = output_of("git", "rev-parse", "--verify", f"{commit}^{{commit}}", cwd=ROOT, text=True).strip()
    folder = ROOT / "build" / "compare" / name
    if not (folder / ".venv" / ".runtime").exists():
        folder.mkdir(parents=True, exist_ok=True)
        output_of("tar", "x", cwd=folder, input=output_of("git", "archive", name, cwd=ROOT))
        output_of("make", ".venv/.runtime", cwd=folder)
    return folder


def time_case(case, folder):
    lines = output_of(folder / ".venv/bin/python", ROOT / "tools/time_interfaces.py", case).splitlines()
    return dict(map(json.loads, lines))


def time_storm(name, folder):
    """A drill that misses a bound fails, and its figures still count."""
    with tempfile.TemporaryDirectory() as scratch:
        path = Path(scratch, "report.json")
        options = "--tls", "--relay", str(STORMS[name]), "--report", path
        drill = folder / ".venv/bin/tallyhouse", "drill", folder / f"scenarios/{name}.toml", *options
        subprocess.run(drill, stdout=sys.stderr, check=False)
        report = json.loads(path.read_text())
    return {f"{name}: {figure}": report[figure] for figure in STORM_FIGURES if report[figure] is not None}


def shown(value):
    return f"{value:,.0f}" if 100 <= value < 1e9 else f"{value:.3g}"


def row(figure, old, new):
    is_comparable = old and new and statistics.median(old)
    ratio = f"{statistics.median(new) / statistics.median(old):.2f}" if is_comparable else ""
    return f"| {figure} | {'; '.join(map(shown, old))} | {'; '.join(map(shown, new))} | {ratio} |"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old")
    parser.add_argument("new")
    parser.add_argument("--case", nargs="*", choices=list(CASES), default=list(USUAL))
    parser.add_argument("--storms", action="store_true")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    folders = build(options.old), build(options.new)
    measures = [partial(time_case, case) for case in options.case]
    measures += [partial(time_storm, name) for name in STORMS if options.storms]
    print(f"| | {options.old} | {options.new} | Ratio of medians |\n| --- | --- | --- | --- |")
    for measure in measures:
        runs = defaultdict(lambda: ([], []))
        for _ in range(options.repeats):
            for side, folder in enumerate(folders):
                for figure, value in measure(folder).items():
                    runs[figure][side].append(value)
        for figure, (old, new) in runs.items():
            print(row(figure, old, new), flush=True)


if __name__ == "__main__":
    main()
