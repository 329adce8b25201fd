"""Runs a drill against nodes in network namespaces, and prints their packets as the kernel counts them.

It needs root, util-linux and iproute2. The scenario must harm no node:

    python tools/count_packets.py scenarios/many-relays.toml --relay 40
"""

import argparse
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from full_network import PORT, TALLYHOUSE, end_children, spawn, start_nodes

from tallyhouse.drill import scenario as scenarios

PHASE_S = 5


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--mtu", type=int, default=9000)
    parser.add_argument("--lead", type=float, default=45, help="seconds for the fleet to join")
    options, for_drill = parser.parse_known_args()
    scenario = scenarios.load(options.scenario)
    with tempfile.TemporaryDirectory() as folder, Path(folder, "drill.log").open("w+") as log:
        try:
            machines = start_nodes(
                home := Path(folder, "cluster"), options.nodes, "--replicas=3", mtu=options.mtu
            )
            start_at = time.time() + options.lead
            where = f"--profile={home}/admin.toml", f"--auditors=127.0.0.1:{PORT}", f"--start-at={start_at}"
            drill = spawn(*TALLYHOUSE, "drill", options.scenario, *where, *for_drill, output=log)
            counts = []
            for second in range(int(scenario.duration_s) + 1):
                time.sleep(max(0, start_at + scenario.warmup_s + second - time.time()))
                counts.append([each.packets for each in machines])
            status = drill.wait(300)
        except subprocess.TimeoutExpired:
            status = 1
        finally:
            end_children()
        log.seek(0)
        print(log.read())
    rates = np.diff(counts, axis=0)  # by second, node and direction
    print("Packets a second: the mean of the nodes, and the most of one node in one second")
    for at in range(0, len(rates), PHASE_S):
        phase = rates[at : at + PHASE_S]
        (mean_in, mean_out), (most_in, most_out) = phase.mean(axis=(0, 1)), phase.max(axis=(0, 1))
        print(f"{at:3} s  in {mean_in:7,.0f} {most_in:7,}  out {mean_out:7,.0f} {most_out:7,}")
    sys.exit(status)


if __name__ == "__main__":
    main()
