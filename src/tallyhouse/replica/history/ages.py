"""Finds the rounds that are older than some time, by a binary search of their seals."""

from collections.abc import AsyncIterator

from tallyhouse import limits
from tallyhouse.model.seal import SealRecord
from tallyhouse.replica.history.archive import Archive
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.state import Job

PAGE_SEALS = 1024  # at most


async def last_started_before(archive: Archive, job: Job, time: float) -> int:
    """The last sealed round that did, with all before it. `time` is as in a seal's `started`."""
    low, high = job.trimmed, job.sealed
    for first, last in job.reopened:  # these are out of order, so each is read
        async for each in _that_ran(archive, job, max(first, low + 1), min(last, high)):
            if each.started >= time:
                high = each.round - 1
                break
    while low < high:
        middle = (low + high + 1) // 2
        seal = await anext(_that_ran(archive, job, middle, high), None)
        if seal and seal.started < time:
            low = seal.round
        else:
            high = middle - 1
    return low


async def _that_ran(archive: Archive, job: Job, first: int, last: int) -> AsyncIterator[SealRecord]:
    """Rounds start in order, but a cancelled one may have settled long before its turn."""
    end, count = records.seal_key(job.id, last + 1), 1
    while found := await archive.scan(records.seal_key(job.id, first), end, count, limits.MIB):
        for _, body in found:
            if not (seal := records.seal_decoder.decode(body)).cancelled:
                yield seal
            first = seal.round + 1
        count = min(2 * count, PAGE_SEALS)
