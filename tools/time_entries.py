"""Times what one entry of a shard's log costs its replicas, and how long it takes to commit.

Run `python tools/time_entries.py`. A paused job is given a new input 40 times a second, so each entry
has the storm's size and pace, and the shard does nothing else. To compare builds, run them side by side.
"""

import asyncio
import os
import threading
import time
from pathlib import Path

import click
import numpy as np
import psutil

import tallyhouse as th
from tallyhouse.node.local import LocalCluster

PERIOD_S = 0.024
CALM_S = 11  # before each fault, since elections in a row are made slower


def cpu_s(pid):
    """Of its loop, and of its other threads."""
    threads = sorted(thread.id for thread in psutil.Process(pid).threads())
    spent = [int(Path(f"/proc/{pid}/task/{each}/schedstat").read_text().split()[0]) / 1e9 for each in threads]
    return np.array([spent[threads.index(pid)], sum(spent) - spent[threads.index(pid)]])


def paused_job(client):
    return client.job("j", handler="h", aggregate=th.Sum(), fanout=1, deadline=1, every=1, paused=True)


async def measure(cluster, entries, size):
    async with th.aio.connect(cluster.profile()) as client:
        job = await paused_job(client)
        await asyncio.sleep(2)
        leader = (await client.status()).leaders[1]
        pids = {node: cluster.pids(node)["replica-1"] for node in cluster.names}
        before, took = {node: cpu_s(pid) for node, pid in pids.items()}, []
        for _ in range(entries):
            await asyncio.sleep(PERIOD_S - time.time() % PERIOD_S)
            began = time.monotonic()
            await job.set_input(os.urandom(size))
            took.append(time.monotonic() - began)
        spent = {node: (cpu_s(pid) - before[node]) / entries * 1e6 for node, pid in pids.items()}
    leading, following = spent.pop(leader), np.mean(list(spent.values()), axis=0)
    print(
        "µs of CPU an entry, loop + threads: leader {:.0f} + {:.0f},".format(*leading),
        "each follower {:.0f} + {:.0f},".format(*following),
        f"all {leading.sum() + following.sum() * len(spent):.0f};",
        "a call takes {:.1f} ms, and {:.1f} at p99".format(*np.percentile(took, [50, 99]) * 1000),
    )


async def fail_over(cluster, fault, times):
    """The longest wait between two commits, as a client of another node sees it."""
    gaps = []
    for _ in range(times):
        async with th.aio.connect(cluster.profile()) as client:
            leader = (await client.status()).leaders[1]
        other = next(node for node in cluster.names if node != leader)
        async with th.aio.connect(cluster.profile(), node=other) as client:
            job, ends, commits = await paused_job(client), time.monotonic() + CALM_S + 1, []
            asyncio.get_running_loop().call_later(CALM_S, threading.Thread(target=fault, args=[leader]).start)
            while time.monotonic() < ends:
                await job.set_input(0)
                commits.append(time.monotonic())
                await asyncio.sleep(0.005)
        gaps.append(round(np.diff([at for at in commits if at > ends - 1.1]).max() * 1000))
        (cluster.resume if fault == cluster.pause else cluster.restart)(leader)
        await asyncio.to_thread(cluster.wait)
    print("failovers, ms:", *sorted(gaps))


@click.command()
@click.option("--entries", default=500)
@click.option("--size", default=60_000, help="Bytes in each.")
@click.option("--nodes", default=3)
@click.option("--fault", type=click.Choice(["kill", "pause"]), help="Time six failovers instead.")
def main(entries, size, nodes, fault):
    with LocalCluster(nodes=nodes, tls=True, shards=1, gateways=1) as cluster:
        asyncio.run(
            fail_over(cluster, getattr(cluster, fault), 6) if fault else measure(cluster, entries, size)
        )


if __name__ == "__main__":
    main()
