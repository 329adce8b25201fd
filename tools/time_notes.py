"""Times a small job beside 10,000 long tasks, while those save and spend and while they do not.

    python tools/time_notes.py [--tasks 10000] [--bytes 4096] [--every 10] [--seconds 10] [--repeats 3]

All share one shard and its gateways. It checks that the spend equals what the tasks reported.
Give it idle cores: on full ones a shard logs up to three times less often, whatever the tasks do.
"""

import argparse
import asyncio
import multiprocessing
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil

import tallyhouse as th
from tallyhouse.testing import LocalCluster

WORKERS = 10


def serve_long(profile, options, is_saving, billed):
    async def long(task):
        await asyncio.sleep(random.uniform(0, options.every))
        while True:
            if is_saving.value:
                task.save(os.urandom(options.bytes))
                task.spend(tokens=1)
                billed.value += 1
            await asyncio.sleep(options.every)

    serve(profile, "long", long, options.tasks // WORKERS)


def serve_quick(profile):
    async def quick(task):
        return 1

    serve(profile, "quick", quick, 32)


def serve(profile, name, handler, slots):
    async def main():
        workers = [th.Worker(profile, slots=slots) for _ in range(WORKERS)]
        for worker in workers:
            worker.handler(name)(handler)
        await asyncio.gather(*(worker.serve() for worker in workers))

    asyncio.run(main())


def answer_times_ms(job, seconds):
    times, end = [], time.monotonic() + seconds
    while (began := time.monotonic()) < end:
        assert job.submit(0, key=os.urandom(8).hex()).result().value == WORKERS
        times.append(1000 * (time.monotonic() - began))
        time.sleep(0.02)
    return times


def nodes_cpu_s():
    fleet = {child.pid for child in multiprocessing.active_children()}
    nodes = [each for each in psutil.Process().children(recursive=True) if each.pid not in fleet]
    return sum(sum(each.cpu_times()[:2]) for each in nodes)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"tasks": 10_000, "bytes": 4096, "every": 10, "seconds": 10, "repeats": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options, spawn = parser.parse_args(), multiprocessing.get_context("spawn")
    is_saving, billed = spawn.RawValue("b", 0), spawn.RawValue("q", 0)
    with LocalCluster(shards=1, gateways=1) as cluster, th.connect(cluster.profile()) as client:
        profile = cluster.profile("worker")
        spawn.Process(target=serve_long, args=(profile, options, is_saving, billed), daemon=True).start()
        spawn.Process(target=serve_quick, args=(profile,), daemon=True).start()
        client.wait_for_workers(2 * WORKERS, timeout=60)
        usual = {"aggregate": th.Sum(), "fanout": WORKERS, "quorum": 1}
        long, quick = (
            client.job("long", handler="long", deadline=3600, **usual),
            client.job("quick", handler="quick", deadline=2, **usual),
        )
        with ThreadPoolExecutor(50) as pool:
            list(pool.map(lambda number: long.submit(0, key=number), range(options.tasks // WORKERS)))
        time.sleep(options.every)
        for is_saving.value in [0, 1] * options.repeats:
            before_s = nodes_cpu_s()
            p50, p99, most = np.percentile(answer_times_ms(quick, options.seconds), [50, 99, 100])
            cores = (nodes_cpu_s() - before_s) / options.seconds
            label = "saving" if is_saving.value else "idle"
            print(f"{label:6}  p50 {p50:5.1f}  p99 {p99:5.1f}  max {most:5.1f} ms  nodes {cores:.2f} cores")
        is_saving.value = 0
        time.sleep(1)
        print(f"{long.info().opened * WORKERS:,} tasks reported {billed.value:,}; spent: {long.info().spent}")
        assert long.info().spent == {"tokens": billed.value}
        for child in multiprocessing.active_children():
            child.kill()


if __name__ == "__main__":
    main()
