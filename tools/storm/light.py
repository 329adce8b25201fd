"""Puts calm.toml's full load on real nodes, from the light fleet. Six cores are enough for three.

Run `python tools/storm/light.py [--wave] [--kill] [--meter FOLDER]`. It prints the CPU of each role, and the
answer times. The fleet's own CPU shows how slow the host was, so compare builds by the ratio.
"""

import asyncio
import contextlib
import math
import multiprocessing
import os
import sys
import time
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

import click
import light_fleet
import meter
import numpy as np
import psutil
import uvloop
from accounts import Accounts

from tallyhouse import aggregates, aio
from tallyhouse.config.profile import load_profile
from tallyhouse.drill.workload import HANDLER
from tallyhouse.model.view import WORKER_PORT, endpoint
from tallyhouse.node.local import LocalCluster

WORKERS, FLEETS, PERIOD_S, WARM_S, KILL_AT_S, DOWN_S = 40_000, 2, 2.0, 7.0, 9.1, 8.0
SETTINGS = {"handler": HANDLER, "fanout": 2000, "deadline": 2.0, "quorum": 0.9, "floor": 0.5, "late": "carry"}


class Storm:
    def __init__(self, cluster, options):
        self.cluster, self.options = cluster, options
        self.wave_at = multiprocessing.RawValue("d", math.inf)
        self.counts = [multiprocessing.RawArray("q", len(light_fleet.COUNTED)) for _ in range(FLEETS)]
        self.answers, self.statuses, self.fleet = [], Counter(), []

    def start_fleet(self):
        profile, size = load_profile(self.cluster.profile("worker")), self.options.relay
        nodes = [endpoint(address, WORKER_PORT) for address in profile.nodes.values()]
        seconds = WARM_S + self.options.seconds + 40
        for part, counts in zip(np.array_split(range(WORKERS // size), FLEETS), self.counts, strict=True):
            arguments = seconds, part.tolist(), size, nodes, profile, self.wave_at, counts
            self.fleet.append(multiprocessing.Process(target=light_fleet.run, args=arguments, daemon=True))
            self.fleet[-1].start()
        while not all(map(any, self.counts)) and all(each.is_alive() for each in self.fleet):
            time.sleep(0.1)

    async def drive(self):
        async with aio.connect(load_profile(self.cluster.profile("client")), timeout=None) as client:
            gate = asyncio.Semaphore(48)
            jobs = await asyncio.gather(*(self.create(client, n, gate) for n in range(self.options.jobs)))
            zero = time.time() + 1
            self.begin = zero + WARM_S
            tasks = [
                asyncio.create_task(follow(job, zero + PERIOD_S * number / len(jobs)))
                for number, job in enumerate(jobs)
                for follow in (self.feed, self.read)
            ]
            await self.measure()
            for task in tasks:
                task.cancel()

    async def create(self, client, number, gate):
        async with gate:
            stats = aggregates.Stats(0, 10, (0.5, 0.9, 0.99))
            job = await client.job(f"job-{number}", paused=True, every=PERIOD_S, aggregate=stats, **SETTINGS)
            for round in 1, 2:
                await job.submit(os.urandom(64), key=str(round), after=round - 1)
            return job

    async def feed(self, job, first):
        await job.resume(start_at=first)
        for round in range(3, 1000):
            await asyncio.sleep(math.ceil((first + (round - 1) * PERIOD_S - 3) * 4) / 4 - time.time())
            await job.submit(os.urandom(64), key=str(round), after=round - 1)

    async def read(self, job, first):
        shard, skipped = (await job.info()).shard, 0
        async for seal in job.seals():
            skipped += seal.record.skipped
            started = first + (seal.round + skipped - 1) * PERIOD_S
            meter.note_answer(time.time() - started, seal.record, shard)
            if time.time() >= self.begin:
                self.answers.append(time.time() - started)
                self.statuses.update({seal.status: 1, "skipped": seal.record.skipped})

    async def measure(self):
        cluster, options = self.cluster, self.options
        meter.note("window", self.begin, options.seconds)
        await asyncio.sleep(self.begin - time.time())
        self.wave_at.value = time.monotonic() if options.wave else math.inf
        pids = {(node, name): pid for node in cluster.names for name, pid in cluster.pids(node).items()}
        pids |= {(each.pid, "fleet"): each.pid for each in self.fleet}
        before, counted = cpu_s(pids), np.sum(self.counts, axis=0)
        after = {}
        if options.kill:
            await asyncio.sleep(self.begin + KILL_AT_S - time.time())
            after = cpu_s(pids)
            await asyncio.to_thread(cluster.kill, cluster.names[0])
            if options.seconds > KILL_AT_S + DOWN_S:
                await asyncio.sleep(DOWN_S)
                cluster.restart(cluster.names[0])
        await asyncio.sleep(self.begin + options.seconds - time.time())
        cores = Counter()
        for (node, name), spent in (after | cpu_s(pids)).items():
            role = "catalog" if name == "replica-0" else name.partition("-")[0]
            cores[role] += (spent - before[node, name]) / options.seconds
        self.describe(cores, (np.sum(self.counts, axis=0) - counted) / options.seconds)

    def describe(self, cores, rates):
        fleet = cores.pop("fleet")
        roles = ", ".join(f"{role} {cores[role]:.2f}" for role in ("gateway", "replica", "front", "catalog"))
        print(f"cores {cores.total():.2f} ({roles}), fleet {fleet:.2f}, ratio {cores.total() / fleet:.2f}")
        print("a second: {:.0f} results, {:.0f} outcomes, {:.0f} reports, {:.0f} hurries".format(*rates))
        levels = np.percentile(self.answers, [50, 99, 100]) * 1000
        slow = sum(took > 0.95 for took in self.answers)
        print(
            "p50 {:.0f}, p99 {:.0f}, most {:.0f} ms;".format(*levels), slow, "over 950;", dict(+self.statuses)
        )


def cpu_s(pids):
    spent = {}
    for key, pid in pids.items():
        with contextlib.suppress(psutil.Error):
            spent[key] = sum(psutil.Process(pid).cpu_times()[:2])
    return spent


@click.command()
@click.option("--python", default=sys.executable, help="The nodes', to measure another build.")
@click.option("--nodes", default=3, help="Five or more hold five replicas of each shard.")
@click.option("--gateways", type=int, help="On each node.")
@click.option("--relay", default=400, help="Workers behind each.")
@click.option("--jobs", default=500)
@click.option("--seconds", default=12)
@click.option("--wave", is_flag=True, help="A death wave, and a partition that heals into a flood.")
@click.option("--kill", is_flag=True, help="Kill a node just as that flood begins. It restarts 8 s later.")
@click.option("--meter", "folder", type=Path, help="Record in this new folder, and print the accounts.")
def main(python, folder, **given):
    options, sys.executable = SimpleNamespace(**given), python
    if folder:
        folder.mkdir()
    # The light relays cannot obey an order to move.
    with (
        meter.measuring(folder, balancing=False),
        LocalCluster(nodes=options.nodes, tls=True, gateways=options.gateways) as cluster,
    ):
        storm = Storm(cluster, options)
        try:
            storm.start_fleet()
            uvloop.run(asyncio.wait_for(storm.drive(), WARM_S + options.seconds + 30))
        finally:
            for each in storm.fleet:
                each.kill()
            for node in cluster.names:
                print(*(line for line in cluster.log(node).open() if "Traceback" in line), end="")
    if folder:
        accounts, span = Accounts(folder), (0, options.seconds)
        print(*accounts.cpu(*span), *accounts.stalls(*span), *accounts.tail(*span), sep="\n")


if __name__ == "__main__":
    main()
