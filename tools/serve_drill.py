"""Runs one node for a drill across machines, and kills or freezes it as the scenario says.

Start it on each node's machine, with the drill's own `--start-at`:

    python tools/serve_drill.py cluster/a scenarios/storm-machines.toml --profile admin.toml --start-at T

`tools/storm/gauges.py` records what the machine does meanwhile.
"""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import click

from tallyhouse.config.node import load_node
from tallyhouse.config.profile import load_profile
from tallyhouse.drill import scenario as scenarios
from tallyhouse.drill.clock import Clock
from tallyhouse.drill.faults import AIM_S
from tallyhouse.drill.watch import Watch


class Node:
    def __init__(self, folder):
        self.name, self._folder = load_node(folder).name, folder
        self.start()

    def start(self):
        command = sys.executable, "-P", "-m", "tallyhouse", "serve", self._folder
        self._process = subprocess.Popen(command, stdout=sys.stderr, process_group=0)

    def signal(self, number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._process.pid, number)


async def harm(node, scenario, watch, clock):
    """Every machine asks who leads the most jobs at the same moment, and so picks the same node."""
    for event in scenario.node_events():
        await clock.until(event.at_s - AIM_S)
        jobs_led = await watch.jobs_led(watch.nodes)
        await clock.until(event.at_s)
        if max(watch.nodes, key=lambda name: jobs_led.get(name, 0)) == node.name:
            print(f"{clock.now():.2f} {event.do}", flush=True)
            node.signal(signal.SIGKILL if event.do == "kill_node" else signal.SIGSTOP)
            await clock.until(event.ends_s)
            node.start() if event.do == "kill_node" else node.signal(signal.SIGCONT)


async def serve(folder, scenario, profile, clock, audit_s):
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    async with contextlib.AsyncExitStack() as stack:
        node, watch = Node(folder), Watch(profile)
        stack.callback(node.signal, signal.SIGKILL)
        await clock.until(-scenario.warmup_s - 5)
        await watch.open(stack)
        await harm(node, scenario, watch, clock)
        await clock.until(scenario.duration_s + audit_s)


@click.command()
@click.argument("folder", type=Path)
@click.argument("file", type=Path)
@click.option("--profile", required=True, help="The cluster's admin profile.")
@click.option("--start-at", type=float, required=True)
@click.option("--audit-s", default=300, help="How long to go on serving after the load.")
def main(folder, file, profile, start_at, audit_s):
    scenario = scenarios.load(file)
    for event in scenario.node_events():
        if event.do not in ("kill_node", "pause_node") or event.target != "leader":
            raise click.UsageError("only the leader can be harmed, by kill_node or pause_node")
    clock = Clock(time.monotonic() + start_at - time.time() + scenario.warmup_s)
    with contextlib.suppress(asyncio.CancelledError):
        asyncio.run(serve(folder, scenario, load_profile(profile), clock, audit_s))


if __name__ == "__main__":
    main()
