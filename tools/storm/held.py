"""Runs a drill with each node held to a few cores of its own, and the fleet on the rest.

Run `python tools/storm/held.py 2 scenarios/storm.toml --tls --relay 400`.
"""

import contextlib
import os
import subprocess
import sys
import time
from pathlib import Path

import psutil

from tallyhouse.drill import scenario


def main(cores_each, file, *options):
    names, count = scenario.load(Path(file)).cluster.names, int(cores_each)
    cores = sorted(os.sched_getaffinity(0))
    theirs = {name: cores[place * count : (place + 1) * count] for place, name in enumerate(names)}
    if not (rest := cores[len(names) * count :]):
        sys.exit(f"{len(cores)} cores leave none for the fleet")
    drill = subprocess.Popen([sys.executable, "-m", "tallyhouse", "drill", file, *options])
    while drill.poll() is None:
        for process in psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.Error, ProcessLookupError):
                command = process.cmdline()
                allowed = theirs[Path(command[-1]).name] if "serve" in command else rest
                for thread in process.threads():
                    os.sched_setaffinity(thread.id, allowed)
        time.sleep(0.5)
    sys.exit(drill.returncode)


if __name__ == "__main__":
    main(*sys.argv[1:])
