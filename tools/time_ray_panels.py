"""Times Ray on the panels of time_interfaces.py: 12 actors, fan-out 3 and instant calls.

Ray is no dependency of the project, so install it apart. It replicates and stores nothing.
Run this where only loopback exists, such as under `unshare -rn`, since Ray may look for a cloud around it.
"""

import argparse
import collections
import os
import random
import socket
import statistics
import tempfile
import time
import zlib
from pathlib import Path

ACTORS, FANOUT, IN_FLIGHT = 12, 3, 256
SETTINGS = {
    "RAY_USAGE_STATS_ENABLED": "0",
    "RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER": "0",  # so that it uses loopback
    "RAY_task_events_report_interval_ms": "0",
    "RAY_enable_metrics_collection": "0",
    "OMP_NUM_THREADS": "1",
}


class Judge:
    def checksum(self, text, seat):
        return zlib.crc32(text.encode()) + seat


def measure(ray, inputs):
    judges = [ray.remote(num_cpus=0, enable_task_events=False)(Judge).remote() for _ in range(ACTORS)]
    ray.get([judge.checksum.remote("", 0) for judge in judges], timeout=120)

    def ask(number, text):
        seated = (judges[(number * FANOUT + seat) % ACTORS] for seat in range(FANOUT))
        return text, [judge.checksum.remote(text, seat) for seat, judge in enumerate(seated)]

    def check(text, calls):
        assert sum(ray.get(calls, timeout=60)) == FANOUT * zlib.crc32(text.encode()) + sum(range(FANOUT))

    times = []
    for number in range(101):
        time.sleep(0.02)
        began = time.perf_counter()
        check(*ask(number, str(number)))
        times.append(1000 * (time.perf_counter() - began))
    panels, began = collections.deque(), time.perf_counter()
    for number, text in enumerate(inputs):
        panels.append(ask(number, text))
        if len(panels) >= IN_FLIGHT:
            check(*panels.popleft())
    for panel in panels:
        check(*panel)
    rate = len(inputs) / (time.perf_counter() - began)
    print(f"ray: {rate:,.0f} rounds/s; one round: median {statistics.median(times):.1f} ms")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=20_000)
    parser.add_argument("--bytes", type=int, default=100, help="of each input")
    options, rng = parser.parse_args(), random.Random(1)
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        raise SystemExit("run this in a network namespace that has only loopback")
    with tempfile.TemporaryDirectory(prefix="ray") as home:
        os.environ.update(SETTINGS, HOME=home)
        # This file, and a count of TPUs, keep Ray from asking cloud metadata addresses where it is.
        Path(home, "ray_bootstrap_config.yaml").write_text("provider: {type: local}\n")
        import ray

        machine = {"num_cpus": 16, "num_gpus": 0, "resources": {"TPU": 0}, "object_store_memory": 1 << 30}
        quiet = {"include_dashboard": False, "log_to_driver": False}
        ray.init(address="local", _node_ip_address="127.0.0.1", _temp_dir=home, **machine, **quiet)
        try:
            measure(ray, [rng.randbytes(options.bytes // 2).hex() for _ in range(options.rounds)])
        finally:
            ray.shutdown()


if __name__ == "__main__":
    main()
