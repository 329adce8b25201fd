"""After the run: reads a job's seals and contributor lists from each node that holds them."""

import asyncio

from tallyhouse import aio
from tallyhouse.drill.audit.seals import list_hash
from tallyhouse.drill.records import JobHistory
from tallyhouse.errors import TallyhouseError

AT_ONCE = 16  # lists being read from one node
PATIENCE_S = 10.0


async def collect(history: JobHistory, name: str, clients: dict[str, aio.Client]) -> None:
    await asyncio.gather(*(_collect_from(history, name, node, client) for node, client in clients.items()))


async def _collect_from(history: JobHistory, name: str, node: str, client: aio.Client) -> None:
    seals = history.copies[node] = []
    hashes = history.list_hashes[node] = {}

    async def read_lists(job: aio.Job, first: int) -> None:
        for seal in seals[first::AT_ONCE]:
            rows = (await job.detail(seal.round, names=False)).rows()
            hashes[seal.round] = list_hash(rows)
            history.contributors.setdefault(seal.round, rows)

    try:
        job = await client.job(name)
        async for seal in job.seals(timeout=PATIENCE_S):
            seals.append(seal.record)
        async with asyncio.TaskGroup() as group:
            for first in range(AT_ONCE):
                group.create_task(read_lists(job, first))
    except* (TallyhouseError, TimeoutError) as errors:
        history.errors.append(f"reading from node {node}: {errors.exceptions[0]}")
