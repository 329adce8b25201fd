"""Runs periodic jobs over many relays, while some nodes' networks are too narrow for them.

Each node has a network namespace of its own, so it needs root, util-linux and iproute2. Nothing outlives it.
It prints what became of the rounds that were due to start before, during and after the narrowing, and fails
if a seal was late or a seat left the base. For example:

    python tools/full_network.py --narrow a --mbit 2
"""

import argparse
import asyncio
import contextlib
import ctypes
import logging
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

import tallyhouse as th

NODES, PORT = "abcdefghi", 11000
CLONE_NEWNET, SET_DEATH_SIGNAL = 0x40000000, 1
PHASE_S = 5
TALLYHOUSE = sys.executable, "-m", "tallyhouse"

libc = ctypes.CDLL(None, use_errno=True)
children: list[subprocess.Popen[bytes]] = []


def spawn(*command: object, output: Any = subprocess.DEVNULL) -> subprocess.Popen[bytes]:
    child = subprocess.Popen(
        list(map(str, command)),
        stdout=output,
        stderr=output,
        process_group=0,
        preexec_fn=lambda: libc.prctl(SET_DEATH_SIGNAL, signal.SIGKILL),
    )
    children.append(child)
    return child


def shell(script: str, *prefix: str) -> None:
    subprocess.run([*prefix, "sh", "-ec", script], check=True, timeout=30)


class Machine:
    """It is joined to this process's namespace, which routes between the machines."""

    def __init__(self, name: str) -> None:
        self.name, net = name, f"10.77.{NODES.index(name)}"
        self.address = f"{net}.2:{PORT}"
        holder = spawn("unshare", "-n", "sh", "-c", "echo; exec sleep 3600", output=subprocess.PIPE)
        assert holder.stdout and holder.stdout.readline() == b"\n", "cannot make a network namespace"
        self.inside = "nsenter", "-n", "-t", str(holder.pid)
        shell(f"ip link add to-{name} type veth peer name eth0 netns {holder.pid}")
        shell(f"ip addr add {net}.1/24 dev to-{name}; ip link set to-{name} up")
        shell(f"ip link set lo up; ip addr add {net}.2/24 dev eth0; ip link set eth0 up", *self.inside)
        shell(f"ip route add default via {net}.1", *self.inside)

    def carry_at_most(self, mtu: int) -> None:
        """The kernel then counts the packets that a wire would carry."""
        shell(f"ip link set to-{self.name} mtu {mtu} gso_max_segs 1")
        shell(f"ip link set eth0 mtu {mtu} gso_max_segs 1", *self.inside)

    def narrow(self, mbit: float, queue_ms: int) -> None:
        self._set_queues("add", f"tbf rate {mbit}mbit burst 16kb latency {queue_ms}ms")

    def widen(self) -> None:
        self._set_queues("del", "")

    @property
    def received_mbit(self) -> float:
        return self._counts[8] * 8 / 1e6

    @property
    def packets(self) -> tuple[int, int]:
        """Received and sent."""
        return self._counts[9], self._counts[1]

    @property
    def _counts(self) -> list[int]:
        """The kernel's, at the router's end of its cable."""
        lines = Path("/proc/self/net/dev").read_text().splitlines()
        return next(list(map(int, line.split()[1:])) for line in lines if f"to-{self.name}:" in line)

    def _set_queues(self, verb: str, queue: str) -> None:
        shell(f"tc qdisc {verb} dev to-{self.name} root {queue}")
        shell(f"tc qdisc {verb} dev eth0 root {queue}", *self.inside)


async def serve_workers(options: argparse.Namespace) -> None:
    async def work(task: th.Task) -> bytes:
        await asyncio.sleep(0.2)
        return os.urandom(options.value_bytes)

    home = Path(options.serve)
    relays = [str(home / f"{number}.sock") for number in range(options.relays)]
    workers = [th.Worker(home / "worker.toml", relay=each, slots=256) for each in relays * options.workers]
    for worker in workers:
        worker.handler("h")(work)
    await asyncio.gather(*(worker.serve() for worker in workers))


