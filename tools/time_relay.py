"""What one worker machine pays in CPU, with direct TLS and through a relay.

    python tools/time_relay.py [WORKERS] [SECONDS]

Each worker is a process of its own that sends 12.5 results a second, as in the storm. So is the relay, which
therefore wakes with cold caches, as the relays that share a process in a drill do not.
"""

import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import psutil

import tallyhouse as th
from tallyhouse.testing import LocalCluster

JOBS, EVERY_S = 50, 2.0  # each asks half of the workers
WORKER = """
import asyncio, random, sys, tallyhouse as th
worker = th.Worker(sys.argv[1], relay=sys.argv[2], slots=64)
@worker.handler("h")
async def handle(task):
    await asyncio.sleep(random.lognormvariate(-1.2, 0.69))
    return 1.0
worker.run()
"""


def percent_of_a_core(groups: list[list[subprocess.Popen]], seconds: float) -> list[float]:
    def used_s() -> list[float]:
        return [
            sum(_cpu_s(each.pid) for process in group for each in _family(process.pid)) for group in groups
        ]

    before = used_s()
    time.sleep(seconds)
    return [100 * (after - first) / seconds for first, after in zip(before, used_s(), strict=True)]


def _family(pid: int) -> list[psutil.Process]:
    return [parent := psutil.Process(pid), *parent.children()]


def _cpu_s(pid: int) -> float:
    """The scheduler's own count, since clock ticks are too coarse for a process that is mostly asleep."""
    threads = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(thread.read_text().split()[0]) for thread in threads) / 1e9


def measure(cluster: LocalCluster, where: str, count: int, seconds: float) -> None:
    profile = str(cluster.profile("worker"))
    with ExitStack() as stack, th.connect(cluster.profile()) as client:

        def start(*arguments: str) -> subprocess.Popen:
            process = stack.enter_context(
                subprocess.Popen([sys.executable, *arguments], stderr=subprocess.DEVNULL)
            )
            stack.callback(process.kill)
            return process

        relays = (
            [start("-m", "tallyhouse", "relay", "--profile", profile, "--listen", where)] if where else []
        )
        time.sleep(2)
        workers = [start("-c", WORKER, profile, where) for _ in range(count)]
        client.wait_for_workers(count, timeout=120)
        time.sleep(3)
        idle = percent_of_a_core([workers, relays], seconds / 2)
        settings = {
            "handler": "h",
            "aggregate": th.Stats(),
            "fanout": count // 2,
            "deadline": 2,
            "late": "carry",
        }
        for number in range(JOBS):
            client.job(f"job-{number}", every=EVERY_S, input=0, **settings)
            time.sleep(EVERY_S / JOBS)
        time.sleep(4)
        busy = percent_of_a_core([workers, relays], seconds)
        memory = sum(each.memory_full_info().pss for relay in relays for each in _family(relay.pid)) / 1e6
    for load, (by_workers, by_relay) in ("idle", idle), ("busy", busy):
        path = f"relayed ({memory:.0f} MB)" if where else "direct"
        both = by_workers + by_relay
        print(f"{path:16} {load}: workers {by_workers:5.1f}%, relay {by_relay:4.2f}%, both {both:5.1f}%")


def main(workers: str = "40", seconds: str = "10") -> None:
    with tempfile.TemporaryDirectory() as folder:
        for where in "", f"{folder}/relay.sock":
            with LocalCluster(tls=True) as cluster:
                measure(cluster, where, int(workers), float(seconds))


if __name__ == "__main__":
    main(*sys.argv[1:])
