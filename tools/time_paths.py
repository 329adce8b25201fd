"""Times what a drill does not: one user's calls through Python, HTTP and the command line.

Run `python tools/time_paths.py`. It starts a default local cluster and real workers, takes about a minute,
and prints a Markdown table. Times are medians, and a command's include starting Python.
"""

import asyncio
import contextlib
import faulthandler
import http.client
import itertools
import json
import multiprocessing
import statistics
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import psutil

import tallyhouse as th
from tallyhouse.config.profile import load_profile
from tallyhouse.model.view import HTTP_PORT
from tallyhouse.node.local import LocalCluster

FANOUT = 10
CROWD = 1000
ITEMS = 1000
IDLE_S = 3
RENEW_S = 30
STUCK_S = 120  # without a row, after which it prints where each thread is
SETTLE_S = 3  # for a crowd to be evened out over the nodes
SMALL, LARGE = "x" * 100, "x" * (2**20 - 16)

keys = map(str, itertools.count())


def serve(profile: Path, count: int, prefix: str) -> None:
    def plain(task: th.Task) -> int:
        return 1

    async def awaited(task: th.Task) -> int:
        return 1

    async def main() -> None:
        workers = [th.Worker(profile, name=f"worker-{n}", slots=256) for n in range(count)]
        for worker in workers:
            worker.handler(f"{prefix}plain")(plain)
            worker.handler(f"{prefix}async")(awaited)
        await asyncio.gather(*(worker.serve() for worker in workers))

    asyncio.run(main())


class Bench:
    def __init__(self, cluster: LocalCluster, client: th.Client) -> None:
        self.cluster, self.client = cluster, client
        self._headers = {"Authorization": f"Bearer {load_profile(cluster.profile()).token}"}
        self._address = cluster.config("a").listen(HTTP_PORT)
        self._thread = threading.local()

    @contextlib.contextmanager
    def workers(self, count: int, prefix: str = "") -> Iterator[psutil.Process]:
        arguments = self.cluster.profile("worker"), count, prefix
        process = multiprocessing.get_context("spawn").Process(target=serve, args=arguments)
        process.start()
        try:
            self.client.wait_for_workers(count, handler=f"{prefix}async", timeout=30)
            yield psutil.Process(process.pid)
        finally:
            process.kill()

    def job(self, handler: str = "async", fanout: int = FANOUT) -> th.Job:
        settings: dict[str, Any] = {"aggregate": th.Sum(), "quorum": 1, "deadline": 10}
        return self.client.job(next(keys), handler=handler, fanout=fanout, **settings)

    def http(self, job: th.Job, path: str, body: object = None) -> Any:
        if time.monotonic() > getattr(self._thread, "renew_at", 0):  # before the node closes it for idleness
            self._thread.connection = http.client.HTTPConnection(*self._address)
            self._thread.renew_at = time.monotonic() + RENEW_S
        method, data = ("GET", None) if body is None else ("POST", json.dumps(body).encode())
        self._thread.connection.request(method, f"/v1/jobs/{job.name}/{path}", data, self._headers)
        response = self._thread.connection.getresponse()
        assert response.status < 300, response.read()
        return json.load(response)

    def command(self, *words: str, stdin: str = "") -> None:
        command = [sys.executable, "-m", "tallyhouse", *words, "--profile", str(self.cluster.profile())]
        subprocess.run(command, input=stdin.encode(), capture_output=True, check=True)

    def by_python(self, job: th.Job, text: str, count: int, window: int) -> None:
        assert all(seal.value for seal in job.map(((next(keys), text) for _ in range(count)), window=window))

    def by_http(self, job: th.Job, text: str) -> None:
        assert self.http(job, "rounds?wait=20", {"input": text, "key": next(keys)})["seal"]["value"]

    def by_command(self, job: th.Job, text: str, count: int, window: int) -> None:
        lines = "".join(json.dumps({"id": next(keys), "text": text}) + "\n" for _ in range(count))
        self.command("submit", job.name, "-", "--key=id", "--input=text", f"--window={window}", stdin=lines)


def seconds(work: Callable[[], object], repeats: int = 1, pause_s: float = 0.0) -> float:
    times = []
    for _ in range(repeats):
        time.sleep(pause_s)
        began = time.perf_counter()
        work()
        times.append(time.perf_counter() - began)
    return statistics.median(times)


def cpu_seconds(*processes: psutil.Process) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def ms(work: Callable[[], object], repeats: int, pause_s: float = 0.0) -> str:
    return f"{seconds(work, repeats, pause_s) * 1000:,.1f} ms"


def rate(count: int, work: Callable[[], object]) -> str:
    return f"{count / seconds(work):,.0f}/s"


def row(what: str, python: str, http: str = "", command: str = "") -> None:
    print(f"| {what} | {python} | {http} | {command} |", flush=True)
    faulthandler.dump_traceback_later(STUCK_S)


