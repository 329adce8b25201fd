"""A drill on this machine alone, with a cluster of its own."""

import asyncio
import contextlib
from functools import partial
from pathlib import Path
from time import monotonic

import psutil

from tallyhouse.drill.clock import Clock
from tallyhouse.drill.crew import Orders, save
from tallyhouse.drill.display import Display
from tallyhouse.drill.faults import Saboteur
from tallyhouse.drill.jobs import RESUME_S
from tallyhouse.drill.part import Part, Verdict, machine_cores, size
from tallyhouse.drill.plan import Plan
from tallyhouse.drill.proxy import reroute
from tallyhouse.drill.scenario import IsolateNode
from tallyhouse.drill.usage import Usage
from tallyhouse.front.usage import read_usage
from tallyhouse.node.local import LocalCluster
from tallyhouse.replica.host import ADDED_SYNC_VARIABLE
from tallyhouse.wire.api import NodeUsage

READY_S = 120.0


async def run_local(
    plan: Plan, folder: Path, display: Display, tls: bool = False, keep: bool = False
) -> Verdict:
    scenario = plan.scenario
    cluster = LocalCluster(folder / "cluster", scenario.cluster.replicas, tls)
    try:
        orders = Orders(
            scenario=scenario,
            run="local",
            keep=keep,
            relay=plan.relay,
            worker_profile=str(cluster.profile("worker")),
            client_profile=str(cluster.profile("client")),
        )
        if scenario.cluster.sync_ms:
            cluster.environment[ADDED_SYNC_VARIABLE] = str(scenario.cluster.sync_ms)
        if scenario.cluster.round_trip_ms or any(isinstance(event, IsolateNode) for event in scenario.events):
            orders.nodes = reroute(cluster)
        size(orders, plan, max(1, machine_cores() * 2 // 3))
        part = Part(orders, plan, folder, display)
        async with part.running():
            return await _run(part, cluster)
    finally:
        cluster.stop()


async def _read_usage(cluster: LocalCluster, node: str, thorough: bool) -> NodeUsage | None:
    """From outside, so that a frozen node is measured too."""

    def read() -> NodeUsage | None:
        pid = cluster.pids(node).get("supervisor")
        return read_usage(pid, cluster.config(node).data if thorough else None) if pid else None

    with contextlib.suppress(psutil.Error, KeyError):  # it is being killed
        return await asyncio.to_thread(read)
    return None


async def _run(part: Part, cluster: LocalCluster) -> Verdict:
    display, scenario = part.display, part.plan.scenario
    display.say(f"Starting {len(cluster.names)} nodes")
    await part.proxies.start(part.folder, len(part.orders.nodes), part.tasks)
    await part.proxies.reach("done")
    cluster.start(wait=False)
    await asyncio.to_thread(cluster.wait)
    workers = sum(pool.count for pool in scenario.workers)
    display.say(f"Joining {workers:,} workers, and creating {part.plan.founding_jobs:,} jobs")
    await part.muster()
    await part.ready(READY_S)
    clock = Clock(monotonic() + RESUME_S + scenario.warmup_s)
    usage = Usage(cluster.names, partial(_read_usage, cluster))
    saboteur = Saboteur(
        cluster, part.watch, usage, part.proxies, clock, lambda text: display.announce(clock.now(), text)
    )
    measuring = part.tasks.create_task(usage.measure(clock, scenario.duration_s))
    sabotage = part.tasks.create_task(saboteur.run(scenario))
    logs = await part.play(clock, announce_nodes=False)
    troubles = await sabotage
    await measuring
    usage.save(part.folder)
    save(part.folder / "troubles.msgpack", troubles)
    return part.conclude(await part.audit("tasks-*.npy", logs, troubles), logs, troubles, usage.figures)
