"""Copies to a new store the objects that it lacks, since jobs take some even while they are paused."""

import asyncio
from collections.abc import Iterable

from tallyhouse.errors import NotFound
from tallyhouse.store.backend import DRAFT, Backend, Listed, folder_of


async def copy_missing(old: Backend, new: Backend, shards: Iterable[int]) -> int:
    """Returns how many there were."""
    count = 0
    for shard in shards:
        for job in await old.jobs(shard):
            wanted, found = await old.sizes(shard, job), await new.sizes(shard, job)
            for name, size in wanted.items():
                if found.get(name, -1) >= size or DRAFT in name or not Listed(name, 0.0).id:
                    continue
                path = f"{folder_of(shard, job)}/{name}"
                if name in found:  # an earlier copy was cut short
                    await new.delete([path])
                count += await asyncio.to_thread(_copy, old, new, path)
    return count


def _copy(old: Backend, new: Backend, path: str) -> bool:
    try:
        pieces = old.read(path)
    except NotFound:  # it has just been swept
        return False
    new.write(path, pieces)
    return True
