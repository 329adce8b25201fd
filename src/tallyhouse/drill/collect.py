"""After the run: reads a job's seals and contributor lists from each node that holds them."""

import asyncio

from tallyhouse import aio
from tallyhouse.drill.audit.seals import list_hash
from tallyhouse.drill.records import JobHistory
from tallyhouse.errors import TallyhouseError
from tallyhouse.model.seal import Detail

AT_ONCE = 16  # lists being read from one node
SMALL_SEATS = 16  # such rounds' lists are read many to a call, although they then come with names
PATIENCE_S = 10.0


async def collect(history: JobHistory, name: str, clients: dict[str, aio.Client]) -> None:
    known: dict[bytes, bytes] = {}  # the hash of each packed list, so that equal copies are unpacked once
    await asyncio.gather(*(_collect_from(history, name, *each, known) for each in clients.items()))


async def _collect_from(
    history: JobHistory, name: str, node: str, client: aio.Client, known: dict[bytes, bytes]
) -> None:
    seals = history.copies[node] = []
    hashes = history.list_hashes[node] = {}

    def note(number: int, detail: Detail) -> None:
        if detail.packed not in known or number not in history.contributors:
            rows = detail.rows()
            known[detail.packed] = list_hash(rows)
            history.contributors.setdefault(number, rows)
        hashes[number] = known[detail.packed]

    async def read_lists(job: aio.Job, first: int) -> None:
        for seal in seals[first::AT_ONCE]:
            if seal.round not in hashes:
                note(seal.round, await job.detail(seal.round, names=False))

    try:
        job = await client.job(name)
        history.skipped = (await job.info()).skipped
        async for seal in job.seals(timeout=PATIENCE_S):
            if not seal.cancelled:  # at the close. Any earlier one would show as a gap.
                seals.append(seal.record)
        small = [seal.round for seal in seals if seal.fanout <= SMALL_SEATS]
        for number, detail in zip(small, await job.details(small, values=False), strict=True):
            if detail:
                note(number, detail)
        async with asyncio.TaskGroup() as group:
            for first in range(AT_ONCE):
                group.create_task(read_lists(job, first))
    except* (TallyhouseError, TimeoutError) as errors:
        history.errors.append(f"reading from node {node}: {errors.exceptions[0]}")
