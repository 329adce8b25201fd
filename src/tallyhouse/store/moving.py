"""Copies to a new store the objects that it lacks, since jobs take some even while they are paused."""

import asyncio
from collections.abc import Iterable

from tallyhouse.errors import NotFound
from tallyhouse.store.backend import DRAFT, Backend, folder_of

PAGE_OBJECTS = 1000


async def copy_missing(old: Backend, new: Backend, shards: Iterable[int]) -> int:
    """Returns how many there were."""
    count = 0
    for shard in shards:
        for job in await old.jobs(shard):
            for name in sorted(await _names(old, shard, job) - await _names(new, shard, job)):
                count += await asyncio.to_thread(_copy, old, new, f"{folder_of(shard, job)}/{name}")
    return count


async def _names(store: Backend, shard: int, job: int) -> set[str]:
    pages = store.listing(shard, job, PAGE_OBJECTS)
    return {each.name async for page in pages for each in page if each.id and DRAFT not in each.name}


def _copy(old: Backend, new: Backend, path: str) -> bool:
    try:
        pieces = old.read(path)
    except NotFound:  # it has just been swept
        return False
    new.write(path, pieces)
    return True
