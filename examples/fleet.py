"""A stand-in for real infrastructure, shared by the examples: a local cluster and processes of workers."""

import asyncio
import contextlib
import multiprocessing
from collections.abc import Callable, Iterator
from multiprocessing.process import BaseProcess
from pathlib import Path

import tallyhouse as th
from tallyhouse.config.store import BESIDE_NODES
from tallyhouse.node.local import LocalCluster

MakeWorker = Callable[[Path, int], th.Worker]


@contextlib.contextmanager
def local_fleet(
    make_worker: MakeWorker, processes: int, each: int
) -> Iterator[tuple[Path, list[BaseProcess]]]:
    """The client's profile, and the processes, which run `each` workers apiece."""
    spawn = multiprocessing.get_context("spawn")
    with LocalCluster(shards=1, gateways=1, store=BESIDE_NODES) as cluster, contextlib.ExitStack() as cleanup:
        started: list[BaseProcess] = []
        for index in range(processes):
            numbers = range(index * each, (index + 1) * each)
            process = spawn.Process(target=_serve, args=(make_worker, cluster.profile("worker"), numbers))
            process.start()
            cleanup.callback(process.kill)
            started.append(process)
        yield cluster.profile("client"), started


def _serve(make_worker: MakeWorker, profile: Path, numbers: range) -> None:
    async def serve() -> None:
        await asyncio.gather(*(make_worker(profile, number).serve() for number in numbers))

    asyncio.run(serve())
