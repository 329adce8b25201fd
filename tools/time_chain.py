"""Following jobs: how soon a follower's round opens, and a chain's rate against a single job's.

    python tools/time_chain.py [--inputs 20000] [--repeats 3]

It starts three nodes and 6 workers, and checks every answer.
"""

import argparse
import time

import numpy as np
import psutil
from timed_cluster import processes, serve_judges

import tallyhouse as th
from tallyhouse.testing import LocalCluster

SPEC = {"handler": "judge", "aggregate": th.Sum(), "fanout": 1, "deadline": 60}
IDLE_S = 0.1


def serve(profile):
    async def judge(task):
        return task.source.value + 1 if task.source else task.input

    serve_judges(profile, judge, 3, 512)


def nodes_cpu_s(cluster):
    pids = [pid for node in cluster.names for pid in cluster.pids(node).values()]
    return sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids)


def chain(client, name, length):
    jobs = [client.job(f"{name}-0", **SPEC)]
    for place in range(1, length):
        jobs.append(client.job(f"{name}-{place}", source=jobs[-1], **SPEC))
    return jobs


def latency(client):
    """Both times are on the shard's clock, and each is that of the entry which logs the event."""
    source, follower = chain(client, "idle", 2)
    gaps_ms = []
    for n in range(200):
        time.sleep(IDLE_S)
        sealed = source.submit(n).result().record
        gaps_ms.append(1000 * (follower.seal(n + 1).record.started - sealed.started - sealed.elapsed))
    p50, p99, most = np.percentile(gaps_ms, [50, 99, 100])
    print(f"from a seal to its follower's start: p50 {p50:.1f} ms, p99 {p99:.1f} ms, most {most:.1f} ms")


def rate(cluster, client, name, length, count):
    jobs = chain(client, name, length)
    before, began = nodes_cpu_s(cluster), time.perf_counter()
    jobs[0].enqueue({f"k{n}": n for n in range(count)})
    jobs[-1].seal(count, timeout=600)
    took = time.perf_counter() - began
    used = nodes_cpu_s(cluster) - before
    assert [seal.value for seal in jobs[-1].seals(follow=False)] == [n + length - 1 for n in range(count)]
    rounds = count * length
    print(
        f"{length} stages: {count / took:,.0f} inputs and {rounds / took:,.0f} rounds a second; "
        f"{1e6 * used / rounds:.0f} us of the nodes' CPU for each round",
        flush=True,
    )
    for job in reversed(jobs):
        job.delete()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--inputs", type=int, default=20_000)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with (
        LocalCluster(shards=1, gateways=1) as cluster,
        processes(serve, [(cluster.profile("worker"),)] * 2),
        th.connect(cluster.profile()) as client,
    ):
        client.wait_for_workers(6, timeout=60)
        latency(client)
        for repeat in range(options.repeats):
            for length in 1, 2, 3:
                rate(cluster, client, f"run-{repeat}-{length}", length, options.inputs)


if __name__ == "__main__":
    main()
