"""Times one driver's small rounds through Python, HTTP and the command line, and checks every answer.

Run `python tools/time_small_rounds.py`. It uses a default local cluster, fan-out 3 and instant handlers.
CPU time for each round is given too, since it moves less than the rate does when the machine has other work.
"""

import argparse
import asyncio
import contextlib
import http.client
import json
import multiprocessing
import random
import resource
import statistics
import subprocess
import sys
import time
import zlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import psutil

import tallyhouse as th
from tallyhouse.config.profile import load_profile
from tallyhouse.model.view import HTTP_PORT
from tallyhouse.node.local import LocalCluster
from tallyhouse.wire.calls import BATCH_BYTES, BATCH_INPUTS

FANOUT = 3
PROCESSES, WORKERS_EACH, SLOTS = 3, 4, 256
IN_FLIGHT = 4096  # rounds, of the HTTP driver
IDLE_ROUNDS, IDLE_GAP_S = 101, 0.02

Inputs = dict[str, str]
Sums = dict[str, float]  # by key


def serve(profile: Path) -> None:
    async def checksum(task: th.Task) -> int:
        return zlib.crc32(task.input.encode()) + task.seat

    async def main() -> None:
        workers = [th.Worker(profile, slots=SLOTS) for _ in range(WORKERS_EACH)]
        for worker in workers:
            worker.handler("checksum")(checksum)
        await asyncio.gather(*(worker.serve() for worker in workers))

    asyncio.run(main())


def expected(text: str) -> int:
    return FANOUT * zlib.crc32(text.encode()) + sum(range(FANOUT))


@contextlib.contextmanager
def fleet(cluster: LocalCluster) -> Iterator[list[psutil.Process]]:
    spawn = multiprocessing.get_context("spawn")
    processes = [spawn.Process(target=serve, args=(cluster.profile("worker"),)) for _ in range(PROCESSES)]
    with contextlib.ExitStack() as cleanup:
        for process in processes:
            process.start()
            cleanup.callback(process.kill)
        yield [psutil.Process(process.pid) for process in processes]


class Http:
    def __init__(self, cluster: LocalCluster, job: th.Job) -> None:
        self._connection = http.client.HTTPConnection(*cluster.config("a").listen(HTTP_PORT))
        self._headers = {"Authorization": f"Bearer {load_profile(cluster.profile()).token}"}
        self._job = job

    def ask(self, path: str, body: object = None) -> Any:
        method, data = ("GET", None) if body is None else ("POST", json.dumps(body).encode())
        self._connection.request(method, f"/v1/jobs/{self._job.name}/{path}", data, self._headers)
        response = self._connection.getresponse()
        assert response.status == 200, response.read()
        return json.load(response)


def by_python(cluster: LocalCluster, job: th.Job, inputs: Inputs) -> Sums:
    return {str(seal.key): seal.value for seal in job.map(inputs)}


def by_http(cluster: LocalCluster, job: th.Job, inputs: Inputs) -> Sums:
    """One connection submits batches, and another reads pages of seals."""
    sums: Sums = {}

    def read() -> None:
        reader = Http(cluster, job)
        while len(sums) < len(inputs):
            page = reader.ask(f"rounds?after={len(sums)}&limit=1024&wait=20")["seals"]
            assert page, "no round has sealed for 20 s"
            sums.update((seal["key"], seal["value"]) for seal in page)

    writer, rounds = Http(cluster, job), [{"key": key, "input": text} for key, text in inputs.items()]
    step = max(1, min(BATCH_INPUTS, BATCH_BYTES // (len(rounds[0]["input"]) + 16)))
    with ThreadPoolExecutor(1) as pool:
        reading = pool.submit(read)
        for start in range(0, len(rounds), step):
            while start - len(sums) > IN_FLIGHT * step // BATCH_INPUTS and not reading.done():
                time.sleep(0.002)
            taken = writer.ask("batch", {"rounds": rounds[start : start + step]})["rounds"]
            assert all(isinstance(number, int) for number in taken), taken
        reading.result()
    return sums


def by_command(cluster: LocalCluster, job: th.Job, inputs: Inputs) -> Sums:
    """Its time includes starting Python and checking the whole file."""
    lines = "".join(json.dumps({"id": key, "text": text}) + "\n" for key, text in inputs.items())
    words = ["submit", job.name, "-", "--key=id", "--input=text", "--json", f"--profile={cluster.profile()}"]
    command = [sys.executable, "-m", "tallyhouse", *words]
    done = subprocess.run(command, input=lines.encode(), capture_output=True, check=True)
    return {seal["key"]: seal["value"] for seal in map(json.loads, done.stdout.splitlines())}


def cpu_seconds(cluster: LocalCluster, workers: list[psutil.Process]) -> dict[str, float]:
    """Of each of the nodes' processes, and the totals of the nodes, the driver and the workers."""
    pids = {(node, name): pid for node in cluster.names for name, pid in cluster.pids(node).items()}
    seconds = {
        f"{node} {name}": sum(psutil.Process(pid).cpu_times()[:2]) for (node, name), pid in pids.items()
    }
    usages = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    return seconds | {
        "nodes": sum(seconds.values()),
        "driver": sum(usage.ru_utime + usage.ru_stime for usage in usages),
        "workers": sum(sum(process.cpu_times()[:2]) for process in workers),
    }


def idle_round_ms(one_round: Callable[[str], float]) -> str:
    times = []
    for text in map(str, range(IDLE_ROUNDS)):
        time.sleep(IDLE_GAP_S)
        began = time.perf_counter()
        assert one_round(text) == expected(text)
        times.append(1000 * (time.perf_counter() - began))
    return f"median {statistics.median(times):.1f} ms, least {min(times):.1f} ms"


def main() -> None:
    paths = {"python": by_python, "http": by_http, "command": by_command}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=20_000)
    parser.add_argument("--bytes", type=int, default=100, help="of each input")
    parser.add_argument("--paths", nargs="*", choices=list(paths), default=list(paths))
    options, rng = parser.parse_args(), random.Random(1)
    inputs = {rng.randbytes(8).hex(): rng.randbytes(options.bytes // 2).hex() for _ in range(options.rounds)}

    with LocalCluster() as cluster, fleet(cluster) as workers, th.connect(cluster.profile()) as client:
        client.wait_for_workers(PROCESSES * WORKERS_EACH, timeout=60)

        def new_job(name: str) -> th.Job:
            return client.job(name, handler="checksum", aggregate=th.Sum(), fanout=FANOUT, deadline=30)

        idle = new_job("idle")
        print("One round, Python:", idle_round_ms(lambda text: idle.submit(text).result().value))
        ask = Http(cluster, idle).ask
        print(
            "One round, HTTP:", idle_round_ms(lambda t: ask("rounds?wait=9", {"input": t})["seal"]["value"])
        )
        for path in options.paths:
            job, before, began = new_job(path), cpu_seconds(cluster, workers), time.perf_counter()
            sums = paths[path](cluster, job, inputs)
            rate, after = len(inputs) / (time.perf_counter() - began), cpu_seconds(cluster, workers)
            assert sums == {key: expected(text) for key, text in inputs.items()}
            costs = {name: (after[name] - before[name]) / len(inputs) * 1e6 for name in before}
            dearest = sorted(costs, key=costs.__getitem__, reverse=True)[:9]
            print(
                f"{path}: {rate:,.0f} rounds/s; µs of CPU each:", *(f"{n} {costs[n]:.0f};" for n in dearest)
            )


if __name__ == "__main__":
    main()
