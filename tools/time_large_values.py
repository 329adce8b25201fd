"""Times large values on three nodes and nine workers, and checks every answer.

    python tools/time_large_values.py inputs:1000000 inputs:1000000:stored vectors vectors:stored model

    inputs:BYTES   rounds of three seats, each with an input of its own
    context        rounds that share 900 kB
    vectors        the mean of three vectors of 1 MB
    model          a model of 91 MB goes to eight workers, and their mean comes back

With `:stored` a case goes through the store, which is a folder unless --store names a bucket.
"""

import argparse
import asyncio
import os
import random
import tempfile
import time
import zlib
from collections import Counter

import numpy as np
import psutil
from timed_cluster import processes

import tallyhouse as th
from tallyhouse.config.store import BESIDE_NODES
from tallyhouse.testing import LocalCluster

RAMP = np.random.default_rng(0).standard_normal(250_000).astype("f4")


async def checksum(task):
    return zlib.crc32(task.input.encode()) + task.seat


async def context(task):
    shared = task.input["context"]
    return len(await shared.read() if isinstance(shared, th.Blob) else shared) + task.input["n"]


async def vector(task):
    return RAMP + np.float32(task.input + task.seat)


async def tensors(task):
    return th.Weighted({"v": await vector(task)}, 1)


def train(task):
    return th.Weighted(
        {name: each + np.float32(task.seat) for name, each in task.input.items()}, task.seat + 1
    )


def serve(profile, count):
    async def main():
        workers = [th.Worker(profile, slots=64) for _ in range(count)]
        for worker in workers:
            for handler in checksum, context, vector, tensors, train:
                worker.handler(handler.__name__)(handler)
        await asyncio.gather(*(worker.serve() for worker in workers))

    asyncio.run(main())


def time_inputs(new_job, is_stored, size):
    job, draw = new_job("checksum", th.Sum()), random.Random(time.time())
    inputs = {n: draw.randbytes(int(size) // 2).hex() for n in range(min(3000, 300_000_000 // int(size)))}
    yield len(inputs)
    for seal in job.map(inputs):
        assert seal.value == 3 * zlib.crc32(inputs[seal.key].encode()) + 3


def time_context(new_job, is_stored):
    job, data, count = new_job("context", th.Sum()), os.urandom(900_000), 6000 if is_stored else 200
    yield count
    shared = job.put(data) if is_stored else data
    for seal in job.map({n: {"context": shared, "n": n} for n in range(count)}):
        assert seal.value == 3 * (len(data) + seal.key)


def time_vectors(new_job, is_stored):
    job = (
        new_job("tensors", th.TensorMean({"v": RAMP}))
        if is_stored
        else new_job("vector", th.VectorMean(len(RAMP)))
    )
    yield 150
    for seal in job.map({n: n for n in range(150)}):
        assert np.abs((seal.load()["v"] if is_stored else seal.value) - RAMP - seal.key - 1).max() < 1e-3


def time_model(new_job, is_stored):
    draw = np.random.default_rng(0)
    model = first = {f"layer.{n}": draw.standard_normal((464, 467), "f4") for n in range(105)}
    job = new_job("train", th.TensorMean(model), fanout=8)
    yield 4
    for _ in range(4):
        model = job.submit(model).result().load()
    assert np.allclose(model["layer.7"], first["layer.7"] + 4 * 168 / 36, atol=1e-4)


def cpu(cluster, workers):
    """Seconds so far, by kind of process."""
    pids = [
        (name.partition("-")[0], pid) for node in cluster.names for name, pid in cluster.pids(node).items()
    ]
    used = Counter()
    for kind, pid in [*pids, ("driver", os.getpid()), *(("workers", each.pid) for each in workers)]:
        used[kind] += sum(psutil.Process(pid).cpu_times()[:2])
    return used


def measure(cluster, workers, case):
    kind, *details = case.removesuffix(":stored").split(":")
    is_stored = case.endswith(":stored")
    with th.connect(cluster.profile(), **({"store_above": 1000} if is_stored else {})) as client:

        def new_job(handler, aggregate, fanout=3):
            name = os.urandom(4).hex()
            return client.job(
                name, handler=handler, aggregate=aggregate, fanout=fanout, quorum=1, deadline=120
            )

        client.wait_for_workers(9, timeout=60)
        steps = globals()[f"time_{kind}"](new_job, is_stored, *details)
        count, before, began = next(steps), cpu(cluster, workers), time.perf_counter()
        next(steps, None)
        took, used = time.perf_counter() - began, cpu(cluster, workers) - before
        used = Counter({kind: 1000 * seconds / count for kind, seconds in used.items()})
        shares = ", ".join(f"{name} {ms:.1f}" for name, ms in used.most_common(5))
        print(
            f"{case}: {count / took:.2f} rounds a second; CPU ms a round {used.total():.1f}: {shares}",
            flush=True,
        )
        for job in client.jobs():
            client.job(job.name).delete()
        time.sleep(3)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--store", default=BESIDE_NODES)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as cache,
        LocalCluster(shards=1, gateways=1, store=options.store) as cluster,
    ):
        os.environ["TALLYHOUSE_CACHE"] = cache
        with processes(serve, [(cluster.profile("worker"), 3)] * 3) as workers:
            for case in options.cases:
                measure(cluster, workers, case)