def time_start() -> None:
    times = []
    for _ in range(3):
        cluster = LocalCluster(shards=2, gateways=1)
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(cluster.stop)
            times.append(seconds(cluster.start))
    row("Starting the test cluster", f"{statistics.median(times):.2f} s")


def time_idling(cluster: LocalCluster) -> None:
    time.sleep(3)  # until its groups rest
    processes = [psutil.Process(pid) for name in cluster.names for pid in cluster.pids(name).values()]
    before = cpu_seconds(*processes)
    time.sleep(IDLE_S)
    row("An idle node's CPU", f"{(cpu_seconds(*processes) - before) / IDLE_S / len(cluster.names):.3f} core")


def time_round(bench: Bench, what: str, job: th.Job, text: str, repeats: int) -> None:
    row(
        f"One round, {what}",
        ms(lambda: job.submit(text, key=next(keys)).result().value, repeats, 0.02),
        ms(lambda: bench.by_http(job, text), repeats, 0.02),
        ms(lambda: bench.by_command(job, text, 1, 1), 3),
    )


def time_batch(bench: Bench, what: str, text: str, count: int, window: int) -> None:
    job = bench.job()
    with ThreadPoolExecutor(window) as pool:
        row(
            f"{count:,} inputs of {what}, {window} at a time",
            rate(count, lambda: bench.by_python(job, text, count, window)),
            rate(count, lambda: list(pool.map(lambda _: bench.by_http(job, text), range(count)))),
            rate(count, lambda: bench.by_command(job, text, count, window)),
        )


def time_handler(bench: Bench, process: psutil.Process, kind: str) -> None:
    job, before = bench.job(kind), cpu_seconds(process)
    tasks = rate(ITEMS * FANOUT, lambda: bench.by_python(job, SMALL, ITEMS, 128))
    cost_us = (cpu_seconds(process) - before) / (ITEMS * FANOUT) * 1e6
    row(f"Tasks in one worker process, {kind} handler", f"{tasks}, {cost_us:.0f} µs of CPU each")


def time_history(bench: Bench) -> None:
    job, inputs = bench.job(), {str(n): SMALL for n in range(ITEMS)}
    list(job.map(inputs, window=128))
    row("Finished keys, after a driver's restart", rate(ITEMS, lambda: list(job.map(inputs))))
    row("Reading one seal", ms(lambda: job.seal(1), 51), ms(lambda: bench.http(job, "rounds/1"), 51))
    row(
        f"Reading {ITEMS:,} seals",
        ms(lambda: list(job.seals(follow=False)), 5),
        ms(lambda: bench.http(job, f"rounds?limit={ITEMS}"), 5),
        ms(lambda: bench.command("job", "export", job.name, "--no-contributors"), 3),
    )
    with ThreadPoolExecutor(8) as pool:
        row(
            f"The same, each with {FANOUT} contributors",
            ms(lambda: job.contributors(seal.round for seal in job.seals(follow=False)), 1),
            ms(lambda: list(pool.map(lambda n: bench.http(job, f"rounds/{n + 1}/export"), range(ITEMS))), 1),
            ms(lambda: bench.command("job", "export", job.name), 1),
        )


def time_crowd(bench: Bench) -> None:
    time.sleep(SETTLE_S)
    job = bench.job("crowd-async", CROWD)
    time_round(bench, f"fan-out {CROWD:,}", job, SMALL, 9)
    row(
        f"Reading a list of {CROWD:,} contributors",
        ms(job.seal(1).contributors, 21),
        ms(lambda: bench.http(job, "rounds/1/contributors"), 21),
        ms(lambda: bench.command("job", "export", job.name, "--count=1"), 3),
    )


def main() -> None:
    row(f"Path (fan-out {FANOUT} unless given)", "Python", "HTTP", "Command line")
    row("---", "---", "---", "---")
    time_start()
    with LocalCluster() as cluster:
        time_idling(cluster)
        with th.connect(cluster.profile()) as client:
            bench = Bench(cluster, client)
            with bench.workers(FANOUT) as process:
                time_round(bench, "async handler", bench.job(), SMALL, 41)
                time_round(bench, "plain handler", bench.job("plain"), SMALL, 41)
                time_round(bench, "1 MiB input", bench.job(), LARGE, 11)
                time_batch(bench, "100 bytes", SMALL, ITEMS, 8)
                time_batch(bench, "100 bytes", SMALL, ITEMS, 64)
                time_batch(bench, "1 MiB", LARGE, 32, 8)
                time_handler(bench, process, "async")
                time_handler(bench, process, "plain")
                time_history(bench)
            with bench.workers(CROWD, "crowd-"):
                time_crowd(bench)


if __name__ == "__main__":
    main()