def start_nodes(home: Path, count: int, *settings: str, mtu: int = 0) -> list[Machine]:
    if libc.unshare(CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "cannot make a network namespace")
    shell("ip link set lo up; echo 1 > /proc/sys/net/ipv4/ip_forward")
    machines = [Machine(name) for name in NODES[:count]]
    for each in machines if mtu else ():
        each.carry_at_most(mtu)
    nodes = (f"--node={each.name}={each.address}" for each in machines)
    if spawn(*TALLYHOUSE, "init", home, *nodes, *settings).wait(60):
        raise RuntimeError("init failed")
    with (home / "nodes.log").open("ab") as log:
        for each in machines:
            spawn(*each.inside, *TALLYHOUSE, "serve", home / each.name, output=log)
    return machines


def end_children() -> None:
    for child in children:
        if child.poll() is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGKILL)
            child.wait()


def start_cluster(home: Path, options: argparse.Namespace) -> list[Machine]:
    machines = start_nodes(home, 3, "--gateways=1", f"--shards={options.shards}")
    for number in range(options.relays):
        spawn(*TALLYHOUSE, "relay", "--profile", home / "worker.toml", "--listen", home / f"{number}.sock")
    return machines


async def measure(home: Path, machines: list[Machine], options: argparse.Namespace) -> bool:
    """Returns whether every round kept its promises."""
    phases: dict[int, Counter[str]] = defaultdict(Counter)
    worst_s: dict[int, float] = defaultdict(float)
    narrowed = [each for each in machines if each.name in options.narrow]

    async def read(job: Any) -> None:
        async for given in job.seals():
            seal = given.record
            started = seal.sealed_at - seal.elapsed
            if (phase := int((started - began) // PHASE_S)) >= 0:
                past_s = time.time() - started - seal.deadline
                worst_s[phase] = max(worst_s[phase], past_s)
                phases[phase].update({seal.status: 1, "skipped": seal.skipped, "late": int(past_s > 1)})
                phases[phase].update(sealed_late=int(seal.elapsed > seal.deadline + 1))
                phases[phase].update(seats_lost=seal.fanout - seal.fresh - seal.owed)

    async with th.aio.connect(home / "admin.toml", timeout=60) as client:
        await client.status()
        await asyncio.sleep(3)  # for the relays
        spawn(sys.executable, *sys.argv, "--serve", home)
        await client.wait_for_workers(options.relays * options.workers, timeout=60)
        settings = {"handler": "h", "fanout": options.fanout, "every": 1, "deadline": 2, "input": 0}
        jobs = []
        for number in range(options.jobs):
            jobs.append(await client.job(f"j{number}", aggregate=th.Collect(), **settings))
            await asyncio.sleep(1 / options.jobs)
        began = time.time() + PHASE_S
        readers = [asyncio.create_task(read(job)) for job in jobs]
        await asyncio.sleep(PHASE_S)
        before = machines[0].received_mbit
        await asyncio.sleep(PHASE_S)
        print(f"a node receives {(machines[0].received_mbit - before) / PHASE_S:.1f} Mbit/s when it can")
        for each in narrowed:
            each.narrow(options.mbit, options.queue_ms)
        await asyncio.sleep(options.seconds)
        for each in narrowed:
            each.widen()
        await asyncio.sleep(3 * PHASE_S)
        for reader in readers:
            if reader.done():
                reader.result()
            reader.cancel()
    for phase, counts in sorted(phases.items()):
        state = "narrow" if 0 < phase * PHASE_S <= options.seconds else "wide"
        print(f"{phase * PHASE_S:3} s {state:6} {worst_s[phase]:4.1f} s past a deadline, {dict(+counts)}")
    return not any(counts["late"] or counts["seats_lost"] for counts in phases.values())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--narrow", default="a", help="the nodes, as letters")
    parser.add_argument("--mbit", type=float, default=2, help="a second, each way")
    defaults = {"queue-ms": 200, "seconds": 25, "relays": 20, "workers": 5, "shards": 3}
    for name, default in (defaults | {"jobs": 30, "fanout": 40, "value-bytes": 200}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--log", action="store_true", help="print what the nodes logged")
    parser.add_argument("--serve", help=argparse.SUPPRESS)
    options = parser.parse_args()
    logging.getLogger("tallyhouse").setLevel(logging.CRITICAL)
    if options.serve:
        return asyncio.run(serve_workers(options))
    with tempfile.TemporaryDirectory() as folder:
        home = Path(folder) / "cluster"
        try:
            is_kept = asyncio.run(measure(home, start_cluster(home, options), options))
        finally:
            end_children()
        if options.log:
            print((home / "nodes.log").read_text())
    sys.exit(not is_kept)


if __name__ == "__main__":
    main()
