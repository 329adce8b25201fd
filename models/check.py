"""Runs every check of recovery.pml, and fails unless each gives its expected verdict. Needs spin and gcc."""

import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from time import monotonic
from typing import NamedTuple

MODEL = Path(__file__).with_name("recovery.pml").absolute()
CORES = 4
MEMORY_MIB = 7000  # for each check
COMPILE = f"gcc -w -O2 -DSAFETY -DNOREDUCE -DNOFAIR -DMEMLIM={MEMORY_MIB} -o pan pan.c"


class Check(NamedTuple):
    expected: str
    replicas: int
    elections: int
    entries: int
    faults: int
    switches: str = ""


CHECKS = [
    Check("safe", 3, 2, 4, 1),
    Check("safe", 3, 1, 4, 3),
    Check("safe", 3, 2, 3, 2),
    Check("safe", 5, 1, 3, 1),
    Check("safe", 5, 2, 2, 1),
    Check("safe", 5, 1, 2, 2),
    Check("safe", 3, 2, 3, 1, "NO_UNANIMITY"),
    Check("recovers", 3, 1, 2, 2, "WITNESS"),
    Check("recovers", 5, 1, 2, 2, "WITNESS"),
    Check("loss", 3, 1, 3, 1, "NO_FENCE"),
    Check("loss", 5, 1, 2, 2, "NO_FENCE"),
    Check("loss", 3, 1, 2, 1, "NO_MARK"),
    Check("loss", 5, 1, 2, 1, "NO_MARK"),
    Check("loss", 3, 1, 2, 1, "NO_NEW_IDENTITY"),
    Check("loss", 5, 1, 2, 1, "NO_NEW_IDENTITY"),
    Check("loss", 3, 1, 2, 1, "NO_WAIT"),
    Check("loss", 3, 1, 3, 1, "NO_VACANCY"),
    Check("loss", 3, 1, 3, 2, "NO_ROLL"),
    Check("loss", 3, 2, 3, 1, "NO_ROLL NO_UNANIMITY"),
    Check("loss", 3, 2, 3, 1, "NO_ADDRESSEE"),
    Check("loss", 3, 1, 2, 1, "NO_SEAT"),
    Check("loss", 3, 3, 4, 0, "NO_OWN_TERM"),
    Check("loss", 3, 1, 2, 2, "MAX_BAD=2"),
]


def verdict(output: str) -> str:
    """A search that was cut short, by memory or depth, shows nothing."""
    if violation := re.search(r"pan:1: assertion violated (.*)", output):
        return "loss" if "committed" in violation[1] else "recovers" if "faults" in violation[1] else "unsafe"
    complete = "errors: 0" in output and not re.search("not completed|too small|MEMLIM", output)
    return "safe" if complete else "unfinished"


def run(check: Check) -> bool:
    bounds = f"N={check.replicas} ELECTIONS={check.elections} ENTRIES={check.entries} FAULTS={check.faults}"
    switches = [
        *bounds.split(),
        *check.switches.split(),
        *(["LOSS_ONLY"] if check.expected == "loss" else []),
    ]
    started = monotonic()
    with tempfile.TemporaryDirectory() as folder:
        for command in ["spin", *(f"-D{switch}" for switch in switches), "-a", str(MODEL)], COMPILE.split():
            subprocess.run(command, cwd=folder, check=True)
        output = subprocess.run(["./pan", "-n", "-w26"], cwd=folder, capture_output=True, text=True).stdout
    found, states = verdict(output), re.search(r"(\S+) states, stored", output)
    print(
        f"{'ok  ' if found == check.expected else 'FAIL'} {bounds} {check.switches:21} {found:10}"
        f"{float(states[1]) if states else 0:12,.0f} states {monotonic() - started:4.0f} s",
        flush=True,
    )
    return found == check.expected


if __name__ == "__main__":
    if missing := [program for program in ("spin", "gcc") if not shutil.which(program)]:
        sys.exit(f"install {' and '.join(missing)} to check the model")
    with ThreadPoolExecutor(CORES) as pool:
        sys.exit(not all(list(pool.map(run, CHECKS))))
